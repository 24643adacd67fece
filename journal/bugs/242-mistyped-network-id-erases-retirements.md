# Bug 242: one start with a mistyped `network_id` erases all retirements

Found by a model tester, on unchanged router processes of 54e91ca0. It is a variant of [bug 43](43-retired-key-works-again.md).

**Promise.** A master key's withdrawal retires all earlier delegations, and floodfills keep that [retirement](../../docs/protocol/directory.md#retirements).
The rows of another `network_id` are [deleted only after one retention](../../docs/protocol/settings.md).

**Steps.**

1. Found a network of 4 floodfills and 3 relays, with `service_lifetime = "15s"` and `max_clock_skew = "3s"`.
2. Publish with a delegated key, withdraw with the master key, and wait 65 s. The delegated key is `REJECTED`.
3. Stop all routers. Run the floodfills for a few seconds with one digit of `network_id` changed.
4. Start all routers with the correct file. Publish with the retired key on another router, and look the service up on a third.

**Result.** In 2 of 2 runs the publish was `SAVED` and the lookup `FOUND`, confirmed. With the correct file in step 3 they were `REJECTED` and `NOT_FOUND`.
Every holder must start with the wrong file, as when one file is distributed to all.

**Cause.** `RetirementStore.loadEntry` deletes each row that fails `validateAuthentic`, also for `WRONG_NETWORK`. `RecordLoader` keeps such rows for this reason
([bug 101](101-previous-network-blocks-catch-up.md)). Nobody publishes a retirement again, so the loss is permanent.

**Test.** `MistypedNetworkIdTest.keyStaysRetiredAfterAStartWithAnotherNetworkId`.

**Fix.** Only a damaged row is deleted. One of another network is ignored, and no check at the start depends on the clock or the settings.

**Cost.** After a lasting change of `network_id`, up to 10,000 rows stay in `records.db`.
