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

## Checks of determinism

| Check | Result |
|---|---|
| Random scenarios 1 to 80 in two JVMs, in opposite order and with different identity hash codes (`-XX:hashCode=3`) | The same event counts and reports. |
| The seeded fuzz suite, twice | The same edges, features and corpus sizes for all six targets. |

Simulated tests therefore change their result only with the code. Any change to messages or random draws does shift them, so
`.ci/run` has to run on the exact commit.
