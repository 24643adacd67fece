# Tests that do not depend on one timing

## Problem

All components of a simulated router shared one generator, so one unused draw changed every run. That failed the build: some tests held only for their seed, known issues passed by luck,
and the 1,680 random scenarios met open bugs.

## Streams and salts

`RouterNode` gives overload control, the exchange, membership, the floodfill, clients, presence and tunnels a stream each, derived from the router's seed and the name. In production they share the secure generator.
That removes the effect of one component's draws on another's, but not that of its timing. So the tests had to change too, and `netdb.test.random_salt` finds them.

| Option | Result |
|---|---|
| Salt everything in `InMemoryNetwork` | A wrong guess. Fixtures drew identities from the same generator, so salts moved replicas: three tests failed 26 to 69 of 100 salts, and 0 of 100 with fixed identities. No protocol change moves them. |
| New draws for in-memory tests at salt 0 | 6 tests failed at once. Salt 0 keeps the former draws instead. |
| Accept any pass of a known issue | A fix would go unnoticed. A passing run is repeated with up to 9 other salts instead, which costs nothing while the first run fails. |
| Repeat an ordinary test until it passes | It would hide a rising rate. `@FailureRate` has a fixed limit. It stops early only once the remaining runs cannot exceed it. |

We ran the core's in-memory tests with 3 to 10 salts and the testbed's with 3, and each test that failed with up to 100 more. [The replacements](replaced-tests.md#tests-that-held-for-one-timing) have the rates.
So few salts miss tests that fail rarely: `TargetChoiceTest.silentFloodfillIsAvoided...` failed 1 of 109 and is unchanged. Expect another such test after a change of timing.
`.ci/suites/hot-keys` is unchanged: its overload scenario had no violation with 2 seeds and 3 salts each, nor its sudden crowd with 2 salts.

The lucky seeds had hidden three defects. [A later check](replaced-tests.md#check-of-the-replacements-since-e02cbef9) has more on the last two.

| Defect | Evidence |
|---|---|
| Bug 530 | After most floodfills move at once, 15 of 300 runs lack a new address after 10 minutes. |
| Bug 531 | With all routers on one overloaded host, 86% of the publishes are `BUSY`. In 4 of 6 runs, over 200 of them are below the goodput floor. |
| A filtering gateway is reported late or never | No report after 4 minutes in 13 of 20 runs. Mappings of 2 s instead of 3 minutes did not change that. |

## Random scenarios

Tolerating a number of failed seeds, or a pattern's failures, would hide new bugs. `BugTriggers` instead tests every violation against the plan's faults and the tables that the routers actually had. The checker is unchanged, and the seed still counts as failed.
A stale or false answer, a lost record, a leak, a late call or an exception is never tolerated. Only bug 257 explains a `save_quorum` or a late copy.

| Bug | Every violation needs | Pattern | Rate on the base | Limit in the suite |
|---|---|---|---|---|
| 257 | Most floodfills were restored, and one lacks a healthy member that it listed at its crash | `erased_founders` | 3 of 45 with old disks, a third of the pattern | 3 of 16 |
| 460 | All 8 closest were restored during another floodfill's outage, and saved the key before its return | `rollback` | 1 of about 400 | 2 of 80 |
| 461 | A publish is `HELD_BY_SENIORS` within 60 s of a partition, and its router lists a volunteer that a floodfill lacks | `growth_during_partition` | 3 of about 540 | 1 of each 16 |
| 463 | The reader lists 5 of the closest that are back from over 120 s, and were removed in the last 25 s | `removed_replicas` | 1 of about 300 | 2 of 96 |
| 510 | A lookup begins while most floodfills are down to be erased | `erased_founders` | 1 of about 540 | 1 of 16 |
| 520 | A publish begins within 30 s after its router and half of the floodfills have undone a backward step | `majority_clock_step` | Absent: it needs the hosting code. Set to 1%. | 3 of 40 |

The limit is the count that the rate exceeds with a probability of 0.5%. The first rate was measured again. The others come from the 6,500 fresh seeds that [the guarantees](../docs/guarantees.md#failed-calls) reported on `e02cbef9`, and for 463 also from the suite.

With the former shared generator, seeds 1489, 20002441, 22000220, 22000415, 22001081 and 22001786 fail as on `e02cbef9`, and are recognized as 463, 460, 257, 510, 257 and 257. So seed 1489 is bug 463.
The three seeds of bug 461 now pass, so its trigger has been tested only on a constructed history.

With the streams and the hosting code, the suite's 144 high seeds and about its first 1,000 had one failure: seed 588, which is bug 520. Its cause is not traced. A window of 15 s was too short: one salt failed a publish 18 s after the step.
Of 60 fresh seeds of that pattern, one failed two publishes after such a step, and one exceeded the limit on membership queries. Six scenarios written for bug 520 (80% of the clocks back by 50 to 900 s, for 20 or 60 s, on slow links) had no violation, so it has no test. A rare failure without a listed trigger still fails the suite, as it should.
