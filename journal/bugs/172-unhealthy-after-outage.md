# Bug 172: a router stays unhealthy for over a minute after an outage, although its last lookup succeeded

Found by a model tester, on unchanged router processes of ba61cae2. The fix of bug 53 introduced it.

**Promise.** `/health` is 200 once lookups work (`docs/http-api.md`).

**Steps.** In a network of 4 floodfills and 3 relays, drop a reader's incoming UDP for 43 s while it starts a lookup every 2 s. Restore the traffic,
look the record up once, and make no further call, as behind a load balancer that follows the health.

**Result.** The lookup was `FOUND`, but the router reported that lookups "keep ending UNAVAILABLE" for 66 s. In 2 runs without that lookup it did so for
69 and 71 s. 60298f87 was healthy 2 s after the outage.

**Cause.** `CallFailureMonitor` ends its report only after a whole passing window, or 70 s after the last window began. A success in the outage's last
window changes nothing, and neither does the router's reconnection.

**Test.** `CallFailureRecoveryTest`.

**Fix.** The report ends 10 s after the last failure if a call has succeeded since, and otherwise after 45 s.

**Cost.** Rare calls that alternate between failure and success are not reported.
