# Bug 255: restored replicas gave stale answers after the last holder had returned

**Found by** the history checker, once its excuse for rollbacks ended with the return of a floodfill that knows of the save.

**How it showed.** In seed 361 on `54e91ca0`, 3 of 4 floodfills restarted from backups while the fourth was cut off. Lookups were stale and confirmed
until 7 s after the partition had healed.

**Cause.** Restarted replicas count their disks once fewer than a third of a group are missing. That closed their gaps, and with them the retries
of the missing peers. Only the next periodic session, up to 40 s later, showed the rollback.

**Fix.** Once a restart's gap has closed without a read of ready replicas, the floodfill retries every peer without a backoff until its first session succeeds.
That session carries the write counters and copies the newer versions.

**Test.** `LostCopiesTest.restoredNetworkGivesNoStaleAnswerFiveSecondsAfterTheLastHoldersReturn`. Without the fix, 1 of its 3 cases fails; the others meet a periodic session.

**Cost.** After such a restart, one request every 1.5 s to each peer that is still silent, until it answers or is no longer a peer. No format changes.
Answers are still stale while every holder is away, which is [bug 22](22-restores-and-lost-copies.md).
