# Bug 31: a returning floodfill lost its age if most others had joined meanwhile (partly fixed)

**Found by** a model tester. One of 4 floodfills was removed, and 5 volunteers were established. It returned after 5 minutes, and served a whole new probation.

**Cause.** Only floodfills that had seen the removal knew its age. The newcomers refused it, and they were the majority.

**Fix.** A new floodfill downloads the removed members from the majority of the table (`FormerMemberDownload`). The first fix asked the older floodfills when an age was claimed, which was [bug 210](210-liars-grant-age.md).

| Option | Why not |
|---|---|
| Newcomers abstain | The older floodfills' listing would be outvoted in every poll. |
| Ask a random sample for each claim | A Sybil could repeat its announcement until each floodfill has drawn mostly liars. |
| Ask only the older ones that are still listed | The liars that stay would become their majority. |

None of these was built.

**Tests.** `JoinTest.removedFloodfillReturnsWithItsAgeAfterMostOthersHaveJoined`, `removedFloodfillReturnsWithItsAgeFromItsIdentityAloneAfterTwoWavesOfVolunteers` and `falseAgeFromAMinorityOfTheOlderFloodfillsIsRefusedAndBlocksNoOne`.

**Cost.** That of the download, in bug 210.

**Not covered.** The age is still lost if half of the table has lost its disks since the removal.

`JoinTest.removedFloodfillReturnsWithItsAgeAfterMostOthersHaveLostTheirDisks` is expected to fail.
