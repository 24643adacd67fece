# Bug 462: a listing without notice let both sides of a partition serve different tables

**Found by** a model, in the traces of [bug 461](461-listing-by-half.md), where volunteers were listed 20 s before their activation.

**How it showed.** 4 of 9 floodfills were separated, and 4 volunteers joined the larger side. The partition ended 8 s before their activation time, and returned 1.5 s after it. The larger side then had a table of 13, and
removed the 4 as fewer than a third. The smaller side kept the table of 9. On router processes, with a retention of 60 s for services, it answered `NOT_FOUND` for 22 of 32 records that the larger side had saved as confirmed.

**Cause.** A floodfill listed a due candidate in the first slot in which it admitted anyone, up to the activation itself. The common table of [bug 18](18-growth-during-a-partition.md) assumes that a listing precedes the activation by more than it takes to detect a
split. Here the volunteers were established before the second split was detected, so they counted as known to both sides.

**Fix.** An entry is listed in its own slot or the next, so with at least 50 s of notice, whatever has delayed the floodfill. Address changes are exempt as before. A candidate no longer waits for its activation time to pass: it announces a
later one once a poll that began after both slots lacks it.

**Tests.** `AdmissionAfterSplitTest.briefReconnectionAtTheActivationTimeGivesNoWrongAnswer` got `NOT_FOUND` for 8 of 16 saves without the fix. `volunteersThatMissTheirListingAreEstablishedSoonAfterTheSplit` bounds the delay.
On router processes with the fix, the larger side removed no one. 14 of 32 publishes were saved, and their lookups on the smaller side were all `UNAVAILABLE`.

**Cost.** By the slots, a volunteer is established 50 to 95 s after a split ends, instead of 0 to 85 s. During a split it announces itself every 40 s instead of 80. If the floodfills disagree on a listing, as in bug 461, a volunteer can
postpone an activation that would have prevailed. In 2 of that bug's 3 scenarios it did, by 20 and by 40 s. Formats are unchanged, and so are the messages of a listing that is on time.
