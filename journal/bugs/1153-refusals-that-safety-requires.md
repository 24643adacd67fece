# Bugs 1153 to 1157: calls that end `UNAVAILABLE` because success could be wrong (open)

**Found by** a model's inventory of the limits that were added to the documents after failing runs. Several tests had been changed to expect these outages. Their original
assertions are back as expected failures, beside the tests of today's behavior. No fix was built for any of them.

| Item | Success would be right if | It would be wrong if | Test that is expected to fail |
|---|---|---|---|
| 1153 | A service's replicas are gone or erased, and its host has the newest version. | Another host saved a later delegation or a narrower list of readers there. The publish would be `SAVED` and then shadowed, or would readmit a client. No reachable router has seen that save. | `RefusedCallsTest.successorsWithoutASourceServeTheNextPublish` and `serviceIsRepublishedWhenItsReplicasHaveLeftTheTable`; `ErasedFloodfillsTest.threeErasedFloodfillsSaveAPublish` |
| 1154 | A record is dated more than the skew ahead, because two tolerated errors add up. | Its publisher's clock was further ahead. The record would outlive the retention for which readers remember its successor, and could be accepted after that. | `RefusedCallsTest.recordIsFoundIfTwoToleratedClockErrorsAddUpBeyondTheSkew` |
| 1154 | A reader's clock is 2 minutes slow, and the record has expired. | The reader's clock is right, and the floodfills' are fast. `NOT_FOUND` would deny a live record. | `RefusedCallsTest.readerWithASlowClockReportsAnExpiredRecordAsAbsent` |
| 1156 | The whole network was suspended for 2 days. | All clocks stepped 2 days ahead. A live, restricted record is under the former epoch's key, and a first publish would widen its readers. | `NetworkSuspendTest.firstPublishInALaterEpochSucceedsWithinTwoMinutes` |
| 1157 | A restarted reader has accepted an unsaved version, and only an older one is reachable. | Always: promise 2 forbids the older one. | `ClientTest.restartedClientFindsARecordAfterReadingAnUnsavedVersion` |

- 1153 needs more faulty replicas than promise 1 allows, but the outage outlasts them. Where 5 seats survive, [the service now repairs its key](../key-repair.md); these tests lose all replicas.
- The first row of 1154 could be moved by a wider tolerance, at the price of a longer retention. Any bound has such a row.
- The test of 1154 covers one of the [clock errors](../../docs/guarantees.md#promise-1-a-saved-record-is-found) that may fail a call. The others have no expected failure.
- 1155 is the wrong answers under a shared clock error, which are [bug 23](23-shared-clock-errors.md).
- 1157 could be fixed if a reader stored the records that it has accepted. Its disk would then show which keys it has looked up. A running reader keeps them in memory, and succeeds.
