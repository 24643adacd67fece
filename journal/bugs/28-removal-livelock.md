# Bug 28: survivors took turns removing and listing lost floodfills

**Found by** a model tester. Half of the floodfills quit, and the survivors restarted at different times. Each group removed the lost ones alone, and listed them again 300 s later.

**Cause.** Each floodfill times a loss from its own start. Its removal was protected from polls for a fixed time, after which its timer started again.

**Fix.** No poll lists a lost member until it answers a probe (`PartitionRecovery`). Storing the start of the loss was not built, because downtime is no observed silence.
Exactly half are no longer removed without the operators ([bug 20](20-sides-never-merge.md)), so the script was replaced by one that loses 3 of 7. They are removed 685 s after the loss, with a retention of 420 s.

**Tests.** `SplitTest.survivorsThatRestartedAtDifferentTimesAgreeOnTheRemoval` and `earlyRemovalOfALostThirdIsUndoneWhenItReturns`.

**Cost.** Up to 32 probes per poll while the survivors differ. Their tables differ until a majority of them has reached its timeout.
