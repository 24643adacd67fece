# Detecting isolation

A floodfill must notice an isolation of 3 s (R7), yet a false alarm costs a catch-up during which it answers nothing.

| Option | Probes a second | False alarms with 10% dead and 2% loss (calculated) |
|---|---|---|
| Three missed heartbeats in a row | 1 | One in about 7 minutes |
| A census of 32 every second | 32 | Negligible |
| One peer, then 5, then a census, 500 ms apart (chosen) | about 1.8 | Negligible: only a census, or 3 s without any reply, raises the alarm |

Measured: no false alarm among 2,500 floodfills in 540 s with 0.5% loss and a crash of 10%, nor among 100 with 2% loss.

## A sample cannot guard removals

In an even split of 400 floodfills and 500 plain routers, about 1,000 isolations ended each minute, because a census of 32 finds
more than half reachable 43% of the time. So removals depend on the count of all silent members instead, and nobody was removed
in those 180 s. Reports are gossiped for as long as a member is silent, not just at first; otherwise a floodfill that restarts during
the split would rediscover one member a second and count too few. The flapping remains, but
[no longer stops lookups](interruptions.md).

## Recovery traffic sustained an overload

The first version took a census after every reply from a silent peer and polled 15 peers every second. On a CPU-starved host with
real sockets, replies came over 2 s late, so every router took itself for isolated and sent 10 to 70 queries a second instead of
0.2, which kept the host saturated for 2 minutes. Eager recovery now has a budget of 160 probes, after which a test bounds a plain
router at 10 queries a second. One probe every 500 ms remains, because recovery within 3 s depends on it.
