# Counting quorums, and one owner of retries

## Problem

0.1.0 let an operation finish on evidence that the missing replicas were silent. A save on 3 seniors and a read of the other 5 then
gave `NOT_FOUND` with no hostile router present. The evidence took a miss count, two paths and a time span per replica, and tied
safety to overload heuristics. Nine classes decided when a lookup's next attempt left, with four budgets. Only `BUSY` spent any of them,
so replicas that all replied `NOT_READY` drew 308 queries per lookup.

## Decision

`QuorumPolicy` only counts. `AttemptScheduler` is one state machine, and pays every attempt but the first from one `RedundancyBudget`.
13 classes went, and 3 came.

| Question | Options | Chosen, and why |
|---|---|---|
| A claimed newer version without its record | One more attempt for each claim (0.1.0); treat the claimant as missing | Missing. The other answers intersect every save without it, and a liar no longer costs a round trip. |
| `NOT_FOUND` on the closest group alone | Allowed by R6; also require 3 seniors | 3 seniors. The first version followed R6, and failed `absenceIsNotReportedWithoutThreeSeniors`: Sybils and their last relays could deny a record. |
| 5 closest and 5 seniors, without witnesses | Wait for a second tunnel, as for 5 seniors; finish | Finish. Waiting took 9.3 s with a single tunnel, and protects nothing: each group has an honest member of every confirmed save. |
| Tokens of the attempt that succeeds | Spent; refunded | Refunded. Without the refund, a burst of 200 lookups that one tunnel refuses would get 38 retries and then a third of one per success (calculated). |
| An attempt after the pool withdrew all earlier tunnels | Paid; free | Free, once per tunnel. It is the essential attempt, and repeats into dead tunnels must not leave a new tunnel without tokens. |
| A silent closest group | Await it again; await 5 seniors, and take the closest that come first | The latter. It saves one fan-out timeout under Sybils. |
| Proxies when replicas are silent | Assume a crowd (0.1.0); typed referrals only | Typed only (O4). Silence in a partition or an overload had added batches to the load. |

## The change by itself

Simulator, one seed: `peak.toml` scaled to 800 routers, 100 floodfills and 1,200 lookups a second, for 40 s. No lookup failed.

| | Before | After |
|---|---|---|
| Peak: p99, ms; datagrams per lookup | 737; 33.0 | 743; 32.9 |
| 10% of all routers crash: p99 of the worst 10 s; datagrams | 1,540; 34.4 | 1,524; 34.7 |
| 8 aged Sybils that drop, mix faults, or refuse: the target's p99 | 2,202; 2,566; 1,633 | 2,016; 1,992; 1,561 |
| The same: datagrams; publishes not saved | 47.6; 35 | 45.6; 42 |

The budget alone does not survive an overload. With the pacer deleted and no limit at the origin yet, `ProcessorOverloadTest` failed
1,593 of 8,000 lookups, where it allows 160.

## Schedule of attempts

The weaker quorums wait so that no single last relay chooses the replies. A lookup with provisional answers from f + 1 of a group waits until all
replicas have answered, or it has awaited the missing ones through every tunnel. An attempt that ended at its quorum does not count for that. The lookup makes no such
attempt that would end after its timeout, or after half of it if a store follows. That before a claim or a withdrawal stops this wait after 2 s, and the one that checks a registration's new key omits it. Without a quorum, the result is `BUSY` if a replica or
a relay was, `REJECTED` if 3 seniors gave the same reason, and else `UNAVAILABLE`. The timeout is 9.3 s from the call, and up to 1 s less on a
saturated event loop, where a garbage collection can take that long.

An operation sends each attempt with a [permit](../docs/protocol/overload.md#origins), through the tunnel that has the fewest relays in common with
its earlier ones. The next attempt follows only when the latest has ended (O1):

| The latest attempt has | The next leaves |
|---|---|
| A response with new replies | At once |
| A response without any, or a refusal | After a backoff, or the replicas' `retry_after` |
| The same, but 4 tunnels have responded, and only silent replicas keep a lookup from a read | Once, shortly before the timeout |
| No response, but an earlier one has brought a direct lookup its first replies, and the router has slack | At once |
| No response by the fan-out's timeout, which only relays can cause | At once, through an unused tunnel if there is one |
| No response to a store or from proxies in the usual time, and the pool has withdrawn the tunnel | The same |
| No response, it is the first of a direct lookup, the pool has withdrawn the tunnel, and the identity's window is not congested | The same |
| An earlier attempt was lost, and the pool has replaced the tunnel | The same |

A publisher's backoff grows over the automatic retries of a hosted record, and each call of the application resets it.

The exception is a **hedge**, which is sent while the latest attempt is in flight: when the pool has withdrawn its tunnel, after
an earlier one was lost, or when the first attempt of a store or of a host's lookup, or a request to proxies is later than usual. An identity may hedge 3% of its operations, with a burst of 2, or of 20 after
a loss. A hedge that is answered first does not count. There is none after a refusal, or while the router has no slack, with one exception:
under congestion, an identity's latest 8 lookups may hedge once per round trip in the second half of their time.

Once 3 seniors are silent, or a read is provisional, a lookup with slack **pipelines** its attempts through the remaining tunnels: it sends them together, as hedges, and each awaits all missing replicas.
Their responses count in the order of sending, so no last relay gains from being fast.

The first request asks for the confirmed quorum and one attachment. A retry asks every replica whose answer is missing, and no longer
waits for a closest group or for witnesses that have failed. While 3 seniors claim a version that the client lacks, every second attempt asks
seniors only, so that others' attachments cannot displace theirs.

A replica that was [pulled](../docs/protocol/exchange.md#request-and-response) and is still missing has not delivered the record. While another replica claims
the record, retries through the same tunnel leave it out. Other tunnels still ask it, because its last relay may lie, but fetch one more attachment for it.

## Rules of a direct lookup

The first request asks for the confirmed quorum and one attachment, and a retry asks the replicas whose answers are missing (`DirectLookup`).
If a replica has not delivered the record, the retry pulls it from another (`PulledReplicas`).

An answer counts once the client holds an authentic record at least as new as the answer's stamp, and no later refusal cancels it.
A replica that sends an invalid record is not asked again.

The client saves the newest version, and returns `FOUND`, or `NOT_FOUND` if there is no record or the newest has expired or
is a withdrawal. `UNAVAILABLE` carries the newest live record that it has seen, marked as possibly outdated.

An identity keeps in memory the last 32 records that it accepted from fewer than 5 of the closest group,
and any accepted record while other lookups of its key are in progress.
If the replicas' newest record is older than a version that it has seen, it returns that copy, provided
that theirs is live or the read is confirmed. Otherwise it keeps asking while that version is live, and ends with `UNAVAILABLE`.
