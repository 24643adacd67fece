# Bug 16: lost registrations went unreported (partly fixed)

**Found by** the model tester "operator", on router processes.

**How it showed.** After one repaired loss of `state.db`, a second loss left the router healthy. So does a restore of the whole data
directory.

**Cause.** A detected loss moved `services.changes` to `services.lost`, so the count restarted from 0, and no file existed until the next
change. The file was also rewritten in place without a sync.

**Fix.** `MirroredRow` continues above the file's count, writes a missing or outdated file at each start, and replaces it atomically on the
writer's thread, before the change is confirmed.

**Still open.** A restore of the whole directory. Its bytes are those of a router that was stopped at the time of the backup, so no check of
the contents can tell the two apart. Inode numbers and birth times would also flag every documented move of a directory, and miss snapshots;
that was rejected without a trial.

**Tests.** `RestoredStateTest.backupFromBeforeARepairedLossIsReported` and `lossAfterARestoredBackupIsReported`.
`restoreOfTheWholeDirectoryIsReported` is expected to fail.

**Cost.** Two more fsyncs for each commit that changes a registration. The file's format is unchanged.
