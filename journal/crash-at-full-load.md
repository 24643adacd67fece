# A crash of a tenth of 1,000 hosts

## Problem

In one simulation of `thousand-hosts.toml` a sudden crowd came first, and then a tenth of the nodes crashed. Failures grew to about 700 lookups a second and
did not end within 25 s. About 10 hosts stayed saturated, while the median host was at 62%. At a quarter of the size, a crash failed one lookup.

We suspected that two kinds of repetition multiply: an origin retries, and the last relay of each retry repeats its late queries.

## Runs

The crash alone, 1 s into 30 s of measurement, on an instrumented build. Seed 52190, one run each.

| Variant | Failed lookups | The last began before | Violations | p99 | Saturated hosts after 4 s | Repeated queries in the first 10 s |
|---|---|---|---|---|---|---|
| **As shipped** | 146 | 16 s | 6 | 2,640 ms | 50 | 186,000 |
| A retry's queries are not repeated, and the first backoff is 200 ms, not 100 | 53 | 27 s | 7 | 2,351 ms | 26 | 113,000 |

The lasting failure did not reproduce, so nothing changed at first. The variant halves the saturated hosts, but has as many violations.

## Three corrections

| | Cause | Correction |
|---|---|---|
| A | A replica omitted the reply to a repeated query only behind a queue of its uplink. With a processor queue every reply is late, so it sent each twice. | Either queue counts. |
| B | A retry asks the replicas that were late, and its last relay repeated those queries too. | The retry of a read is not repeated. |
| C | The remaining violations were all lookups of hot keys. A request to proxies has a timeout of 3 s, and a router without slack sends no hedge, so two dead tunnels took 7.5 s. | A response through a withdrawn tunnel is overdue at its usual time. |

A tenth of the routers crash 5 s into 35 s of measurement. The small network is a quarter of the scenario at 310 µs a datagram. Seed 52190, one run each, so small differences are noise. The corrections were chosen on this seed, and no other was run with a crash.

| Variant | 250 hosts: failed lookups; violations; p99 | 1,000 hosts: the same | The last failure began after |
|---|---|---|---|
| Before | 17; 5; 3,092 ms | 120; 7; 2,601 ms | 11 s |
| A | 11; 1; 2,892 ms | | |
| B | 13; 5; 2,861 ms | | |
| C | 4; 2; 2,898 ms | | |
| A and B | 4; 3; 2,857 ms | 15; 4; 2,034 ms | 17 s |
| **All three** | | 4; 0; 1,987 ms | 8 s |

We had blamed saturated replicas for the violations, and C shows that dead tunnels caused them. A shorter timeout for all requests to proxies was not built: a
sudden crowd's batches take longer than its clients assume, so their first attempts would be wasted.
