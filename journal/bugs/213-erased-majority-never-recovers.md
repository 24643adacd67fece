# Bug 213: a network never recovers if the founders and most later floodfills lose their disks

**Found by** a model tester, on unchanged router processes of `e974ae81`, in the fix of [bug 19](19-erased-founders.md). `60298f87` has it too. `0f8ccf8b` recovers, and has the table of 9 again after about 2 minutes.

**Promise.** A floodfill whose disk was erased [gets a table again](../../docs/protocol/membership.md#erased-founders) once the founders are reachable. Here every router runs and reaches every other.

**Steps.**

1. Let 3 founders gain 6 volunteers.
2. Restart the founders and 5 of the volunteers without their databases.

In 2 of 2 runs all 9 floodfills were unhealthy, and no publish was saved, at the end of the 180 s that were observed. With 4 or 2 intact volunteers the network recovered within 30 s.
In a simulation of 900 s, tables of 9 and 15 did not recover with 1 or 2 intact volunteers, but did with 0 or 3.

**Cause,** from reading. The founders restore the intact floodfill's backup, and poll its members. The erased volunteers vote for the founders' roster, which `RosterPoll.isCounted` ignores, so no poll has a majority or 3 fresh votes.
Those volunteers poll only the founders, which vote *erased* until a poll of theirs succeeds, and such votes give no first table.

**Fix.** An erased volunteer restores the roster for which its seeds have voted *erased* for 5 s, if it is listed there (`LocalRoster.offerRestoredRoster`). Its vote then counts in the founders' polls.
Counting its vote for the founders' roster toward the majority was not built: with those abstentions, one liar would choose the roster.

**Test.** `ErasedMajorityTest.networkRecoversWithFewIntactFloodfills`. Tables of 9 to 25 recover within 30 s. The script exits with 0.

**Cost.** None in formats. With one intact floodfill of 40 or 100, its backup arrived after the founders had formed a table, and the simulated network took 3 to 4 minutes to list everyone again.
