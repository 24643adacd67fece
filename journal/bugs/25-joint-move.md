# Bug 25: moving most floodfills at once stopped the network

**Found by** a model tester. 3 of 5 floodfills restarted at new addresses. After 4 minutes every lookup was still `UNAVAILABLE`.

**Cause.** A moved floodfill announced itself only with a current table, and an isolated one listed nothing. Only the new addresses could have ended either state.

**Fix.** Address changes of listed members are announced and listed in any state. They are signed and probed, and change no replica group.

**Test.** `SplitTest.mostFloodfillsMoveAtOnce`. On real processes, all routers are healthy after 25 s.

**Cost.** None measured.
