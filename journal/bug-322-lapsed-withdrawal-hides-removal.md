# Bug 322: after a lapse, a master key's withdrawal hides the concurrent removal of a client

**Found by** a model tester, on router processes at 44da2e5c. It is a case of [bug 234](bug-234-withdrawal-hides-removal.md) that needs no delay. 0f8ccf8b has it too.

**Promise.** No publish [adds a client](../docs/services.md#change-the-readers) without `--widen-readers`. The stated exceptions for a withdrawal are a first list, a slow lookup and a delayed second store.

**Steps.** Let a private record with 2 clients expire. One host publishes a list of 1 while another withdraws the service with the master key; both are `SAVED`. The second host then publishes the list of 2.

**Result.** In 12 and 7 of 20 rounds that publish was `SAVED`, and the removed client read the record. With a live record, it was `REJECTED` in all 40 rounds.

**Cause.** `Publish.mayHideRemoval` requires a live record. Without one, the withdrawal is stored with the retiring version at once, and the removal has no tie-breaker.

**Test.** `ContendedWithdrawalTest.savedRemovalOutlastsTheWithdrawalOfAnExpiredRecord` is expected to fail.
