# The tail of hot keys: captured groups and the choice of proxies

## Problem

[On 1,000 machines](thousand-machines.md) the two top keys made 36% of the slow lookups, and the one that aged Sybils had captured had a p99 of 3,285 ms. That key has over 1% of
all lookups of `redwater.toml`, so it decides the overall p99.

Figures are from the simulator, one run each, on hosts with stalls and 5% silent floodfills. Counters per attempt and batch gave the causes.

## A captured key

2,000 routers, 300 floodfills and 100 hosts; 950 of 1,200 lookups a second ask for one key, which 20 `mixed` Sybils take. The p99 is that of all lookups.

| Change, cumulative | Proxy queries that wait for the Sybils | p99 of the first 12 s | From 32 s on |
|---|---|---|---|
| Before, with clocks up to 20 s off | 15% | 3,916 | 2,490 |
| A recovery takes 5 consecutive probes, and a client keeps asking two proxies for 3 lookups | Under 0.1% | 2,490 | 1,589 |
| And through every tunnel a redundant proxy; not kept | | 2,228 | 1,524 |
| Instead, no direct lookups while two proxies are needed, and the choice below | | 2,425 | 1,180 |
| As committed, on seed 2 | | 2,589 | **1,171** |

Sybils that fail at random pass some probes. Each pass made a proxy wait for them again, at their interval of 1 s and with a timeout of 1 s. Each confirmed
answer then made its client ask one proxy next time, and need a second attempt. [An earlier rule](saturated-hot-keys.md#probes-of-the-closest-group) required 3 passes with a backoff between them,
which left many results unconfirmed after an overload. Now a pass allows the next probe at once, so a healthy group recovers within 5 round trips.

After that, the slowest lookups were the key's direct share of 6%, which needs two tunnels in turn.

**Open.** Each identity's first lookup after the capture takes two attempts, and that sets the first 12 s. The last relay has usually pulled two answers, but cannot know that the client needs both.

## An ordinary hot key

4,000 routers, 400 floodfills and 200 hosts with the stalls of `virtual-machines.toml`; 3,000 lookups a second, about half of them for the top key.

| Proxies of a first attempt | Hot keys' median; slowest 1%, ms | Of that: the last relay's timeout; attempts after silence | Datagrams per success |
|---|---|---|---|
| The tunnel's last one, and a second through slower tunnels | 670; 1,570 | 84; 120 | 30.3 |
| Always a second | 657; 1,481 | 45; 74 | 30.5 |
| **The last relay chooses 2 of 5** | 632; 1,427 | 53; 49 | 30.4 |
| 2 of 8, against 639; 1,438 for 2 of 5 on the same code | 631; 1,415 | | |

A last relay knows the round trips and the silence of most floodfills from other lookups, which a client cannot. With 8 candidates the busiest floodfill rose from 334 to 381 KB/s.
The slowest 1% of hot keys is now below that of other keys in this scenario, 1,585 ms. What remains is the tunnel's links, 436 ms, and its hosts' queues, 463 ms.

**Wrong guess.** The relay would choose a near liar every time, so the first version kept the proxy that answered the retry. But a retry takes another tunnel, and the
first one never learned: a test counted 3 lies in every lookup. Now the tunnel that delivered no valid answer loses the choice.

Keys with fewer than 4 proxies, such as that of `peak.toml`, are unchanged, because added load on barely hot keys has [caused collapses](lookup-tail.md#seed-11).

## Dead witnesses

**Open (bug 732).** Among 400 routers and 100 floodfills with seed 1, 80% of 900 lookups a second ask for one key, and its 4 closest seniors crash at 12 s of 27. The p99 is 8,520 ms, and 1 of 24,193 lookups
fails inside promise 1. Each batch awaits the witnesses until its timeout and gives only the weakest read, which needs 4 tunnels. Further attempts are 4.4 s of the slowest 1%, and the wait at the origin 1.7 s.

A proxy could stop awaiting the witnesses, as it does for a failing closest group. That was not built: saturated witnesses are silent too, and each weak answer costs 4 attempts, so it needs the surge scenarios first.
