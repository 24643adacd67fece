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

**Snapshots of a running router.** Those have no `last-stop`, and a higher version could have been one whose write a crash had lost. Now `RouterPublish` sends a version only after its fsync, so the versions in `state.db`
are a bound too. That adds one fsync to each publish of a router. After 2 s, or a failed write, the record is sent anyway, so a crash while `state.db` cannot be written can cause a false report. So can `netdb restore` after a crash,
if no registration had changed. A marker that carries the count of registrations was rejected: it would have to be published with each registration, which links the service to its host (R12).

**Still open.** A backup from before the first registration, and a start whose lookup of the router's record fails. Two cases cannot be detected by the router: it has signed nothing of its own since the snapshot, or the later versions have
expired. Its disk and both of its keys in the network are then as after a crash at the time of the snapshot, and it does not know the keys of the later services. Inode numbers and birth times would flag every documented move of a directory, and miss snapshots;
both were rejected without a trial.

**An intermittent failure.** `RestartScheduleTest` once timed out in CI while it waited for the report, and the failure did not recur in about 250 runs on overloaded cores. Reading found three possible causes, and we do not know which it was:

- The run marker's lookup was tried once, and the next marker then overwrote the evidence. It is now repeated (`RunMarkerTest`).
- A stop between the signature and the save of the router's record wrote no `last-stop`. The signed version is a valid bound after a first start or a clean stop, and is now written (`RestoreDetectorTest`).
- The test stopped its later run without waiting for the marker. It now waits.

**Tests.** `RestoredStateTest`, and `RunMarkerTest.versionIsDurableWhenItsStoreBegins`.

**Cost.** Two more fsyncs for each commit that changes a registration. The file's format is unchanged. After a restart, a router that has registered a service publishes its own
record one lookup later, at most 10 s. It reports a restore even if no registration had changed.
