# Bug 24: floodfills that opted out together stopped all publishes

**Found by** a model tester. 5 founders opted out beside 3 volunteers. They stayed listed, every publish was `UNAVAILABLE`, and all routers were healthy.

**Cause.** The reply *opted out* counted as silence, which blocked removals as in a partition. Those routers also stopped editing their rosters, and outvoted the others with the old one.

**Fix.** Such a member counts as reachable, and maintains its roster until it is removed. A table keeps 3 members, so that volunteers can still join. Health reports the state.
Removing only a few per minute was not built: they still serve the catch-up of their successors, and each step would prolong the outage.

**Test.** `DepartureTest.floodfillsThatOptOutTogetherAreRemovedDownToThreeMembers`. On real processes, publishes are saved 74 s after the last opt-out.

**Cost.** None measured. Publishes still fail until the removal, because a floodfill that has opted out acknowledges nothing (R8).
