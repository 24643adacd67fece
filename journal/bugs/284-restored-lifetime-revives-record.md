# Bug 284: shortening and restoring `service_lifetime` revived a withdrawn or replaced record

**Found by** a model tester, as a lead, and again by another as bug 240: on router processes, 4 and 2 of 12 withdrawn services were `FOUND` in two runs.

**How it showed.** A record of 11 minutes was withdrawn or replaced under a lifetime of 1 minute. After the return to 11 minutes, lookups found it again.

**Cause.** Its successor was placed and kept by the shorter lifetime. So it missed an epoch that the record reached, and replicas that restarted deleted it before an absent one returned with the record.

**Fix.** While a floodfill remembers a longer lifetime, it keeps and places every record by that one. A host also stores its record in each epoch that its unexpired predecessor reaches. A host whose lookup fails does not know those epochs.

**Test.** `RestoredLifetimeTest` and `RevertedLifetimeTest`.

**Cost.** For one former retention after a shortening, floodfills keep records for the former retention. Earlier releases refuse the store in the further epoch.
