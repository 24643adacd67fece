# Bug 1158: an erased replica gets no records until it reaches the founders (open)

**Found by** the exploration, in seeds 114218 and 153066. Promise 3 then gained the condition, which the original promise does not have.

**Cause.** An erased floodfill has only its key and the network file. The members that probe it have the roster, but two histories give it the same datagrams:

1. It was a member, the founders are down, and the other members probe it.
2. It was a member, the founders and the other members are down or out of reach, and Sybils that know its address probe it with a roster of their own.

Taking a roster in 1 lets liars choose every replica and relay in 2.

**Best design, not built.** Every member could give its neighbors a backup under its own MAC, as the [founders do](19-erased-founders.md), which tells the two apart. That costs each floodfill about 16 more rows of 6 KB, which change with the roster.

The other two conditions stand. A replica that missed a store has nothing to pass on, and erased founders are [bug 19](19-erased-founders.md).

**Test.** `RosterBackupTest.erasedVolunteerGetsATableWhileTheFoundersAreDown`, expected to fail.
