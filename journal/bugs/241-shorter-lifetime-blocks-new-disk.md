# Bug 241: after `service_lifetime` is shortened, a floodfill with a new disk does not catch up

Found by a model tester, on unchanged router processes of 54e91ca0. The fix of [bug 100](100-shortened-lifetime-rejects-services.md) is incomplete.

**Promise.** A floodfill catches up in 3 to 5 s ([operations](../../docs/operations.md#stop-upgrade-and-move)), and
[copies the records of a former, longer lifetime](../../docs/protocol/settings.md#lifetimes). Each of the closest replicas holds a saved record after 60 s.

**Steps.**

1. Found a network of 5 floodfills and 2 relays with the default settings, and publish 3 services once.
2. Restart all routers with `service_lifetime = "10m"`.
3. Restart one floodfill without its databases, and then another.

**Result.** In 2 of 2 runs, both floodfills were still "catching up with the other replicas" after 60 s, and lacked 3 records. Lookups succeeded through the other
floodfills. With an unchanged lifetime, they caught up and held every record.

**Cause,** from reading. `RecordAdmission.admitCopied` limits a copy to `SettingsHistory.getMaxLifetimeMillis`, which on an empty disk is the current lifetime.
`Reconciler` skips the key for `LIFETIME_TOO_LONG`, which leaves its region in the gap until the peers delete the record. That takes one retention: 13 minutes, or 68 after a
change of `router_lifetime`. By the code, a floodfill that is admitted in that time has the same problem.

**Test.** `NewDiskAfterShorterLifetimeTest.erasedFloodfillCatchesUpAfterTheLifetimeIsShortened`.

**Fix.** Reconciliation copies a record of any lifetime, also under the later routing keys that its own expiry reaches. It is kept for the retention that the floodfill knows, so
a long lifetime gains no storage. Stores and floods still refuse it.

**Cost.** A hostile floodfill can pass on an owner's record with too long a lifetime. Readers use it for no longer than any other.
