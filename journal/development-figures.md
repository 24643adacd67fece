# Figures of builds between 0.1.0 and 0.2.0

These are the runs in full, each with its commit. [Performance](../docs/performance.md) has the current figures.

Unless stated otherwise, figures are from JDK 17 on a virtual machine with 32 AMD EPYC cores whose host has other tenants.
Every lookup goes through 3 relays, verifies the record's signature and is checked; no result is cached. Bytes
include IP and UDP headers and all upkeep. [The journal](overload-on-sockets.md#measurements-of-overload) has the figures for 1,000 simulated machines, surges and bursts.

## Beside i2pd

80 floodfills, 4 of them silent, 48 relays and 500 services on loopback, on 16 cores. Each column has three runs, alternating
with the other's, while another of these runs used the machine's other 16 cores. No lookup failed. This section's figures are of commit
`804c130`, which precedes the congestion window and the launcher's trap limits. The launcher's present compilation thresholds
[add about 19%](compiler-options.md#thresholds-and-priority) to the CPU time of processes this young.

```sh
taskset -c 0-15 tools/run-processes scenarios/i2pd-parity-processes.toml 128 report --setup 100s
NETDB_JAVA_OPTS='-Xms8g -Xmx8g' taskset -c 0-15 ./netdb scenario run scenarios/i2pd-parity.toml --out report
```

| Per lookup | netdb | i2pd 2.59.0 | Target |
|---|---|---|---|
| **One process per router, 2,000 lookups a second** | | | |
| CPU, ms | 3.06, 3.03, 3.16 | 3.21, 2.78, 3.02 | Half of i2pd's: **missed**; the medians' ratio is 1.02 |
| p50, ms | 2.4, 2.4, 2.5 | 4.6, 3.6, 4.0 | |
| p99, ms | 12.3, 11.6, 11.6 | 1,605, 1,604, 1,605 | |
| Bytes | 6,841, 6,854, 6,847 | 12,783, 13,071, 13,511 | |
| **netdb's routers in one process, 5,000 lookups a second** | | | |
| CPU, ms | 0.90, 0.96, 0.92 | 2.64, 2.50, 2.53 | 0.33 of i2pd's: **missed** with 0.36 |
| p50, ms | 5.2, 5.3, 5.2 | 5.6, 4.0, 3.7 | |
| p99, ms | 8.7, 9.3, 8.8 | 1,607, 1,605, 1,605 | 24: met |
| Bytes | 6,827, 6,830, 6,835 | 10,942, 10,941, 11,016 | 8,000: met |

The first comparison is the fair one: i2pd always runs one process per router, as volunteers do. It is built from Debian's source
package with `-O3`, and makes uncached LeaseSet lookups over NTCP2 and 3-hop tunnels. Its p99 is its query timeout, and its bytes
include TCP headers and its client protocol. An i2pd floodfill of this network is resident in 15 MiB, and one of netdb's in over 100.

128 JVMs that start together saturate the 16 cores. In one of the three runs, 73 publishes failed in violation of
`publish_availability`; the first was refused 20 s after the start.

### At Redwater's ratios

Among 80 floodfills nearly every query uses a cached secret, so a lookup above takes only 0.2 key agreements. With 24 routers and
16 lookups a second per floodfill, upkeep, lossy links and cache misses more than double the cost. One run of 6,000 routers in
one process on 16 cores, in which none of 120,616 lookups failed:

```sh
NETDB_JAVA_OPTS='-Xms16g -Xmx16g' taskset -c 0-15 ./netdb scenario run scenarios/redwater-ratios.toml --out report
```

| CPU per lookup | Key agreements | Datagrams | Bytes | p50 | p99 |
|---|---|---|---|---|---|
| 2.10 ms | 10.4 | 26.7 | 6,660 | 476 ms | 762 ms |

[The journal](cpu-flat-profile.md) has the profile and the floor.

## Realistic links

4,000 routers, 400 floodfills with 5% silent, and 24,000 services; links of 20 to 200 ms with 0.5% loss; 6,400 lookups a second
with Zipf skew, 30% of them for missing keys. One run per seed of commit `8100fc3a` in virtual time; `scenario run` uses real sockets. No seed was used for tuning.

```sh
./netdb scenario simulate scenarios/peak.toml --seed 201 --out report
```

| | Seed 201 | 202 | 203 | Target |
|---|---|---|---|---|
| Failed calls, of about 384,000 lookups and 3,600 publishes; violations | 0; 0 | 0; 0 | 0; 0 | 0 |
| p50; p99.9, ms | 455; 891 | 452; 1,081 | 448; 870 | |
| p99, ms | 693 | 707 | 683 | 675: **missed** |
| p99 of a bare round trip through a random tunnel | 674 | 677 | 677 | |
| Datagrams; bytes per lookup | 26.5; 7,210 | 26.8; 7,283 | 26.2; 7,167 | 26; 7,000: both **missed** |
| Publish p50; p99, ms | 1,004; 2,980 | 1,002; 1,786 | 1,002; 2,241 | p99 of 2 s: **missed** on two seeds |

The slowest 1% differ from the median mostly by [repaired cells](graded-redundancy.md#result) and slower links.
An added publish takes 82 datagrams in `publish-cost.toml` with seed 316, which **misses** the target of 55.

## One router

The commands are subcommands of `netdb scenario`. All rows were measured on release 0.1.0, except those of memory and disk writes, which are of 0.2.0.

| Measure | Result | Command |
|---|---|---|
| Queries that a floodfill answers on one core | 18,833, 18,085 and 20,946 a second; two runs **miss** the target of 20,000. | `benchmark-floodfill` |
| Median lookup through the Java API, the HTTP API and the command, with one process per router | 4.9, 5.0 and 361 ms; for a record of 4 KiB 6.2, 6.2 and 379 ms | `benchmark-interfaces` |
| Median publish of 4 KiB, likewise | 11, 11 and 449 ms | `benchmark-interfaces` |
| Resident memory of a floodfill with a table of 2,500, 130 queries and 7 stores a second | 130 MiB after 7 minutes, and 145 MiB on JDK 25; both **miss** the target of 128. Runs near `064530b4` showed 146 to 150 MiB | `benchmark-memory` |
| Live heap of a floodfill with 37,000 records and their claims, the most that 1.5 million services give one of 2,500 | 86 MiB | [Method](store-capacity.md) |
| Disk writes at 7 stores a second | 2.4 GB a day in system calls, and 7.5 GB by the kernel's count, which **misses** the target of 4 | [Method](local-storage.md#bytes-written-per-store) |
| A new router's first answer among 2,500 floodfills | at most 3.1 s in virtual time; a real process on a devnet takes 1.1 s | `benchmark-join` |
| Idle traffic | 117 bytes a second sent, 114 received | `benchmark-join` |

The command's time is almost all JVM start-up, so a script that loops should use the HTTP API.

One jar has native cryptography for x86-64 and, untested, for 64-bit ARM on Linux and macOS. Elsewhere it runs in Java and takes
up to three times as long; `netdb status` names the engines. An event loop with more than one event per millisecond polls once per millisecond,
which adds up to 1 ms per hop.

## A large host

One router with shipped settings, and services with one entry point. `netdb scenario benchmark-hosting` ran on 3 cores that the devnet's 18 other routers shared, near commit `b1f81b64`; the restart had
`--restart --service-lifetime 5m`. The simulator's row is `LargeHostTest` with `-Dnetdb.test.host_service_count=10000`: 100 floodfills, links of 20 to 200 ms and 0.5% loss. Each figure is one run, without a failed call or a wrong lookup.

| Seconds for 10; 10,000 services | Register | Withdraw | All saved after a restart that outlasted the records |
|---|---|---|---|
| Java API | 0.9; 65 | 0.7; 44 | |
| HTTP API | 0.8; 65 | 1.0; 50 | |
| Command | 1.4; 80 | 1.3; 48 | 60 for 10,000 |
| Simulator, 10,000 | 48 | 48 | 49 |

The host's resident memory peaked at 379 MiB, and its restart took 36 s of CPU time.

## Real machines

60,000 routers with 2,500 floodfills ran on 128 virtual machines with 4 cores and `--threads 3` ([method](../docs/multi-host.md)), once per scenario. The machines' network is tunnelled on the same cores, and some lose
half of their time to the hypervisor. No answer was wrong. [The journal](where-the-time-goes.md) shows where the time goes.

| `redwater-limits.toml`: 150,000 services, `d8b58299` | Failed lookups | p50; p99 of successes, ms | p99 of bare echoes | Target |
|---|---|---|---|---|
| Peak, 40,000 a second | 0 | 541; 950 | 858 | 1.2 times the echoes' p99: met. Under 950 ms: **missed** |
| 12,000 a second ask for one cold key | 10 | 623; 1,933 | 1,827 | No failure, and 1,500 ms: **missed** |
| Twice the peak | 13 | 631; 1,606 | 1,279 | No failure: **missed** |
| Three times the peak | 1.4% | 1,311; 6,029 | 2,755 | 80,000 successes a second: met with 118,000 |
| A tenth of the routers has crashed | 0.26% | 578; 1,884 | 934 | 1,500 ms: **missed** |

After the crash, 47 services lapsed before their keys were repaired. In the whole run 2.5% of the publishes failed, and 65 failed or late calls were violations.

| `million-services.toml`, `37ecd30c` | Failed lookups | p50; p99 of successes, ms | p99 of bare echoes | Failed publishes, of 2,500 a second |
|---|---|---|---|---|
| Peak, 40,000 a second | 63 of 2.8 million | 553; 1,360 | 1,463 | 0.14% |
| A tenth of the routers has crashed | 0.054% | 606; 2,425 | 2,228 | 2.2% |

No service lapsed in the 170 s after that crash, and 1,739 failed or late calls were violations.

On 40 such machines, 7,500 floodfills removed 2,500 crashed ones within 515 s, and no other (`loss-10000.toml`, `604155f5`).

100 one-core virtual machines with JDK 17 and `--setup 90s` ([method](../docs/multi-host.md)), commit `07ee83a6`, one run each. Their speeds differ by up to a factor
of 2, and their network is tunnelled on the same core.

`reserve-100.toml` is Redwater at a tenth, with steps in its load:

| Load | Offered a second | Completed a second | Failed | p50; p99 of successes | Datagrams per success | Median machine's CPU |
|---|---|---|---|---|---|---|
| 1x | 3,997 | 3,999 | 0 | 481; 750 ms | 24.9 | 32% |
| 1.5x | 6,006 | 5,982 | 0 | 494; 782 ms | 24.6 | 42% |
| 2x | 8,021 | 7,991 | 0 | 506; 803 ms | 24.4 | 46% |
| 3x | 11,993 | 11,937 | 0 | 545; 926 ms | 23.7 | 65% |
| 5x | 20,038 | 19,723 | 0.43% | 803; 2,523 ms | 19.5 | 90% |

That meets both targets: no failure up to twice the load, and 12,300 a second at 5 times. No publish failed, no lookup that began after
the overload, and there was no violation.

| Scenario | Result |
|---|---|
| `cold-start.toml`: all routers crash under full load, their processes get SIGKILL, and new JVMs start 9 s later | All lookups succeed that begin 28 s or more after the restart, which meets the target of 99.9% from 30 s. Before that 38,718 fail. 27,691 publishes fail in the first 50 s, and all services are saved again within 60 s. Of those failed calls, 49,908 are **violations**. No answer is wrong, and promises 3 and 4 hold. Machines with less reserve take longer: [about 60 s](cold-start.md#first-publishes) at 2.5 times the routers and load. |
| `redwater.toml` at a tenth, with all 120 Sybils and a rotation; commit `b8b493c`, with C2 at a low priority | 19 of 800,364 lookups and 10 publishes fail, none before the aged Sybils arrive; 3 are **violations**. The p99 is 2,002 ms, 3.0 times that of a bare round trip, which **misses** the target of 1.4. |

`redwater-half.toml` on 500 one-core virtual machines with shipped settings and `--setup 120s` ([method](../docs/multi-host.md)), one run of commit `8100fc3a`: 20,000 lookups a second for 720 s, with no wrong
answer and no lapse. [The journal](where-the-time-goes.md#500-one-core-machines-again) has the diagnosis, and [an earlier run](thousand-machines.md) of `redwater.toml` on 1,000.

| Phase | p50; p99 of successes, ms | p99 of bare echoes | Failed lookups; publishes |
|---|---|---|---|
| Silent floodfills and churn | 532; 1,040 | 1,057 | 0; 0 |
| Fresh Sybils | 528; 1,049 | 1,023 | 19; 4 |
| Rotation | 522; 1,032 | 973 | 46; 2 |
| Aged Sybils | 541; 2,425 | 1,317 | 10,834; 3,421 |

The target of 1,000 ms and no failure is **missed**. A lookup took 30.0 datagrams and 8,565 bytes. 1,127 failed or late calls were violations.

## The final code beside `e02cbef9` and 0.1.0

The scenario is half of `redwater-ratios.toml` on real sockets: the same file with `routers = 3000`, `floodfills = 125`, `services = 7500`, `lookups_per_second = 2000` and
`seed = 4501`, which was not used for tuning. The old commits have the modes `drop` and `stall` for its `evasive_drop` and `evasive_stall`. They do not audit, so the silent floodfills stay listed in
all three; the new code evicted none. Each commit ran with its own launcher:

```sh
NETDB_JAVA_OPTS='-Xms16g -Xmx16g' taskset -c 0-15 ./netdb scenario run half.toml --out report
```

Each series alternated its two commits on an otherwise idle virtual machine of its own, so compare only within a series. The rows are all runs, in their order. Each measured about 59,900 lookups and 540 publishes.
**No call failed, and no run had a violation**; the checker of 0.1.0 has 6 of today's 11 kinds. All three commits compute the latencies and costs alike. A bare round trip through a random tunnel has a p99 of 674 ms.

| Commit | Lookup p50; p99; p99.9, ms | Datagrams per lookup | Bytes per lookup | CPU per lookup, µs | Publish p50; p99, ms | CPU of the whole run, s |
|---|---|---|---|---|---|---|
| `e02cbef9` | 472; 727; 922 | 28.03 | 6,567 | 2,805 | 934; 1,602 | 892 |
| `c4bfcfe2` | 451; 673; 877 | 28.01 | 7,057 | 2,579 | 991; 1,679 | 811 |
| `e02cbef9` | 470; 724; 940 | 28.12 | 6,580 | 2,507 | 966; 1,632 | 802 |
| `c4bfcfe2` | 452; 677; 866 | 28.06 | 7,056 | 2,824 | 989; 1,848 | 900 |
| `e02cbef9` | 473; 729; 921 | 28.06 | 6,573 | 3,207 | 944; 1,776 | 932 |
| `c4bfcfe2` | 452; 678; 873 | 28.13 | 7,074 | 2,788 | 998; 1,760 | 773 |
| **Ratio of the medians** | 0.96; **0.93**; 0.95 | **1.00** | **1.07** | **0.99** | 1.05; 1.08 | 0.91 |

| Commit | Lookup p50; p99; p99.9, ms | Datagrams per lookup | Bytes per lookup | CPU per lookup, µs | Publish p50; p99, ms | CPU of the whole run, s |
|---|---|---|---|---|---|---|
| 0.1.0 (`a3fc785`) | 484; 737; 1,007 | 35.33 | 7,455 | 2,795 | 955; 1,650 | 733 |
| `9c3741fa` | 450; 675; 862 | 28.04 | 7,064 | 2,603 | 986; 1,719 | 820 |
| 0.1.0 | 483; 727; 996 | 35.29 | 7,446 | 2,516 | 940; 1,698 | 647 |
| `9c3741fa` | 453; 670; 831 | 28.04 | 7,059 | 2,664 | 1,002; 1,764 | 816 |
| 0.1.0 | 484; 736; 996 | 35.39 | 7,458 | 2,857 | 952; 1,808 | 696 |
| `9c3741fa` | 451; 675; 884 | 28.06 | 7,076 | 2,643 | 997; 1,839 | 841 |
| **Ratio of the medians** | 0.93; **0.92**; 0.86 | **0.79** | **0.95** | **0.95** | 1.05; 1.04 | 1.18 |

- **The p99** is 7 and 8% lower, and equals that of a bare round trip.
- **Bytes** are 7% above those of `e02cbef9`. The whole increase is on the links of tunnels: 9,369 KB/s instead of 8,396.
- **CPU per lookup shows no gain**: both new medians lie within the old commit's range. The [target](cpu-flat-profile.md) of 0.6 of `e02cbef9` is **missed**. The figure includes the testbed, and only the new one
  [traces paths](tracing.md), which took about 6% when it was measured.
- **A whole run takes 18% more CPU time than with 0.1.0**, outside that commit's range. That column is the machine's CPU time from the JVM's start to the report. The excess lies outside the measured 30 s, and we did not profile it.
- **The median publish** is 5% slower than with either old commit.

Commits after `9c3741fa` were not compared.
