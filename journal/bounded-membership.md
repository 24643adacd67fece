# Membership within a fixed budget

Figures are from single simulator runs of the first version, `cb47a5e1`, with the scenario's own seed unless stated.

## Problem

With 60,000 routers on real machines, a tenth crashed and the load then rose by half. Membership went from 18,000 to 890,000 queries a second, and a third of the
lookups still failed 50 s after the load was normal again. Two thirds of the queries were `CHECK_REMOVAL`. A sample could only succeed, so late voters enlarged it
to the whole table, with 5 retries each. The saturated hosts then discarded their failed probes, so few prepared the removal, and every count failed and repeated.

## Design

| Part | Why |
|---|---|
| One budget, 300 queries in any 10 s, shared by weight | No failure raises the cost. Strict priorities would let false reports starve removals. |
| Samples that prove a quorum or its absence at 10⁻⁹ | Over two thirds take 44 replies among 200, and about 70 among 2,500 with a tenth known to be silent. Tables of up to 32 stay exact. |
| The census | A floodfill used to stop once it had *found* two thirds silent, which a budget delays. It now stops unless it has proved a third within 50 s. |
| Renewed confirmations, which bind for a count's timeout | The budget spreads preparations and counts over more than one slot. |
| Rounds of 30 s above 300 members | Churn costs one count per round, and floodfills pass through the same rosters. |
| An overloaded floodfill counts a failed probe once a later one is answered, and defers removals | Removals complete under overload, and leave the lookups their time. |

`RemovalModelTest` searches 3.6 million states of one removal among 4 members, in which any probe, count or renewal may be delayed for ever. Each of its 9 rules has a
counterexample when it is left out. It models neither several removals, nor restarts, nor liars. `SampleProofTest` compares the thresholds with exact binomials.

## Results

| `removal-storm.toml` | Before | Now |
|---|---|---|
| Membership queries served | 22.7 million | 3.6 million |
| Sent, with retransmissions and probes of crashed members | Not counted | 6.1 million |
| Removal after the crash: 50%; 99%; last | 105; 130; over 160 s | 113; 126; 142 s |

Each row below leaves one part out of `removal-collapse.toml`, whose load step ends at 110 s. Removals are pairs of a running and a crashed floodfill.

| Variant | Served; sent, thousands | Removal: 50%; 99% | Failed lookups, and until when |
|---|---|---|---|
| All parts | 337; 538 | 96; 124 s | 14, 66 s |
| Exact counts of two thirds | 691; 920 | 117; 140 s | 39, 114 s |
| No renewal | 946; 1,351 | 49% after 180 s | 14, 66 s |
| No deferral under overload | 342; 546 | 97; 124 s | 76, 108 s |
| Suspects get 100 probes a second, retransmitted | 335; 702 | 96; 123 s | 19, 64 s |
| Rounds of 10 s | 347; 537 | 87; 96 s | 15, 94 s |
| The last three together, in an earlier draft | 484; 998 | Not recorded | 4,525, 190 s |

Longer rounds gain nothing in that scenario, which has no churn. The 14 failures precede the step and the removals.

With 320 floodfills and five times the load until the end (`RemovalStormTest`), 99% of the removals take 110 s. If overload voids every failed probe, as before, they take 187 s
and 5% of the floodfills report a split. With the step of 1.5, commit `e02cbef9` fails 15,809 of 57,580 lookups there, and this design none.

## Where it stops

On 60,000 real routers (`4cb9fccf`) membership stayed at or below 79,500 queries a second, and nothing collapsed. But the removals of a tenth did not complete while the hosts were
saturated, and membership's traffic stayed high after an overload. The simulator reproduced neither, with 6% loss or with 8% of 800 floodfills paused at any time.
In [the next run](where-the-time-goes.md), of `83d02b63` on faster machines, they completed in 100 to 171 s. Counts of removals and gossip took most of the budget, up to 30,000 and 23,000 queries a second.

The loss of 28% of 2,500 floodfills was **not solved** by this design, but by [a later one](large-tables.md):

| Variant | Removed | Report a split | Tables over 30 s old |
|---|---|---|---|
| `4cb9fccf`, after 390 s | 4% | 98% | 0% |
| No duplicate final probes, no count during a backlog of them, and no batch that waits for its slowest member, after 330 s | 31% | 0% | 45% |
| Also no indirect probes of prepared members, and retransmitted counts, after 300 s | 60% | 0% | 24%, rising |

Counts near the threshold end at different times and with different members, so nearly every floodfill has its own roster. Polls then download pages instead of deltas, within
the budget, and end late. Whether that settles was not run. Batches that succeed or fail as a whole should keep the rosters few.

## What failed, and wrong guesses

- **The budget and samples alone did not end the collapse** (4,525 and 11,463 failed lookups). On these hosts 22 queries a second are half of the processor. 38 running floodfills, about two hosts, fell silent. All others then probed
  them at the permitted 100 a second each, which probably kept them behind, and removed them.
- **Earlier trials:** a token bucket alone left 65% of the crashed members listed at 150 s, and 8 monitors per member let liars remove honest ones. Samples of at most 256 with an error
  of 0.1% served 4.6 million queries, but each failed sample counted as a refusal, so up to 63% of the floodfills reported a split.
- **Asking only as many members as a proof needs** made a table of 60 wait for one timeout after another. A count now replaces a member that is 0.5 s late, and retries last.
- **The bucket first ran on the monotonic clock,** which a forward step advances. The simulator's assertion found the second burst.
- **Gossiping a single failed probe for only 6 s,** against a suspected epidemic of false reports, saved no query and delayed the median removal from 119 to 132 s.
- **Three tests of tables of 60 and 100 failed at first,** because 64 expedited probes or the retries to liars used up the burst.

## The checker

It took every removal as complete after 120 s, and so reported a save that counted in a table which really still had the member. Floodfills now record their removals, and the
publish files carry them between hosts. Above 100 floodfills, a member counts as listed until the first real removal, which is stricter than the former 60 s, and as gone 30 s after
the last, within 120 to 600 s. Smaller tables keep the fixed bounds.

## What remains

- Each floodfill sends three probes to each crashed member, and pulls gossip about once a second under churn.
- A split is still found member by member, which takes over a minute at 2,500 floodfills.
