# Bug 152: an update cancelled a standby's widening

**Found by** a model tester, on router processes.

**How it showed.** A standby's widening, followed at once by an update with the same list, gave `Unavailable` and `Rejected` for 6 of 6 services. None was published.

**Cause, fix and cost** are those of [bug 120](120-unsaved-widening-lapses-service.md).

**Test.** `PendingWideningTest.standbysUpdateThatOverlapsItsWideningIsSaved`.
