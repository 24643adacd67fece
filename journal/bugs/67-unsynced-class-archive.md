# Bug 67: a truncated class archive crashed every start

**Found by** a model tester.

**Symptom.** After an emulated power loss on one core, 3 of 3 starts crashed.

**Cause.** The launcher renamed the archive without a sync, and JDK 17 does not always detect the truncation.

**Fix.** The launcher syncs the file before the rename.

**Tests.** `LauncherTest`. The script now sees the sync, and 0 of 3 starts crash. No real power loss was tested.

**Cost.** One sync of about 42 MB per installed version.
