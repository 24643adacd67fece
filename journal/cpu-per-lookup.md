# CPU per lookup: the baseline, the profile, and a missed target

The target for `i2pd-parity.toml` was 1.0 ms of CPU per lookup. We measure 2.2 ms, and i2pd 2.9 ms.

## The baseline

Commit `39107a7`, tagged `baseline`, runs the demo and both scenario files, and precedes all tuning. It has no README, and
`peak.toml` collapses on it ([processor-overload.md](processor-overload.md)). `i2pd-parity.toml` on 16 virtual cores, alternately
with `cc58fd5`:

| | p50, ms | p99, ms | Bytes | CPU, µs |
|---|---|---|---|---|
| `baseline` | 4.23, 4.00, 4.11 | 20.8, 24.1, 25.8 | 7,450, 7,448, 7,449 | 2,179, 2,129, 2,162 |
| `cc58fd5` | 4.93, 4.48, 4.82 | 53.7, 17.7, 21.1 | 7,445, 7,445, 7,443 | 2,249, 2,208, 2,278 |

So nothing since the baseline has reduced this figure. It rose by 4%, with admission control and a concurrent collector.

## The roofline was too low

The design's 740 µs used best-case unit costs and omitted the spares.

| Work | Design | On this machine under load |
|---|---|---|
| Key agreement | 15.4 x 32 = 493 | about 17.4 x 52 = 905; the best of 21 windows was 36 µs, the median 52 |
| Key generation and verification | 86 | about 150, from the profile |
| 24 datagrams | x 6.5 = 156 | x 12.5 to 17 with many sockets = 350 |
| Sum | 740 µs | about 1,400 µs |

With one key agreement per query on each side, 1.0 ms is out of reach here. We are at 1.6 times the corrected floor.

## Profile

A quarter of `peak.toml` on 8 loops, 32,392 samples: X25519 24%, kernel 23%, JIT compiler 7%, SQLite with its fsync 6%,
Ed25519 3%, HMAC 3%, ChaCha20-Poly1305 3%. The rest is flat: no Java method has more than 2% of its own.

## What we tried

One run each of `i2pd-parity.toml`, except where stated.

| Change | CPU, µs | p99, ms | Kept |
|---|---|---|---|
| 32 event loops on 32 cores | 2,394 | 8.7 | one loop per core is the default |
| 16 on 16 (the baseline above) | 2,162 | 24.1 | |
| 12 on 16, G1, with another run on the other 16 | 2,154 | 492 | |
| 8 on 32, saturated | 1,640 | 15,852 | |
| 12 loops, huge pages, no leak detector, G1 | 1,986 | 44 | the two options |
| The same with the parallel collector | 1,970 | 64 | no |
| The same with G1 on JDK 25 | 2,015 | 278 | |
| Conscrypt's ChaCha20 in a loop: 1.6 instead of 5.6 µs per KB sealed | about 60 less, calculated | | no: a second provider for 3% |
| Resumed sessions, in the simulator with real cryptography | 570 instead of 1,400, without the kernel | | no: floodfills could link lookups |

Fewer loops save wake-ups and cost latency. Only removing key agreements changes the picture, and each way that we found
makes lookups linkable or lengthens the tail ([lookup-options.md](lookup-options.md)). Single-use tickets do not help, since
the floodfill that issues a ticket can link it. Precomputed tables for the floodfills' static keys, or a vectorized X25519,
would help, but none of the libraries that we evaluated offers them, and we write no primitive.
