# Bug 76: a restored router published older options over a confirmed change

**Found by** a model tester, on router processes.

**How it showed.** After `state.db` was restored, the router was healthy and published the options of the backup with a newer version.

**Cause.** Only `state.db` held the options, and nothing counted their changes.

**Fix.** A `MirroredRow` copies them with a count to `options.changes`. A start that finds the file ahead takes its options, and logs that.
A restore of the whole directory still reverts them, as it does [registrations](16-unreported-registry-loss.md).

**Tests.** `RestoredStateTest.confirmedOptionsOutlastARestoredDatabase`.

**Cost.** A new row and a new file, which earlier releases ignore, and two more fsyncs per change. Deleting `state.db` no longer clears the
options. Options that an earlier release stored are copied only at their next change.
