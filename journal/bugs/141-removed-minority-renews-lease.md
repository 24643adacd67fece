# Bug 141: a removed minority renewed its lease through a member that had removed it

**Found by** a model tester, in the fix of [bug 20](20-sides-never-merge.md). 5 of 9 floodfills had removed the other 4, and then one of the 5 changed sides. All 64 lookups on that side were stale or `NOT_FOUND`.

**Cause.** The count that renews an expired lease took any reply to a probe, whatever the replier's roster.

**Fix and cost.** Those of the staged removals in [bug 21](21-returning-majority.md): only members that still list the floodfill count.

**Test.** `SplitTest.memberThatChangesSidesRenewsNoLeaseOfARemovedMinority`.
