# What the history checker may know

**Problem.** The promises hold "while fewer than a third of the 8 closest are faulty". If the checker asked the routers
who is closest, a routing or membership bug would move the precondition along with the answer.

**Decision.** The checker derives routing keys with the JDK's SHA-256, orders floodfills with its own trie, and takes
faults from the plan. It shares only the epoch schedule and the codecs with the routers.

## Wrong guesses

Each of these first showed as a violation that was none. All but the last two have a test of the corrected rule.

| Assumption | What happened | Now |
|---|---|---|
| Every crypto suite hashes with SHA-256 | The simulator's stand-in did not. Promise 3 failed for every key, and promise 4 passed on 0 matched acknowledgements; the "ack before fsync" defect went undetected. | The stand-in uses SHA-256. Reports have `checked` counts, and a history whose routing keys match no save is refused. |
| A silent floodfill is gone after 120 s | Nothing is removed while a third are silent (R15). | `RemovalEstimator` restarts the wait after a mass outage. |
| A removed floodfill is a replica 5 s after it returns | Readmission takes 75 to 85 s. | A floodfill is listed, unlisted or possibly listed. Preconditions take the worst possible table. |
| Partitions can be judged one at a time | Two partitions of 6 of 23 floodfills each left no majority. | `PartitionResolver` computes components. |
| A healthy replica can be reached by every store | The publisher may be on the other side of a partition. | Promise 3 then waits for peers to catch up from. Promise 1 is unchanged. |
| An entry point that expires with its record had the default expiry | An explicit expiry was sometimes equal to it: 3 false forgeries in one run. | Bodies are compared byte for byte; the driver uses explicit expiries. |
| A floodfill loads its records when it starts | It loaded them only once a table listed it: 1,424 false losses in one run. | It loads them at start, which also lets a removed floodfill serve reconciliation. |

## Promise 4: whose acknowledgements?

| Option | Verdict |
|---|---|
| A record that disappears between two snapshots | Not built: misses a write that never reached the disk. |
| Count holders after each `SAVED` | Not built: needs all replicas on one host, and tolerates 2 false acknowledgements. |
| Log each `Stored` reply where it is sent, and compare with that floodfill's later snapshots | Chosen: exact, and local to a host. |

With snapshots only every 10 s, "ack before fsync" gave 3 violations, because catch-up and republishing repaired most
losses first. A snapshot at each restart gave 14 in the same run.

## Deliberate defects

40 routers, 16 floodfills, 20 lookups a second, when the tests were written. Every control run had 0 violations.

| Defect | Violations |
|---|---|
| First reply wins | 98 of promise 1 |
| No version memory | 96 of promise 2 |
| No catch-up | 130 of promise 3 |
| Ack before fsync | 14 of promise 4 |
| Answer before catch-up | 13 of `confirmed_read` |
| Direct lookup | 1,092 of anonymity |

"No catch-up" and "ack before fsync" violated nothing that a lookup shows, so a check of answers alone would have passed
both. "Answer before catch-up" lies outside promise 1's precondition, and only the rule for confirmed answers detects it.

## An independent reading of the preconditions

A review of the code, by a model that had not written it, found the checks of staleness, of the 10 s limit and of "2 of 8"
as strict as specified, and six allowances more generous. Another model, which wrote none of the protocol, narrowed them.
Each row has a test in which the check fails.

| What was excused | What is still excused | Why that much is needed |
|---|---|---|
| Promise 2: an unknown version, if any failed publish had that body; on several hosts, also after any fault of the publisher | The version that R1 prescribes above one that the failed publish could have been shown. On several hosts, a version signed in the last 3 s before a process that was killed stopped running. | A failed publish reports only its first version, and a killed process loses the end of its history. |
| Lost data: any return from a hostile mode, and any three quits since the save | A replica that was discarding stores during the save. Three quits, if a table can still list the first when the third happens. No quit excuses a stale confirmed answer. | A save needs only 3 copies, and nothing replaces a copy before its holder is removed. |
| Tables were uncertain for 125 s after any outage of 60 s, even splits included, and long-removed floodfills counted toward a mass outage | Uncertain from 75 to 90 s after a return, widened by the clock difference, or from the earliest removal if that is uncertain too. No removal is assumed while half are silent. | The checker reads no tables. The 15 s are 5 s of recovery and one slot. R8 grants the 60 s by which a removal may lag. |
| Every reader on a side without half of the floodfills, and for 5 s after its own restart or pause | Replicas on another side count as faulty for that reader. It need not return what the other side has saved since the split. | No message carries such a save across, and 3 reachable replicas suffice to save. One side must give way; the main side's readers get no such exception. |
| A new floodfill counted as faulty for 25 s and twice the skew beyond its probation | It is never faulty. Its admission is uncertain as a readmission is. | As above. |
| Promise 3: a replica that missed a store, once 3 of the 8 were faulty | Only if, besides, no healthy one of the 8 closest held the record throughout the 60 s. | There is nobody to copy from. |

Two allowances are new. A reader with fewer than 3 running routers outside NAT on its side (seed 262) has no tunnel, and R11
forbids asking directly, so no implementation can answer. Only `BUSY` and `UNAVAILABLE` are excused there, and counted under
`outside_precondition`. A stale answer, `NOT_FOUND` or a call that never ends is still a violation. The same holds for a new
router that has had only one founder to ask (seed 2849), since the design requires a majority of several seeds.

The first version of the rule for cut-off readers demanded too much (seeds 2310, 4686 and 5070). Six of the closest were down
during an unconfirmed save, and restarted inside a later partition. To their side, that run is the same as one without the
save, in which it must return the older version. Such a save now counts as made on the other side.

New replicas that are never faulty exposed a second error: with 2 of 4 floodfills down, nobody admits a candidate (R15), yet
the checker counted 5 of them among the closest. Their admission now stays uncertain until that outage has ended.

Seeds 1 to 500 on the routers of `43cc509`, with all changes together:

| Checker | Failing seeds |
|---|---|
| Before | 262, 414 |
| After | 414; 177 (3 of 7 replicas are new, and 1 has crashed); 494 (the reader is cut off with all 8 closest, and 6 of them restart there) |

Among seeds 501 to 1,500, three more failed than the [earlier exploration](random-scenarios.md) lists: 662, 750 and 1230.

## Review: a version signed before and after a disk loss

An independent model review of "Accept an unrecorded signature whose version is signed again after a disk loss". **The checker was wrong,
and the new rule was slightly too wide.**

In seed 261666 a publish signs version ...437 at 91.7 s, a tie with the previous process, and signs ...438 at 92.8 s (R1). It is abandoned in a
crash, so the history has only ...437. The router restarts with an empty disk and signs ...438 with another body at 94.8 s. Readers get ...438
with the checksum of the first body. The owner published that version and content, so promise 2 holds.

The rule still needs the same router, a failed publish with the returned body that began before the lookup ended, and a version that R1
prescribes for it. But its interval included a disk loss that ended in the microsecond in which the earlier publish began, and simulated publishers
do start at their restart. That loss precedes both publishes, so it excused one process that signs a version twice. The interval now excludes it,
in both orders. `IntegrityCheckerTest.requiresTheUnrecordedBodyAndADiskLossBetweenBothPublishes` fails without that, and also rejects another
body and a loss after both publishes.

## Tests of promises 1 to 4

Tests: `ClientTest.newestVersionWinsOverTwoStaleOrLyingReplicas`,
`MisbehaviorTest.twoHostileReplicasNeitherHideNorShadowARecord`, and `FloodfillFailureIT` with real processes.

Tests: `RecordFormatTest.refusesEverySingleBitChangeOfARecord`, `ClientTest.expiredRecordIsNotFound`,
`ClientTest.restartedClientRefusesAVersionOlderThanOneItHasSeen`, `RetiredKeyMemoryTest`.

Tests: `FloodfillTest.floodsAStoreToEveryReplicaAndNoOtherFloodfill`,
`FloodfillTest.restartedFloodfillAnswersOnlyAfterFetchingWhatItMissed`,
`FloodfillTest.newReplicaReadsFromTheFormerGroups`.

Tests: `FloodfillTest.failedFsyncGivesBusyAndServesNothing`,
`SqliteDatabaseTest.refusesWritesOverQueueLimitAndConfirmsNoneWhileDiskIsStalled`,
`ExplorationRegressionTest.floodfillThatRestartsAfterItsRemovalStillHoldsItsRecords`.

## The exact conditions of overload

An uplink or a processor is **overloaded** in a second, and for 3 s after it, if both of these are at least 70% of its capacity:

- its usage in that second;
- its demand: its usage at the run's lowest offered load (the lower quartile of those seconds), times the factor by which
  `load` and `flash_crowd` events raise that load. Until the warmup has reached that load, usage alone decides.

So neither a refusal by an idle router is excused, nor one from a saturation that retries or repairs cause at a tolerable
load. An uplink's capacity is the lower of its cap and the router's limit. A real process's is its cores, or what it
obtained while its timers ran 20 ms late on average.

A `BUSY` result is excused if all of these hold:

- During the call, its own router is overloaded, or a third of all tunnels pass an overloaded relay, or a third of one of the key's groups is
  overloaded or faulty, at least one of them overloaded.
- That overload began at least 3 s before the call ended, or before the call began. The call ended within 10 s of the last overloaded second.
- **Goodput floor.** While the call was pending, the host's connected routers completed at least half as many calls of its type (lookups, or
  publishes of services) as they do at the run's lowest load, or half of those that began, if that is fewer. The goodput at the lowest load
  counts as at least a tenth of that load. The floor does not apply until the warmup has reached that load.

Reports show the [excused results](../docs/reports.md#correctness) beside the violations.

## Checks of anonymity

The checker watches each router's own requests and links for these leaks:

| Leak | Coverage |
|---|---|
| A query leaves the router that generated its ephemeral key | Every query, against up to 32 recent keys |
| A lookup or a service's publish succeeds while its router sent nothing into a tunnel | Every operation |
| A request targets the first hop of its tunnel | Every request |
| A tunnel has fewer than 3 distinct relays, or two identities use it | Every tunnel that carries a request |
| A routing key appears in clear in a datagram | The 3 datagrams sent after 1 in 64 requests, at origins and floodfills |
| Bytes of a received cell appear in a sent datagram | Four 8-byte samples of 1 in 64 cells, against the next 3 datagrams |

`TunnelSecurityTest.noBytesRepeatOnAnotherLink` tests the last leak without sampling. Timing analysis and colluding
relays are outside these checks.

## Named failure tests

Each test runs whole routers in the simulator, where every operation must end within 10 s. `BootstrapTest` and
`ClockOffsetTest` run the membership layer alone.

| Situation | Required outcome | Test |
|---|---|---|
| 5 of 100 floodfills drop or stall requests, 0 to 5 of them among a key's 8 closest | No lookup or publish fails | `UnresponsiveFloodfillTest` |
| 2% loss, 400 ms round trips and half of the routers behind NAT; a tenth of the relays quit, or discard or alter traffic, or a router has just started | Every router finds the record | `DegradedNetworkTest` |
| Both first hops of a router drop, stall and alter cells on such links; or a quarter of the relays refuse during a load step | No lookup fails | `HostileRelayTest` |
| A first publish before any tunnel exists | Saved within 5 s of the first tunnel, also after an outage of 2 minutes | `PublisherRecoveryTest` |
| A publisher is restored from a backup or from its key alone, with a clock 25 s behind | It supersedes its live record | `PublisherRecoveryTest` |
| Two hosts share a key | The later publish wins; after a tie, all replicas and readers agree | `PublisherRecoveryTest` |
| All replicas lose power at the instant of a save | The record is found after their restart | `PowerLossTest` |
| A client restarts, and every floodfill serves an older version | The client refuses it | `IdentityStateTest` |
| One identity has read or published a record | Other identities' lookups and the router's record store are unaffected | `IdentityStateTest` |
| The seeds are down, corrupt or gone, or a router was offline for a day | Routers join without a restart, and the network carries on | `BootstrapTest` |
| A clock is wrong or steps, or a machine is suspended | No answer is wrong, services are republished, and only that router's `status` reports it; see [time](../docs/protocol/time.md) | `ClockFaultTest`, `WrongClockTest`, `ClockOffsetTest` |
| 4 to 12 of 12 floodfills share a wrong clock, while others are paused | No record is deleted. No answer is wrong, unless the reader shares the error of a majority | `SharedClockErrorTest` |
| Most of the closest return to backups from before a save, or restart empty before a retired key publishes, while the other replicas are paused | No stale answer, and the retired key is neither saved nor found | `RollbackTest` |
| Another router or a standby lacks a private service's list of clients, or has an old one | It publishes nothing | `ReaderRestrictionTest` |
| One client starts a burst of lookups, also just after its router's start | All are found, and another identity is not stalled | `LookupBurstTest` |
| A path adds seconds to every round trip | The router works, or names the latency if no lookup fits | `SlowPathTest` |
| A router's network file differs | It refuses, and names the setting | `SettingsMismatchTest` |

## The checker can fail

`DefectDetectionTest` runs each scenario twice in the simulator. The production routers must pass, and routers
with a deliberate defect must be reported:

| Defect | Scenario | Reported as |
|---|---|---|
| The first reply wins | 2 of the 8 closest serve old versions | `promise_1`, `wrong_answer` |
| No version memory after a restart | Readers restart, with kept disks or from backups, while all floodfills turn stale | `promise_2` |
| No catch-up | 2 of the 8 closest restart with empty disks | `promise_3` |
| Acknowledgement before fsync | All floodfills lose power together; or 4 do, while publishes fail | `promise_4` |
| Answering before catch-up | 6 of the 8 closest restart with empty disks while the other replicas are paused; or all floodfills do | `wrong_answer` |
| No catch-up | All floodfills but 2 holders are restored, and those return later | `wrong_answer` |
| No retirements after a restart | A retired key publishes after a lapse | `wrong_answer` |
| Every store is rejected | Routers join | `wrong_answer`, `publish_availability` |
| An eighth of the keys get `BUSY` for every store | A lasting surge, in which their services lapse | `publish_availability` |
| One acknowledgment counts for all | 5 of the 8 closest are paused | `save_quorum` |
| Timers fire 2 s late | All floodfills are paused | `late_call` |
| A direct lookup | No fault | `anonymity` |

## All limits of the check

- The checker is stricter than some exceptions above, and reports those failed calls: of a new router that has reached 2 initial floodfills, of a publish
  after a shared suspend or a backward correction, and of a service that was saved while replicas had no source. After a shared suspend it excuses lookups of missing keys for the longest retention, also of services.
- A publish that overload has delayed ends `BUSY` even if the seniors hold it. Overload may excuse that, and no later lookup is judged against that version.
- The goodput floor is per host, so overload excuses `BUSY` for every lookup of one key while others are answered.
- Histories do not record health, so a wrong one fails no run.
- In `hot-key.toml` the overload excuse has covered failures up to 37 s after the surge.
- Snapshots are taken every 10 s and at each restart. A record that is lost and repaired between two of them shows only
  if a lookup notices.
- The checker derives membership from the scenario, so it knows the time of a change only
  within bounds, which are wider than the [usual times](../docs/protocol/membership.md). For it, a silent floodfill is removed after 60 to 120 s; later while a third of all floodfills are silent, and
  not at all while half are, and half of the electorate (R15). Otherwise it counts newcomers too, so it reports failed calls where they are the majority of a side without voters. With over 100 floodfills the recorded removals count instead: from the first floodfill's until 30 s after the last one's, within 60 to 600 s.
  A silent volunteer counts toward that third only if it answered within 120 s of its earliest admission. [Liars](../docs/protocol/membership.md#limits) can delay a removal, which the checker does not allow for.
  It is readmitted 75 to 90 s after it returns. A new one is admitted up to 15 s after its
  probation or 75 s, whichever is longer. If over 32 contend for one slot, they may wait until all have had one, and 80 s more. Clock differences widen both admission bounds, and the wait starts again after
  a [split](../docs/protocol/membership.md#splits). A hostile floodfill is evicted at the recorded times, and an honest one never. While tables may differ, a precondition must hold in all of them.
- `save_quorum` passes if the acknowledgments suffice in one table that routers may have, which includes that of the backups for 60 s after most floodfills are restored.
  It counts a replica on another host as acknowledging.
- A store counts as having reached every running replica, which is then a source for promise 3, unless that replica's snapshots lack the version.
- On several hosts, a version that is in no history passes promise 2 if it dates from the last 3 s of a publisher that was killed.
- On several hosts, only snapshots of the same host show that a replica had a source for promise 3 or a surviving copy, and
  only that host's load is known.
- A run whose lowest load already saturates a resource has every `BUSY` at that resource excused, down to the goodput floor. A full record store
  excuses none.
- On several hosts, events closer together than the clock allowance count as concurrent.

## Known wrong answers, case by case

Besides the effects of [a time that half of the floodfills share](../docs/guarantees.md#no-wrong-answer):

| Case | Result |
|---|---|
| Replicas are restored, and every floodfill that has learned a later [write counter](../docs/protocol/directory.md#disk-verification) is restored too or unreachable. The version's last holders, at most 2 of each group, are unreachable for those replicas. Every ready replica missed the save, or the network has restarted. | A stale answer, unless one of the reader's last relays reaches those holders, the reader can ask them through that tunnel within 4.65 s, the key is not hot, and the replicas have not removed the holders yet, which takes about 75 s. For the replicas it equals a restart with kept disks and 2 faulty replicas, in which promise 1 demands an answer. |
| A host's `state.db` is restored to before its unsaved change of readers, within a lifetime of its last save. Or a key's gap closes by time, and a replica that was away returns with an unsaved record of a later generation. | The unsaved record can replace a later save, and gives `NOT_FOUND` from its expiry. |
| Every holder of a version loses its disk, and a replica that missed the save keeps its own without a restart. | A stale answer or `NOT_FOUND`. If that replica has restarted, or none keeps its disk, lookups are `UNAVAILABLE` instead. |
| Floodfills are restored to before the admission of the only ones that remember their later state, and those cannot reach them during the catch-up. Or a proof of their rollback arrives only after another replica has caught up from them. | A stale answer or `NOT_FOUND`, although a running floodfill knows of the rollback. The later members are dropped for about 90 s. |
| A reader's `state.db` is restored or lost, and the replicas serve an older version than it had seen. | It accepts that version. |
| Most founders lose their rosters while no later floodfill can reach them, and their record stores are lost too or do not show the growth ([erased founders](../docs/protocol/membership.md#erased-founders)). | They and the routers that join through them form a second network, which denies the records of the first, until a later floodfill reaches them. Its saves can be lost then. |
| Floodfills are restored to a time before a removal, or miss it and are removed in the next one ([in two cases](../docs/protocol/membership.md#limits)). With the removed ones they are a third of the old table, and return behind one partition with enough others for a poll. | They confirm the old table. Once they have caught up, which can take a retention, their readers miss the other side's saves. |
| A replica confirms a save and discards it, and all honest holders are then cut off until they are removed. | A retired key or an earlier list of readers can repair the key. Answers are then stale, also confirmed ones. |

[What a host cannot know](../docs/services.md#what-a-host-cannot-know) lists the cases in which a private service can gain readers.

## What a passing run does not exclude

- Snapshots are taken every 10 s and at each restart. A record that is lost and repaired between two of them shows only if a lookup notices.
- The checker knows the time of a table change only within bounds. While tables may differ, a precondition must hold in all of them, and a save needs its quorum in only one.
- If a run's lowest load already saturates a resource, every `BUSY` there is excused, down to the goodput floor.
- On several hosts, each host knows only its own snapshots and load, and counts a replica on another host as acknowledging.

The checker allows only for the `NOT_FOUND` of a reader, and the `REJECTED` of a publisher, whose clock has the same step as those of half of the floodfills.
