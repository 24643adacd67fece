# Surviving a surge of lookups and publishes

## Problem

The surge of `hot-key.toml` broke promise 1 22,926 times. A quarter of the network fails nothing. We used the full network
without the crowd, with a warmup of 5 s and the surge at 0 s, which takes about 7 core-minutes, and counted bytes by datagram
type and by traffic class. In the first full 5 s of the surge on `43cc509`:

- Cells took 785 MB, 60% of all bytes. About 340 would have carried the operations.
- A lookup made 1.7 attempts, and a publish 3.6 builds.
- Refusals made tunnels suspect. That caused 24,000 full-size probes, each as large as a lookup, and 56,000 pings of the fallback.
- Stores outranked lookups on floodfills, and a thin senior refused the reply of 60 bytes because of its own floods of 10 KB.

Our suspects had been publishes alone. They were only the first of three loops. Queues at thin relays cause hedges, which ask
all 8 seniors. Overloaded seniors then sent the clients of cold keys to proxies, whose attestations cost more than answers.

## Steps

Failed lookups of 250,000 to 300,000, each from one run. Other work was merged between the rows.

| Change, cumulative | Seed 5 | Seed 6 | Seed 7 |
|---|---|---|---|
| None | 9,571 when stopped at 22 s | | |
| [Cheaper publishes that back off](publish-cost.md) | 3,194 | | |
| A refusal is an answer, and withholds its tunnel; a budget for builds | | 11,314 | |
| Floods have a class of their own, and only a flood has a price | 0 | | |
| Merged: a retry budget after refusals, and referrals by vote | | 958 | 237 |
| Busy replicas outvote those that call the key cold (dropped later) | | 804 to 5,016 | 10 |
| Relay threshold of 200 ms, builds refused from 50 ms; lookups outrank stores; hedges spare seniors | | 31 | |
| Stores, floods and proxies stop borrowing while lookups are refused | | 4 | |
| Two congested tunnels are both replaced | | 0 | |
| The relay threshold back at 400 ms (dropped) | | 3,421 | 0 |
| Merged: only a `BUSY` about its key sends a client to proxies; round trips follow queueing | | 0 | |

Seed 5 alone would have misled us: seed 6 puts several popular keys on the same thin seniors, and collapsed when seed 5 had
long passed. With the proxy loop gone, no single change is decisive. Removing each from `67e1dfc`, on seed 6:

| Without | Failed | p99, p99.9, maximum in ms |
|---|---|---|
| Nothing | 0 | 1,736, 2,945, 6,520 |
| The lower relay threshold | 0 | 1,860, 3,402, 7,984 |
| The stop of borrowing | 0 | 2,054, 3,549, 7,553 |
| Spare seniors in hedges | 1 | 1,761, 2,834, timeout |
| The overdraft of the retry budget | 0 | 1,776, 3,033, 7,867 |
| Replacing congested tunnels | 0 | 1,753, 2,955, 7,896 |

The last three differ only in their slowest lookup, which one run cannot rank. We kept the last two because traces of earlier
failures showed their cases: a lookup without any retry in 9.3 s, and pools that stayed on full relays.

Seed 22 then showed thin seniors with a backlog of 300 to 840 ms, because the bursts of all classes add up. Suspending a
reservation at 4 times its threshold cut the lookups over 4 s from 151 to 45, and the unconfirmed ones from 523 to 13.

## Costs and failures

These are violations of promise 1 in the scenario of `ProcessorOverloadTest`, where all relays are overloaded at once, on two seeds:

| Variant | Violations |
|---|---|
| Congested tunnels are kept | 3,212, 3,225 |
| They are replaced within the budget (chosen, for unequal uplinks) | 3,865, 3,897 |
| Also, an attempt needs no retry budget 3 s after the last | 7,164, 7,291 |

So a waiting operation may only overdraw the budget, which keeps its rate. We also tried not repeating a reply that had waited in
the uplink's queue, saw no gain, and dropped it.
