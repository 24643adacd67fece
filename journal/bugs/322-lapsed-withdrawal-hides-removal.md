# Bug 322: after a lapse, a master key's withdrawal hides the concurrent removal of a client

**Found by** a model tester, on router processes at 44da2e5c. It is a case of [bug 234](234-withdrawal-hides-removal.md) that needs no delay. 0f8ccf8b has it too.

**Promise.** No publish [adds a client](../../docs/services.md#change-the-readers) without `--widen-readers`. The stated exceptions for a withdrawal are a first list, a slow lookup and a delayed second store.

**Steps.** Let a private record with 2 clients expire. One host publishes a list of 1 while another withdraws the service with the master key; both are `SAVED`. The second host then publishes the list of 2.

**Result.** In 12 and 7 of 20 rounds that publish was `SAVED`, and the removed client read the record. With a live record, it was `REJECTED` in all 40 rounds.

**Cause.** `Publish.mayHideRemoval` required a live record. Without one, the withdrawal was stored with the retiring version at once, and the removal had no tie-breaker.

**Fix.** Only equal versions make one of two stores see the other, and after a lapse the margin counted from each host's clock. It now counts from the record's expiry plus whole lifetimes, so the
first store of the withdrawal ties with the removal, as for a live record. Two calls can lie on both sides of such a boundary, the expiry included. For half a margin after one, the withdrawal therefore saves both versions in turn.
A master key's change of a delegation's record now follows that delegation's clock; it did not tie with that delegation's own change, even for a live record.

**Rejected on paper.** A first version without the margin would tie too, but a concurrent renewal would pass it whenever its tie-breaker is omitted.
Confirming no client in such a withdrawal would make every resumption need `--widen-readers`.

**Cost.** After a lapse, a change of readers and a master key's withdrawal take a second store, and the withdrawal a third during 70 s of each lifetime. A change with a slow lookup at first kept its single store, which was [bug 480](480-slow-removal-after-lapse.md).

**Test.** `ContendedWithdrawalTest.savedRemovalOutlastsTheWithdrawalOfAnExpiredRecord` and the other `savedRemovalOutlasts` tests of that class. On router processes with a lifetime of 60 s,
the removed client read the record in 14 of 20 rounds before the fix, and in none after it.

**Changed test.** `ConcurrentCallsTest.savedWithdrawalIsNotSignedAgainAboveALaterOne` relied on a lapse to avoid the tie-breaker. It now withdraws with a delegated key. Its assertions and times are unchanged,
and it fails if a saved withdrawal never yields to a later one.
