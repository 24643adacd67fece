# Bursts of lookups, and the timeout of a call

## Problem

One client that started 2,000 lookups on an idle network with 40 ms links got 0 to 181 records. No test noticed: those with real
processes had no link delay, the devnet had a limit of 100,000 KB/s, and the tests, two suites, an example and the demo repeated
every call after `BUSY`. The loops and the devnet's limit are gone. The [congestion window](../docs/overload.md) replaces the refusals.

The target: 4,000 lookups of different keys are all `FOUND`, also just after the router's start, and the router's other identities
stay within twice their usual latency.

## Method

`tools/lookup-burst/run` starts a default devnet of 17 processes and a new reader, with 40 ms each way on every link. The kernel had no
netem, so a TUN device delays the datagrams. Every answer is compared with what was published. A second identity looks up one key after
another; alone it takes 343 to 361 ms. The series below ran the tool's steps on one devnet that was restarted for each series.

Everything ran on 4 cores of an AMD EPYC, which other jobs used too, by a varying amount. In most runs the cores were over 90% busy, so the
series are not exactly comparable.

The bound: a window that doubles from 8 needs 9 round trips for 4,000 calls, which is 3.1 s. A new router needs 0.9 s more for its table
and tunnels. The deadline is 9.3 s.

## Results

The slowest call of each burst, or the number of `BUSY` results. An asterisk marks the first traffic after all 17 JVMs had started.

| Window | Java, idle | Java, just started | HTTP, idle | HTTP, just started |
|---|---|---|---|---|
| c307e2a | **1,237**\*; 8.1; 5.7 s | 8.3; 7.0 s; **35** | 6.9; 8.4; 6.1 s | 8.8; 7.6; 7.7 s |
| With both changes below | **987**\*; 6.8; 6.4 s | 8.6; 8.3; 7.3 s | 5.4; 5.2; 5.9 s | 7.9; 7.3; 6.9 s |

No call took over 9.7 s. In the idle runs the other identity's median was 1.2 to 1.45 times its usual one. Its slowest call was 1.6 to 3.4 times
in the first row and 1.6 to 2.2 times in the second, and **missed** twice the usual in 2 of 6 runs of each.

## Why bursts failed

A log of every decrease showed no refusal in a failed burst. Only the router's window fell, mostly on a timer lag of 4 to 13 ms in a cold JVM. One
decrease of 1% ended slow start for 4 s, and half a permit per round trip then held the window at 95, which is 270 lookups a second.

Through the Java API, with saturated cores, and mostly just after the start:

| Variant | Bursts all `FOUND` | Slowest call, or `BUSY` results |
|---|---|---|
| c307e2a | 0 of 4 | 774; 1,142\*; 1,978; 2,185 |
| An initial size of 32 instead of 8 | 1 of 3 | 8.7 s; 658; 1,142 |
| A congestion period in proportion to the decrease: 4 s for 30% | 3 of 3 | 7.7; 8.1; 9.1 s |
| Both | 4 of 4 | 6.4; 7.0; 8.9\*; 9.0 s |

Wrong guesses:

- The initial size. It saves two round trips, but a single small decrease still stalls the window.
- The socket's receive buffer. It dropped up to 224 datagrams in bursts that succeeded, and none in the first that failed.
- The limits on calls in progress. 4,096 per client and 16,384 per router are not reached.

Not explained: the remaining failure with both changes. The cores were 98% busy while 17 JVMs compiled, but that run has no log of the window.

## The timeout of a call

| Question | Choice | Why |
|---|---|---|
| Which result? | `UNAVAILABLE`, with a message that names the timeout | `BUSY` would claim an overload that nothing has shown. A new type would break every exhaustive `switch`. |
| Which timer? | The JDK's, outside the event loop | A burst of calls delays the loop. |
| Is a publish cancelled? | No | A store cannot be recalled. It keeps its slot among the calls in progress, so timeouts do not lift that limit. |
| Do the metrics count it? | A lookup, as `unavailable` | Otherwise callers with timeouts would hide an outage from the alerts. |
| Above 10 s? | An error | The call would still end after 10 s. |

## Decision

After a decrease smaller than a refusal's, slow start resumes proportionally sooner. Unlike in the patch above, the congestion period
itself stays 4 s. The initial size stays 8.

`.ci/suites/lookup-burst` runs 500 lookups per core, up to 4,000. With 2,000 on 4 cores, all four bursts were `FOUND` within 4.1 to 6.0 s.
A build from before the window fails that check: it found 176 and 286 over HTTP, and 1,605 in Java just after the start. In Java on an idle
router it found all, twice, and delayed the other identity for up to 3.3 s.

That decision's first three bursts of 4,000 ended with 2,388\*, 512 and 101 `BUSY`, while a Maven build shared the 4 cores.

## On idle cores

We blamed the shared cores, which was wrong. `tools/lookup-burst/run 4000 2` on 8 AMD EPYC cores of its own, beside the [surges](overload-on-sockets.md#later-commits) on other
cores, still failed. The last two rows ran alternately, three times each.

| Window | Bursts all `FOUND` | Their slowest call | `BUSY` results of the others | Idle bursts in which the other identity's slowest call exceeded twice the usual |
|---|---|---|---|---|
| `e0e319d7` | 37 of 48 | 5.1 to 9.1 s | 80 to 1,178 | 6 of 24, up to 2.3 times |
| The same window, in `2cc62706` | 16 of 24 | 5.8 to 8.9 s | 94 to 738 | 1 of 12, 2.03 times |
| **With both corrections, `141bfb0f`** | 24 of 24 | 4.3 to 8.8 s | | 1 of 12, 2.2 times |

A log of the windows at each round trip showed two causes.

1. **Slow start grew by a third per round trip:** 9, 12, 16, 21, 28, 37, 49. A window grew only while half of it was in use, and the event loop handles a whole batch of
   responses before the timer reissues their permits. The unit test ran that timer after each response. Usage is now the number of permits when the latest was issued.
2. **A few refusals cost 30% of a large window, and 4 s of slow start.** Relays refused 17 of 280 attempts, for example, and no replica refused any. Two or three such round trips
   left 130 to 200 permits, and half a permit per round trip regains nothing. A round trip's first refusal now removes 8 permits and each further one removes one, up to
   the same 30%. Up to 26 permits, the decrease is unchanged.

The logged bursts went through the Java API, on a machine that other jobs kept busy:

| Variant | Bursts all `FOUND` | Time to 256 permits on the idle router |
|---|---|---|
| Neither | 8 of 10 | 3.5 to 4.6 s |
| The first correction | 13 of 17 | About 2.4 s |
| Both | 4 of 4 | About 2.4 s |

The second was not measured alone. The slowest burst is no faster than before, and is only 0.5 s within the deadline. A window's attempts still leave together,
which probably causes the refusals; pacing them over the round trip was not tried.

## Still marginal

On two other virtual machines with 8 idle cores, 1 of 16 bursts of `a6b0eaa7` had 127 `BUSY` results. Of 40 bursts of `064530b4`, three had 56, 128 and 1,098, with either
[factor for the compilation thresholds](compiler-options.md#thresholds-and-priority). All four began just after the router's start. In two, the first answer took 2.4 s
instead of 1.0. Those were the last of their runs, so we suspect a first build through an earlier reader that had stopped.

## Growth of a large window

During congestion a window of over 8 permits now grows by a sixteenth per round trip. In two simultaneous runs of `tools/lookup-burst/run 4000 3`, each on 8 cores of a busy machine,
23 of 24 bursts were all `FOUND`, and their slowest calls took 4.7 to 8.2 s. The other had 1,164 `BUSY` results. One run of 8 bursts before the change took 4.6 to 8.6 s, so the gain is not established.

Four first answers took 2.3 to 2.6 s, that burst's among them, and none came before a run's sixth burst. Each burst's router leaves a stopped relay behind, so by then nearly half of the relays may be dead.
