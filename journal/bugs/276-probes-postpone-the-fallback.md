# Bug 276: another pool's probes postponed a service's tunnels after a partition

**Found by** random scenario 1443, in which a publish that began 0.2 s before an even split ended with "no tunnel delivered a response".

**Cause.** Without a surveyed outage, a pool builds through floodfills only 1 s after the router's latest successful build or probe. The client's pool had one working tunnel. The service's
pool had its third late build at 3 s, but began the fallback only at 7.5 s. We infer that this tunnel's echoes postponed it.

**Fix.** Only a completed ordinary build postpones the fallback. A recent echo still prevents a temporary first hop, so no further router sees the origin's address.

**Test.** `ExplorationRegressionTest` with seed 1443. A change of timing can make that seed miss the situation.

**Cost.** While builds are late and existing tunnels work, floodfills may serve as middle and last relays sooner.
