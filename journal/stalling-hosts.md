# Lookups on hosts that stall

## Problem

On [real machines](where-the-time-goes.md), further attempts were a quarter to a third of the slowest 1% of the lookups, and queues on stalling hosts another third.

Figures are simulated. *Third* is `virtual-machines.toml` with 52 hosts and floodfills, 1,248 routers, 1,000 services, 833 lookups a second and a warmup of 20 s.
One seed's p99 varies by about 50 ms with any change of timing.

## Stalls ended the slack

A mean timer lag above 2 ms ended a router's slack. The median real host had 1.6 to 2.2 ms, with 29% of its time idle. Without slack a link neither
requests acknowledgments nor reports an overdue response, and a last relay sends no surplus query. So a lost datagram cost a further attempt, which is about 25 datagrams.

| The slack ends | *Third*, seeds 1, 3, 4 and 5: p99, ms | Further attempts in the slowest 1%, ms | `surge-small.toml`, seed 11: successes a second at 20 times the load |
|---|---|---|---|
| At a mean lag of 2 ms | 1,658; 1,382; 1,460; 1,534 | 730 | 4,373 |
| Never for the processor | 10,035 on seed 1: 4,414 lookups fail | | |
| At a mean lag of 7 ms | 1,648; 1,317; 1,357; 1,418 | 504 | |
| At a standing delay of 5 ms | 1,420; 1,304; 1,339; not run | | 4,220 |
| **That, and it returns only below a mean lag of 6 ms** | 1,638; 1,269; 1,323; 1,437 | 464 | 4,329 |

## The slowest tunnel succeeded late ones

A pool avoided its slowest tunnel only while all 5 were responsive. But the first tunnel changes mostly when it is late, and is then withheld for 15 s. So its successor was the
slowest one in a quarter of the cases. The withheld tunnel now counts. A relay gains no new choice by that: with an empty response it could already demote a tunnel that stayed responsive.
