# Bug 234: a master key's withdrawal hides the concurrent removal of a client

**Fixed** by [claimed terms](../claimed-terms.md#known-bugs). The rest of this page describes the versions that they replaced.

**Found by** a model tester, on router processes at 54e91ca0. It is a case of bug 38 that the documents do not list.

**Promise.** No publish [adds a client](../../docs/services.md#change-the-readers) without `--widen-readers`, and a withdrawal carries the service's restriction. The stated
exceptions are a concurrent call that also changes the list, and one that has a newer delegation.

**Steps.** Two hosts have a private service's master key and a list of 2 clients. One publishes a list of 1 while the other withdraws the service; both are `SAVED`.
1 s later, the second host publishes the list of 2 without `widen_readers`.

**Result.** In 10 of 20 rounds that publish was `SAVED`, and the removed client read the record. It was `REJECTED` in all 20 rounds if the withdrawal followed the removal's result,
and in all 20 with one delegated key on both hosts.

**Cause,** from reading. The withdrawal's lookup precedes the removal's store, so its body has the earlier list. Its version retires the delegations, and so exceeds the margin that lets a
removal win over a concurrent call. The replicas replace the narrower record without showing it, and only its publisher remembers the removal. The same should apply to a service's first list.

**Fix.** The withdrawal of a live private record is first saved with the version of a change of readers, so it ties with a concurrent removal or is shown it ([bug 38](38-private-service-gains-readers.md)).
Its tie-breaker then retires the delegations. Later calls on the router wait for it.

**Cost.** A second store. A call with another key that signs between the two makes the withdrawal `UNAVAILABLE`.

**A delayed second store** still hid a removal that had signed above the first version. That version's body now announces the retiring one. A host with the master key signs above the announced version,
which completes the retirement that the withdrawal has begun. A host whose delegation it retires is `REJECTED`. The body grows by 8 bytes, which earlier hosts ignore.
If the second store never arrives, hosts that have seen the first stop although the floodfills would still accept their key; the withdrawal then reports no `SAVED`.
The tests are `ConcurrentRemovalTest.savedRemovalOutlastsAWithdrawalWhoseSecondStoreIsDelayed` and `ContendedWithdrawalTest.savedRemovalOutlastsADelayedRetiringVersion`.

**Still open.** The first store is tried once ([bug 321](321-updates-starve-withdrawal.md)), so a removal that follows another concurrent record can be hidden;
`ConcurrentRemovalTest.savedRemovalOutlastsAWithdrawalThatAnotherChangeHasPassed` is expected to fail. So can a removal whose version does not tie with the first store, as in [bug 38](38-private-service-gains-readers.md).
The first store is omitted for a public record, and after a lookup of over 2.3 s, so that slow paths can still withdraw.
An expired record was [bug 322](322-lapsed-withdrawal-hides-removal.md).

**Test.** `OverlappingWithdrawalTest`, and `ConcurrentRemovalTest` for 36 offsets between the calls.
