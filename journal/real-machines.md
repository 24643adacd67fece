# Real machines

`redwater.toml` runs on 250 machines with four cores each. On 1,000 one-core machines it collapsed twice, and [then ran to its end](thousand-machines.md), but missed its targets.

All machines were virtual, with AMD EPYC cores, 4 GiB per core and an MTU of 1,500. Their speeds vary by up to a factor of 2,
and their network is tunnelled by processes on the same cores, which cost more than the routers. Smaller runs
scale `redwater.toml` to the same 20 routers, 150 services and 40 lookups a second per core, with its links, silent
floodfills and churn. Every figure is from one run.

## First round: lasting overload

### The full-size run

Commit 0072672, the unchanged scenario, JDK 25 and the settings for small machines in docs/multi-host.md with a key
rate of 200. At this size the machines' network delays a first packet to a peer, so until the early warmup each
machine also sent one datagram to every other every 20 s. Grinding the Sybils took 51 s on 8 cores. A host derived the
plan without its Sybils in 5 s.

**First launch.** Copying one file to all machines took 4 minutes instead of the 40 s that we allowed, so the hosts began
after the setup. 20,000 routers without a table then asked the 16 seeds, whose machines spent about 90% of their core
outside the JVM and dropped 140,000 to 290,000 datagrams each within 30 s (4 sampled). `run-host` now refuses so late a
start. The seeds' vulnerability to a [mass join](mass-join.md) was fixed later.

**Second launch.**

| Time | Phase | Services saved | Lookups ended, failed | Median machine: CPU, datagrams sent/s | Machines over 250 ms late |
|---|---|---|---|---|---|
| 60 s | routers started | 0 | | 28%, 101 | 0 |
| 80 s | first publishes | 44,925 | | 74%, 1,057 | 38 |
| 110 s | first publishes | 116,903 | | 89%, 1,708 | 175 |
| 160 s | end of setup | 138,863 | | 52%, 731 | 83 |
| 190 s | warmup, under half the rate | 139,530 | 109,333, 9,106 | 96%, 2,130 | 359 |
| 220 s | end of warmup | 139,863 | 872,857, 410,936 | 100%, 2,546 | 571 |
| 300 s | measured part | 139,938 | 3,989,222, 2,928,432 | 100%, 3,284 | 851 |

Of 39,000 lookups a second, 81% failed in the first 80 s of the measured part, and 96% at their end. The median JVM used
0.3 cores. We stopped there, before any Sybil or the rotation, so no history was checked and there are no latencies.
The table comes from progress lines and the kernels' counters.

It began in the setup, whose 2,800 publishes a second, each to two epochs, are 4.5 times the scenario's store rate. The
72 machines that dropped datagrams at its end had been at 95% CPU with 20% stolen time early on, against 74% and 6% for
the others. They stayed saturated after the first publishes ended, and 7% of the services were never saved. We suspect
that those services' retries kept their replicas saturated, but did not trace it. A setup of 160 s was too short.
Whether a longer one would carry the lookups is unknown. Up to 7 machines also had faulty links.

### Smaller runs afterwards

Commit 71eaf97, with a key rate of 400. None passed.

| | 100 machines: Sybils and rotation | 100 machines: faults from outside | 20 machines: all lose power |
|---|---|---|---|
| Setup, measured part | 220 s, 240 s | 160 s, 300 s | 160 s, 300 s |
| Before the first event | 40 s without a failure | 20 s without a failure | 30 s without a failure |
| Lookups, failed | 959,551, 370,781 | 1,198,958, 251,830 | 232,810, 26,103 |
| p99, maximum | 11.5 s, 22.5 s | 10.5 s, 19.8 s | 10.4 s, 14.3 s |
| p99 of the worst 10 s | 13.4 s | 12.8 s | 12.8 s |
| Violations of promises 1, 3 | 230,616, 3,021 | 184,488, 9,136 | 15,410, 0 |
| Checks of acknowledgements, losses | 13,932,213, 0 | 8,305,219, 0 | 1,629,677, 0 |
| JVM CPU: median, busiest | 30%, 34% | 25%, 30% | 21%, 24% |
| Median machine's CPU: first, last 30 s | 53%, 98% | 53%, 87% | 49%, not measured |

**Sybils.** Failures began within a second of the arrival of 60 fresh Sybils at 40 s, also for keys that were no target,
and never ended. We did not find out why; fresh Sybils should change nothing, so this may be a defect of its own. The
rotation at 120 s and 60 aged Sybils at 160 s made it worse. Failed lookups by target rank: 1, 24,397 of 47,170; 30, 707
of 1,524; 1,000, 20 of 43; 2, 9,399 of 9,471; 40, 378 of 483; 2,000, 7 of 11. None of those was stale; 9 other
lookups, outside the precondition, were.

**Faults.** One machine's power loss and another's pause failed 121 lookups. A partition of 5 machines for 15 s, at 83 s,
started an overload that rose sharply when it healed, and did not end. The one-way partition, slow disk, clock steps,
emptied databases, and delay and loss between sites therefore met an overloaded network. No machine was really
replaced, because the checker needs its history.

**Power loss.** 70% of the services had retired, so that republishing could not hide a loss. Lookups failed for about
60 s after the restart, and none in the remaining 200 s. Before the changes below there was no recovery within 70 s.

### Rehearsals

| Machines | Change or test | Result |
|---|---|---|
| 20 | Setup of 45 s | Saturated for good: at most 10% of a host's services saved, every lookup failed. |
| 20 | Setup of 150 s, 1 ms timers, mixed JVMs | 0 of 32,089 failed, no violation. p99 837 ms, 1.25 times the floor. 31 datagrams a lookup. Median JVM 31% CPU. |
| 20 | Faults from outside, one after another | Routers of a restarted machine were without a current table 16 s later: promise 1. |
| | Then all lose power | No loss in 1,366,369 checks of acknowledgements. No recovery within 70 s: 32,982 violations of promise 1 and 113 of promise 3 in the run. |
| 80 | One key steps to 1,000 lookups/s | All saturated within 15 s, at 3 times the datagrams. 226,861 of 312,448 failed; 191,051 violations of promise 1, 23 of promise 3. |
| 20 | Setup of 45 s, deferring work under lag (a7d5def) | Recovered on the one host that we looked at. Stopped early, unchecked. |
| 100 | Also referring by rate, at 250/s; one key at about 450/s | 0 of its 4,666 lookups failed, p99 1,526 ms. |
| | Then a step to 1,000/s, Sybils, faults and the rotation | Saturated at the step. 214,448 of 399,609 failed; 128,264 violations of promise 1, 26 of promise 3. |

No checked run violated promise 2, promise 4, anonymity or confirmed reads.

### What we changed

| Change | Gain by itself |
|---|---|
| Timers in batches of 10 ms | Three machines went from 60, 69 and 57% CPU to 48, 53 and 45%. Confounded: their JVM options changed too, and their code was warmer. The median lookup took 520 ms instead of 513. |
| Referral by a key's query rate | Before, only bandwidth caused referrals, and this scenario has no limit. It did not survive the step above. |
| After lag, hedges cost retry budget | Not measured alone. The saturated full-size run sent 2,500 to 3,300 datagrams/s a machine, the earlier runs 4,000 to 5,000. It does not end the overload. |
| Restarted hosts get no initial table | Fidelity: a production router has none. |

JVM options were compared side by side in one run, as the event loop's share of the core on two machines each:

| JVM, with the serial collector | Event loop |
|---|---|
| JDK 17 | 16%, 21% |
| JDK 25 | 22%, 24% |
| JDK 25, C1 only | 30%, 36% |
| JDK 25, less inlining (chosen) | 23%, 24% |

Only the loss of C1 exceeds the differences between machines. We chose less inlining in the hope of shorter
compilations, after C2 took 35% of one machine under full load. Collectors were not compared in a healthy run.

Our wrong guess was that 130 µs a datagram would leave a machine mostly idle. At 1,400 datagrams a second it is 50 to 70%
busy, and a slow one over 90%. Next we would budget retransmissions and store retries by the peer's silence instead of
by local lag, and count datagrams by type in a saturated run, which no run here did.

## Second round: with control of processor overload

[processor-overload.md](processor-overload.md) has the changes and what each gained in the simulator.

### The floor

A C loop that only sends and receives our 1,400 datagrams a second kept the median of 20 machines about 28% busy with 1 ms
ticks, and about 20% with 10 ms. Polling only at the tick, or another scheduling class, changed nothing beyond the noise. The
routers' 40 lookups cost 15% more. So a median under 30% is out of reach on these machines. At saturation a fifth to a quarter
of the core is stolen time, so a machine that is 52% busy has room for only about 1.5 times its load.

`-XX:CompileThresholdScaling=0.2` gave the JVM 15 to 20% of the core instead of 17 to 24%, on five machines each. Default
inlining made C2 take 15 to 21% right after the warmup, against 3 to 8%.

### Rehearsals

| Machines | Code | Scenario | Result |
|---|---|---|---|
| 100 | Relays shed, retries are budgeted (9e869e3) | Sybils and rotation, key rate 100 | 5,700 lookups failed in the 20 s after the two arrivals of Sybils, and none later. |
| 100 | The same | Sybils, key rate 300 | None failed. C2 took 10 to 15% of every core at each arrival: new code paths deoptimize all hosts at once. That is probably why fresh Sybils had started an overload. |
| 300 | b8c20a3 | Sybils and rotation | None failed until aged Sybils took rank 2. Its seniors then got 7,000 queries a second, 22 per lookup, and a 4 MiB socket buffer made every reply too late. 13,283 of 1,561,826 failed; 4,953 violations of promise 1. |
| 300 | Hot keys stay on proxies, no link acknowledgments under lag, a 512 KiB buffer, C2 at a lower priority | Sybils, and a further 1.5% of lookups on rank 2 | None of 840,000 failed, by the hosts' progress lines. The changes were not measured separately. |
| 100 | 6d48a4c | Faults from outside | See below. |

The last run had a power loss, a pause, a two-way and a one-way partition of 5 machines, a slow disk, clock steps of 15 s, and
80 ms with 1.5% loss between two sites. They caused no violation. Two cold starts did:

- A machine that was replaced by an empty one failed 159 of its own lookups. One core had to warm up a JVM, join 20 routers and
  republish 150 services at once.
- When all 100 lost power, no record was lost in 10,337,691 checks of acknowledgements. But 114,000 lookups failed in the 70 s
  that remained, and the replicas of the top key stayed saturated. The run had 64,514 violations of promise 1 and 16 of
  promise 3. A later change for that key has only unit tests.

The same faults on 20 machines gave the same picture. That report is unusable for promise 1, because the checker then ignored
declared partitions.

### 1,000 one-core machines

Commit 7044562, a setup of 200 s, and the settings of the clean rehearsal. 17 to 28 machines lacked links to some of their peers
throughout. Replacing them one by one would have taken longer than the run.

| 15 s until | Phase | Lookups ended, failed | Median machine: CPU, datagrams sent/s |
|---|---|---|---|
| 195 s | all 150,000 services saved, no publish failed | | 45%, 482 |
| 240 s | warmup | 265,688, 33 | 75%, 1,263 |
| 270 s | measured part begins | 586,794, 152,582 | 99%, 2,213 |
| 315 s | | 580,668, 123,924 | 98%, 2,542 |
| 345 s | | 561,317, 226,044 | 99%, 3,006 |

We stopped it at about 390 s, when over 60% failed, and checked no history. Two things differed from 300 machines:

- **A datagram cost more.** The same 1,260 a second took 75% of the core instead of 55%.
- **Idle traffic was three times as high,** 480 datagrams a second instead of 150. We simulated 2,500 floodfills of which 2.5% lack
  15% of their links. Traffic doubled from 100 s on, when the removal timeout made rosters differ. Under saturation it also began to
  grow after about 60 s. So we suspect that disagreement about members feeds overload through roster downloads. That was
  [fixed later](missing-links.md), but [a hot key](saturated-replicas.md) probably started the overload.

Our wrong guess was that a clean run on 300 machines would carry over.

### 250 four-core machines

The same commit and the unchanged scenario on the same number of cores, with a setup of 120 s and 3 event loops per machine.
Up to 256 of these machines keep their links open, and a larger host evens out hot replicas and shares its JIT compiler.
This run was complete and had no violation; [the figures of 0.1.0](release-0.1.0-figures.md#real-machines) has its figures. Idle traffic
was the expected 140 datagrams a second per core. Checking took each machine under a minute.

## Third round: with pacing

[pacing.md](pacing.md) has the changes, and a comparison on 20 machines. No run on 1,000 machines was made.

| Machines | Commit | Faults | Result |
|---|---|---|---|
| 20 | `0fc4a12` | All lose power; later one restarts empty | 8,200 lookups failed in the 50 s after the restart, and none on the empty machine. No violation of promise 3 or 4. |
| 100 | `feb1330` | All faults of the second round but the last | No violation in 997,146 lookups and 13,530,858 checks of acknowledgements. The empty machine failed no lookup. |
| 100 | `feb1330` | All lose power | 49,537 lookups failed in 70 s. 23,547 violations of promise 1 and 15 of promise 3; no loss in 2,856,822 checks of acknowledgements. |

The last run differs from the second round's in its timing, so its lower counts are only a rough comparison. At its end 4% of the lookups
still failed, mostly with a replica's `BUSY`, and 10 machines were over 100 ms late. Three that we sampled received up to 6,500 datagrams a second.
We suspect the replicas of popular keys, but a simulated cold start of 100 hosts recovers completely, so this is not traced. The empty machine kept its history for the checker, and lost only its routers' databases.

## Fourth round: with the congestion window

100 one-core machines, JDK 17, a setup of 90 s and commit b8b493c with the launcher's defaults. [compiler-options.md](compiler-options.md) compares
JVM options, and [cold-start.md](cold-start.md) has the power loss.

### Reserve

`reserve-100.toml`, by the time at which a lookup began:

| Load | Offered, completed successfully a second | Failed | p50, p99 of successes | Datagrams per success | Median machine's CPU |
|---|---|---|---|---|---|
| 1x | 3,997, 3,999 | 0 | 506 ms, 786 ms | 25.1 | 47% |
| 1.5x | 6,006, 5,980 | 0 | 545 ms, 1,360 ms | 24.5 | 63% |
| 2x | 8,021, 7,987 | 0 | 573 ms, 1,704 ms | 23.9 | 75% |
| 3x | 11,993, 11,805 | 3,128 | 758 ms, 3,408 ms | 21.1 | 88% |
| 5x | 20,036, 15,626 | 136,651 | 1,417 ms, 8,520 ms | 19.0 | 96% |
| 1x, with the full-size top key | 4,017, 4,008 | 0 | 561 ms, 1,180 ms | 23.0 | 44% |

No lookup that began after the overload failed, and no publish. The checker excused all failures but 607, and found no other violation.

### Sybils and the rotation

`redwater.toml` at a tenth, in 200 s, but with all 120 Sybils. Fresh Sybils and the rotation failed nothing, and the p99 was mostly 0.8 to 1.0 s.
Within 14 s of the arrival of 60 aged Sybils among 250 floodfills, 701 of the run's 800,355 lookups failed, 199 of them for rank 2. For
10 s each host sent 118 attachments a second instead of 5, and made 551 key agreements instead of 182. The p99 then stayed over 1.5 s.

We had launched these hosts 20 to 35 s late. Their setup became a mass start that saturated all of them for 50 s, and failed 28,000
publishes. So the run's 4,770 violations of publish availability and 8 of promise 3 say little about the scenario.

A repetition started on time, and lowered C2's priority after 90 s. It failed 19 of 800,364 lookups, 15 of them for rank 2, and 10 publishes,
none before the aged Sybils. It had 2 violations of promise 1 and one of publish availability. Its p99 was 2,002 ms, 3.0 times the floor.
