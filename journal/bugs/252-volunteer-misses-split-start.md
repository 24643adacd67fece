# Bug 252: volunteers that missed the start of a split did not know its common table

**Found by** a model tester, from reading, and confirmed in a simulation of the membership layer. It has not been shown on router processes.

**Steps.** 9 floodfills list 6 volunteers, which crash. A partition separates 4 of the 9. The volunteers return after their activation, and find only 4 of 15 silent. Saves stop counting in the table of 9.

**Cause.** Each floodfill dated a split by its own probes, so one that was stopped counted itself as a member of the common table.

**Fix.** Votes state the start, and a floodfill that was established after it takes it over. Voters of its kind abstain, or they could outvote those that saw the start. They abstain only for a start within
the longest retention, because a few old liars could otherwise name the table of the founders.

**Test.** `SplitTest.volunteersThatMissTheStartOfASplitLearnItsCommonTable`.

**Cost.** That of the vote flag of [bug 140](140-bridge-splits-table.md#a-bridge-that-polls-late-or-misses-a-store).
