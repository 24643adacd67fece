# Bug 93: The removal of a client is `Rejected` as a widening while the preceding widening is in progress

Found by a model tester at commit 0f8ccf8b.

**Promise.** docs/services.md: a shorter list needs no `--widen-readers`; only a record with more readers is `REJECTED`.

**Steps on real processes.**

1. Start 4 floodfills and 4 relays, with `service_lifetime = "60s"` and `max_clock_skew = "5s"`. Run a Java application behind a link
   with a round trip of 40 ms.
2. Publish a service for client A.
3. Call `publishOnce` for A, B and C with `ReaderPolicy.WIDEN`. Without waiting, call `publishOnce` for A and B.
4. Look the service up as C. Repeat with `Publication.update`.

**Result.** In 2 runs, 14 of 16 removals were `Rejected` ("this record would admit others"), although the widening was `Saved`. After
`publishOnce`, C still reads the record. After `update`, the rejected record is published anyway by a retry within 3 s. A second call
with an unchanged list is rejected in the same way.

**Control.** When the second call waits for the first result: 0 of 8.

**Cause.** `CheckedPublishQueue.submitChecked` starts the second call's lookup at once, and it finds the record from before the
widening. `ReaderGuard.handleObservedRecord` sets `observedRestriction` from it, although this publisher has signed a newer, wider
version whose store is in progress.

**Test.** `FrequentUpdateTest.removalThatOverlapsAWideningIsSaved`.

**Fix.** A call that only an unsaved widening permits waits in the queue for that call's result. A lookup that shows a record which this publisher has since replaced
by a saved one no longer narrows the remembered readers.

**Cost.** Such a call waits for one save.
