# Bug 930: a source's later restore revoked a catch-up

**Found by** random seed 170, which restarts 28 floodfills from old disks, one every 3 s. It came with the [revocation of a catch-up](257-restore-drops-later-members.md), and was in no release.

**Cause.** A floodfill that had caught up discounted every source that reported a loss, also one that was restored only afterwards. After about 15 restarts too few sources were left.
Each revocation is reported as a loss in turn, so they spread. The model had one restart for all replicas, and no later one.

**Fix.** A proof concerns only the process that receives it: an earlier process that was ready has written a counter above the lost ones. So a loss counts unless its restart age is lower than the source's
before the catch-up ended. A process's age never falls, so no delay of a message can hide a loss, and the wire format is unchanged.

| One run each; restarts from old disks unless stated | Restarts | Catch-ups before | After | Failed lookups before | After |
|---|---|---|---|---|---|
| Seed 170 | 33 | 182 | 33 | 5 | 0 |
| 30% of 40 floodfills every 12 s | 72 | 136 | 72 | 0 | 0 |
| 2 of 24 every 4 s, with old and empty disks in turn | 40 | 128 | 40 | 4 | 0 |
| 70% of 60, and 30% 10 s later | 60 | 81 | 60 | 0 | 0 |
| 36 of 40, while the others are cut off for 25 s | 36 | 69 | 69 | 26 | 26 |

The last row needs its second catch-ups, and has stale answers with and without the revocation (43 and 38).

**Options that were not built.** Computing the source's start from its restart age makes it too late by the message's delay, and a margin for that would cover the next restarts of a rolling restore.
A process ID would be exact, but adds 8 bytes to every `RECONCILE`.

**Limits.** A later process whose proof comes at a higher age than its predecessor had is still discounted, which at worst repeats a catch-up.
A source that counted only as a kept disk, and restarts again before its first write and its proof, is no longer discounted.

**Test.** `LateRollbackProofTest.successiveRestoresRevokeNoCatchUp` has up to 10 catch-ups per floodfill without the fix.
`LateProofModelTest` restores one replica a second time. Replicas then stay ready only through a source that ended without a proof. It assumes that no message of a process arrives after one of its successor:
a catch-up takes a source's age from its latest message, and a higher age of an earlier process would hide the loss.

**Wrong guess.** The listing of only the gained keys was suspected too. Seed 170 failed without it, and a review found no version that it omits: it leaves out only what a complete session with the same process of the peer
has listed, under the same clock, and a replica deletes a record only at the end of its retention. `ListingModelTest` now searches that for two keys, in 3,923 states, and finds a missed version without each of six rules.
