# Bug 31: a returning floodfill lost its age if most others had joined meanwhile

**Found by** the model tester `core`. One of 4 floodfills was removed, and 5 volunteers were established. It returned after 5 minutes, and served a whole new probation.

**Cause.** Only floodfills that had seen the removal knew its age. The newcomers refused it, and they were the majority.

**Fix.** A floodfill that opted in during the last 2 days asks those that were established by then (`AgeVerifier`). It has taken every other age from the majority of that table too.

| Option | Why not |
|---|---|
| Newcomers abstain | The older floodfills' listing would be outvoted in every poll. |
| Ask a random sample | A Sybil could repeat its announcement until each floodfill has drawn mostly liars. |
| Ask only the older ones that are still listed | The liars that stay would become their majority. |

None of these was built.

**Tests.** `JoinTest.removedFloodfillReturnsWithItsAgeAfterMostOthersHaveJoined`, `removedFloodfillReturnsWithItsAgeFromItsIdentityAloneAfterTwoWavesOfVolunteers` and `falseAgeFromAMinorityOfTheOlderFloodfillsIsRefusedAndBlocksNoOne`.

**Cost.** Up to 30 requests a second from a floodfill in its first 2 days, if live routers keep claiming unknown ages.

**Not covered.** The age is still lost if half of the older floodfills have left too.
