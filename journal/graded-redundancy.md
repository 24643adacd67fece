# Redundancy by the rank of a tunnel

## Problem

About 3% of the lookups lose a cell, and its repair costs at least that link's round trip. That reaches the slowest 1% only on a tunnel that is slow already.
Sending every cell twice would take over 10,000 bytes per lookup, against a target of 7,000.

## Options

Each row adds to [the avoided tunnel](slowest-tunnel.md), on that page's scenario *half* with seed 1. They are single simulated runs of throwaway patches, and
differences under 5 ms are noise. *Slow* and *fast* are the slowest and the fastest of the four tunnels in use.

| Variant | p99, ms | Datagrams | Bytes |
|---|---|---|---|
| None | 691 | 26.6 | 6,520 |
| Slow tunnels send cells of up to 432 bytes twice, instead of acknowledging them | 673 | 26.9 | 6,901 |
| **That, and last relays prefer witnesses of the closest group** | **673** | **26.5** | **6,858** |
| The bold row, with duplicates only forward | 681 | 26.3 | 6,791 |
| The bold row, and slow tunnels acknowledge large backward cells | 671 | 27.0 | 6,885 |
| The bold row, without a surplus query on fast tunnels if all targets are measured | 679 | 26.1 | 6,844 |
| The same on the two fastest | 687 | 25.7 | 6,790 |
| Duplicates; no surplus on fast tunnels; witnesses preferred except on slow ones | 683 | 26.1 | 6,830 |
| That, and two surplus queries per rule on slow tunnels | 675 | 26.7 | 6,885 |
| The row before, graded by the ratio to the pool's mean instead of the rank | 682 | 26.2 | 6,842 |

Only the preferred witnesses are free. Every other variant trades about 15 ms of the p99 for one datagram, or less, and none of them brings both figures within their targets
of 675 ms and 26. So we kept the two that need no grade in the fan-out. The closest alternative, without a surplus on fast tunnels, is the commit
"Try omitting the surplus query on the fastest tunnel".

## Result

`peak.toml` with seeds 101, 102 and 103, which were not used for tuning. No call failed.

| Code | p50, ms | p99, ms | Datagrams | Bytes |
|---|---|---|---|---|
| Before | 467, 466, 471 | 738, 748, 755 | 26.4, 26.4, 26.6 | 6,688; 6,633; 6,757 |
| This page and [the next](slow-tunnel-routes.md), with 4 tunnels and none avoided | 474, 472, 475 | 719, 723, 734 | 26.3, 26.4, 26.5 | 7,040; 6,997; 7,085 |
| **All changes, `4cb9fccf`** | 447, 449, 451 | **682, 690, 699** | 26.4, 26.5, 26.6 | 7,072; 7,021; 7,098 |

The targets of 675 ms, 26 datagrams and 7,000 bytes are all **missed**, by up to 3.6%, 2.3% and 1.4%. This is what remains, in ms over the three seeds:

| Part | Median lookup | Slowest 1% |
|---|---|---|
| Link delays | 347 to 350 | 443 to 456 |
| The rest of the quorum | 92 to 93 | 109 to 149 |
| Repaired cells | 1 | 109 to 116 |
| Further attempts, mostly after silence | 0 | 40 to 47 |
| Proxies | 3 to 4 | 9 to 36 |
| Timeouts in the fan-out | 0 | 9 to 20 |
| Waiting for a tunnel | 0 | 8 to 11 |
| All | 448 to 451 | 774 to 788 |

Repaired cells are still the largest excess. Responses with a record and the three faster tunnels have no duplicates, and the byte target has no room for them.

## Which quantiles

A tunnel is ranked only within its pool, although that wastes duplicates on routers with fast first hops. The model gives 8 ms less for thresholds from the whole network.

- A router knows the network's round trips from its fan-outs, but whoever builds a tunnel through it can bias that estimate. A last relay would see the grade flip, and so confirm the origin (R12).
- One stalling relay would raise a pool's mean, and make all its other tunnels fast. Ranks keep the graded share at a quarter whatever relays do.

## Limits

- A duplicate replaces the acknowledgment, so a slow tunnel learns of a crashed relay from the missing receipt, which takes longer than two link timeouts.
- The gain rests on independent losses. The 10 ms between the copies are a guess at the length of a burst.
- Duplicates need slack and the router's redundancy budget, and count against the tunnel's share of a relay's bandwidth.

## Wrong guesses

We expected fast tunnels to spare their surplus query without cost. They are a quarter of all lookups, and one timeout puts many of them into the tail.
