# One admission controller, and refusal at the origin

## Problem

On 2 cores, `surge.toml` on 0.1.0 answered at most about 1,000 lookups a second, with a median of 3 to 6 s past the peak, and said
`BUSY` after 9 s. Six lag thresholds, two pacers and three budgets decided what was shed. With those deleted and only the
[new client](client-state-machines.md) and a controller in each router, the simulated scenario fell from 904 lookups a second to 0 and did
not recover.

Figures are lookups a second from one seed or run. The protocol became cheaper while we worked, so compare only within a table.
Other work loaded the machine, and changed the speed of reserved cores by up to a factor of 2 within one run.

## The origin's limit

Simulated `surge.toml`, whose capacity was then about 950:

| Option | At 1,200 offered | At 6,000 | After the surge, of 300 |
|---|---|---|---|
| No limit | 186 | 0 | 0 |
| A rate of limit / mean duration, adjusted on results ("Space an identity's lookups by an adaptive limit") | 369 | 0 | 31 |
| Real slots that pressure removes at once ("Refuse lookups at the origin by an adaptive concurrency limit") | 950 | 887 | 299 |

We expected the rate to win: it needs no queue, and knows each wait on arrival. It failed for three reasons, which the last row changes together.

- A lookup crosses a shared processor about 20 times, so 30 ms of delay adds 600 ms and triggers every hedge. Results arrive after that.
  Pressure now acts on arrival, postpones retries, and lengthens the hedge delay.
- The delay was the minimum of 4 timer samples. An overloaded thread runs that timer ever later, so detection slowed down as the queue
  grew. Decisions now take the samples that are due.
- Failures arrived 9 s late and each lowered the limit, down to its minimum. Only an attempt sent after the last decrease lowers it now.

## Own lookups or others' work first

A router cannot tell whether it alone is slow or the whole network is. Refusing its own lookups wastes nothing, but is unfair if relaying
caused the queue. The compromise is a floor under the limit. `ProcessorOverloadTest`'s hosts differ in speed and serve about 730:

| Floor | `BUSY` at 640 offered | `BUSY` at 800 | Goodput at 2,560 | `BUSY` from 30 s after a cold start of 800 routers |
|---|---|---|---|---|
| 2 | 169 | 1,101 | 732 | 2,936 |
| 3 (kept) | 40 | 731 | 713 | 1,127 |
| 4 | | 644 | 734 | |
| 4, relays refuse from 20 ms instead of 50 | | 709 | 612 | |
| The same, and pressure from 10 to 60 ms | | 921 | 578 | |
| 6, relays refuse from 20 ms | | 1,107 | 579 | |

Earlier refusals by relays, which 0.1.0 needed, lose once origins hold back: each costs a third of a lookup.

## Refusals as evidence

An idle origin learns of overload only from refusals, which anyone can fake. Failures among 116,000 lookups of readers that step from 2 to
50 a second while a quarter of the relays refuse, in 40 seeds:

| A refusal lowers the limit if | Failed |
|---|---|
| Never | 0 |
| The operation ends with `BUSY` (late: the redundancy budget lasts for seconds) | 684 |
| All tunnels of the pool have refused | 8,193 |
| ... and one of them has served since | 2,950 |
| ... and 10 tunnels in all, unless the router is overloaded too | 369 |
| ... counting refused builds, without which true overload was noticed too late | 1,702 |
| ... and that has lasted for 1.5 s (kept) | 296, in 2 seeds |

Overload and hostility look the same to an identity whose every path refuses, so we did not reach 0.

## Full uplinks

8 floodfills at 32 KB/s serve about 160. At 3 times that (`LookupOverloadTest`), each row adding to the one before:

| Change | Found |
|---|---|
| The new exchange, whose first query pulls the record | 75 |
| No pull before the quorum while a target is busy; no repeated reply; later hedges | 85 |
| A congested floodfill declines the pull in a query; one copy of the record per retry | 145 |
| A fan-out reports the omitted refusals of busy targets, which also ends 1,011 `UNAVAILABLE` results at 10 times | 178 |

Counting bytes showed what three guesses had missed: half of the records were sent for reads that then missed their quorum.

With relays at 32 KB/s, the operations of a surge retried for 9 s and kept the relays full long after it, and relays dropped the cells of
heavy tunnels, which looked like loss. Ending old operations, refusing instead of dropping and counting refused builds together took the p99
at 30 times the base load from 9.1 s to 2.7 s, goodput from 182 to 244, and failing surge seeds from 26 of 96 to 6 of 64. Halving the relay
class's threshold lost a seventh of the goodput.

## A slower real uplink

| Estimator | Result |
|---|---|
| Shortest round trip of a window against the shortest of any peer | Four distant peers in a row cut idle uplinks to the minimum; 28 more of 256 seeds failed. |
| A baseline per peer | Lowers a correct limit, because the router's own backlog is a real queue: 230 against 260 without an estimator. |
| ... less the router's own recent backlog (kept) | 238 in the same step. With a wrong limit, 105 to 180 where the right limit gives 180 to 250. |

That estimator still took one slow window for a queue. On real processes, 8 restarted floodfills cut a client's estimate to the minimum, and with no
link acknowledgments it had no samples to recover by. A decrease now needs three windows in a row and keeps a rate that the link has carried, and
recovery goes by time. With a wrong limit that gave 121 to 176.

The first seconds of a surge stay bad, since the queue must build up before it can be seen.

## Wrong guesses

- Raising the store price when writes wait for over 1 s. In a cold process the disk's thread waits for the processor, and the proof of work
  took more of it. Together with builds that were refused before the publishes that needed them, that stretched the setup of `surge.toml` from
  30 s to 100 s. A slow disk now only stops optional work.
- Deleting the socket filter. We kept it, matched on the priority, and have not measured again what it gains.
- `-XX:PerMethodTrapLimit=0` against the dip in the first overloaded step: 1,807, 1,787 and 1,921 against 1,753, 1,864 and 2,031.

## What is left

12 of 96 `uplink_surge` seeds fail, each by a few `BUSY` results 3 to 9 s after the surge. An identity's demand estimate, its emptied budget and its
router's queue all outlast the surge. Each of the three fixes that we tried moved the failures to other seeds.

One process per router still collapses at a sudden step to 2.5 times its capacity, and goodput falls while another program steals the cores;
[the manual](../docs/overload.md) has the figures. We did not find out why. Every identity there has dozens of lookups in progress, and its
router's lag is spiky, which the minimum hides.

## Thresholds and shares

A floodfill cannot refuse every query of a large overload and still answer any, so it omits the refusals beyond their bandwidth
share or 2,000 a second, and 100 while its processor is saturated. A fan-out that misses its quorum therefore also reports as refused each silent target whose last
`retry_after` has not passed. No quorum depends on why an answer is missing (R6).

One controller per router samples how late its timers run (O2). The **standing delay** is the minimum over the last 100 ms for
pressure, and over 300 ms for refusals, so a garbage collection or a pause does not count.

| Standing delay | Effect |
|---|---|
| Over 5 ms for 200 ms; an uplink backlog over 80 ms; a write unfinished for 500 ms | No **slack** for 5 s, and then while about 40% of the timers are late: optional work stops. |
| 3 to 40 ms, or an uplink backlog of 400 to 800 ms | **Pressure** rises from 0 to 1. It shrinks the router's [window](../docs/protocol/overload.md#origins), postpones its builds, and spaces the fetches of its repairs by 300 ms, and from 2 minutes after its start also their sessions. |
| From 10, 40, 50 and 150 ms | A last relay refuses optional requests, retries, first attempts and upkeep, in that order. Each probability reaches 1 within 100 ms more. |
| 50 ms later | A floodfill does the same with queries, except other floodfills' upkeep. Forwarded cells count as first attempts. |
| 100 ms later | The router builds only the tunnels for which an operation waits. |

A burst of 16 requests, and one a second, is always admitted, because so light a load cannot cause a delay.

`QUERY` and `BUILD_REQUEST` may need a key agreement. After 64 of them the router drains its socket, and further ones wait in 64
queues by source, with 1,024 entries in all, which are served in turn. While a source's queue overflows, a socket filter on Linux
discards most of its queries other than upkeep before they are received.

A router measures an uplink that is slower than its configured limit, by the round trips to all peers growing together, and then
uses that rate instead. It ignores the round trips that it measures while its own timers run more than 60 ms late.

In any t seconds a router sends at most (t + 1) times its limit, IP and UDP headers included; it drops what would exceed
that. Admission keeps it from getting there. The **backlog** is the time that a link of that rate would need for what has
been sent or promised.

A class is served while it is within its reservation, or while the backlog is below its threshold. So unused bandwidth goes to
the class with the highest threshold. At 4 times its threshold, a class loses its reservation too.

| Class | Traffic | Reservation | Threshold |
|---|---|---|---|
| Membership | Replies without attachment to floodfills' probes and gossip | 3% | 600 ms |
| Control | The same to other routers | 3% | 400 ms |
| Replication | Replies to `FLOOD`, `RETIREMENT`, `RECONCILE`, `FETCH`, `WRITE_COUNT` and `MIGRATION` | 10% | 300 ms |
| Attestation | Replies to proxies | 8% | 260 ms |
| Relay | Cells, and the queries and uploads of a last relay | 3% | 200 ms |
| Download | Tables and relay samples | 4% | 200 ms |
| Lookup | Answers and records | 45% | 160 ms |
| Proxy | A proxy's replies | 5% | 160 ms |
| Store | Replies to `STORE` | 10% | 100 ms |
| Flood | The copies that a replica floods, or expects its peers to fetch | 3% | 60 ms |
| Refusal | `BUSY` datagrams, and replies with the refused flag | 6% | 20 ms |

A congested class refuses its heaviest keys and sources first. A source is an IPv4 address or an IPv6 /48. Among equal users it
prefers a low **rank**, which is random per request and the same at all its targets, so the replicas admit the same lookups and
their answers add up to quorums. It sends an attachment only for a `PULL`, and repeats no reply except to upkeep.

A tunnel is charged for its cells in both directions and for the queries and uploads that it causes. One that takes over an eighth
of a full share loses its probes and the backward cells that it has not asked for, and at 2.5 times that backlog all cells.

## Rules of admission

Floodfills and candidates edit their rosters at multiples of 10 s on the peers' median clock. Each probes one floodfill a second,
and fetches its gossip if that differs. Gossip names only what its sender has verified, and the receiver verifies it again.

A volunteer sends `ANNOUNCE` to 8 floodfills until most admit it. A floodfill admits an announcement if:

- The signature is valid, no other key has the position, and a probe of the entry's endpoint returns its ID.
- The opt-in time is about now, or the one that the floodfill knows for this key.
- The activation is a multiple of 10 s, soon after the end of probation or the earliest time of which all can learn. An address change
  repeats both times of the listed entry.
- It is among the 32 best entries with that activation, or changes a listed one. The score is the SHA-256 hash of the activation and the address prefix, as a fraction of 1,
  plus the number of entries of that prefix with a lower position; the lowest is best. Others are *deferred*, and announce a later activation. Only one without an age restarts its probation for that.
  A removed member's first announcement is admitted and gossiped even without a slot, so that its successors can copy its records.
- Its prefix has at most 8 candidates. Unless it counts toward that prefix already, the prefix also has at most 16 floodfills, or a 24th of the table.
  Candidates, founders and the members removed in the last 2 days count. Without `address_prefix_rules` each key is its own prefix.

A volunteer learns of earlier removals with `GET_FORMER_MEMBERS`, and of its own age, if it has lost its entry, with `GET_AGE`. It accepts only what most of 15 floodfills,
and at least 2, report.

A floodfill lists the entry 60 s before the activation, if the candidate still answers, or one slot later. It never gives less notice, so that a [split](../docs/protocol/membership.md#splits) is detected first.
An address change is announced and listed also during an isolation or a split, and without a current table.
