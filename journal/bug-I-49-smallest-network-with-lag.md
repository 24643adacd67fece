# Bug I-49: publishes failed in the smallest network while its routers lagged

**Found by** `DevnetLifecycleIT`, which [failed on a busy machine](intermittent-tests.md#what-repetition-found). This is also I-88.

**How it showed.** In the simulator, with 3 floodfills and 1 relay that each report a timer lag in a random quarter of all periods of 1 or 5 s, a publish ended `BUSY`.

**Cause.** A router always admits a light load: a burst of 16 requests, and one a second. But every request used up that allowance, also without a lag. The survey's pings alone
exceed it, so it was empty whenever a lag began. A relay's refusal then lengthened the publisher's backoff, until the acknowledgments from its two tunnels were over 3 s apart (R4).

**Fix.** Only work that would otherwise be refused uses the allowance.

| Lag | Failed runs before | After |
|---|---|---|
| 30 ms | 0 of 600 | Not run |
| 80 ms | 6 of 600 | 0 of 1,000 |
| 300 ms | 113 of 600 | 105 of 1,000 |

**Test.** `SmallestNetworkTest`.

**Cost.** An overloaded router admits up to 16 requests, and one a second, more than before.

**What remains.** A standing delay of 300 ms is an overload, in which relays refuse even upkeep, and in this network no tunnel can avoid that relay. The result is `BUSY`.
