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

**Bug 732.** When the 4 closest seniors of a hot key crashed, each batch awaited them until its timeout and gave only the weakest read, which needs 4 tunnels. After such a batch a proxy now awaits
the closest group's quorum and the seniors that did attest, and probes the others. It never settles for less, so its answers still share an honest member of the closest group with every confirmed save.

400 routers, 100 floodfills and 900 lookups a second with a Zipf exponent of 2.9; the crash is at 3 s of 18. One run per cell, switched off and on in one build.

| Seed | p50 | p99 | p99 of the last second | Failed, all violations | Datagrams per lookup |
|---|---|---|---|---|---|
| 1 | 5,730 to 1,350 | 8,675 to 3,551 | 8,159 to 2,473 | 1 to 0 | 39 to 56 |
| 2 | 5,767 to 1,429 | 9,019 to 3,252 | 9,109 to 2,703 | 3 to 0 | 46 to 64 |
| 3 | 5,713 to 1,404 | 8,617 to 3,606 | 8,650 to 2,572 | 4 to 0 | 42 to 59 |

The datagrams rise, probably because fewer calls wait at their origin and share an operation there. What remains is the 4 tunnels, and that wait. We had feared that saturated witnesses, which are silent too, would make this
a new source of load; `surge-skewed.toml` and `hot-key-overload.toml` [did not change](bugs/691-late-proxies.md#what-each-change-gains).
