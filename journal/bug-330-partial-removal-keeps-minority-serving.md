# Bug 330: floodfills that alone completed a removal serve after their own removal

**Found by** a model tester that read [the agreement](../docs/protocol/membership.md#agreement), and confirmed on real processes. No wrong answer has been observed yet.

**Steps.**

1. 1 of 13 floodfills crashes. All 12 others prepare its removal.
2. Only 4 complete it: the other 8 crash or pause at that moment, or lose the links between two groups of 4 for 3 s.
3. A partition separates the 4, and the crashed floodfill restarts beside the 8.
4. Those 9 of 13 remove the 4 after about 100 s. The 4 are a third of their table of 12, so they are not cut off.

**Figures.** With crashes in step 2, a reader beside the 4 still got `FOUND` for 8 of 40 keys about 120 s after their removal. With lost links, it got `NOT_FOUND` for 5 and 7 of 12 expired records
at the end of two runs, at least 20 s after the removal. If the partition precedes the first removal, the 4 stop answering: 19 of 30 `FOUND`, then none.

The 9 saved about as many keys as the 4 could not read. The runs ended before the 9 had caught up on the other keys, which can take a retention. By reading, saves succeed then, and the 4 deny them until their majority lease ends.
The test shows the precondition: a publisher's write tables lack a floodfill that serves.

**Cause.** `RemovalAgreement.proposeRemovals` counts in the current table only. The 8 have a pending removal that others may have completed, and are not over two thirds of that table of 12.
They also withdraw the pending removal once they have prepared that of the 4, because `PreparedRemovals.getRemainingTable` then lacks both.

**Test.** `PartialRemovalTest.minorityThatHasCompletedARemovalStopsServingBeforeItsOwnRemoval` is expected to fail.
