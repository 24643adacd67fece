# Bug 293: a damaged lifetime in `state.db` hung a floodfill

**Found by** the fuzz suite, in the simulator, whose disks have no checksums. The fix of [bug 284](284-restored-lifetime-revives-record.md) caused it.

**How it showed.** One input did not finish within 60 s.

**Cause.** A floodfill places every record by the longest lifetime that it remembers, and computes a routing key for each epoch of it. The stored value had no limit.

**Fix.** A value beyond the longest lifetime that a valid record can have is ignored.

**Test.** `SettingsHistoryTest`.

**Cost.** None.
