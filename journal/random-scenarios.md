# What random scenarios found

## Problem

R6 to R8 and R15 had only been reasoned about. The large scenario files rarely put several faults on the replicas of a key
that is being written.

## Choice

Many small networks instead of a few large ones: 3 to 36 floodfills, 4 to 16 services with short lifetimes, and faults
aimed at the replicas of the most popular keys. A seed selects one of 8 fault patterns. Drawing all faults independently
would put most lookups outside promise 1's precondition, where nothing is promised. The generator emits scenario text, so a
failure can be edited and rerun with the ordinary command.

## Results for seeds 1 to 400

The first run had 62 failing seeds. Seeds name the runs of that time; any protocol change shifts their timing.

| Cause | Example seeds | Fix |
|---|---|---|
| **Stale reads.** A publisher on a minority side had not noticed the partition, took the other replicas' silence for crashes, and got an unconfirmed `SAVED`. The majority served the older version. | 75, 126 | An isolated floodfill refuses stores. Floodfills notice within seconds, plain routers only at their next poll. |
| A floodfill that restarted without being in its own table did not load its records. | 41, 49 | It loads them at start. |
| A probe echo that waited out a pause set a tunnel's round-trip estimate to 15 s, which disabled hedging. | 286 | Such samples are ignored. |
| The checker mismodelled readmission, overlapping partitions, blocked removals and default expiries. | 49, 46, 43, 138 | Checker corrected. |
| Hostile relays broke their own tunnels. | 183, 303 | See [the simulator](simulator.md). |

`ExplorationRegressionTest` has one test for each of the first three.

The second run, with all fixes but that of seed 286, had 17 failing seeds. All violate promise 1 with `UNAVAILABLE` or
`BUSY` as their earliest violation. These 16 were open afterwards:

| Cause | Seeds |
|---|---|
| An exactly even split. R15 isolates both sides, while promise 1 still covers keys with 6 of their 8 closest on one side. | 123, 211, 331, 347 |
| A nearly even split of 35 floodfills, in which the sampled census changes its verdict back and forth. | 51 |
| No working tunnel within 10 s during a split. | 83, 91, 131, 195, 251, 291, 315 |
| Floodfills that are cut off from every plain relay find no first hop. | 62, 246, 262 |
| With 7 floodfills, one that returns needs 5 of the 6 others to catch up, and 2 of them refuse. | 228 |

## Lookups without a tunnel

Of seeds 1 to 10,000, 565 violated promise 1, and in 428 the first violation said that no tunnel was built or delivered a
response. The table counts reruns of those 565 only. Changes to membership for even splits landed at the same time, so the
first column does not isolate the tunnel changes.

| State | Failing seeds | "No tunnel" as first violation |
|---|---|---|
| Before | 565 | 428 |
| Floodfill fallback, capped first round-trip estimate, checker correction | 36 | 1 |
| Leaving a failed tunnel before the hedge delay, early refresh of floodfill-only samples | 33 | 0 |

In the remaining seeds that were traced, tunnels delivered responses, but too few replicas gave usable answers; in one,
membership was not ready. One tunnel defect is open: in seeds 2523 and 7163, some failed lookups had only tunnels with the
same floodfill as first hop, which is then never asked (R11).

| Option | Decision |
|---|---|
| Race more random builds | Not built. It helps in an even split, but not where 3 to 8 of 50 routers are reachable. |
| Ping the sampled relays | Not built. It shows the origin's address to relays that otherwise never see it. |
| Draw more standby first hops while isolated | Not built. Whoever controls the uplink could choose a first hop that later becomes sticky. |
| Ping floodfills and build through the responders | Chosen. They already see routers' addresses, and promise 1's precondition implies that some are reachable. It costs a timing signal; a disconnected router sends 2.4 KB/s in all. |

- **The checker** demanded lookups of a router whose side had 3 routers (seed 262). No path of 3 relays exists there. We
  exempted such readers, but an independent review found that this excused their wrong answers too, so we took it back.
  Now only their refusals are excused.
- **The first fallback drew last relays from the responders**, so each had just seen the origin's address. They are now drawn from
  the whole table, less those found silent. That changes nothing up to 33 floodfills, where the signal remains. Its effect on
  availability in a large split is not measured.
- **Seed 5239** made only 3 attempts, 4 s apart, which is the hedge delay of a proxy attempt. An attempt is now repeated
  when the pool has withdrawn its tunnel and reports another.
- **Cold starts** kept floodfills as relays until the regular refresh, because 18 sampled floodfills counted as a complete
  sample.

## The second run of all 10,000 seeds

On `b3a8ed9`, 34 seeds violate promise 1 and none violates anything else. The first violation is `UNAVAILABLE` in 33. In 9222 it is
`REJECTED`: the reader had seen a newer version than the replicas that answered. That commit still had the exemption above, so
seed 262 and its kind come on top. The seeds:

414, 646, 787, 1083, 1499, 1571, 1798, 2190, 2251, 2371, 3083, 3307, 3550, 3649, 3779, 4139, 4814, 5278, 6030, 6035,
6611, 6870, 6939, 7163, 7171, 7195, 7883, 8134, 8587, 8819, 8923, 9163, 9222, 9294.

## The third run, with a stricter checker

Most of those 34 had the causes in [interruptions](interruptions.md); the rest were in [tunnels](tunnel-failover.md) and
[polls](membership-agreement.md). Every failure below is one of promise 1, and ends `UNAVAILABLE`.

| Commit | Seeds | Failing |
|---|---|---|
| `db51567` | 1 to 10,000 | 2849, 8103 |
| `baea4e6` | About 3,000 from 40,001, never run before | None |
| `8348d59` | The first 4,500 | 1926, 1942 |
| `733c3ce` | The 1,376 mass outages and hostile replicas from 4,500 to 10,000 | 8303 |
| `38a11b0` | 1 to 10,000 | 8303 |

| Seed | Cause | State |
|---|---|---|
| 2849 | A new router reached 1 of its 3 seeds. | A precondition: a single seed could choose the router's whole table. |
| 1926 | A retry used the same floodfill as first hop, whose answer was the missing one. | Fixed. |
| 1942 | A partition followed a pause, so fallback builds went through floodfills that the survey had just found reachable. | Reduced here, and again [later](fast-hedging.md). |
| 8103, 8303 | Two relays misbehave at random, and attempts through several tunnels in a row are lost. | Reduced [later](fast-hedging.md). |

For 1942 we ran 80 variants with other times of the partition and 3 to 7 times the lookups. Single partitions showed no gain.

| Option | Failing variants | Failed lookups |
|---|---|---|
| Await each fallback build until it is late | 11 | 28 |
| In an outage without tunnels, start a full round every second (chosen) | 6 | 11 |
| That, and forget a plain first hop's acknowledgement after 1.5 s instead of 2.5 s | 5 | 5 |
| That, and rounds of 8 builds instead of 3 | 5 | 6 |

The last two were not taken, because their cost in floodfill first hops and in load was not measured.

For 8303 we ran 72 variants of seven such scenarios, on 400 ms links and with a lookup timeout of 7 s to make failures frequent.

| Option | Failing variants | Failed lookups |
|---|---|---|
| Unchanged | 13 | 21 |
| Ignore the build budget while only 2 tunnels work (a wrong guess) | 13 | 21 |
| Use new tunnels before their probe returns | 11 | 14 |
| After two unanswered attempts, hedge without awaiting the round trip | 8 | 13 |
| The last two together | 8 | 11 |

None removes the kind, and faster hedges add load where silence means overload, so none was taken.

**What it costs.** In the first 200 mass outages, violations fell from 214 to 0. Outside the precondition, failed lookups fell from
12,480 to 11,125, stale ones rose from 2 to 4, and failed publishes rose from 830 to 1,089. The checker and the store protocol
changed between these runs too. The failed publishes are the cost of the publish backoff: its commit `906896e` alone takes them from
827 to 1,063. On `22659e4` there are 1,072, and 872 if attempts stay 400 ms apart. Saves differ by 1.2%, 17,462 against 17,673.

**Finding rare failures sooner.** A profile of the exploration is flat, with no method above 8%. Forcing the worst links helped
instead: with 400 ms, 2% loss, three times the lookups and only the first 20 s, 13 of 150 even splits failed, where the generated
ones failed about 4 times in 1,000.

## The fourth run

After [fast hedging](fast-hedging.md), which addresses the kinds of 1942 and 8303, seeds 1 to 10,000 have no violation on `feb1330`.
Nor have 2,000 seeds from 70,001, which had never been run. `faults.toml` on sockets has none in 480,696 lookups.

## Failures after the counting quorums

Seeds shift with each commit, so these were rerun from their scenario files.

| Seed | Cause | Fix | Violations before, after |
|---|---|---|---|
| 2488 | A delegated publisher lost its disk and signed a version again. The checker kept one publish per version. | The checker keeps all. | 2, 0 |
| 2190 | Three floodfills restarted beside three that were cut off. They monitored only silent peers, and the survivors' first poll asked 5. | Monitor cut-off peers too; poll widely after a failure. | 51, 2 |
| 2190 | The survivors' probes ended only at the timeout of members that were still down. | Probe each suspect by itself. Other commits came between these runs. | 2, 0 |
| 756 | All answers arrived while the reader's clock was unverified, so no replica was left to ask. | Ask all again. | 1, 0 |
| 1131 | A floodfill in a table of 3 had all 6 first hops beyond the partition, and 2 floodfills make no path. | Sampled relays complete a fallback path. | 1, 0 |
| 494 | Floodfills returned for 22 s between two probes, so two short outages removed them. | [A shorter probe interval](#the-probe-interval-of-suspects). | 1, 0 |

For small sides we split 60 networks of 3 floodfills and 20 relays, with 1 floodfill and 8 relays on the readers' side.

| Option, each on top of the previous | Failed lookups of 1,620 | Median |
|---|---|---|
| No fallback without two reachable floodfills | 192 | 3.8 s |
| Race 8 paths through sampled relays | 117 | 2.2 s |
| The reachable floodfill as middle relay (chosen) | 45 | 1.8 s |
| Without one, another first hop as middle relay: too little gain for showing it a last relay | 35 | 1.8 s |

The rest come 3 to a run, as from one reader. We suspect the lone floodfill, with no first hop on its side. With all 3 floodfills
and 10 of 30 relays on one side, sampled last relays behind a floodfill hop took the floodfills' failures from 20 to 0 of 540.

- **A regression of ours.** A floodfill that was cut off itself also monitored its cut-off peers, and missed `IsolationTest`'s
  3 s for a recovery. It now monitors only silent ones.
- **Probing a few suspects every 10 s instead of 40 s** removed the violations of 494 and 2190. It was deferred: the test of a
  return between two probes depends on such a removal, and the added traffic was not measured.
- **In an outage, lookups spend their slack in the first 3 s** and then miss replicas that recover at 6 s. A last attempt before
  the deadline, paid from the reserve, was not built.

## The probe interval of suspects

On `0bf0752`, seeds 38 and 494 failed `publish_availability`. In 38, six floodfills return for 22.5 s between two outages of about
20 s, which fits between two probes 40 s apart. The interval is now 1 s per suspect, from 10 s to 40 s.

| Interval | Violations in 38 | In 494 | Failing seeds of 192 mass outages |
|---|---|---|---|
| 40 s | 15 | 1 | 38, 494, 710 |
| 10 s to 40 s (chosen) | 0 | 0 | 710 |

By calculation, a floodfill sends at most one periodic probe a second for up to 40 suspects, and as many as before above that. The
traffic was not measured. A return shorter than the interval can still go undetected. Seed 710 is **open**: with either interval,
one lookup ends with "no tunnel delivered a response" (`promise_1`).

## 10,000 seeds with all 16 patterns

| Product code | Wrong answers | Failing surge seeds, of about 1,250 | Other failing seeds |
|---|---|---|---|
| `e4c3535` | 0 | About 125 | 23 |
| `175c6b7`, with the [rules for refusals after a surge](after-a-surge.md) | 0 | 11 | 6 |

`docs/guarantees.md` of commit 153d6e8 lists the 17 seeds; none of them is traced. The second run used the
correction for [seed 153](replaced-tests.md#after-the-last-fixes) before it was narrowed, so the present checker may report more
refusals above seed 1,536.

## Calls that wasted their time

These seeds were traced on `7b8dd2c8`. Of 6,000 further seeds from 60,000, in eight patterns without surges, 6 failed on that commit.
The gain of each fix in failures per seed was not measured.

| Seeds | Cause | Fix |
|---|---|---|
| 1113 | 13 removed floodfills returned together. One poll had 8 stale and 4 fresh votes, and confirmed the old table for 24 s. No last relay could resolve its targets. | Such a poll is repeated up to twice. Failing it instead would let liars block a network's restart. |
| 1295 | A last relay's jitter margin exceeded the request's timeout, 21 s after 10 floodfills had resumed from a pause. It never pulled a lost fragment again. | The margin for a fragment is at most a quarter of the timeout. |
| 105323, 111371 | A lookup had a weak quorum and awaited further tunnels until its deadline. Its result spanned a clock step, so it was repeated with no time left. | It restarts at the step, and the responses of 4 tunnels suffice. |
| 102168, 108320 | After a backoff of 7 s, a publish's last attempt left too late for its response. | That attempt starts earlier. Always making a last attempt gave 6 on silent replicas, where `PublishCostTest` allows 5. |

**Open.** In 1295 a partition then broke all tunnels, and the first fallback tunnel took 6.5 s. A recent late answer delayed the
probes of the other tunnels by 1.5 s, and fallback builds began 1 s after the ordinary ones.

## Fault patterns by seed

The seed modulo 8
selects the faults. In each block of 32 seeds, the first 8 use the first table, the next 8 the third, and the last 16 the second.
Seeds up to 256 use the first table in place of the third. Above 256, odd blocks of 32
seeds give half of the services delegated keys, and half authorized clients.

| Seed mod 8 | Pattern | Faults |
|---|---|---|
| 0 | `MOVING_FAULTS` | Crashes with any disk, pauses, partitions and misbehavior, on at most 2 floodfills at a time |
| 1 | `MEMBERSHIP_CHANGES` | Floodfills join, are removed and return while services publish at 8 times the rate |
| 2 | `ROLLING_RESTART` | Random floodfills restart one after another, with any disk |
| 3 | `EVEN_SPLIT` | Half of the routers or floodfills are cut off for 75 to 140 s |
| 4 | `SMALL_NETWORK` | Moving faults among 3 to 8 floodfills |
| 5 | `ROTATION` | Moving faults while every routing key rotates |
| 6 | `MASS_OUTAGE` | Overlapping crashes, pauses and partitions of 3 to 8 replicas of one key |
| 7 | `HOSTILE_REPLICAS` | Up to 2 replicas of the top key and up to 2 relays misbehave |

| Seed mod 8 | Pattern | Faults, aimed at the most popular key |
|---|---|---|
| 0 | `LOST_DISKS` | Most of its closest restart with empty or old disks while its other replicas are paused |
| 1 | `REMOVED_REPLICAS` | All its replicas pause past their removal while their successors restart in pairs |
| 2 | `HIDDEN_SAVE` | Some replicas are cut off during publishes, and the others stop as the partition heals |
| 3 | `SMALL_STORES` | Replicas are wiped in turn, with `max_record_count` 20 to 60% above the number of keys |
| 4 | `CLOCK_STEPS` | The clocks of its publisher and of random routers step by 5 s to 2 h, in either direction |
| 5 | `SUSPENDS` | Its publisher, some relays and up to 7 replicas are suspended for up to 80 s |
| 6 | `UPLINK_SURGE` | Up to 30 times the lookups and 20 times the publishes, on uplinks from 32 KB/s |
| 7 | `PROCESSOR_SURGE` | The same surges on 3 to 6 one-core hosts |

| Seed mod 8 | Pattern | Faults that many routers share |
|---|---|---|
| 0 | `SHARED_CLOCK_STEP` | A minority of the floodfills, and up to all relays, step their clocks by one offset of 25 s to 2 h, in either direction. Any number of the other floodfills are paused or cut off, and some restart on the wrong clock. |
| 4 | `MAJORITY_CLOCK_STEP` | The same with half or more of the floodfills |
| 1, 5 | `ROLLBACK` | 4 to 8 of the top key's closest crash 0.3 to 15 s after a save, and restart from backups of any age. Its other replicas, or all other floodfills, are usually paused or cut off. |
| 2 | `RETIRED_KEY` | The top service moves to a new delegation. 4 to 8 of its closest restart empty while the others are paused or cut off for 70 to 115 s, and the retired key publishes. |
| 6 | `LAPSED_SERVICE` | The top service moves to a new delegation and stops. The retired key publishes until minutes after the last record has expired, while readers may restart. |
| 3, 7 | `COMBINED` | A minority's clock step, a rollback and a retired key, at independent times |

Above seed 1,000,000, the last 8 seeds of each block use this table in place of the second:

| Seed mod 3 | Pattern | Changes of members |
|---|---|---|
| 0 | `GROWTH_DURING_PARTITION` | 2 to 6 volunteers are due while 35 to 50% of the routers are cut off for 130 to 190 s |
| 1 | `OPT_OUTS` | Up to all but 3 floodfills opt out together. Half of the routers may be cut off around their removal, while relays restart. |
| 2 | `ERASED_FOUNDERS` | 60 to 100% of the founders of a grown network restart with empty or old disks, and new routers join |

Above seed 10,000,000, hostile routers also draw the modes `invalid_attachment`, `false_roster` and `claim_contacts`. `GROWTH_DURING_PARTITION` then cuts off
45% of the routers of a network with 9 to 13 floodfills for 190 to 225 s, and 4 to 12 volunteers join the other side.

## Networks and classes of failures

`scenario explore` generates one scenario per seed: 3 to 42 floodfills, 16 to 32 other routers, round trips of up to 10,
200 or 400 ms, up to 2% loss, up to half of the other routers behind NAT, and clocks off by up to 3 s. The seed also selects a
[fault pattern](random-scenarios.md#fault-patterns-by-seed), which `--pattern` can name:

| Faults | Patterns |
|---|---|
| Crashes, pauses and partitions | `moving_faults`, `rolling_restart`, `even_split`, `small_network`, `rotation`, `mass_outage`, `hidden_save`, `suspends` |
| Disks | `lost_disks`, `small_stores`, `rollback`, `erased_founders` |
| Membership | `membership_changes`, `removed_replicas`, `growth_during_partition`, `opt_outs` |
| Clocks | `clock_steps`, `shared_clock_step`, `majority_clock_step` |
| Load | `uplink_surge`, `processor_surge` |
| Attackers | `hostile_replicas`, `retired_key`, `lapsed_service` |
| A clock step, a rollback and a retired key | `combined` |

A seed fails on a violation, a stalled setup or an exception in a router. `explore` and `simulate` enable Java assertions, however
the JVM was started, so a broken invariant is such an exception; `--no-assertions` leaves them off. The command prints one line per
failure at once, writes its scenario to `failed-seeds/seed-N.toml` (`--out` changes the directory) and exits 1. `scenario simulate`
reproduces the failure from that file. The summary, and `seed_counts` with `--json`, count the failing seeds in each class, and sum the
[excused results](../docs/reports.md#correctness) of all seeds:

| Class | [Violations](../docs/reports.md#correctness) |
|---|---|
| `wrong_answer` | `wrong_answer`, `save_quorum`, `confirmed_read`, `promise_2`, and `promise_1` with a stale record, `NOT_FOUND` or `REJECTED` |
| `lost_record` | `promise_4` |
| `anonymity_leak` | `anonymity` |
| `exception` | A failed assertion, another exception or a stalled setup. The run's history is not checked. |
| `late_replication` | `promise_3` |
| `failed_call` | The rest of `promise_1`, `late_call`, `lookup_availability` and `publish_availability` |

`mvn verify` runs seeds 1 to 24, and `.ci/suites/random-scenarios` seeds 1 to 1,536 and 144 of the higher ones. The suite passes `--tolerate-known-issues`: a seed may then fail
if the run's faults and tables show the trigger of one open bug in `KnownBug` for every violation, up to that bug's [measured rate](unpinned-tests.md). A seed takes about 4 s of one core. The
launcher gives `explore` up to 1 GiB of heap and 512 MiB more per thread.
