# Bug 830: silent and removed replicas together leave no read (open)

**Found by** `scenarios/crash-repair.toml`, [before and after key repair](../key-repair.md#results).

**Cause.** If 2 of the closest are silent, and 2 others and 5 seniors are removed, those 9 seats could hold a save that all others lack. The successors have no source, so lookups fail.
Promise 1 counts only the 2 silent ones as faulty, and excuses successors only if half of the closest were removed. `RemovedHoldersTest` shows it.

**Why it stays.** To the 7 remaining seats, this looks the same as a partition behind which the others have saved a newer version. Any answer could be stale, as in [bug 1153](1153-refusals-that-safety-requires.md).
It ends with the service's repair, the return of one of those replicas, or the retention.
