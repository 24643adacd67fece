# Bug 94: A `Rejected` call with a retired key cancels the current key's publish

Found by a model tester at commit 0f8ccf8b.

**Promise.** docs/java-api.md: after a timeout "the publish continues". docs/guarantees.md: a publish succeeds on a connected router.

**Steps on real processes.**

1. Start 4 floodfills and 4 relays, with `service_lifetime = "60s"` and `max_clock_skew = "5s"`. Run a Java application behind a link
   with a round trip of 200 ms.
2. Delegate twice, and publish with the second key.
3. Call `publishOnce` with the second key and a new entry point, with or without a timeout of 50 ms.
4. After 100 ms, call `publishOnce` with the first key on the same router.

**Result.** In 2 runs, 8 of 8 valid publishes were never stored: 11 s later lookups had the old entry point. The valid call gets
`Unavailable` ("the publication was closed"), or has been told that it continues. The retired key gets `Rejected`.

**Control.** Without the retired key's call: 0 of 4.

**Cause.** `ServicePublisher.publishOnce` releases its publisher as idle while the call is in progress.
`PublisherTable.acquirePublisher` closes an idle publisher of another key, and `CheckedPublishQueue.close` fails the calls that wait
for their lookup.

**Test.** `PublishCallIsolationTest.retiredKeyDoesNotCancelThePublishOfTheCurrentKey`.

**Fix.** `PublisherTable` hands the previous key's publisher over and closes it only after its calls. Those stop signing when a later call signs (`EarlierCalls`), which a
rejected call never does.

**Cost.** The previous key's tunnels last until its calls end.
