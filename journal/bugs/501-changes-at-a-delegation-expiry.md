# Bug 501: two changes of readers do not tie one clock skew before a delegation's expiry

**Fixed** by [claimed terms](../claimed-terms.md#known-bugs). The rest of this page describes the versions that they replaced.

**Found by** a model tester, on router processes of 0e51d84e. It is a regression from the fix of [bug 400](400-unsaved-version-erases-master-save.md).

**How it showed.** Two hosts with the master key changed a delegation's live record at once, on both sides of that time. Both were `SAVED`, and the client that the first had removed read the record in 11 of 16 rounds.
5 s earlier, and on 61c2c3a4, it did in none of 16.

**Cause.** A change of readers adds 16,384 versions from that time on, by its own signing time. The window is one round trip, once per delegation.

**No fix was built.** Deciding by the end of the margin would be equal on both hosts, but a withdrawal would then not tie with the delegated key's removal during a whole lifetime.
The fix of bug 400 stays, because that bug lost a confirmed save, and needed no concurrent calls.

**Test.** `MasterKeyRemovalTest.removalOutlastsAChangeAtTheSkewOfTheExpiry` is expected to fail.
