# CPU per lookup with one process per router

Volunteers run one router per process, and there 0.1.0 took 4.3 to 5.7 ms per lookup against i2pd's 3.1. The target was half of
i2pd's. Cached secrets have removed nearly all key agreements, and a lookup now takes 18 datagrams.
[cpu-per-lookup.md](cpu-per-lookup.md) has the earlier work.

## Method

Scaled copies of the parity scenario with the same 15.6 lookups a second per router and the same warmup of 120 s: 8 or 16
processes, without silent floodfills. JDK 17 unless stated, on a 32-core VM with a load average of 40 to 140. Runs in sequence
differed by 20% with the neighbors' load, which hid every gain. So the variants of a row ran **at the same time on the same
cores**, once each. Compare only within a row; gaps under 5% are noise.

## Profile

`perf` with the JVM's symbol map, 16 processes, µs per lookup in the last seconds of the warmup and the first measured ones:

| Work | Before | Lower thresholds, huge pages, batch buffer (8 processes) |
|---|---|---|
| The C2 and C1 compilers | 1,140 | 330 |
| The kernel, over half of it in switching to and waking threads | 790 | 750 |
| Netty | 460 | 320 |
| The JVM's runtime and libc, mostly for JNI calls | 380 | 330 |
| BoringSSL | 230 | 200 |
| The interpreter and dispatch stubs | 330 | 210 |
| The core, the JDK's classes, the testbed and the collector | 1,800 | 1,230 |
| Sum | 5,130 | 3,370 |

No Java method has more than 1%. A lookup wakes a loop 15 times, and the same code takes about 0.9 ms per lookup when 128 routers
share a process. We infer that cache and TLB misses make the difference: each JVM has its own copy of the compiled code, and a core
serves 8 of them in turn. The VM has no hardware counters to confirm that.

**The floor** is about 1.2 ms: 750 µs in the kernel, 200 in BoringSSL and some 250 for Java code as warm as in one process. Half of
i2pd's time, 1.55 ms, leaves 0.6 ms for all cold Java code and the compilers, which take 2.4. Only code that processes share, as a
native image's is, or fewer wake-ups could close that gap. Delaying datagrams to batch them would take 6 ms a hop at these rates.

## Options

| Change | µs without | With | Kept |
|---|---|---|---|
| `CompileThresholdScaling=0.1` | 3,932 | 2,892 | yes; the p99 fell from 20 to 15 ms |
| Lower `Tier3` and `Tier4` thresholds, with fewer loop optimizations | 3,491 | 2,786 | no |
| `CompileThresholdScaling=0.1` instead of those options and no traps | 3,461 | 3,026 | as above |
| `CompileThresholdScaling=0.04` instead of 0.1 | 3,655 | 4,167 | no: C2 is still compiling |
| Lower thresholds with the default inlining | 4,232 | 6,708 | no: the loop gains 21%, but C2 takes 4 times as long, and 27 MiB |
| C1 only | 3,854 | 4,917 | no |
| Transparent huge pages and `PerMethodTrapLimit=0` together | 4,292 | 3,747 | |
| Transparent huge pages, in two runs | 3,815; 3,325 | 3,655; 2,892 | yes |
| `MALLOC_MMAP_THRESHOLD_=32000` | 2,892 | 2,930 | yes, for its memory |
| `-Xmn4m` instead of 8m | 3,322 | 3,388 | no |
| `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` | 3,655 | 3,647 | no |
| One block of direct memory per batch instead of Netty's pool | 3,420 | 3,361 | yes: 4 MiB less |
| Cached prepared statements, and no `BEGIN` for one write: the storage thread alone | 151 | 118 | yes |
| Bouncy Castle's ChaCha20 up to 128 bytes, to save JNI calls ("Add a switch for ChaCha20 in Java on small messages") | 4,425 | 4,534 | no |
| JDK 25 instead of 17 | 3,655 | 3,704 | |
| JDK 25: the AOT cache with its method profiles | 3,382 | 5,133 | no |
| JDK 25: the AOT cache with `-XX:-AOTReplayTraining` | 3,704 | 3,619 | yes |

- **Thresholds.** A router starts 16 lookups a second, so its client code stayed in C1's profiling tier for 5 minutes. The gain is
  therefore in the first minutes, and after each deoptimization; it shrinks as a process ages. The cost is CPU time in the first
  45 s: about 5.1 instead of 3.9 s, from two different runs.
- **The AOT cache** was expected to shorten the warmup, and did, but made the steady state 50% slower. With a profile from
  the training run, which makes one lookup, the JVM left hot methods such as SHA-256 in C1. Without the profiles the cache still
  shortens the start: `netdb status` without a router takes 0.70 instead of 0.91 s of CPU time on JDK 25.
- **Without tiered compilation**, 16 starting processes saturated two cores for 45 s instead of 15 to 30. That run was stopped.
- **The JDK's `DatagramChannel`** instead of Netty might save 10% (estimated). It cannot attach the socket filter of an overloaded floodfill.

## What it costs in memory

`benchmark-memory` after 7 minutes, one run per cell. In most runs, some stores at the start failed on the overloaded machine.

| Resident MiB | JDK 17 | JDK 25 |
|---|---|---|
| Default thresholds | 125 | |
| Lower thresholds | 132 | 151 |
| Lower thresholds and `TrimNativeHeapInterval=10000`, which JDKs before 17.0.9 refuse | 124 | 143 |
| Lower thresholds and `MALLOC_MMAP_THRESHOLD_=32000` | 123 | |
| Lower thresholds and huge pages | 142 | 158 |
| **Lower thresholds, huge pages and the mmap threshold (chosen)** | 130, peak 133 | 145 |
| The same with `-Xms12m -Xmn4m` | 128 | |

The chosen options **miss** the target of 128 MiB. Without huge pages JDK 17 meets it, for 4 to 15% more CPU time:
`NETDB_JAVA_OPTS=-XX:-UseTransparentHugePages`.

## One native provider

The reflection into ACCP is gone. Conscrypt has X25519 and Ed25519 in its public API, and one jar for x86-64 and ARM. It now signs
and derives ephemeral keys too, so that a quiet router need not compile Bouncy Castle's arithmetic for them. Bouncy Castle still
defines which signatures are valid. At 0.13 key agreements per lookup, AWS-LC's advantage of 8 µs each is 1 µs. Two runs in
sequence took 4,332 µs with ACCP and 3,854 with Conscrypt, which shows only the noise.

## Link delays on scenario hosts

`--timer-resolution-ms` coarsened every timer of a host, which added to the measured latency. Only the emulated link delays need
batching, so they alone are now rounded, by an interval that follows the delay. This has not been measured on one-core machines.

## Publishes

In 0.1.0, a steady rate of first publishes took twice the CPU time once 57,000 services were saved. We ran 120 first publishes a
second on 60 floodfills and 140 other routers in one process, with republishes on top:

| Saved services | 6,800 | 10,400 | 14,000 | 17,600 | 21,200 | 24,700 | 28,300 | 31,900 | 34,800 |
|---|---|---|---|---|---|---|---|---|---|
| CPU ms per publish, upkeep included | 10.7 | 9.8 | 9.7 | 9.6 | 9.9 | 10.9 | 10.8 | 12.3 | 13.7 |

The cost is flat up to about 4,000 records per floodfill, four times Redwater's mean. At 30,000 services the proof of work
had 42% of the Java samples: a floodfill that is over half of its 20,000 records asks a price for new keys, by design. We
did not record which floodfills had reached that. Reconciliation digests had 19%. They cover only recent versions, so their cost
follows the store rate.

## Result in the scaled runs

`tools/run-processes` with 16 processes and the launcher's options, both releases at the same time. No lookup failed.

| CPU µs per lookup; p99 in ms | 0.1.0 (`a3fc785`) | Now, before the mmap threshold |
|---|---|---|
| 500 services, `--setup 45s` | 5,672; 22.8 | 3,450; 16.9 |
| 62 services, `--setup 180s` | 5,237; 6.7 | 3,296; 5.4 |

i2pd 8535be16 with 32 routers at the same rate per router took 2,670, 2,820, 3,010 and 3,030 µs within the same quarter of an hour.
So we take 0.6 of our earlier time and 1.1 to 1.3 times i2pd's: the target of half of i2pd's is **missed**, and at this size so is parity.

In the first run the JVMs were still starting, on an overloaded machine, when the first publishes were due. About half of those failed in
both releases, which the checker now counts as 475 violations of `publish_availability`. With the longer setup there were none.

In one process, `i2pd-parity.toml` at a quarter of its rate on 4 loops took 889 µs per lookup, against 1,645 for 0.1.0 beside it. The
machine was so overloaded that 3 and 3,440 of 18,764 lookups failed, so that run does not decide the target of 830 µs.

## Result at full size

Commit `804c130`, 0.1.0 and i2pd 2.59.0 alternately on a quiet 32-core VM, two runs at a time on 16 cores each.
[The page of figures](development-figures.md#beside-i2pd) has the commands. No lookup failed. Time allowed only one run of some cells.

| CPU µs per lookup (p99 in ms) | 0.1.0 | `804c130` | i2pd |
|---|---|---|---|
| 128 processes, 2,000 a second | 5,590 (22.6) | 3,064 (12.3), 3,030 (11.6), 3,155 (11.6) | 3,208, 2,777, 3,015 |
| One process, 5,000 a second | 1,430 (9.4), 1,487 (9.9), 1,679 (13.5) | 904 (8.7), 960 (9.3), 920 (8.8) | 2,636, 2,501, 2,532 |
| `redwater-ratios.toml` | 2,354 (734) | 2,102 (762) | |

In 128 processes we are within the range of i2pd's runs, and 2% above its median. Both targets are **missed**: 1.02 instead of 0.5, and
0.36 instead of 0.33. The first run had 73 violations of `publish_availability` with `--setup 100s`; the other two had none.

At Redwater's ratios the gain is only 11%, although datagrams fell from 34.9 to 26.7, and the p99 is 4% higher. A lookup takes 10.4 key
agreements there, which now cost Conscrypt's time instead of AWS-LC's, and the run's 30 s of warmup leave the caches of secrets cold.
We did not profile that run.
