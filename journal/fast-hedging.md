# Lookups whose attempts all get lost

## Problem

One or two of 10,000 [random scenarios](random-scenarios.md) failed a lookup, and every protocol change moves that to other seeds. So the
rate had to fall, which takes scenarios that fail often enough to count. All figures are from the simulator.

| Family | Construction |
|---|---|
| Hostile hops | Generated hostile replicas on links of up to 400 ms with 2% loss, for 25 s. Two relays are `mixed`, and a patch makes them the first hops of every sixth router. |
| Degraded | `DegradedNetworkTest` with other seeds and modes. |
| Pause and partition | Seed 1942 with other times of the partition and 3 to 7 times the lookups. |
| Two outages | A crash, pause or partition of 3 to 8 floodfills, then a partition of 6 to 8, on the worst links. Seeds with under 9 floodfills are skipped. |

Slow lookups are a poor measure of near misses: in a split most have enough answers early and only wait for the timeout. We counted
the time until a lookup could have returned its record.

## Result

| Family | Seeds | Failing runs before | On `22659e4` |
|---|---|---|---|
| Hostile hops | 200 before, 800 after | 42 (21%) | 4 (0.5%) |
| Degraded, `mixed` | 300 | 10 | 0 |
| Pause and partition | 240 | 20 | 0 |
| Two outages | 600 | 9 | 1 |
| Generated mass outages, worst links, twice the lookups | 400 | 2 | 0 |
| All patterns, worst links, seeds 1,001 to 2,200 | 1,200 | not run | 0 |

With the fix for altered cells below, `mixed` failed none of 1,000 unseen degraded seeds. Nor did it fail 600 unseen seeds of the
first family without its patch, where 7 of 200 had failed.

## Relays that discard some cells

In seed 8303 and in all 7 failing runs of the first family without its patch, the two hostile relays were the reader's two first hops. So disjoint
tunnels, or replacements that avoid later relays, would not have helped. Each attempt succeeds with some probability, but only 6 to 8
fitted into the timeout, and they gave the pool too few cells to notice losses.

| Option, hostile hops | Failed lookups in 200 runs | 7 s or more |
|---|---|---|
| None | 48 | 165 |
| From an age of 3 s with an overdue attempt, one attempt per 400 ms over all tunnels | 4 | 14 |
| That, and unused tunnels at once | 2 | 16 |
| That, and a deadline for each gap in the cells instead of one timer for all in turn (kept) | 1 | 17 |
| That, and no timeout backoff for gaps | 1 | 7 |
| The two changes to gaps alone | 31 | 136 |

Gaps keep the backoff, because without it lasting queueing delay caused rebuilds (`TunnelUpkeepTest`). The first version hedged fast after any
two unanswered attempts. Silent replicas cause that too, so it sent 50% more attempts in partitions; an overdue attempt is evidence about
relays alone. The pool learns nothing from the lookup (R12), and R11 holds for each attempt as before.

**Left.** In the 3 remaining failures that we traced, the pool left its first hops after 7 s or not in time, and none of the responses that arrived
completed the lookup. Leaving them on less evidence would let later relays force standbys more easily.

## Relays that alter cells

Running the other modes found a third kind. A last relay cannot tell an altered small probe from a truncated cell, and refuses it. The
origin took that for a working but congested tunnel. It now sends a full-size probe, which gets no answer if it is altered.

| Mode `forge` | Before | After |
|---|---|---|
| Degraded, failing runs of 100 | 22 | 0 |
| Hostile hops, 150 runs: failed lookups; 5 s or more | 1; 365 | 0; 49 |

## A second outage

| Option, pause and partition; each includes those above | Runs | Failed lookups | 8 s or more |
|---|---|---|---|
| None | 80 | 13 | 74 |
| Fast hedging | 80 | 3 | 66 |
| Repeat only on tunnels that the pool offers | 80 | 1 | 47 |
| Spread fallback builds over the floodfills | 240 | 9 | 115 (38 per 80) |
| Skip a plain first hop whose latest build is unacknowledged | 240 | 1 | 38 |
| Shorten the fan-out timeout before the deadline | 240 | 0 | 33 |

The shorter timeout first went down to 800 ms, which on 400 ms links cut off the pull of the record: 1 of 300 degraded runs in mode `forge`
failed. With one tunnel round trip as its minimum, none of those fails, nor of 160 in this family.

Skipping such hops drew 1% more floodfills as first hops (5,677 against 5,622). Two more changes came from the family with two outages:

- A survey that had changed the verdict also suppressed the next for a single unexpected result. Ending that took lookups of 8 s or more
  from 39 to 20, for 6% more surveys. It gained nothing in the table's family.
- Repeats into dead tunnels used up the budget before the fallback tunnels existed (one failure), so a third is reserved for unused tunnels.

**Left.** Pings at a fixed rate can take 4 to 6 s to start a survey, since failed tunnels may not cause one (R11).

## Cost

| Scenario, 800 routers | Without | With |
|---|---|---|
| Peak load: bytes per lookup; p99 | 7,293; 729 ms | The same |
| And 10% crash: bytes; p99 of the worst 10 s | 7,958; 1,384 ms | 7,960; 1,384 ms |
| 40 hosts at 200 µs a datagram, 10% cut off: failed lookups; violations | 2,207; 0 | 2,206; 0 |
| At 300 µs, one seed | 2,788; 123 | 2,764; 166 |
| At 400 µs, sum of 6 seeds | 29,647; 8,161 | 29,712; 7,975 |

Mass outages send 8% more attempts, and the pause and partition 29% more. **Wrong guess:** the first overloaded seeds looked worse, so we
suspended an identity's fast hedges after any of its operations saw an overload. Six seeds showed no gain (29,828; 8,108), and it was dropped.
