# Bug 143: readers missed saves after most of a small table had opted out

**Found by** a model tester, in the fix of [bug 24](24-joint-opt-outs.md). 5 of 8 floodfills opted out and were removed at once. A publisher that had just started saved on the other 3, while readers that were cut off
with the 5 still used the table of 8, and got about 640 stale answers in 28 s.

**Cause.** A replica refuses stores while the removed members could serve reads, but did so only if it had joined a group. When the groups shrink, no one joins.

**Fix.** Every member of a group that has shrunk refuses, by the rule that already opens its gap (`Placement.isHandoverUnsafe`).

**Test.** `MembershipChangeTest.readerThatIsCutOffWithRemovedOptOutsMissesNoSaveOfARestartedPublisher`.

**Cost.** After such a removal a new publisher waits for up to 60 s, as the running ones already did.
