# Bug 1149: publishes failed in the smallest network while its routers lagged (partly fixed)

**Found by** `DevnetLifecycleIT`, which [failed on a busy machine](../intermittent-tests.md#what-repetition-found). This is also 1188.

**How it showed.** In the simulator, with 3 floodfills and 1 relay that each report a timer lag in a random quarter of all periods of 1 or 5 s, a publish ended `BUSY`.

**Cause.** A save there needs acknowledgments through two tunnels within 3 s (R4). Each refusal by a lagging relay doubled the publisher's backoff. The wait after a refusal is at most 1 s,
but that after an incomplete response was up to 6.4 s, so its acknowledgments expired.

**Fix.** Once a publish has been refused, the wait after an incomplete response has the same bound.

| Lag | Failed runs before | After |
|---|---|---|
| 30 ms | 0 of 600 | Not run |
| 80 ms | 6 of 600 | 1 of 1,000, not traced |
| 300 ms, in periods of 1 s | 67 of 300 | 26 of 300 |

**Test.** `SmallestNetworkTest`.

**Cost.** Such a publish repeats its store about once a second while its quorum is missing.

**Failed attempts.** The survey's pings use up a router's allowance for a light load before a lag begins. Charging it only for work that would be refused gave 0 failures in 1,000 runs at 80 ms.
It was reverted, because an overloaded router then admitted more than `BusyTest` and `TunnelDeliveryTest` allow. Charging it only after a late timer left 7 failures.

**What remains.** A standing delay of 300 ms is an overload, in which relays refuse even upkeep, and in this network no tunnel can avoid that relay. The result is `BUSY`.

**Test of the remainder.** `SmallestNetworkTest.publishesSucceedWhileTheRoutersLagInTurn` is expected to fail. The routers lag by 300 ms in turns of 5 s, and 3 to 10 of 20 publishes failed with each of 20 seeds.
With 80 ms none of 800 failed, so the rare failure at that lag has no test.
