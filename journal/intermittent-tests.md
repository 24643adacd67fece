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

## Checks of determinism

| Check | Result |
|---|---|
| Random scenarios 1 to 80 in two JVMs, in opposite order and with different identity hash codes (`-XX:hashCode=3`) | The same event counts and reports. |
| The seeded fuzz suite, twice | The same edges, features and corpus sizes for all six targets. |

Simulated tests therefore change their result only with the code. Any change to messages or random draws does shift them, so
`.ci/run` has to run on the exact commit.
