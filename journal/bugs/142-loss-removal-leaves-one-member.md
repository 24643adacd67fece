# Bug 142: the removal of a lost third left a table of one

**Found by** a model tester, in the fix of [bug 24](24-joint-opt-outs.md). Of 5 floodfills, 2 crashed and 2 opted out. After the loss timeout the table had one member, and publishes failed until volunteers had joined, about 190 s later.

**Cause.** Only ordinary removals kept opted-out members for a table of 3.

**Fix.** Both kinds of removal do (`RosterMaintainer.retainMinimumTable`).

**Test.** `SplitTest.removalOfALostThirdKeepsThreeMembersSoThatVolunteersCanJoin`.

**Cost.** None measured.
