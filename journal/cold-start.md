# Starting under load

## Problem

With the budget, the admission controller and the limit on lookups in place, a start could still saturate a slow processor for good.

- `store-surge.toml` on 2 virtual cores (250 routers in one cold JVM) saved 0 to 116 of 4,500 services in 120 s, in 11 of 12 runs. The
  twelfth never fell behind, and used one core. So the network had two stable states.
- 100 one-core machines that lost power together failed lookups for about 70 s. With a quarter of that size, none recovered in 70 s.

A count of datagrams in the saturated state showed about 1,900 store queries, 800 pings and 200 build requests a second, and hardly any
lookup. All of it was upkeep or essential, so no mechanism limited it.

## Options

Each row is 12 runs of that setup on 12 machines, counted as recovered if about 2,100 services, the schedule, were saved after 75 s.

| | Change |
|---|---|
| A | While overloaded, a router runs one publish at a time. |
| B | A build after a failure asks for admission as a retry. |
| D | Under pressure, a router runs one build at a time. |
| F | A first publish is refused with the pressure as its probability, and its retries are no upkeep. |
| G | A retry that admission refuses waits for its backoff, instead of asking again every 100 ms. |
| S | The controller keeps sampling while a queue stands, and weighs a late sample by the time that it covers. |

| Variant | Recovered | Remark |
|---|---|---|
| A; B; A and B | 1; 1; 0 | Counted after 120 s. One run without any change recovered too. |
| F; F and A; F and D; F, A, D and G | 0; 0; 0; 0 | The last two reached up to 1,902. |
| S | 0 | |
| S and F | 8 | |
| S, F and D | 7 | Two more reached over 1,100. |
| **S, F, A, D and G** | 11 | The twelfth reached 1,525. |

**Wrong guess.** We spent three rounds on A, B, D and F, although none of them could act: the routers did not know that they were
overloaded. Each sample added 25 ms to the time spent in a queue, however late it ran, so at a lag of 400 ms the sum never reached its
threshold. And a router that made no decision for 2 s forgot its samples, so it admitted every publish. The simulator's routers decide
often and lag little, so it showed neither.

## Decision

S, A, D and G, with A and D as one `SerialLimit`. F became a threshold, so that a lone publish on a slightly busy machine is never refused
by chance. At a pressure of 1, with the serial limit from 0.25, only 3 of 8 runs recovered, so they are 0.5 and 0.1. A publish that keeps a saved
record from lapsing is exempt: such publishes are spread over time. The timed postponement of due publishes was deleted.

## The compiler

Four networks of 25 one-core machines, with the first thresholds. Times count from the restart.

| JVM | Lookups failed in the 5 s up to 30 s | Under 0.1% from |
|---|---|---|
| JDK 17, two networks | 38%, 47% | 45 s, 60 s |
| JDK 17, C1 only | 47% | 50 s |
| JDK 25 with its AOT cache | 49% | 60 s |

We had expected C1 alone to help, since C2 takes half of the core. It did not, so the launcher keeps both. With the congestion window
[it does](compiler-options.md).

## Result

`cold-start.toml` on 100 one-core machines with the launcher's defaults; all lost power, and restarted 12 s later. One run.

| Seconds after the restart | 30 | 35 | 40 | 45 | 50 | 55 | 60 | 65 |
|---|---|---|---|---|---|---|---|---|
| Lookups failed in the last 5 s | 44% | 30% | 12% | 9.0% | 5.7% | 0.7% | 0.1% | 0 |
| Services saved, of 15,000 | 2,686 | 5,662 | 8,065 | 10,009 | 12,184 | 12,991 | 13,188 | 13,535 |

All failures from 30 s on were `BUSY`. There was no wrong answer, and no violation of promise 3 or 4. The target, 99.9% from 30 s, is
missed: 91.7% succeeded. The routers' process had about 0.6 of each core until then, and the virtual network the rest.

The setup of `store-surge.toml` now ends in 3 of 3 runs, after 104, 1,815 and 18,156 refused publishes.

## With the congestion window

The same test on 100 other machines (b8b493c, trap limits), restarted 9 s after the power loss. One run.

| Seconds after the restart | 30 | 40 | 50 | 60 | 70 | 80 | 90 |
|---|---|---|---|---|---|---|---|
| Lookups failed in the last 5 s | 85% | 70% | 47% | 21% | 6.3% | 1.0% | 0 |
| Services saved, of 15,000 | 903 | 4,839 | 8,810 | 11,960 | 14,735 | 14,927 | 14,998 |

Of the lookups that ended after 30 s, 72% succeeded, so the target is missed by more than before. Failures now count up to 10 s later,
since a call waits for its timeout, but that explains only a part. There was no wrong answer, and no violation of promise 3 or 4. The median machine was
saturated for 60 s, with timers up to 950 ms late. 42,850 publishes failed, in waves 10 to 15 s apart, since all services begin and time out together.
With C1 only, the same machines recovered in 55 s.

Three of ten restarts on 20 machines (1888e50) did not recover within 65 s. In two that we examined, about a third of the lookups failed 40 to 70 s
after the restart, on all hosts, while 3 or 4 slow hosts stayed saturated. Each host sent 110 to 200 `NOT_READY` replies a second, and served
410 lookup queries instead of 280. We suspect that the catch-up waits for the saturated hosts, and that the further queries keep those saturated.

## First publishes

For these experiments each host kept its disks from the moment of the crash, and every variant restarted from a copy of them, so all rows of a table have
the same machines and state. The 100 machines were faster than those above: 38% busy at the steady load, against a median of 47%.

### Profile

`a6b0eaa7` on 100 machines, as the mean percentage of a core. The virtual network has most of the remainder.

| Seconds after the restart | Event loop | C1 | C2 | Main thread | Stolen | Idle |
|---|---|---|---|---|---|---|
| 0 to 5 | 8 | 26 | 30 | 22 | 2 | 0 |
| 10 to 15 | 25 | 12 | 27 | 0 | 12 | 0 |
| 25 to 30 | 23 | 3 | 28 | 0 | 14 | 1 |
| 80 to 85 | 13 | 0 | 2 | 0 | 3 | 62 |

The compilers take more than the routers do. On 20 machines, async-profiler put a quarter of the loop's time from 10 to 20 s in X25519, a tenth each in
signature verification and `sendmmsg`, and under 4% in any other method of ours.

The first tunnels exist after about 10 s. From then until 35 s a host served 110 to 200 store queries a second, against 5 later. Publishes start whenever their
router has no *standing* queue, which is the minimum of four samples, so they held the median host at a mean lag of 10 to 70 ms.
Seven hosts were then still 150 to 360 ms late at 35 s. In a similar run, the two slowest stored about 200 records a second, twice the mean, and answered under 50 lookup queries a second.
So faster hosts' publishes keep the busiest replicas saturated until all services are saved, and each publish that fails there is repeated.

### Options

Lookups that failed in the 5 s up to each time, of about 20,000. One run each.

| Variant | 25 s | 30 s | 35 s | 40 s | Services saved at 40 s |
|---|---|---|---|---|---|
| Before, with the profiler attached | 14,883 | 7,445 | 2,387 | 748 | 12,654 |
| F: a catch-up's fetches are not paced | 13,632 | 6,409 | 2,085 | 640 | 12,183 |
| L: publishes also wait while the latest timer ran 7 ms late | 11,540 | 2,413 | 117 | 12 | 13,137 |
| O: publishes also wait while the router is overloaded | 11,634 | 2,663 | 187 | 14 | 12,380 |
| F, L and O | 10,546 | 1,003 | 96 | 29 | 13,157 |
| Those, and no exempt publish in the first 30 s | 5,448 | 268 | 80 | 26 | 12,964 |
| Those, and the router's own record waits too | 7,473 | 669 | 104 | 31 | 12,219 |
| Those, and 2 first tunnels instead of 4 | 6,775 | 263 | 68 | 21 | 12,917 |
| Only the JVM's default thresholds | 10,032 | 1,400 | 65 | 0 | 14,986 |
| Only C1 | 4,957 | 317 | 0 | 0 | 15,000 |

**Wrong guess.** We had suspected the catch-up, but F changed nothing.

### Decision

L, for first publishes only, and [higher compilation thresholds](compiler-options.md#thresholds-and-priority). Applied to early updates too, L starves them in a surge:
`surge.toml` and `surge-publishes.toml` on 2 cores had 1,817 and 848 violations of publish availability, against none. Its cost for first publishes is that about 20
of 1,000 failed once in those scenarios' setups, against 0 and 1. The exempt publish stays, because a lone service on a busy machine would otherwise wait for 30 s.

To look for a start that does not end, we gave 20 machines 2.5 times the routers, services and lookups, which keeps them 65% busy when warm. The commits
ran alternately, and differ in other mechanisms too. All four restarts recovered.

| Commit | Lookups failed from 30 to 40 s | From 40 s on | The last before | Services saved at 60 s, of 7,500 |
|---|---|---|---|---|
| `a6b0eaa7` | 9,638; 10,538 | 6,217; 3,146 | 75; 70 s | 4,117; 4,381 |
| `064530b4` | 4,505; 2,572 | 238; 688 | 65; 55 s | 4,847; 5,959 |

### Result on 100 machines

The whole scenario on 100 other machines (`07ee83a6`), whose median was 32% busy at the steady load. The processes got SIGKILL 1 s after the scenario's crash, so the
page cache survived, unlike in the power losses above. One run; failures count by their end.

| Seconds after the restart | 20 | 25 | 30 | 35 | 40 | 45 | 60 |
|---|---|---|---|---|---|---|---|
| Lookups failed in the last 5 s | 18,145 | 9,572 | 1,537 | 121 | 3 | 0 | 0 |
| Services saved, of 15,000 | 1,513 | 4,565 | 9,128 | 12,955 | 14,186 | 14,963 | 15,000 |

Of the lookups that ended after 30 s, 99.95% succeeded, and of those that began then, all. Most of the gain over the 72% above is not ours: `a6b0eaa7`
already had 98.6% on the first set of these faster machines. No restart that fails to recover was reproduced, with either commit.
