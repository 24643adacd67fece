# Bug 212: an old recovery in the network file makes routers follow erased founders

**Found by** a model tester, on unchanged router processes of `e974ae81`, in the fix of [bug 19](19-erased-founders.md).

**Promise.** [No wrong answer](../../docs/guarantees.md#no-wrong-answer) under lost disks and partitions. A router that knows the later floodfills does not follow erased founders, and a recovery can stay in the file.

**Steps.**

1. Declare a recovery whose survivors are the 3 founders. Afterwards let 5 volunteers join.
2. Separate the founders and a reader from the volunteers and a publisher. Restart the founders without their databases.
3. Keep publishing 8 services, and look them up on the reader.

In 2 of 2 runs the reader took the table of 3, and 72 and 80 of 96 lookups were confirmed `NOT_FOUND`. Without the recovery it kept the table of 8, and all 72 lookups were `UNAVAILABLE`.

**Cause.** `BackupIssuer.getGrowthMemory` withholds the vote *only founders* if the file has any recovery, even one from before the later members were established, which declares none of them lost.

**Fix.** The vote states the recovery's time (`GrowthMemory.RECOVERED`). A router ignores it if the later members that were established after that time would make a split. A recovery that names a later member as a survivor
does not explain a roster of founders, so the vote is then *only founders*.

**Test.** `PastRecoveryTest.recoveryFromBeforeTheGrowthDoesNotMakeARouterFollowErasedFounders`.

**Cost.** A vote flag, and 8 bytes in those votes.
