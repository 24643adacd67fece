# Bug 220: an old recovery or a restored `state.db` lets founders with a kept record store form a second network

**Found by** a model tester, on unchanged router processes of `54e91ca0`, in the last fix of [bug 19](19-erased-founders.md#founders-that-keep-recordsdb).

**Promise.** [No wrong answer](../../docs/guarantees.md#no-wrong-answer). Founders that lose their rosters are excused only if their record stores are lost too or do not show the growth. A recovery can stay in the file.

**Steps.**

1. Declare a recovery whose survivors are the 3 founders. Afterwards let 5 volunteers join.
2. Separate the founders from the volunteers and a publisher. Restart the founders without `state.db`, and start 3 new routers beside them.
3. Keep publishing 8 services, and look them up on a new router.

In 2 of 2 runs the founders were healthy with a table of 3, and 56 of 64 and 72 of 80 lookups were confirmed stale answers or `NOT_FOUND`. Without the recovery, all 40 were `UNAVAILABLE` or `BUSY`.

No recovery is needed if `state.db` is restored from before the growth, instead of deleted: 56 of 64 and 62 of 72 lookups were wrong.

**Cause.** `LocalRoster.hasLostLaterMembers` is false if the file has any recovery, whatever its time, which is the mistake of [bug 212](212-old-recovery-follows-erased-founders.md). It is also false for a stored roster of founders, although the range in `records.db` shows a larger table.

**Fix.** A recovery explains the larger table only if it is no older than the newest stored record, less the clock skew. Otherwise the founder also discards a stored roster of founders, unless it has seen the later members leave.
The first version dated that departure too, and so stopped an ordinary recovery if the founders had stored a record between its time and their restart (`ShrinkingTableTest.recoveryAppliesAlthoughTheFoundersHaveStoredRecordsSinceItsTime`).

**Tests.** `LostStateDatabaseTest.foundersWithARecoveryFromBeforeTheGrowthDenyNoSave` and `OutdatedTableTest.recoveryOrStateDatabaseFromBeforeTheGrowthDeniesNoSave`.

**Cost.** Operators must declare a recovery again if such founders have stored records since its time.
