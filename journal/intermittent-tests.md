# Keeping CI's result a function of the commit

CI once failed on code that had passed before: routers that started together raced on SQLite's native library in the shared
temporary directory. Every test and suite that uses real time, sockets, processes or downloads was then read for races.

## Causes

Only the last showed in a run. The others were found by reading, and the 1.4% is calculated.

| Cause | Chance | Fix |
|---|---|---|
| Four integration tests choose 32 random free ports at once, and bind them seconds later. | Up to 1.4% of runs choose one twice. | `LoopbackPorts` keeps a lock socket beside each port. |
| `LoopbackNetwork` released ephemeral ports and bound them again, while other test JVMs bound port 0. | Lower. | It uses `LoopbackPorts`. |
| Jazzer ran for 20 s from a random seed, so a rare defect would fail an unrelated commit. | Unknown. | CI uses a fixed seed and input count. Exploration is `.ci/suites/fuzz SECONDS`. |
| The embedding suite downloaded all plugins and dependencies into an empty repository. | That of one failed download. | It links to the groups in `~/.m2`. |
| The namespace suite looked up a router as soon as it was healthy, which does not imply that its record is saved. | Low: three commands ran in between. | It waits until that router finds its own record. |
| The multi-host suite's fixed ports were in the range of `LoopbackPorts`. | Only beside a devnet. | They are below it. Two copies of the suite still collide. |

Two other fixes for the ports were not built. Binding port 0 is impossible, because the network file lists the founders' ports
before they start. A loopback address per devnet works on Linux, but not on macOS.

## What repetition found

The router's tests, the integration tests and the suites with real processes were repeated on 4 shared cores, at load averages of
20 to 90. `DevnetLifecycleIT` passed 18 times, and then failed 2 of 10 runs after the lag threshold for optional builds fell from
20 ms to 2 ms. A publish ended with "too few replicas answered".

The defect was in the product. A service's second tunnel counted as optional, but a tunnel may not ask its own first hop (R11),
and that devnet needs all 3 floodfills. The simulator reproduced it with 3 floodfills, 1 relay, 2 publishes, and a lag reported
during a quarter of the time:

| Code | Failed runs of 1,000 with 30 ms of lag | With 80 ms |
|---|---|---|
| Threshold of 20 ms (`ecff6c7`) | 430 | 462 |
| Threshold of 2 ms (`eb82a91`) | 915 | not measured |
| The second tunnel is required | 49 | 228 |
| Also, a refusal does not withhold the only tunnel of the other first hop | 8 | 98 |
| Both, with the limit on service builds and no shedding under light load (`b375b39`) | 8 | 195 |

In the one remaining 30 ms failure that was traced, refusals had lengthened `PublishBackoff`'s interval beyond the 3 s in which
confirmations must arrive (R4). On `b375b39` the test passed 32 runs in a row, at load averages of 16 to 39,
and on `feb1330` another 27.

One of those simulated networks was not healthy after 120 s, the devnet's limit. The first guess, a refused ping that excludes the
relay from every pool, was wrong: all pings were answered. The relay's record had arrived after the first samples, and the delay
between samples doubled although they were too small for any tunnel. Such a sample is now refreshed without backoff. When the
relay joins after 5 minutes, a prototype of that fix cut the mean wait of 200 seeds from 326 s to 10 s.

## A second search, after two more failures in CI

Two further CI runs each failed one real-time test that had passed elsewhere. Starting from `5ce5325f`, these tests were read again and repeated
on 7 cores, in 6 to 30 JVMs at once and beside up to 4 integration tests. CI has less than one JVM per core. The runs used the JUnit launcher, not Maven.

| Tests | Runs of a class | Tests run | Failed |
|---|---|---|---|
| 61 classes of the router and the command, before the changes; the 21 with a network ran 24 times or more each | 736 | 5,049 | 4 |
| Those 21 and 3 socket classes, after the changes | 776 | 5,829 | 0 |
| 20 of the 21, with every key rotating between 50 s before and 300 s after the start | 342 | 2,302 | 0 |
| 67 short classes, in random order in one JVM per module | 1,072 | 6,624 | 0 |
| The 6 integration tests of `mvn verify`, 13 to 23 times each | 91 | 445 | 0 |
| The testbed's 3 tests with sockets | 72 | 72 | 0 |

The fourth row omits `SecretDisclosureTest`, which needs Maven's directory names. Three of the four failures came at the highest load, which the later runs did not quite reach.

| Cause | Before | Fix | After |
|---|---|---|---|
| `ServiceRegistryTest` updated with a retired key as soon as a quorum had the withdrawal. A replica that has only the withdrawal's claim makes that update `UNAVAILABLE`, not `REJECTED`. The message shows this; it was not traced. | 2 of 30; 0 of 90 alone at a lower load | It waits until every replica has the withdrawal. | 0 of 86; 0 of 90 alone |
| `BackupsTest` expected a lookup to time out as `UNAVAILABLE`. A starved router reports a timeout as `BUSY`. | 2 of 25 | It waits for `UNAVAILABLE`, and fails on any result but these two. | 0 of 86 |
| Socket tests took ephemeral ports, which routers of other JVMs can take or still send to. | Not seen | They use `LoopbackPorts`. | |
| `RouterHealthTest` waited only 3 s for SQLite's lock, and `HostConditionsTest` 5 s for a task. | Not seen | They wait for 60 s and 30 s. | |
| The router's test JVMs start together, and the optimizing compiler took half of their CPU time: 13.8 s against 7.5 s in one run of `RouterTest`. | | They use only the first tier, in one JVM per two cores. | |
| The two concurrent tests of `RemovalStormTest` kept 695 of 989 MiB live, with 59 full collections. | Not seen | The testbed's JVMs have 1.5 GiB. | Not measured |

The first version of the first fix made six tests wait for every replica, and took up to 24 s each. We had assumed that a flood reaches all replicas at once.
But the last relay uploads a small record to each of its targets, so nobody floods it, and the tunnel's first hop gets it only by reconciliation, within 40 s.

Another guess was wrong too: a key's rotation, which 0.8% of service records span, changed no result.

## Checks of determinism

| Check | Result |
|---|---|
| Random scenarios 1 to 80 in two JVMs, in opposite order and with different identity hash codes (`-XX:hashCode=3`) | The same event counts and reports. |
| Scenarios 1 to 60 on `5ce5325f`, in the same way (`-XX:hashCode=0`) | The same event counts and counters. |
| The seeded fuzz suite, twice | The same edges, features and corpus sizes for all six targets. |

Simulated tests therefore change their result only with the code. Any change to messages or random draws does shift them, so
`.ci/run` has to run on the exact commit.
