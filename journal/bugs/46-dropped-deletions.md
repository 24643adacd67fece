# Bug 46: the write queue dropped deletions, which filled the version memory

**Found by** a model tester, on router processes.

**How it showed.** Of 120,000 expired versions, over 70,000 stayed in `state.db`. After a later restart the memory was full, and all lookups
of new keys failed.

**Cause.** One sweep submitted all deletions at once. The queue refused those beyond 8 MiB, and nothing saw the refusal.

**Fix.** A refused write [joins the next transaction](04-failed-registration-write.md). The sweeps also limit their deletions per task,
which keeps them below the 100,000 rows that may wait.

**Tests.** `SqliteDatabaseTest.keepsDeletionsThatExceedTheQueueLimit` and `fullBacklogDropsOnlyVersionsAndRecordDeletions`.

**Cost.** Heap for the waiting rows. If the disk fails for so long that more than 100,000 wait, further deletions are dropped and logged.
