# Audits, and the eviction of floodfills that do not serve

Figures are from single simulator runs with the scenario's seed.

## Problem

A floodfill that answered probes and dropped everything else stayed listed. In `silent-5.toml`, 2,596 lookups failed after 300 s and 27 services lapsed.

## What to ask

Only the last row was built.

| Option | Why not |
|---|---|
| Use the results of real lookups | A replica could then steer its reader's direct traffic (R12). |
| Look up floodfills' router records, whose keys all know | A replica sees the record's type, and could serve only those. |
| Look up random keys only | It misses a floodfill that forgets, or that answers only for absent keys. |
| Every floodfill publishes test services | One a minute would add a sixth to Redwater's publishes (calculated). |
| Neighbors decide, by the records that they hold | Sybils can be most of a member's neighbors, and anyone can withhold a record from one replica. |
| **Neighbors' records raise the suspicion. Each floodfill then tests with a random key, and only if that passes with a record of its own.** | A healthy network stores nothing for audits, and neither does one whose suspects drop everything. |

## An evicted member may be honest, and running

Successors catch up at once after a removal, because a removed floodfill acknowledges nothing (R8). The replication model assumes that. A silent member stops because it is cut off, and an evicted one is not.
So a conviction withdraws the floodfill's vouch, which the member needs after a notice, and the preparation waits one lease. `EvictionModelTest` searches convictions, acquittals, restarts, false notices and delayed counts
among 4 and 7 members, and has a counterexample for each of its 5 rules. It has no liars, and takes a notice as delivered: in the code a member would have to miss all notices of a third of the table, while it answers their probes.
Voters that vouch and also confirm can let it serve until its next poll, as in any removal.

## False evictions

Each hostile last relay is assumed to fail the honest member's audit, and each liar to confirm. An honest voter confirms after 10 failures in a row, or 6 among over 100 voters. The probability per count (calculated):

| Voters; liars | 20% hostile relays | 50% | 80% | 90% |
|---|---|---|---|---|
| 17; none | 10⁻⁸¹ | 10⁻³³ | 3·10⁻⁹ | 0.001 |
| 17; 8 | 10⁻²⁶ | 6·10⁻¹¹ | 0.007 | 0.3 |
| 101; 5 | 10⁻²³⁹ | 10⁻⁸⁹ | 3·10⁻¹⁶ | 0.006 |
| 101; 49 | 10⁻⁶⁶ | 10⁻²¹ | 0.05 | 1 |

The last relays must differ, so a few hostile ones convict no one however few relays there are. Tables of up to 16 send no audit.

An overloaded floodfill cannot be told from one that always says `BUSY`, except by its successes. Two thirds see 32 failures in a row only if it serves under 1.3% of the audits.

## Results

| Scenario | Before | Evicted | Now |
|---|---|---|---|
| `silent-5.toml` | 2,596 lookups fail after 300 s; 27 lapses | Nearly all by 185 s | No lapse. The last lookup fails at 350 s, **which misses the target of 300 s**. |
| `silent-20.toml` | 403 lookups fail after 900 s | Nearly all by 700 s | The last lookup fails at 780 s. 55 services lapse. |
| A fifth of 320 floodfills drop requests | Not run | 99% within 270 s | No failed call among 100 services |

Eviction alone left 13 lapses and as many failed lookups in `silent-5.toml`, because the successors found no read to catch up from. The host's repair of its key ends that, 130 to 190 s after the eviction.

| Honest floodfills under stress | Failed audits | Evictions |
|---|---|---|
| `surge.toml`, whose 160 s are too short for an eviction | 0 | 0 |
| 30 floodfills, all overloaded for 1,000 s, so that 64% of the lookups fail | 0 | 0 |
| The same with a tenth of the hosts 40 times slower, and only those overloaded | 5 | 0 |

An idle network of 100 floodfills and 40 relays sends 5.66 instead of 5.43 datagrams a second per router, and does 1.26 instead of 1.08 key agreements. Routers that are no floodfills only relay.

## What failed, and wrong guesses

- **The first audits used a service's pool,** and ended its demand at once to avoid a second tunnel. The tunnel then closed before a response that awaited a silent target, so only floodfills that replied were evicted.
- **An evicted member returned with its age** on some floodfills, which had admitted its announcement just before they removed it. A candidate is now checked again when it is listed.
- **Counts began as soon as one's own eviction was prepared.** Floodfills convict minutes apart, so nearly all counts failed: 570 queries per floodfill for 10 evictions. A sample of 12 now precedes a count.
- **Audits used only an idle budget, and counts were bounded.** Among 1,000 floodfills, with a fifth dropping requests, about 17 of 200 were gone after 570 s, and a quarter of the removals were undone by polls. Audits now have
  a share of the budget, counts continue to a proof, and evidence lasts 4 minutes instead of 2. These were not measured one by one.
- **Reusing `CHECK_REMOVAL`** would let preparations for silence count, which do not wait for a lease, and a refused eviction would block removals like a partition.

## Independent tests

| Test | Result |
|---|---|
| One of 20 simulated floodfills has a store that is over half full, or full, or a full disk | It was convicted: [bug 940](bugs/940-full-stores-failed-audits.md). |
| One peer gets a false report about it twice a minute, for 22 minutes, while it has writes of 8 s, pauses of 8 s, partitions of 10 s, restarts, erased disks, or a clock that is wrong or steps by 15 minutes | No eviction, one run each. |
| Its disk completes no write | It counts as overloaded. With a `service_lifetime` of 20 minutes, 13 of 19 convict it. It was not evicted in 22 minutes. |
| All relays frame 6 of a key's 8 closest, among 26 floodfills, in 8 runs | Evicted after 170 to 228 s. All 1,530 lookups found the latest save, also those of the evicted. Every save was on half of the closest. 64 of 384 publishes were `UNAVAILABLE`. |
| A devnet of 20 floodfill processes for 16 minutes, before the fix of bug 940. One has `max_record_count = 4`, one cannot write its files, one is stopped for 8 of every 10 s, and one uses up its quota. | No eviction and no wrong answer. The last left the table, as it should. The stopped one sometimes reported that `state.db` cannot be written. |
| 3 of 24 floodfills drop requests, on loopback sockets in one process | Evicted; no failed call or violation. |
| 80 of 400 simulated floodfills drop requests | Evicted within 510 s; no failed call or violation. A floodfill sent 6.9 membership queries a second on average. |
| `silent-20.toml` with seed 7, stopped after 540 s | 125 of 51,218 lookups had failed, at a constant rate. |

## What remains

- A floodfill sees in the gossip that it is suspected, and can serve until the audits have passed. Last relays can warn it too, since an audit's targets are not one key's replicas.
- The audit of a reported member stores a record, but a survey does not. So a floodfill that refuses stores, and gets its records by reconciliation, is never suspected.
- Floodfills that remove a member first list it again if two polls precede the others' removal. In `silent-20.toml` that undid 5% of the removals.
- No eviction has run on separate processes. On real machines, `redwater-limits.toml` sent 127,813 audit queries, of which 341 failed, and evicted no honest or evasive floodfill.

## All steps of an eviction

In a table of over 16, floodfills **audit** each other with ordinary lookups and stores, each request through a new tunnel (R20). They count toward the budget,
and an overloaded or degraded floodfill sends none.

| Step | Rule |
|---|---|
| Survey | About every 2 minutes, a floodfill looks up a random record of its store, or a random key, at the closest group and the witnesses. It suspects those that fail, and those that gossip names. |
| Audit | It repeats a query until the suspect passes: a lookup of a random key in its range, and then, if it was reported, the claim, the record and the lookup of a new service. Each success discards all failures. |
| Count a failure | Only if 3 of 4 random floodfills pass in the same request, none of them is `BUSY`, and the suspect then answers a probe. After 2 failures it is gossiped; after 8 if overloaded, or 32 if not ready. |
| Convict | After failures through 8 distinct last relays, or 4 among over 100 voters. If the suspect or a relay has claimed overload, they must number 32 and span 10 minutes; if it was not ready or has restarted, the longest retention more. The floodfill stops vouching, and sends `NOTIFY_CONVICTION` with each failure. |
| Notice | From 60 s after a notice, the member serves only while a third [vouch](../docs/protocol/membership.md#agreement) for it, until a count that began after the latest notice succeeds. |
| Prepare and remove | As for any [removal](../docs/protocol/membership.md#agreement), 60 s after the first notice and 2 more failures, with `CHECK_EVICTION`. Prepared and silent members stay under a third. A refused eviction blocks nothing. |
| Return | The key is refused for an hour, and its age for 2 days. So it starts a new probation, and its health says why. |

The [threat model](../docs/threat-model.md#floodfills-that-do-not-serve) has the limits.

## Attacks on audits

A floodfill that drops or stalls all requests, always says `BUSY`, or forgets or denies its records is [evicted](../docs/protocol/membership.md#eviction), and loses its age. An audit is an ordinary
query from a last relay, under a new ephemeral key, and no call causes one (R12).

| Attack | Result |
|---|---|
| Liars and hostile relays frame an honest floodfill | With under half of the voters and half of the relays, a count succeeds less than once in 10⁹ (calculated). With 5% liars it takes about 90% of the relays, which can then evict honest floodfills one after another. Relays need no age. |
| It is overloaded on purpose | It stays unless it serves almost none of the audits for 10 minutes, while random others serve theirs. |
| False reports | Each floodfill audits the member once in 5 minutes, and stores at most 8 records for that, then one per 2 minutes. |
| It claims to be overloaded, or not ready | Its eviction takes about 12 minutes longer, or 90. |
| It serves while gossip names it, serves part of the audits, or is warned by last relays, which can tell an audit's targets from a key's replicas | **It stays listed.** So does one that refuses all stores, fails only chosen keys, serves old versions, or leaves before its conviction. The quorums remain the defense. |

## Steps of an eviction

In a table of over 16, floodfills **audit** each other with ordinary lookups and stores, each request through a new tunnel, so that a member cannot tell an audit from a client (R20).
`Auditor` has the schedule, `EvictionRules` the thresholds, and the [threat model](../docs/threat-model.md#floodfills-that-do-not-serve) the limits.

| Step | Rule |
|---|---|
| Count a failure | A failure counts only if 3 of 4 random floodfills pass in the same request, none of them is `BUSY`, and the suspect then answers a probe. Each success discards all failures. So does a store that is refused as `BUSY`, which a full disk or store explains. Gossip only names suspects. |
| Convict | A floodfill convicts after its own failures through 8 distinct last relays, or 4 among over 100 voters. It needs more, over a longer time, after claims of overload, a catch-up or a restart. It then stops vouching, and sends `NOTIFY_CONVICTION` with each failure. |
| Notice | From 60 s after a notice, the member serves only while a third [vouch](../docs/protocol/membership.md#agreement) for it, until a count that began after the latest notice succeeds. |
| Prepare and remove | The eviction proceeds like a [removal](../docs/protocol/membership.md#agreement), 60 s after the first notice and 2 more failures, with `CHECK_EVICTION`. Prepared and silent members stay under a third. A refused eviction blocks nothing. |
| Return | The key is refused for an hour, and its age for 2 days, so it starts a new probation. |
