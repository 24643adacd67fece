# Knowing which floodfills are reachable without revealing who needs them

**Problem.** A pool whose tunnels failed pinged 32 floodfills, and then built through floodfills. In a small network the last relay and
the replicas had thus just seen the origin's address. The census that followed the failure of both first hops gave the same hint.

| Option | Decision |
|---|---|
| Never use or query a pinged floodfill | Not built. A side with 6 reachable replicas needs them all. |
| Let the first hop ping | Not built. It could steer the last relay to an accomplice, and may be unreachable itself. |
| Only blind builds | Not built. With 6 of 36 floodfills reachable, 2% of the paths behind a reachable first hop work (calculated). |
| Ping on a timer; pools only read the result | Chosen. |

**Cost.** 0.8 datagrams a second per router, which is 1.3% of the traffic at Redwater's load, and 4 with up to 48 floodfills.

| Schedule tried | Result |
|---|---|
| One ping a round, a survey at every unexpected result | With 10% slow routers all surveyed at their maximum rate: 425 surveys per 30 s among 400 routers. |
| Confirm with 4 more pings first | 93 surveys. But 1 silent floodfill of 5 was ignored, and the extra timeout came too late on slow links: 3 of 150 mass outages with links of up to 400 ms violated promise 1. |
| A burst of 3 surveys, then one per 16 rounds | Exhausted by successive partitions (seeds 2310 and 4902). Now 6, then one per 5. |
| Two pings a round in turn, each result kept in small tables (kept) | 1 of those 150, where tunnels worked. 1 of 300 even splits with such links, 2% loss and tripled load. |

**Wrong guess.** We expected blind builds to bridge a round of 10 s in large tables, and two runs agreed. With 400 routers, 100
floodfills and 35% or 50% cut off, 7 of 20 runs then had 1 or 2 violations of promise 1; with pings on demand none had. The traced router reached no
plain first hop, and kept unreachable floodfills as first hops for two rounds. Three changes together gave 0 of 50 runs: a round every 5 s,
8 blind paths after late ones, and replacing a floodfill first hop that has not acknowledged within a second. They were not measured separately.

**What remains.** A floodfill that serves as a first hop sees the origin, as every first hop does ([threat model](../docs/threat-model.md)).
