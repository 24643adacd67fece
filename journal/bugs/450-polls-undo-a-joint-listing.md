# Bug 450: two quick polls undid the joint listing of many candidates

**Found by** the history checker, as `save_quorum` in seed 20000125 on 61c2c3a4. It was not shown on router processes.

**How it showed.** 16 of 19 floodfills opted out, were removed, and opted in again. The remaining ones listed them, and had dropped them again within 11 s. They were established about 160 s after their return instead of
75 to 85. The checker expected the larger table, and reported saves that had their quorum in the real one. No answer was wrong.

**Cause.** Floodfills handle a slot up to a clock skew apart, so a floodfill follows only two polls in a row, which are usually 20 s apart. Since [bug 140](140-bridge-splits-table.md) the second follows at once
if the first removes a sixth of the roster. A poll just after a large listing looks like that, and both polls then preceded the voters' slot. Each floodfill that dropped the entries outvoted the next.

**Fix.** Only established members count toward that sixth. The rule exists because a floodfill vouches for removed members while it lists them, and the others do not serve yet.

**Test.** `JointAdmissionTest`.

**Cost.** None was measured. Messages change only after such a poll.
