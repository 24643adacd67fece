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
of 675 ms and 26. So we kept the two that need no grade in the fan-out.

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
