# Bug 75: at a rotation, a full floodfill refused renewals (partly fixed)

**Found by** a model tester, on router processes. **Partly fixed.**

**How it showed.** With 3 full floodfills, 80 updates were `BUSY` around a rotation, and 16 of 16 services lapsed.

**Cause.** `RecordStore` recognized an update by its routing key. The next epoch's routing key counted as a new key, for the limit and for the price of space.

**Fix.** A store query names only a routing key, so `RenewalKeys` derives in advance those that a held record's next version may need. Stores and floods treat them as held.

**Test.** `FullStoreRotationTest.replicasOfBothEpochsTakeRenewalsAndNoNewKey`.

**Failed attempt.** The first draft also let reconciliation treat those keys as held. It broke two cases of `StoreOverloadTest`, in which a full replica must copy nothing beyond its limit.

**Cost.** Around a rotation a store can exceed `max_record_count` by one row per held record, so up to twice the limit if all keys rotate together. Only records near a rotation take
further hashes.

**Open.** Among many floodfills a record's next replicas are mostly others. They hold no version of it, so to them the renewal is a new key, and they refuse it with `BUSY` when full.
They could tell it from an attacker's new key only by the former replicas' signed word, and admitting it on that word would let the records of any number of floodfills
converge on one, since keys can be chosen. That was not tried. `FullStoreRotationTest.replicasOfOnlyTheNextEpochTakeRenewals` is expected to fail.
