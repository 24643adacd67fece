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

## Policy of pools, first hops and the survey

- Each identity has its own pool, with its own budget for builds and probes (R12). A client keeps 4 tunnels for about 10 minutes each, and
  a fifth while those work. A service builds one per publish, and a second if the first is late.
- Relays are drawn uniformly from the router's sample, never by latency, with different address prefixes if the network's rule
  is on. A pool's tunnels share only first hops if the sample allows. Floodfills relay only while it has under 16 other relays.
- Requests stay on the first tunnel of a random order. If that is the slowest of 5, by their shortest round trips so far, and at most one is withheld, it
  moves to a random later index. No tunnel is closed or built for its round trip, which [bounds the exposure](../docs/threat-model.md#fast-relays).
- The other four are the pool's **quartiles** of round trips. Requests through the slowest quartile, or the avoided tunnel, have high redundancy.
- Builds start in rounds with exponential backoff, and a late build is raced by another. Those of the first two working tunnels
  are essential. Others are paid from the pool's budget.

A last relay that reaches no floodfill returns empty responses, and so does one whose targets are all silent. To tell them apart, the origin sends
[`RELAY_PING`](../docs/protocol/presence.md) through the tunnel to 8 random floodfills, at most once in 3 s. If none replies or refuses, the pool replaces the tunnel,
uses it until then, and avoids that last relay for 60 s. A pool replaces 8 tunnels for this reason at once, and then one per 10 s.
A last relay that answers the ping, or reports refusals, is kept.

A router has two sticky first hops, which all its pools share and which survive restarts. A hop is down after several failed
builds, or two tunnels that miss a probe or lose requests. One of at most 4 standbys then takes its traffic. The sticky hop is
replaced only after 60 s, and 4 more failures between which something else worked. Refusals and isolation (R15) replace no hop.

Each router pings 2 floodfills per interval with [`RELAY_PING`](../docs/protocol/presence.md), and 32 after unexpected results. If over a quarter
are silent, that is an **outage**, and membership checks for isolation. No lookup, publish or failed tunnel causes a direct ping, so a
floodfill cannot attribute a build or query to the source of one (R11).

A partition breaks most random paths. A pool that gets fewer than two last relays, or whose operations wait for a first relay
sample, therefore also builds through floodfills
that the survey has not found silent, until ordinary builds succeed again. A floodfill is a first hop only if no other is
reachable. It never becomes sticky, and the pool keeps a tunnel with another first hop to query it (R11). If too few
floodfills are reachable for a path, sampled relays complete it, beginning with the last relay. If only one floodfill and no
standby is reachable, the middle relay of a tunnel through that floodfill becomes the other first hop, and is not sticky either.

## Policy of the origin

- Each identity has its own pool, with its own budget for builds and probes (R12). A client keeps 4 or 5 tunnels for about 10 minutes each, and a service builds one per publish.
- Relays are drawn uniformly from the router's sample, never by latency, with different address prefixes if the network's rule is on (`RelaySelector`).
- Requests stay on one tunnel of a random order, except that the slowest of 5 is avoided (`TunnelRanking`). No tunnel is closed or built for its round trip, which
  [bounds the exposure](../docs/threat-model.md#fast-relays). The other four are the pool's **quartiles** of round trips, and requests through the slowest have high redundancy.

A pool offers only its healthiest tunnels. It withholds a tunnel whose answer is overdue or whose relay refuses a cell, and replaces one that misses its probes or keeps losing
requests (`TunnelHealth`, `TunnelMonitor`). Because of receipts, a slow or silent replica changes no tunnel's state and causes no rebuild (R12).

A last relay that reaches no floodfill returns empty responses, and so does one whose targets are all silent. To tell them apart, the origin sends
[`RELAY_PING`](../docs/protocol/presence.md) through the tunnel to 8 random floodfills, and replaces the tunnel only if none replies or refuses (`LastRelayCheck`).

Each new first hop is another relay that sees the router's address. So a router has sticky first hops, two by default, which all its pools share and which survive restarts.
While one is down, a standby takes its traffic, and only lasting failures replace it (`FirstHopSet`). Refusals and isolation (R15) replace no hop.
