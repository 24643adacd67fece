# CPU per lookup at Redwater's ratios: a flat profile

The target for `redwater-ratios.toml` was 0.6 of the CPU time of `e02cbef9`. It is **missed**: we measure 1.0. The changes below only
recover what tracing and later features had added. [cpu-per-lookup.md](cpu-per-lookup.md) has the earlier work.

## Method

Four virtual cores of a busy Xeon (Emerald Rapids), without hardware counters, on JDK 17. The whole scenario needs 16 cores, and was not run.

| Scaled copy | Routers | Floodfills | Services | Lookups a second | Runs |
|---|---|---|---|---|---|
| Quarter | 1,500 | 63 | 3,750 | 1,000 | Alternately, on 4 cores with a heap of 5 GB |
| Eighth | 750 | 50 | 1,500 | 500 | Two at a time, on 2 cores and 2.5 GB each |

Both have about 5 key agreements per lookup, where the whole scenario has 10. Every run used seed 6 and checked every answer. No lookup failed.
**Runs of one build differ by 10%**, so the gains of single changes come from async-profiler's samples. Attaching it restarts C2, which we first took for a compiler that never finishes.

## Result

| CPU per lookup, µs | `e02cbef9` | Now | Ratio |
|---|---|---|---|
| Eighth, three pairs, of builds from `1cd74eae` to `a8c9ba58` | 1,978; 1,946; 1,904 | 1,957; 1,985; 1,896 | 0.99; 1.02; 1.00 |
| Quarter, two alternations | 1,996; 2,231 | 2,198; 2,092 | 1.10; 0.94 |

The second pair's new build also wrote a compilation log. The starting point, `604155f5`, took 1.14 times `e02cbef9` in one profiled pair, which a heap histogram disturbed, and 1.03 times `1cd74eae` in another.

## Where the time goes

The quarter on `604155f5`, 28,392 samples:

| Work | µs per lookup | Floor, estimated | How the floor is counted |
|---|---|---|---|
| X25519 | 297 | 290 | 5.6 agreements and 0.5 key generations; the library takes 49 µs here |
| Kernel and JNI: send; receive | 155; 66 | 190 | 28.6 datagrams, nearly each with its own system calls |
| Sleeping and polling | 99 | 90 | One wake-up per loop and millisecond |
| Ed25519 | 85 | 75 | The library's share |
| ChaCha20; HMAC and SHA-256 | 114; 102 | 90 | Without JNI's and the JCA's copies |
| Storage threads | 141 | 40 | Commits of several rows |
| Collector; compilers | 147; 38 | | |
| Netty and its adapters; timers and the clock | 161; 69 | | |
| The core: exchanges; tunnels; floodfill; overload; routing; the rest | 153; 119; 95; 85; 65; 175 | | |
| The testbed | 162 | | |
| **Sum** | **2,337** | **775** | |

The target is about 1,250 µs. That leaves 475 for the rows without a floor, which take 1,270, and in which hardly a method has 1%. Their samples are at the first load
from an object: a search of a `HashMap` with 1,500 entries takes about 300 ns. We infer cache misses. A loop serves 375 routers, each receives a datagram every 50 ms, and its state has left the L2 cache by then.
Only fewer datagrams and key agreements, or a core that keeps its state in flat arrays, could remove most of that.

## Changes

| Change | Gain, percent of the CPU time | Evidence and cost |
|---|---|---|
| **At most 125 commits a second** after a burst of 128 (`CommitPacer`) | 3.2 | Storage threads: 142 to 72 µs, in a pair. The wait for a version's fsync rose from 0.8 to 3.0 ms. A sequential stream of durable writes is limited to that rate too |
| A timer wheel behind one Netty timer | About 1 | Timers and Netty: 152 to 128 µs. The heap had 17,000 Netty timers per loop |
| Intrusive lists instead of hash sets, no scans of unexpired entries, a tunnel's cached relay keys | About 2 | Exchanges, tunnels and overload: 402 to 352 µs, in a pair whose X25519 differed by 4% |
| Fewer copies of keys and nonces; symmetric calls skip observing suites | Under 0.5 | Within the noise |
| Sparse vectors for traced paths | None | Half of their allocation |
| The four rows above, together | 4.8 | 2,495 to 2,374 µs. A simulation's report is identical |
| An Ed25519 key is checked for small order by comparison | 0.4 | The check was 12% of a verification, and is 2% |
| Exact buffer sizes; an open-addressing index of the testbed's endpoints | Not measured alone | The index's predecessor had 0.6 to 0.9% |

A lookup allocates about 200 KB instead of 230.

## Pauses of scenario hosts

`run-host` had a young generation of 256 MiB, "to keep pauses short", and real machines were paused for 1.7% of the time. But a pause copies the state of the calls in progress, and
hardly grows with the generation. The eighth, with one run per row:

| Collector | Paused, percent | Pause, ms |
|---|---|---|
| Parallel, 128 MiB | 4.3 | Timers up to 58 late |
| Parallel, 400 MiB, which is the old setting scaled to this load | 1.8 | Timers up to 74 late |
| **Parallel, 1,250 MiB, promoting after one collection** | 0.7 | 50 to 96 |
| Shenandoah, beside the previous row, with 2% more CPU time | 0.00 | Under 1 |

A host's young generation is now a tenth of its memory. The same log showed a full collection of 641 ms when newly loaded classes crossed the metaspace threshold, which is therefore
128 MiB for hosts and routers. Neither was measured on real machines. Shenandoah may be better there, but we could not test it with stolen time or at three times the peak.

## Wrong guesses, and what was not kept

| Guess | Measurement |
|---|---|
| Shenandoah's barriers slow the loops | The parallel collector took 2,145 against 2,120 µs, and 2,063 against 2,099 |
| Trap limits of 0 cost escape analysis, and so a tenth of the time | With the JVM's defaults: 2,150 against 2,060 µs, and 2,029 against 2,002 |
| Less inlining spares the instruction cache | 2,419 against 2,431 µs, both profiled |
| With late timers, every router's sampling of its delays becomes expensive | Under 0.4% beside a bursty process, and about 1% at twice the load |

Not built, with estimated gains: sending past Netty's pipeline (2%, an internal API), a tick of 2 ms (2%, for about 9 ms of latency), HMAC without the JCA (1%, a primitive of our own),
BoringSSL's own key generation (0.6%), a hash instead of ChaCha20 for a query's mask (0.6%), and trailers without copies (1%). Together they would not reach 0.9.
