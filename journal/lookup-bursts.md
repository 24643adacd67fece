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

The target is **not yet shown** for this decision. Its only three bursts of 4,000 ended with 2,388\*, 512 and 101 `BUSY`, while a Maven build
shared the 4 cores. It needs `tools/lookup-burst/run 4000 3` on cores that nothing else uses.
