# The full-size simulation, and where the design ends

Every figure is from one simulator run with stand-in cryptography, round trips of 20 to 200 ms and 0.5% loss. Computation
takes no virtual time, so none of them shows processor overload. The host had 32 virtual cores and JDK 17, at a load average
of 20 to 65. Traffic includes IP and UDP headers.

## The target network

`scenarios/full-size.toml`: 60,000 routers, 2,500 floodfills of which 5% are silent, and 150,000 services. All keys rotate
in the middle of the 120 measured seconds. On 12 threads the 231 virtual seconds took 12.4 minutes, and checking the
history's 475 million events took 2.1 more. The record limit was still 10,000.

| Measure | Result |
|---|---|
| Violations | 0 |
| Lookups | 4,800,203 (40,002/s), 0 failed, 2,885 unconfirmed |
| Lookup p50, p99, p99.9, maximum | 484, 788, 1,080, 2,957 ms; p99 is 1.16 times the floor of 677 ms |
| p99 of the worst 10 s | 799 ms |
| Lookups outside the precondition of promise 1 | 12,361, none failed or stale |
| Publishes | 150,000 (1,250/s), 0 failed, 5,022 unconfirmed |
| Publish p50, p99, maximum | 970, 2,558, 3,673 ms |
| Store traffic of the worst 10 s | 2.03 times the usual rate |
| Per lookup | 9,086 bytes in 40.9 datagrams: **above the budget of 8 KB**, with every store doubled by the rotation |
| Sent per router; by the busiest floodfill | 6.1 KB/s on average; 325 KB/s |
| Network total | 363 MB/s: tunnels 234, lookups 77, floods 30, stores 10, reconciliation 8, other 6 |

The counters show 15 isolations although nothing was partitioned. They failed no operation and were not traced.

## The record limit was too low

The same run refused 366,428 store queries for lack of proof of work. A floodfill charges for new keys above half of its
record limit. The limit of 10,000 looked ample beside the mean of 1,120 records, but seniors hold more, and XOR distance
divides keys unevenly. Placing 210,000 random keys on 2,500 random positions gives:

| Seed | Median floodfill | Mean senior | Fullest floodfill | Floodfills above 5,000 when all keys rotate at once |
|---|---|---|---|---|
| 1 | 809 | 2,017 | 3,328 | 150 |
| 2 | 800 | 2,017 | 3,373 | 144 |
| 3 | 810 | 2,017 | 5,018 | 146 |

The default is now 20,000. The scenario at a tenth of its size, with 400 lookups a second:

| Record limit | Unpaid stores | Publish p99 | Slowest publish | Unconfirmed of 15,000 publishes |
|---|---|---|---|---|
| 10,000 | 17,390 | 2,746 ms | 4,001 ms | 2,103 |
| 20,000 | 0 | 2,757 ms | 3,444 ms | 2,103 |

The cost is that an attacker can fill 82 MB of the 256 MB heap with 4 KiB records, instead of 41 MB (calculated). A limit
high enough for 1.5 million services would let such records exceed that heap. The full-size run was not repeated.

## More floodfills

A temporary program on `SimulatedNetwork`, at commit 7334492, ran N floodfills and N/5 relays without services or lookup
load. After 40 s a firewalled router joined from 16 seeds. After a further 80 s, the last 60 of them measured as idle, 0.4% of
the floodfills crashed per minute, for 6 minutes and without replacement. That rate is an assumption: sessions of about 4 hours.

Heap is the sum of `Instrumentation.getObjectSize` over all objects reachable from one `RouterNode` with its own
`MembershipCache`, so its table counts in full. It excludes the host's timers, Netty, SQLite and the JVM, which dominate
[resident memory](interface-timings.md).

| Floodfills | 250 | 2,500 | 25,000 |
|---|---|---|---|
| New router: start to first answer | 1.6 s | 1.4 s | 2.8 s |
| New router: received until then, without a bandwidth cap | 39 KB | 244 KB | 2,317 KB |
| Idle router: heap | 0.13 MB | 1.05 MB | 12.8 MB |
| Idle router: bytes/s sent, received | 39, 37 | 40, 38 | 50, 46 |
| Idle floodfill: heap, with 15 to 38 records | 0.16 MB | 1.00 MB | 12.4 MB |
| Idle floodfills: bytes/s sent, median and maximum | 483, 802 | 478, 886 | 477, 933 |
| Median floodfill, minute 1 of crashes: bytes/s sent | 526 | 634 | 1,073 |
| The same, minutes 2 to 6 | 537 to 582 | 885 to 947 | **not reached** |
| Router, minutes 2 to 6: bytes/s received | 38 to 51 | 51 to 210 | not reached |
| Heap after minute 6: router, floodfill | 0.16, 0.25 MB | 0.97, 1.87 MB | not reached |

Idle traffic is nearly constant. Each listed floodfill costs every router 400 to 500 bytes of heap and 93 bytes of download.

**The run with 25,000 did not finish.** Its second minute of crashes, in which removals begin, was stopped after more than
6 minutes of wall time and 42 GB resident; the first had taken 53 s. Most stack samples were in `RosterDownload`, roster
decoding and delta computation. When no delta revealed a voter's roster, a router fetched only the missing pages, but then
encoded, parsed and hashed all entries. One process cannot do that for 30,000 routers. A scenario with lookup load at 25,000
floodfills was stopped after 5 virtual seconds to free its cores.

After [sketches and an earlier second probe](missing-links.md), membership alone ran on `MembershipCluster` with 25,000 floodfills,
5,000 other routers and the same 100 crashes a minute, for 3 minutes. That took 32 minutes of one core and a heap of 19 GB. No router
was unready at any of the samples, 20 s apart, and none fetched a page. Once removals had begun there were 60 to 284 distinct tables,
and 41 datagrams or 4.6 KB sent per second and floodfill. With sketches alone there were 698 tables instead of 96 after 100 s,
probably because a floodfill that heard of a departure late got its third failed probe only at the very end of the slot.

## More services

1.5 million services were not simulated. These runs keep the target's ratios per floodfill instead: 60 floodfills, 1,440
routers, 960 lookups a second and 5 times the usual publish rate, for 40 s without faults or a rotation. The record limit
was patched to 200,000. With only 20 seniors, keys are spread more evenly than at full size.

| Services (equivalent at 2,500 floodfills) | 3,600 (150,000) | 36,000 (1.5 million) |
|---|---|---|
| Violations, failed lookups, failed publishes | 0 | 0 |
| Lookup p99; publish p99 | 727; 1,352 ms | 724; 1,338 ms |
| Median floodfill: records, heap | 674, 0.7 MB | 4,815, 5.5 MB |
| Fullest floodfill: records, heap | 2,262, 2.3 MB | 16,684, 18.9 MB |
| Sent per router, on average | 5.4 KB/s | 12.4 KB/s |
| Sent by the busiest floodfill | 57 KB/s | 295 KB/s |
| Floods per floodfill | 6.1 KB/s | 62 KB/s |
| Reconciliation per floodfill | 1.0 KB/s | 29 KB/s |

Reconciliation traffic grew 28 times for 10 times the services; the cause was not traced. Each reconciliation request also
scans the whole record store, and reconciliation was prominent in the few stack samples of the larger run.

With a limit of 10,000, the larger run was stopped in its setup at 20,412 services. No publish had failed, but the simulator's
threads were computing proofs of work in 7 of 8 stack samples.

## Where the design ends

These are calculated from the figures above and the protocol's constants.

| Limit | Reached at | Beyond it |
|---|---|---|
| Free stores: 10,000 records | 360,000 to 570,000 services on 2,500 floodfills, with rotations spread | Publishers pay proof of work on the fullest seniors. |
| `max_record_count`: 20,000 | 780,000 to 1.2 million services | Those seniors refuse new keys. For 1.5 million they hold 25,000 to 37,000 records in about 42 MB at most, and need a limit of 75,000. |
| A senior's uplink | Measured above: 295 KB/s at 600 services and 5 publishes a second per floodfill | Only more floodfills reduce it. |
| Every floodfill probes every departed one | About 45 bytes/s per departure a minute, as measured above at 25,000 floodfills | This and the work per roster change grow linearly per router. |
| 8,192 candidates | 8,192 new floodfills per probation of 24 hours | Newcomers wait. |
| Roster format | 49,152 floodfills: about 25 MB of heap and a download of 4.6 MB | Needs a new format, or partial tables and lookups of more than one round trip. |

The design is shown to work under load at 2,500 floodfills. At 25,000 it is shown only to start, idle, answer a new router
and keep its tables under crashes.
