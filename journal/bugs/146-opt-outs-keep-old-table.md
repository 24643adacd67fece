# Bug 146: opted-out floodfills that miss their removal keep serving the old table

**Found by** a model tester, in a simulation at `1ad95bb0`. The fix of [bug 143](143-joint-opt-out-stale-reads.md) does not cover it. It has not been shown on router processes:
in 3 runs the opted-out floodfills had already removed each other when the partition began.

**Promise.** [No wrong answer](../../docs/guarantees.md#no-wrong-answer) under any restarts and partitions.

**Steps.**

1. Start 8 floodfills and 8 relays, and restart 5 floodfills with `floodfill = "off"`.
2. Restart those 5 again 45 s later.
3. As soon as the other 3 have removed them, separate the 5 and 6 relays from the rest.
4. 120 s later, save a new service beside the 3, and look it up beside the 5.

The 5 and the reader still have the table of 8, and the lookup is `NOT_FOUND`.

**Cause,** from reading. Opted-out members count as reachable, so a majority can be removed in one step. After a restart they lack the 30 s of probes that their own removals need.
Behind the partition they list each other, are not cut off, and renew their majority lease, so nothing ends their reads. The refusal of stores on the other side ends after 60 s.

**Test.** `ShrinkingTableTest.readerThatIsSeparatedWithRestartedOptOutsMissesNoSave`.

**Fix.** A floodfill is also cut off if over two thirds of the members that have not opted out, and at least 3, are silent (`TableReachability.isCutOffWithout`). The removal may
have happened already, so it stops answering at once. Removing under a third of the table at a time was not built: each step would prolong the outage of publishes, and the steps could be missed together.

**Cost.** If those members have crashed before the opted-out ones are removed, lookups fail until enough return or the operators declare a recovery. The remaining floodfills cannot tell that from this partition.

In seed 1000411 a partition separated all 4 serving floodfills from most of 16 opted-out ones during their removal, and the table kept 15 members. The checker took all 16 for removed, and reported
records missing on a floodfill that need not hold them. It now counts no such removal as certain while fewer than 3 floodfills serve. The first guess, that only 3 had been kept, was wrong.

## Serving members that miss the removal too

Of 12 floodfills, 6 opt out, and 2 others restart with them 45 s later. The remaining 4 remove the 6, and are separated from all 8. 48 of 48 saves were `NOT_FOUND` in the table of 12.

**Fix.** The [removal in two phases](21-returning-majority.md#floodfills-that-stop-just-before-a-removal), which opted-out members confirm too. It replaces the cut-off above: a side knows from its own disks whether a removal is possible.
So lookups no longer fail when the others crash before the removal, and promise 1 has no exception for that.

**Tests.** `OutdatedTableTest.servingMembersThatMissTheRemovalOfOptOutsDenyNoSave`; `RemovalAgreementTest.optedOutFloodfillsThatMissTheirRemovalStopServing` and `optedOutFloodfillsKeepServingIfTheOthersCrashBeforeTheRemoval`.

**Cost.** An opted-out floodfill counts its table every 20 s. If the others crash in the seconds in which the removal is prepared, it stops serving, as if the removal had been made.

In seed 7100095, 4 of 7 opted-out members were removed in one slot. A partition then silenced 5 of the remaining 13, which blocks the rest. The checker still counted 5 of 17, and took all 7 for removed.
It now allows for opted-out members that may be gone.
