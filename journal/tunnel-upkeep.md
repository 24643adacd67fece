# What tunnels cost when relays are slow

**Problem.** One late answer probed all tunnels of a pool, and each late echo did so again, so delay multiplied load.

**Measured** in the simulator with temporary counters, one run each: `redwater.toml` scaled to 400 routers, 50 floodfills, 3,000 services and
800 lookups a second, without Sybils or rotation. For 60 s, the links of a tenth of the routers get 300 to 900 ms more each way
(*slow*) or 30% loss (*lossy*), or all links get 200 to 600 ms and 5% loss (*all slow*). Counts are for those 60 s.
The commits differ in other packages too.

| Network | Commit | Probes | Builds | Receipts | Requests | All datagrams |
|---|---|---|---|---|---|---|
| Healthy (30 s, doubled) | 69f2e74 | 2,578 | 510 | 206 | 48,710 | 1.52 M |
| | 860e91c | 2,706 | 516 | 170 | 48,790 | 1.55 M |
| Slow | 69f2e74 | 8,512 | 1,814 | 3,621 | 53,217 | 1.95 M |
| | 860e91c | 5,459 | 1,593 | 2,300 | 52,919 | 1.91 M |
| Lossy | 69f2e74 | 9,893 | 1,740 | 2,116 | 53,418 | 1.80 M |
| | 860e91c | 6,467 | 1,671 | 1,251 | 53,775 | 1.80 M |
| All slow | 69f2e74 | 34,998 | 13,560 | 105,918 | 111,112 | 7.46 M |
| | 860e91c | 18,514 | 11,650 | 39,708 | 99,263 | 5.85 M |

A probe takes about 11 datagrams, and a build with its teardown 14, so healthy upkeep is 2.4% of the traffic. With a tenth of the routers
degraded, the [survey](floodfill-survey.md) uses up most of what probes save. With all slow, 1,079 lookups failed before and 1,230 after.

| Step, with all links slow | Probes | Requests | All datagrams |
|---|---|---|---|
| Timeout backoff, one round of probes, one receipt per tunnel, survey (d1a478a) | 16,488 | 119,116 | 7.98 M |
| Later changes, among them a capped first round-trip sample and keeping old tunnels over new | 16,122 | 189,126 | 12.78 M |
| No retry of every hedged operation at each new tunnel | 16,252 | 166,140 | 11.00 M |
| Round trip as the lesser of the last two samples, responses included | 16,075 | 92,159 | 5.85 M |
| Smaller backoff, withheld tunnels and earlier retries, for [lossy relays](tunnel-failover.md) | 18,386 | 98,470 | 6.26 M |

**Wrong guesses.**

- Halving the probes did not lower the load. They and the rebuilds had been the only round-trip samples, so the estimate stayed
  low and lookups were hedged too early.
- Closing the surplus tunnel that expires first exchanged working tunnels for the slowest raced builds: p99 3,379 ms in *slow*, against
  2,060 ms when the newest is closed.

**Not built.** Idle probes at twice the interval, with a keepalive to the first hop in between, would save about 0.8% of the datagrams
(calculated), but leave broken spare tunnels unnoticed twice as long.

**Still open.** When all links slow down at once, a router starts 22 builds and draws 2.4 standby first hops in the first 30 s.
