# Bug 16: lost registrations went unreported (partly fixed)

**Found by** a model tester, on router processes.

**How it showed.** After one repaired loss of `state.db`, a second loss left the router healthy. So does a restore of the whole data
directory.

**Cause.** A detected loss moved `services.changes` to `services.lost`, so the count restarted from 0, and no file existed until the next
change. The file was also rewritten in place without a sync.

**Fix.** `MirroredRow` continues above the file's count, writes a missing or outdated file at each start, and replaces it atomically on the
writer's thread, before the change is confirmed.

The bytes of a restored directory are those of a router that was stopped at the time of the backup, so only the network can tell the two apart. A clean stop writes
the last version of the router's own record to `last-stop`. If the next start finds a higher one, the router has run since, and `RestoreDetector` reports the restore.
A first attempt made that lookup beside the first publish, which overwrote the evidence in 15 of 15 runs. The publish now waits for it.

**Still open.** A snapshot of a running router, a backup from before the first registration, a restore after the later run's record has expired, and a later run that stopped before its run marker was saved, which takes about a second. Without a clean
stop, a higher version may only be one whose write a crash has lost, so it would raise false alarms. Inode numbers and birth times would flag every documented move of a directory, and miss snapshots;
both were rejected without a trial.

**An intermittent failure.** `RestartScheduleTest` once timed out in CI while it waited for the report, and the failure did not recur in about 250 runs on overloaded cores. Reading found three possible causes, and we do not know which it was:

- The run marker's lookup was tried once, and the next marker then overwrote the evidence. It is now repeated (`RunMarkerTest`).
- A stop between the signature and the save of the router's record wrote no `last-stop`. The signed version is a valid bound after a first start or a clean stop, and is now written (`RestoreDetectorTest`).
- The test stopped its later run without waiting for the marker. It now waits.

**Tests.** `RestoredStateTest`. `restoreOfASnapshotOfARunningRouterIsReported` is expected to fail.

**Cost.** Two more fsyncs for each commit that changes a registration. The file's format is unchanged. After a clean stop, a router that has registered a service publishes its own
record one lookup later, at most 10 s. It reports a restore even if no registration had changed.
