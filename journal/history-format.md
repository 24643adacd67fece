# Histories that fit in memory and cross 1,000 hosts

**Problem.** A full-size run has about 30 million lookups. In the simulator they share one heap with 60,000 routers; on
real machines only 64 KiB can be collected from a host at a time.

| Option | Size | Verdict |
|---|---|---|
| One object per lookup | About 100 bytes (estimated), all traced by the collector during a latency measurement | Not built |
| Ship all histories to one checker | About 750 KB per host (calculated) | Not built |
| Check online against shared state | Nothing stored | Not built: a lock on the lookup path, and no use across hosts |
| Varint logs per router; merge only the publishes | 26 bytes per measured lookup, 17 bytes per publish after gzip | Chosen |

Those sizes are from `faults.toml` scaled to 600 routers: 48,176 measured lookups in 1.26 MB with the warmup's, and 3,429
publishes in 58.5 KB. Checking it and building the report took 1.0 s on one thread of a loaded machine, so the checker
is sequential. It has not been timed at 30 million lookups.

Snapshots are stored as differences. A partial report has at most 150 intervals for runs of up to 1,500 s, with
histograms of 2 significant digits. A synthetic host share of the full-size run fits 64 KiB (`ReportTest`).

## Traffic classes

A datagram's type does not say whether a query is a lookup, a store or a flood: that is encrypted to its target. So the
target counts both directions of each exchange by its query ID, and senders count only totals and tunnel traffic.

"Store traffic over its usual rate" was first planned as the worst window over the median window. But in `rotation.toml`
nearly every publish covers two epochs (3,486 stores for 1,776 publishes in a scaled run), so the median is already
doubled and the ratio would hide the overlap. The usual rate is now scaled to one store per publish. At 7 publishes a
second that run gave 2.69, random variation of the publish rate included; the ratio needs full-size rates to be exact.
