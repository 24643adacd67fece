# Bug 341: a reader with provisional answers does not ask the missing replica through its first tunnel

Found by a model tester, on unchanged router processes of 29f4b3d1. The provisional answers of [bug 22](22-restores-and-lost-copies.md) were incomplete.

**Promise.** No lookup is stale without hostile replicas (`docs/guarantees.md`). By that fix, a reader finds the saved version if one of its last relays reaches a holder.

**Steps.**

1. Found a network of 4 floodfills and 4 relays. Save 24 services, back up 3 floodfills, and save second versions.
2. Kill and restore those 3, and drop their traffic with the fourth. All relays reach it.
3. Look up 12 services at once on each of 3 relays.

**Result.** In 5 of 7 runs, 2 to 14 of the 36 answers were stale and confirmed, most after 2 to 3.5 s. Each of those readers got second versions of other services in the same burst.

**Cause.** The first attempt ends at its quorum of restored replicas, without waiting for the missing one. `SentAttempts.haveAllTunnelsResponded` counts that tunnel all the same, so only
the other 3 ask the holder. If their last relays are restored floodfills, the lookup ends with the stale version.

**Fix.** `MissingReplicaSearch` counts a tunnel only for an attempt that was sent after the provisional answers, and the lookup prefers the other tunnels. A tunnel whose first hop is the
only missing replica cannot ask it, and is not preferred. These attempts follow each other without a backoff, so that the fifth fits in the half of the timeout that
[bug 340](340-provisional-answers-fail-publishes.md) leaves them.

**Test.** `ProvisionalAnswerTest.readerAsksTheLastHolderThroughItsFirstTunnelToo`.

On router processes, 0 and 12 of 36 answers were stale before, and none in 2 runs after.

**Cost.** While answers are provisional and the missing replica is down, a lookup takes 5 attempts instead of 4.
