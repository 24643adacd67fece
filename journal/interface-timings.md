# Interfaces, memory, joining and a mass crash

Four targets had no measurement at their stated size. Real times come from a 32-core virtual machine that other work kept
at a load average of 9 to 36, at low priority, so they are pessimistic.

| Target | Result |
|---|---|
| A floodfill within 128 MiB | Met on JDK 17 with 123 MiB, constant from minute 8 to 10; **missed** on JDK 25 with 129 MiB after 5 minutes |
| A new router's first answer within 5 s | Met: at most 3.3 s in the simulator, plus at most 1.3 s for the process |
| Idle traffic of 1 KB/s | Met: 94 bytes/s sent, 100 received |
| 10% of routers crash: no failed lookup | Met on 4 seeds |
| The same: p99 of the worst 10 s within 2 s | Met on 3 seeds, **missed** on one with 2,081 ms |

## The three interfaces

`netdb scenario benchmark-interfaces` starts 17 router processes, 10 of them floodfills. An 18th router runs in the
benchmark's own process and serves all three interfaces. Operations are sequential, and each lookup must return the version
just published. Everything shared 5 cores. The routers had served only a few hundred operations, so much of their code was
not yet compiled, and a found lookup includes the fsync of its new version.

Median / p90 / maximum in ms, of 100 calls for the APIs and 10 for the command; one run per JDK.

| JDK | Operation | Java API | HTTP API | Command |
|---|---|---|---|---|
| 17 | Lookup, one entry point | 8.5 / 10.8 / 90.5 | 9.0 / 10.8 / 20.2 | 461 / 485 / 490 |
| | Lookup, 4 KiB | 9.5 / 11.7 / 21.8 | 9.9 / 12.3 / 21.1 | 450 / 514 / 540 |
| | Lookup, missing key | 5.9 / 7.1 / 9.8 | 6.9 / 8.5 / 14.1 | 419 / 466 / 502 |
| | Publish, one entry point | 18.1 / 26.0 / 38.5 | 19.1 / 24.0 / 58.0 | 509 / 567 / 601 |
| | Publish, 4 KiB | 19.9 / 24.7 / 30.3 | 19.9 / 25.4 / 31.2 | 527 / 599 / 615 |
| 25 | Lookup, one entry point | 9.7 / 14.5 / 20.9 | 10.4 / 14.0 / 20.4 | 542 / 619 / 624 |
| | Lookup, 4 KiB | 10.8 / 18.0 / 23.2 | 11.3 / 14.8 / 21.1 | 454 / 613 / 715 |
| | Lookup, missing key | 6.9 / 10.5 / 16.7 | 7.9 / 11.2 / 15.9 | 473 / 556 / 577 |
| | Publish, one entry point | 20.0 / 26.2 / 29.9 | 22.3 / 28.1 / 39.7 | 593 / 657 / 671 |
| | Publish, 4 KiB | 21.1 / 29.9 / 42.2 | 23.6 / 29.8 / 40.7 | 551 / 625 / 649 |

HTTP adds about 1 ms. The worst gap is the command, whose time is almost all JVM start-up. A class loading log suggested
three causes. Each remedy was built by itself and timed alternately with `netdb lookup` on JDK 17, in two series:

| Variant | Median (range) of 11, ms | Of 15 | CPU time, ms |
|---|---|---|---|
| Before | 540 (420 to 583) | 564 (497 to 663) | 949, 1,037 |
| **Register only the subcommand that is run (kept)** | 423 (314 to 476) | 438 (342 to 512) | 655, 732 |
| Parse addresses without initializing Netty | 564 (398 to 693) | 574 (436 to 641) | 1,005, 1,011 |
| Initialize Jackson on another thread | 522 (410 to 645) | 554 (507 to 645) | 975, 1,087 |
| All three | 395 (306 to 455) | 407 (354 to 446) | 659, 736 |

The log had attributed about 80 ms to Netty and 50 ms to Jackson. That was a wrong guess: neither change is distinguishable from
noise by itself, so neither was committed. The rest is spread over the JVM, picocli, the TOML parser and the HTTP client.
**The command is still about 50 times slower than the API**, so a script that loops should use HTTP.

## Resident memory

`netdb scenario benchmark-memory` runs one `netdb router` process with the launcher's options. It downloads a table of
2,500 floodfills, which are production nodes on loopback sockets in the benchmark's process. It holds 1,100 records of 800
bytes and gets 130 queries and 7 stores a second. Every query pulls the record and it floods every store, which is more than
its real share. It relays no tunnels. No query or store failed.

| Resident MiB, one run per row | 60 s | 240 s | Last sample | Peak |
|---|---|---|---|---|
| JDK 17 | 115 | 120 | 121 at 300 s | 121 |
| JDK 17 | 117 | 118 | 123 at 600 s | 123 |
| JDK 25 | 122 | 128 | 129 at 300 s | **129** |
| JDK 25, `-Xms12m -Xmn4m` and `MALLOC_MMAP_THRESHOLD_=32000` | 114 | 124 | 128 at 300 s | 128 |

The launcher then had `-Xms16m -Xmn8m`. `smaps` puts nearly all of the growth in the Java heap, probably promoted garbage that
awaits a full collection. These runs are too short to show a steady state.

With native Ed25519 and ChaCha20 we measured 118 and 125 MiB on JDK 17 and 25 after 9 minutes, and on the later
commit `0b3ea16` 122 and 129 MiB after 10. JDK 25 still misses the target.

In the first version no peer was started. The floodfill could not catch up and refused every query with `NOT_READY`, while
its status said healthy: the status reports a catch-up only until each peer has been tried once.

## A new router

`netdb scenario benchmark-join`, seed 1: 2,500 floodfills, 5% of them silent, and 2,500 relays, on links of 20 to 200 ms with
0.5% loss. 100 routers start with a network file that names 5 seeds, and look up a router record at once.

| Measure | Result |
|---|---|
| Start to first answer, without computation time | median 2,040 ms, p90 2,494, maximum 3,305 |
| Idle traffic over 15 minutes, with one client identity and IP and UDP headers | 94 bytes/s sent, 100 received |
| A real process on the devnet above, from launch to first answer, 5 starts | JDK 17: median 1,255 ms, maximum 1,332; JDK 25: 1,204 and 1,279 |

The two maxima add up to 4.6 s. That sum is a calculation, and omits the CPU time of parsing the larger table.

## 10% of all routers crash

The scenario of [lookup-options.md](lookup-options.md), with a `crash` of 10% of role `any` at 20 s. About 96,000
lookups per run; none failed, and there was no violation.

| Seed | p99 of the worst 10 s before that page's changes | After | Slowest lookup | Unconfirmed |
|---|---|---|---|---|
| 1 | 1,982 ms | 1,950 ms | 4.0 s | 1,567 |
| 2 | 1,532 ms | 1,548 ms | 4.1 s | 0 |
| 3 | 1,827 ms | 1,769 ms | 4.0 s | 717 |
| 4 | not run | **2,081 ms** | 5.4 s | 1,773 |

The p99 follows the count of unconfirmed lookups. With 15 of 100 floodfills dead or silent, some keys have no read quorum,
and R6 then needs timeouts through two last relays: a hedge after 450 + 350 ms and its response after another 450 + 800 ms,
about 2,050 ms (calculated). The miss is not fixed, because a shorter timeout would make slow replicas count as silent.
