# Bug 341: a reader with provisional answers does not ask the missing replica through its first tunnel

Found by a model tester, on unchanged router processes of 29f4b3d1. The provisional answers of [bug 22](bug-22-restores-and-lost-copies.md) are incomplete.

**Promise.** No lookup is stale without hostile replicas (`docs/guarantees.md`). By that fix, a reader finds the saved version if one of its last relays reaches a holder.

**Steps.**

1. Found a network of 4 floodfills and 4 relays. Save 24 services, back up 3 floodfills, and save second versions.
2. Kill and restore those 3, and drop their traffic with the fourth. All relays reach it.
3. Look up 12 services at once on each of 3 relays.

**Result.** In 5 of 7 runs, 2 to 14 of the 36 answers were stale and confirmed, most after 2 to 3.5 s. Each of those readers got second versions of other services in the same burst.

**Cause.** The first attempt ends at its quorum of restored replicas, without waiting for the missing one. `SentAttempts.haveAllTunnelsResponded` counts that tunnel all the same, so only
the other 3 ask the holder. If their last relays are restored floodfills, the lookup ends with the stale version.

**Test.** `ProvisionalAnswerTest.readerAsksTheLastHolderThroughItsFirstTunnelToo`, expected to fail. Its lookups find the second version if the reader makes further attempts.
