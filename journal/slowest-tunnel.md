# Avoiding the slowest tunnel of five

## Problem

The p99 of `peak.toml` was 752 ms, and that of a bare round trip through a random tunnel 674. No protocol gets below the latter while tunnels are random.
The design permits one trade: a pool may discard its slowest fifth of tunnels, if no exposure rises by more than 1.25 times. That must hold when
relays choose their delays, and for an identity that has built only a few tunnels.

Simulated figures are one run each, and differences under 5 ms are noise. *Half* is `peak.toml` with 2,000 routers, 200 floodfills, 6,000 services and
3,200 lookups a second for 30 s, where no key is hot. *Modelled* figures are from a Monte Carlo model of three links, a fan-out and losses.

## Options

| Option | Modelled p99, ms | Exposure |
|---|---|---|
| Random tunnels | 741 | 1 |
| A fixed cutoff at the network's 80th percentile | 686; 665 simulated on *half* | 1.25 over the network, but a router with slow first hops discards half of its tunnels |
| A cutoff from the pool's history, with one token per five builds | Not built | A new pool has no history and one token. A replacement takes the same first hop, so a hostile one can spend the whole pool's tokens: 1.5. |
| Build 40 or 10, and use the fastest four fifths | 690; 692 | 1.25, for 2 to 8 times the builds of the next row |
| **Keep 5, and do not start on the slowest** | **701** | **1.25** |

The chosen rule closes nothing and builds nothing, so there is no draw for an attacker to repeat. It gives up 15 ms against the fixed cutoff.

Three details keep the bound:

- The slowest tunnel moves to a **random** later index. The order is then a random one, conditioned on an event of probability 4/5, which bounds every event
  on the order. At the last index, the four tunnels of the weakest read would all be hostile with 5p⁴ instead of p⁴. At the second, it would get most retries.
- It moves **before** first hops are made to alternate. Afterwards, its successor would be one of only two tunnels, a factor of 1.5.
- Nothing moves unless the pool has 5 tunnels. One of 4 would be 1.33. At first all 5 had to be responsive; [now one may be withheld](stalling-hosts.md#the-slowest-tunnel-succeeded-late-ones).

A relay on a tunnel can change which one is the slowest, and so cause further moves. It could already demote that tunnel by delaying one response.
[The threat model](../docs/threat-model.md#fast-relays) has the measured exposure. Its 1.254 for both ends has a standard error of 0.02.

## What the round trip measures

The rank uses the shortest round trip so far. A spare tunnel has two samples and then one a minute, so one stall or retransmission would decide its
mean, and the tunnel in use would look slower than the spares whenever its queues grow. The minimum cannot see a host that stalls often. We did not measure
that on real machines.

## Result of this change alone

| Scenario | p50, ms | p99, ms | Datagrams | Bytes |
|---|---|---|---|---|
| *Half* | 468 → 446 | 729 → **691** | 26.5 → 26.6 | 6,514 → 6,520 |
| *Half* for 40 s, with 13% more lookups on the top key | 482 → 461 | 794 → **755** | 25.8 → 25.9 | 6,825 → 6,824 |
| *Half* for 20 s after a tenth of the routers crash | 484 → 468 | 1,418 → 1,414 | 30.1 → 30.5 | 7,299 → 7,361 |

Together with the other changes, it takes [35 ms](graded-redundancy.md#result) off the p99 of `peak.toml`. An idle client sends a quarter more probes and builds.

## What failed

These rows are of a first version, which built all five tunnels at once, also during an outage. In the split of `FloodfillFallbackTest`, 2 of its 200 seeds
then found no tunnel in 30 s, against none before. We suspected the pool's budget of builds, without tracing it. The fifth tunnel is now built only while four work.
