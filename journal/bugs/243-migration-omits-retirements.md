# Bug 243: after a change of `rotation_period`, retired keys publish again

Found by a model tester, on unchanged router processes of 54e91ca0. The fixes of [bug 43](43-retired-key-works-again.md) and [bug 78](78-changed-rotation.md) do not cover their combination.

**Promise.** A master key's withdrawal retires all earlier delegations, and floodfills keep that [retirement](../../docs/protocol/directory.md#retirements).
No disk is lost, and no floodfill is down.

**Steps.**

1. Found a network of 48 floodfills and 3 relays, with `service_lifetime = "30s"` and `max_clock_skew = "5s"`. Give each half of the key space 8 seniors, so that two
   routing keys can have no replica in common, as in a large network.
2. Delegate a key for each of 60 services, and withdraw them and about 900 others with their master keys. Wait 75 s.
3. Restart all routers with another `rotation_period`, and wait until all are healthy.
4. Publish with 20 of the retired keys, and look those services up on another router.

**Result.** In one run with two changes, 6 of 20 and then 1 of 20 publishes were `SAVED`, and as many lookups were `FOUND`, confirmed. After a restart without a change,
all 20 were `REJECTED`. In a run with only 232 retirements, all 32 were `REJECTED`. In a simulation with 150 floodfills and 200 retirements, 41 were `SAVED`.

**Cause,** from reading. `RecordMigration` copies only the `RecordStore`, and the floodfill then answers. Retirements reach their new replicas through the offers of
`RetirementServer`, of which a holder starts 2 a second. That suits a rotation, for which they have an epoch's notice. Here it leaves a window of about one second
per retirement that a holder has, so hours with full stores. Once the retirement arrives, it should hide the retired key's record again; that was not run.

**Test.** `RetirementMigrationTest.keysStayRetiredAfterTheRotationPeriodIsChanged`. `RetirementPageTest` lists a store of several pages.

**Fix.** The reply to `MIGRATION` carries a page of the peer's retirements in the requester's range. A peer counts as copied only after its last page.

**Cost.** The two messages change. Every holder sends its copy, so a migration also transfers each retirement up to 12 times, at 6 KiB per round trip. A model tester seeded 9,900 retirements into 8 floodfills on shared cores. They were healthy after 43 s
instead of 25 s at 2 MB/s, and after 148 s instead of 18 s at 128 KB/s.
