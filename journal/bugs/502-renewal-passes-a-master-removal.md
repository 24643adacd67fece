# Bug 502: a renewal replaces the master key's concurrent removal of a client after a record of that key

**Fixed** by [claimed terms](../claimed-terms.md#known-bugs). The rest of this page describes the versions that they replaced.

**Found by** a model tester, on router processes of 0e51d84e.

**How it showed.** A delegated key and then the master key had published a list. The master key removed a client while a host behind a round trip of 1 s renewed the list with the delegated key. Both were `SAVED`, and the removed client read the record
in 8 of 8 rounds, as on 61c2c3a4. With a delegation of 10 minutes, a renewal by the master key did the same in 7 of 8, if two calls followed its lookup. That case is new since the fix of [bug 400](400-unsaved-version-erases-master-save.md).

**Cause.** The master key's record names no delegation, so the next removal has no margin by that delegation's clock, which the renewal follows.

**No fix was built.** The master key's records would have to carry the delegation's validity, which changes the record's format.

**Test.** `MasterKeyRemovalTest.removalOfTheMasterKeysRecordOutlastsARenewal` is expected to fail.
