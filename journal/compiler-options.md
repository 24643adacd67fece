# Compiler options on one core

## Problem

When load first takes new code paths, all hosts deoptimize and recompile at once, and C2 takes the core from the event loop. Before the
congestion window, `reserve-100.toml` failed 12% of lookups at 1.5 times the load, and none with these two pairs of options:

| Name below | Options |
|---|---|
| Trap limits | `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`: untaken branches are compiled too |
| Low priority | `-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=19` |

Their effect on a cold start was unknown. All runs below used JDK 17 on [one-core machines](real-machines.md), whose speeds differ by up
to a factor of 2. Each figure is from one run.

## Load steps

`reserve-100.toml` on 100 machines. The first two rows had the same machines. The third had others, and later code.

| Options | Median machine's CPU at 1x, 2x | Failed up to 2x | Failed at 3x | Answered a second at 5x |
|---|---|---|---|---|
| Trap limits, low priority (33516af) | 42%, 69% | 0 | 0.14% | 17,300 |
| C1 only (1888e50) | 48%, 80% | 2 | 5.7% | 14,500 |
| **Trap limits** (b8b493c) | 47%, 75% | 0 | 0.65% | 15,600 |

## Cold start

Five networks of 20 machines, A to E, lost power twice under full load, and restarted with other options each time (1888e50).
A cell has the network, the share of lookups that failed 25 to 30 s after the restart, and when the failures ended.

| Options | First restart | Second restart |
|---|---|---|
| None | A: 60%, 50 s | C: 74%, over 70 s |
| Trap limits | B: 35%, 45 s | D: 85%, over 70 s |
| Trap limits, C2 alone at nice 5 | D: 44%, 45 s | |
| Trap limits, C2 alone at nice 19 | C: 58%, over 65 s | A: 49%, 50 s |
| C2 alone at nice 19 | | E: 20%, 40 s |
| C1 only | E: 5.9%, 30 s | B: 8.6%, 35 s |

Only the gain of C1 alone exceeds the differences between networks. On 100 machines:

| Options | Failed 25 to 30 s after the restart | Failures ended |
|---|---|---|
| Trap limits, low priority | 100% | Not observed; 98% failed at 55 s |
| C1 only | 40% | 55 s |
| **Trap limits** | 85% | 85 s |

**Wrong guess.** We shipped the low priority first (500516c). It applies to C1 too, so a saturated event loop left both compilers 2 to 3% of
the core, and the code stayed interpreted: the median machine was fully busy at 600 datagrams a second, which normally take about 40%.
The policy does work without root on JDK 17 and 25, but then warns unless `-XX:-PrintWarnings` hides all such warnings.

## A busy floodfill

`benchmark-floodfill --step 3s` on a shared machine. The ramp's best step answered 59,200 queries a second without options, 44,700 with
the trap limits and 22,300 with C1 only. At 23,800 offered, the core was 53%, 46% and 93% busy, so the cost of the trap limits is within the noise.

## First decision

Routers and scenario hosts get the trap limits, and `CompilerPriority` gives C2 alone nice 19 after 90 s. C1 alone starts best, but has the least reserve and halves a floodfill's capacity, and
a JVM cannot enable C2 later.

With the trap limits alone, an arrival of aged Sybils failed 701 lookups on 100 machines. With C2 lowered 90 s after the launch, the same
machines failed 19, and their 95th percentile of the longest timer lag was 365 ms instead of 591. That run called `renice` from outside, and the
comparison is confounded: [the first run's setup was overloaded](real-machines.md#sybils-and-the-rotation). The delay just exceeds the longest
cold start that we saw end; no other value was tried. The load steps were not repeated with this combination.

## Thresholds and priority

`CompilerPriority` is deleted: [a safepoint waited up to 2 s](late-calls.md) for C2 at nice 19 while other processes were busy. `scenario run` now has the
trap limits and the thresholds too.

`CompileThresholdScaling` was 0.1, [for the CPU time per lookup](cpu-per-process.md#options). Twenty fast machines restarted from the same disks with each
option (`a6b0eaa7`, one run each). All had recovered after 30 s.

| Options | Lookups failed from 20 to 25 s | From 25 to 30 s | C2's share of the core from 10 to 15 s |
|---|---|---|---|
| As shipped then | 1,200 | 37 | 28% |
| Without the trap limits | 1,338 | 27 | 28% |
| C2 at nice 19 from the start | 1,104 | 56 | 3% |
| The default thresholds for C2 | 694 | 1 | 24% |
| All default thresholds | 677 | 4 | 20% |
| C1 only | 19 | 0 | 0 |

So starving C2 gains nothing, probably because hot code then stays in C1's profiling tier. Compiling less does.
With 16 processes on 2 cores, four runs of each factor, side by side:

| Factor | Services saved 10 s after the start, of 100 | Median success at 20 times the load, s | CPU per lookup in the scaled parity scenario, ms |
|---|---|---|---|
| 0.1 | 1; 0; 3; 1 | 2.6; 2.0; 2.3; 2.7 | 2.88; 2.84; 2.59; 2.91 |
| 0.1, with C1's default thresholds | 21; 4; 6; 3 | | |
| **0.3** | 39; 35; 35; 37 | 1.46; 1.38; 1.47; 1.50 | 3.55; 3.31; 3.11; 3.37 |

This is a trade-off, and we chose stability. The 19% more CPU time is measured in a process's third minute. It should vanish as the same methods get compiled
later, but no longer run was made.
