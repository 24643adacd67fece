# Floods of candidates, and floodfills per prefix

## Problem

Every floodfill probed every candidate as fast as its budget allowed, and listed all that were due together. 1,500 volunteers made the median of
300 floodfills send 485 KB/s (`e02cbef9`). The first 8,192 candidates kept all others out, and one prefix added 8 floodfills a day without bound.

## Which candidates are admitted

Floodfills do not coordinate, and an entry is listed only if most hold it. So a limit must select the same candidates everywhere. Only the last option was built:

| Option | Verdict |
|---|---|
| `BUSY` beyond the budget, and 32 listings a slot | Each floodfill admits its own first arrivals. The fastest sender wins, and the queue is work that was already spent. |
| A token bucket at each floodfill, and gossip for the rest | 2,500 full buckets admit 2,500 at once, and an attacker can pulse that. |
| The best 32 of a slot by key hash | Keys are free. |
| The best 32 by a hash of prefix and slot, one of each prefix first (`SlotLottery`) | The winners of a union are the winners of its parts' winners, so gossip converges. |

Displacement alone would probe about 32 ln(n / 32) losers a slot (calculated). So a direct announcement must also be within twice the last winning score of the adjacent
slots. Gossip is exempt, because floodfills differ on that threshold. We did not measure the filter by itself.

## Measurements

`CandidateFloodTest` with `-Dflood.floodfills=50 -Dflood.candidates=30000 -Dflood.volunteers=10`, `-Dflood.prefixes` and `-Dflood.slots`. The 30,000 only announce
themselves, every 20 s, and answer probes. The volunteers opt in 30 s after them, and wait until every floodfill holds their entry. Each row is one run.

| Prefixes | Version | Observed for | Volunteers admitted | Their waits | Busiest second | Most queries in 10 s |
|---|---|---|---|---|---|---|
| 100 | Before | 150 s | 10 | 40 to 50 s | 46 KB | 287 |
| 100 | Lottery | 150 s | 9 | 10 to 120 s | 48 KB | 263 |
| 3,750 | Before | 150 s | 0 | | 67 KB | 287 |
| 3,750 | Lottery | 600 s | 5 | 60 to 510 s | 40 KB | 282 |
| 30,000 | Lottery | 300 s | 1 | 150 s | 31 KB | 283 |

We expected few prefixes to lock volunteers out too. They did not, since 8 candidates a prefix already ended that flood, and there the lottery is slower: it paces
the flood's 800 as well. With many prefixes the old floodfills took in 17 candidates a second, which fills 8,192 in 8 minutes; we stopped that run before it did.

A volunteer draws about every 13 s, and wins 32 in P draws against P prefixes. That is a mean wait of 25 minutes for 3,750, and at most 3.4 hours for 30,000 (calculated).

In one run of `scenarios/mass-join.toml`, none of 13,002 lookups and 2,189 publishes fails, and the busiest floodfill averages 28 KB/s. The run ends before all 1,500 are established.
Its report has no peak per floodfill. All 1,860 routers together send 45 MB/s in the 5 s in which the 1,500 start, and at most 16 MB/s in any later 5 s.
If the 300 founders sent all of that, it would be 150 and 53 KB/s each, so the start may still exceed 128 KB/s.

## Returning members (bug 720)

Successors copy from a removed replica only once it is a candidate, and at first a returning member became one only by winning a slot. After the return of 165 of 300 floodfills,
lookups failed for 40 s more: 24 violations of promise 1, no wrong answer, and 3 lapsed services. Now a removed member's first announcement is probed and gossiped without a slot,
which costs one probe per removal. Its listing still waits for one. Exempting returns altogether was not built, because it would list any number at once again.

| Scenario, one run each | Version | Failed lookups after the return | Membership queries a second after it |
|---|---|---|---|
| 165 of 300 floodfills crash within 5 minutes, and return at 600 s | `957d2c6a` | 0 | 673 |
| | Lottery | 33 | 945 |
| | Lottery, proofs without a slot | 0 | 1,093 |
| 28% of 600 floodfills are down for 195 s | `957d2c6a` | 0 | 1,464 |
| | Lottery, proofs without a slot | 0 | 2,716 |

## One prefix's share of the seniors

We first planned to skip a prefix's excess members when the seniors are computed. That makes placement depend on addresses. An address change is listed without notice,
and on both sides of a split, because it alters no replica group; many seniors that move into one prefix would have replaced whole groups at once, against R8. An upgrade would also
have moved records. Nor does it bound anything: identities could age on one host, and move to rented addresses for the day of an attack.

`PrefixQuota` bounds the members instead, when they enter a prefix. An attacker must hold its prefixes while its identities age. Removed members count for their 2 days,
or thousands could keep their ages by taking turns. Placement and stored rosters are unchanged.

The price is that a full prefix refuses honest volunteers too, and members that move there. It is 104 floodfills of 2,500.

## An independent check

One run each, among 16 founders:

| Check | Result |
|---|---|
| 80 volunteers join at once, with a probation of 150 s | All are established after 220 s. |
| They are removed behind a partition, and return together | All are back after 120 s, with their ages. The checker's `SlotContention` allows 105 s more than the usual 75 to 90 s. |
| 30 members of one prefix, above its limit, restart, are removed and return | All are back after 269 s, 8 at a time, with their ages. |
| Volunteers miss their listing during a split | **Bug 701, fixed.** The early check of an admission gave the obsolete entry to the other side, which then refused its replacement for 30 s. `AdmissionAfterSplitTest` failed with 10 of 10 salts. Letting floodfills replace such an entry at once did not help, because the mixed verdicts also delayed the volunteer's poll. |
| A volunteer's prefix or slot is full | Its status said nothing. It now has a problem that names the limit, from the fifth refusal on. |

## What is left

- The candidate limit is 49,152. Over 6,144 prefixes can still fill it. Fewer winners as it fills, with an expiry for candidates that keep postponing, would end that.
- Returning members draw like newcomers, so a flood of candidates that have an age delays their listing as well.
- Candidates probe each other, so the network's total grows with their number.
