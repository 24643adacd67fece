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
