# Batched attestation

All figures are from the simulator with stand-in cryptography, one seed and one run each. CPU cost and real sockets were
not measured.

## The problem

Before `fb037b5`, one 700-byte record on replicas with 128 KB/s (100 floodfills, 10 s a step):

| Offered per second | 501 | 597 | 635 | 698 | 748 | 801 |
|---|---|---|---|---|---|---|
| Failed per second | 0 | 0 | 0 | 346 | 529 | 277 |

`hot-key.toml` offers 2,000. A cache would break R10.

## Designs that were calculated, not built

| Option | Why not |
|---|---|
| Draw proxies from all floodfills | 2,000 lookups a second over 400 proxies is 5 each. An attestation takes 173 bytes, so 30% of a replica's uplink would need a window of 1.8 s. |
| Two levels of proxies | An inner answer is 900 bytes, and the outer level hardly batches at these rates. It adds a hop for little. |
| The replica names the proxy | It could tag or steer the client. |
| A referral instead of the answer | It saves 16 of 75 bytes, and makes a false referral cost an attempt. |

Chosen: a public ranking per key, of which clients use the first 64 and more only on `BUSY`; a referral as a flag on a
normal answer; and an interval that each replica states for itself. An identity stays with a proxy that answered, on the
same tunnel only, so a liar costs it one retry and not one per lookup. The price is that Sybils can grind the ranking.

## What failed

**1. Widening on every failure (`fb037b5`).** The steady state was fine, but the first 14 s were not: 4,788 of 120,748
target lookups failed, and other keys on the replicas went from p99 791 to 3,854 ms. Clients spread over all proxies,
batches shrank, and the replicas were swamped by `ATTEST`.

**2. Widening only on `BUSY` (`6e319d3`).** The same commit asks 2 proxies instead of 3, backs off from failed replicas,
and lets a last relay respond early under overload; these were not measured separately. On a 15 s crowd nothing failed,
with p99 2,185 ms and 1,747 ms for other keys. But with all floodfills at 128 KB/s, lookups failed from 1,000 a second. A
trace of a replica's uplink showed a queue of 200 to 500 ms, with record transfers to direct clients as its largest part
and attestations at times near zero. The guess that fair admission alone would protect the attestations was wrong.

**3. Shedding the key once the uplink queues 50 ms (`f00d021`)**, and keeping it hot after a failed lookup:

| | Before | After |
|---|---|---|
| 15 s crowd, target p99 | 2,185 ms | 1,861 ms |
| 15 s crowd, other keys' p99 | 1,747 ms | 1,066 ms |
| 1,000 a second at 128 KB/s for 6 s, p99 | 5,136 ms | 1,814 ms |

**4. Collapse at 7,000 a second.** `ff0ae7b` caps the proxies at 448, admits 60% instead of 50%, hedges later, and keeps a
proxied key sheddable. That did not cure it, and its gain by itself is unmeasured. A trace showed 40% of the floodfills'
uplinks going to other traffic, in proportion to the load. Tunnels built before any relay is known go through floodfills
and live for up to 12 minutes. After a setup of 300 s, 11% of 7,000 and 71% of 13,000 a second still failed. After a warmup
of 780 s none did. The collapse of proxies that have no spare bandwidth remains.

## Results

The crowd is 2,000 lookups a second. No run had a violation, a failed lookup or a stale one. The variants have 4,000
services that republish every 20 s, so a live target is republished during each crowd. The 5% of floodfills that drop or
stall are in all of them; "a fifth" adds 15% to these. Short crowds give their start 3 to 4 times its weight.

| Run | Code | Crowd | Target lookups | Target p99, ms | Other keys' p99 before, during |
|---|---|---|---|---|---|
| `hot-key.toml` to 80 s, warmup 5 s | `ff0ae7b` | 60 s | 120,125 | 1,547 | 829, 849 |
| A fifth hostile, most lying | `ff0ae7b` | 60 s | 120,382 | 1,921 | 815, 882 |
| A fifth hostile, most stalling | `ff0ae7b` | 60 s | 120,382 | 1,735 | 1,022, 1,001 |
| A fifth hostile, most lying | `f00d021` | 20 s | 40,238 | **2,540** | 840, 980 |
| A fifth hostile, most stalling | `f00d021` | 20 s | 40,238 | **2,275** | 946, 1,282 |
| 2 closest replicas crash | `f00d021` | 20 s | 40,250 | 1,801 | 827, 1,077 |
| Rotation | `f00d021` | 20 s | 40,241 | 1,840 | 879, 1,127 |
| The record has expired | `f00d021` | 15 s | 30,198 | 1,849 | 870, 871 |

The bold figures miss the target of 2 s. The one run of the whole `hot-key.toml` was stopped by a time limit during the
surge, with 917 failed lookups by then, so the surge is not evaluated here.

`hot-key-capacity.toml` at `2306a4e`: 561,474 lookups, none failed, 9,852 bytes each. Latencies are those of the worst
second at the end of each step.

| Lookups a second | 2,979 | 5,056 | 7,013 | 9,020 | 11,043 | 12,976 |
|---|---|---|---|---|---|---|
| p50, ms | 893 | 1,319 | 1,556 | 1,647 | 1,810 | 1,688 |
| p99, ms | 1,475 | 2,245 | 2,621 | 2,851 | 3,506 | 2,982 |

The last step lasts 20 s, with a p99 of 4.4 s at its start. It is 20.4 times the 635 a second that were answered directly,
and 18.6 times the 698 at which direct lookups failed. Its 3,000 clients each ask repeatedly; a crowd of that rate made of
new clients only, or arriving in one step, was not measured.

## A fragile test

`LookupOverloadTest` at 10 times the capacity fell to 82% of the peak throughput with `f00d021`, where it requires 90%. Its
8 floodfills have no proxies and shed nothing, so the only difference that we found is the number of random values drawn.
It passes since `ff0ae7b`, which remembers no hot keys in such a network, but its margin probably depends on the seed.
[The cause](overload-admission.md#retries-fetched-records-for-nothing) was found later.

## Rates and policy of replicas, proxies and clients

Each rate of a floodfill is the lower of two limits. That of the processor is fixed, and suits a small machine.

| Rate | Of the bandwidth | At most, per second | Per second at 128 KB/s |
|---|---|---|---|
| Direct lookups of one key | 25% | 250 | 182 |
| Attestations, all keys | 40% | 300 | 290 |
| Lookups planned for each proxy | 50% | 125 | 40 with a 700-byte record |
| Lookups admitted as a proxy, all keys | 70% | 600 | 55 with that record, 98 without |

A replica treats `ATTEST` as it does `LOOKUP` (R7), and signs the answer. It refuses a [sender](../docs/protocol/exchange.md#senders) that is no floodfill. It is
**congested** for 1 s after its uplink queued more than 50 ms or its processor was under pressure, if its table has at least 48 floodfills.

| Quantity | Rule |
|---|---|
| A key's rate | The direct lookups of the last second, plus those that proxies report, each proxy's up to the direct rate. It falls by at most a quarter a second. |
| Load `n` | The key's rate over the direct rate, times 4 while congested. |
| Referral | None up to `n = 1`. Above, `1 - 1/n²` of the lookups, over as many proxies as that share needs at the planned rate. While congested, direct lookups count 3 times toward the proxies. Every answer and attestation carries it. It names no proxy. |
| Interval | The longer of two: the time for one attestation per planned proxy; and half the time by which its attestations are ahead of their rate, plus 4 times the queue of its uplink or processor. |
| Shedding | While congested, it refuses `LOOKUP` of a key whose direct lookups of the last 200 ms exceed twice the direct rate, with a `BUSY` datagram that has the hot-key flag. |

- A query joins the key's next batch, never one that has been sent. A batch has at most 256 queries.
- The first batch of a key waits for a time that grows with the proxy's own [rank](../docs/protocol/attestation.md#the-client): none up to rank 64, and 1 s at
  rank 448. So the proxies of a sudden crowd do not all ask at once.
- A batch goes to the 5 closest and 2 witnesses whose intervals end first, as soon as they have ended, and at most 1 s
  after its first query. A replica that missed its last batch ranks 300 ms later. Up to 2 more of the closest and 1 more
  witness are asked if their intervals are under 1 s and three quarters over. The other replicas are spares. A timeout or
  `BUSY` doubles a replica's interval.
- A batch waits 1 s for its attestations. From 16 queries it waits 2 s, and has the [priority](../docs/protocol/overload.md) of upkeep.
- An attestation is valid if its signature is, and the proxy holds an authentic record at least as new. If the quorums have replied, but invalid or
  uncounted replies, or times over half the skew from the floodfills' median, leave them short, the proxy asks all other replicas once more. If only juniors have refused, it asks the other seniors.
  It then answers with the read
  quorums, or else with a read quorum of the seniors, or else with all that it has.
- After a batch that had only the seniors' quorum, batches go to the seniors, until the closest group passes the probes of 5 consecutive batches.
  Failed probes back off from 1 to 30 s. A `BUSY` datagram is no failure while 5 seniors
  have an interval of 1 s.
- After a batch that had only the closest group's quorum and 3 or 4 seniors, batches await those, until a probe reaches another senior. These probes back off from 1 to 4 s.
- After a batch that misses the quorums that it waits for, the next waits for a backoff of 0.75 to 6 s, or for 16 queries since that batch. A query that waits
  for 1 s gets an answer without attestations. So the proxies of late lookups cannot keep the replicas saturated.
- Batches of fewer than 3 queries are limited to 5 a second over all keys, with a burst of 10. The others wait to grow,
  and fail after 1 s. So queries for cold keys cannot be amplified.
- A query counts at its chance of a pull, and at least half. Until the first attestation the record is taken as 1,000 bytes.
  Queries beyond the admitted rate get `BUSY`.
- Answers leave in order, each when the uplink has queued at most 20 ms, so the floodfill's other traffic goes first. The time
  that this costs is deducted from the admitted rate. An answer is dropped 3 s after its query.
- It keeps 128 keys, evicting the least recently queried, and 8,192 pending queries.

A replica **refers** by a hot referral or by shedding the key. A key becomes hot for an
identity when 3 replicas refer, among them a senior. If the attempt has failed, one senior suffices, or any replica while no senior answers.
Saturated replicas get no referral out. So a key is also assumed hot if at most 2 replicas reply, the table has at least 48
floodfills, and the identity has no [backlog](../docs/protocol/overload.md#origins).

The identity's referral is the median of at least 3 answers or attestations, kept within the range of the seniors' values.
Each lookup renews or withdraws it, and it lasts 20 minutes, also across a rotation. Without enough answers it is 64 proxies
and 100%, for 30 s. The referral's percentage of the lookups starts at proxies: those through the fastest [quartiles](../docs/protocol/tunnels.md#pools-and-paths) of tunnels.

Proxies are **ranked** by `position x (suffix | 1)` as a signed 64-bit integer without its low 16 bits, where `suffix` is the
routing key's last 8 bytes. Seniors precede all others, and replicas are left out. An attempt draws uniformly from the
**range**: the first `proxy count` ranks, doubled for each `BUSY` of a proxy that is no replica, up to 448. From 3 s after its start a lookup is
**late**. Its range is then at least 16, in an order of the 448 ranks that changes every minute, except in the attempt after such a one whose proxy's batch has failed. An attempt adds one spare from the range and one from 4 times the range, or above 64 proxies both from the range.

With 4 to 64 proxies and no sign of congestion, a first attempt lists up to 5 as spares. The last relay asks those that it knows to be nearest, one more than it needs.
A tunnel loses that choice for the key once it has responded without a valid answer.

Any other attempt asks the proxy that last answered through its tunnel. Otherwise it draws one, or two after an invalid answer. Then, and through the slower
two quartiles always, it draws one more if the crowd has at most 64 proxies, none has refused, and there is no sign of congestion. The last relay pulls from both,
and responds with the first answer.

A later lookup reuses a proxy and a known stamp only through the tunnel that delivered them. The proxy is dropped when it
fails, when its rank exceeds 1.5 times the range, or when the proxy count has grown by that factor.

Refusals of proxies never end a lookup, because they may be lies. From 4 s on, one attempt sends `PROXY` to 3 members of the
closest group and to as many other seniors as make 3 of the senior group, and awaits them all. A replica with a standing queue refuses it, and after a failure the identity sends no other for that key for 30 s. So a crowd cannot keep its replicas saturated. With at most 2 faulty members in either group, the lookup thus reaches an honest
proxy whatever all other floodfills do. It returns to direct queries only when no floodfill is left to ask.

## Policy of proxies and clients

A query joins the key's next batch, never one that has been sent (R10). A batch has at most 256 queries, and goes to the read quorum whose intervals end first.
An attestation is valid if its signature is, and the proxy holds an authentic record at least as new. The proxy answers with the read quorums, or else with a read quorum
of the seniors, or else with all that it has.

| Class | Purpose |
|---|---|
| `KeyBatcher`, `ReplicaSchedule` | They decide when a batch is sent, and to which replicas. |
| `ClosestGroupHealth`, `SeniorGroupHealth` | They stop batches from waiting for a group that has failed. |
| `BatchBackoff` | It postpones small batches after a failure, so that proxies cannot keep the replicas saturated. |
| `ProxyBudget` | It refuses excess queries with `BUSY`, and limits small batches, so that queries for cold keys cannot be amplified. |
| `AnswerQueue` | It sends answers only after the floodfill's other traffic. |

A key becomes hot for an identity when 3 replicas refer or shed it, among them a senior. After a failed attempt less evidence suffices, because saturated replicas get no
referral out. The identity's referral is the median of at least 3 answers or attestations, kept within the range of the seniors' values, since some may be lies (`ReferralVote`).

Proxies are **ranked** by `position x (suffix | 1)` as a signed 64-bit integer without its low 16 bits, where `suffix` is the routing key's last 8 bytes. Seniors precede
all others, because Sybils can choose a position but not an age, and replicas are left out. A client draws from the first `proxy count` ranks, so that each proxy gets enough
queries to batch, and from up to 448 after failures (`ProxySelector`). A later lookup reuses a proxy and a known stamp only through the tunnel that delivered them.

Refusals of proxies never end a lookup, because they may be lies. From 4 s on, one attempt sends `PROXY` to 3 members of each replica group. With at most 2 faulty members in
either group, the lookup thus reaches an honest proxy whatever all other floodfills do. But a replica with a standing queue refuses it. Below its rate of direct lookups it
[offers those](bugs/900-captured-late-proxies.md#the-fix); otherwise the identity backs off, so a crowd cannot keep its replicas saturated.

## Limits of proxied lookups

- A proxy learns the routing key and the last relay, as a replica does. The last relay can tell a proxied lookup from a
  direct one, and can recognize a hot key by its proxies, as it can by its replicas.
- A replica that is the client's first hop may receive the proxy's `ATTEST`. Only timing relates it to the client.
- The replicas receive a sudden crowd's full rate for about half a second. Anyone can exhaust the limit of pushes with false crowds; the list then
  reaches an identity with its next lookup or its router's next poll, and a large crowd fails lookups meanwhile.
- Without its witnesses and the seniors' quorum, a hot key needs 4 attempts per lookup, and has a p99 of about 2.5 s.
- Sybils that are as old as the seniors can take a key's first ranks, and delay its lookups by 3 s or more. They cannot
  cause a wrong answer.
- If the first ranks of both orders are faulty (bug 900), a key's lookups take over 4 s, and the key sustains only what its 8 closest admit
  as proxies: 440 to 780 lookups a second at 128 KB/s (calculated). A fallback request that a relay loses is not repeated, and a last
  relay that lies can suppress the fallback.
- One hostile floodfill can list a key, and 16 witnesses can fill the list. Anyone can make a key hot by looking it up. Both cost only delay.
- Every proxy in use costs the replicas a batch per second or more, so a key has at most 448 proxies. Proxies do not batch for
  each other.
