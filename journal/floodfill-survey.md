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

## Polls instead of pings

The design proposed that polls fill one reachability table, which would take the survey, the fallback, `PeerMonitor` and `RosterRefresher` from 955 lines to 650.
In a prototype, each poll recorded its silent peers, and a new one caused a wide poll. On `c8fa0cb1`, with 300 even splits and mass outages from seed 4,100,000:

| Source of reachability | Failing seeds |
|---|---|
| Polls, 20 to 25 s apart | 14 |
| Polls, 4 to 5 s apart | 6 |
| **Pings, 1 s apart** | 1 |

A lookup has 10 s, so the survey stays. The two kinds of early poll became one, which removed 24 lines; the four classes have 874.
A fixed ping timeout of 1 s would remove about 15 more and made no difference below, but missed the recovery limit of `FloodfillFallbackTest`.

## The first tunnel after a partition

On links of up to 400 ms, a reader that loses all its relays needs 5 to 7 s for a new tunnel: 2 s until a request is overdue, 2 s for probes, 1 s for ordinary builds and 0.8 s
for the fallback's. One more loss or fault then fails the call. To count near misses, a patched build always selected such links and 2% loss, and shortened the calls' timeout.
The patterns are even splits, mass outages and rollbacks. Each figure is one run's failed calls, and differences of a fifth may be noise.

| Variant | 6.5 s, 750 seeds from 4,300,000 | 6.8 s, 1,500 seeds from 4,320,000 |
|---|---|---|
| None | 111 and 109 | 135 |
| A fixed ping timeout | 107 | |
| A: an outage is an eighth of a small table, not a quarter | 107 | |
| B: in an outage, build at the first overdue tunnel | 114 | |
| A and B | 84 | |
| B, and always at the second overdue tunnel | 86 | |
| Start the fallback after 0.5 s without an outage too | 60 | |
| That, but only through plain first hops | 99 | |
| **C: a survey that finds no one silent suppresses no later one** | | 111 |
| C and 4 pings a round | | 100 |
| C, and B from an eighth | | 114 |
| A, B and C | | 74 |
| That, and builds at the first missed probe | | 97 |

The patched generator rejected one scenario, which ended each run of the first column after 700 seeds or more. Every large gain comes with taking a floodfill as
a first hop on less evidence, and that floodfill sees the origin's address. So we kept only C, and this cause remains: seeds 4100262, 4404843, 4503467 and 4813515.
In 4432107 a tunnel's probe timeout was 6.7 s, apparently because a pause had entered its round-trip estimate.

## Rules of the survey

Each router pings random floodfills with [`RELAY_PING`](../docs/protocol/presence.md), to learn which it can reach (`FloodfillSurvey`). No lookup, publish or failed tunnel causes a direct ping,
so a floodfill cannot attribute a build or query to the source of one (R11).

A partition breaks most random paths, so a pool that gets too few tunnels also builds through reachable floodfills (`FloodfillFallback`). A floodfill is a first hop only if no
other is reachable. It never becomes sticky, and the pool keeps a tunnel with another first hop to query it (R11).

### What tunnels do not hide

Cells are neither delayed nor mixed with cover traffic. An observer of both ends, or a first hop that colludes with the last
relay or a floodfill, can correlate timing and counts. Every relay sees a cell's size class and role, which separate lookups from
stores, and found records from missing ones.
