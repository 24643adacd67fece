# Bug 95: An entry point with a null gateway hangs its call and ends the republishing

Found by a model tester at commit 0f8ccf8b.

**Promise.** docs/java-api.md: every publish ends within 10 s, and a `Publication` republishes until it is withdrawn or closed.

**Steps on real processes.**

1. Start 4 floodfills and 4 relays, with `service_lifetime = "60s"` and `max_clock_skew = "5s"`, and a Java application with a saved
   `Publication`.
2. Call `update` with `new EntryPoint(null, 2, RECORD_EXPIRY)`, as after a miss in a map of gateways.
3. Call `register` for another service with that record, then `unregister`, then `register` with a valid record.

**Result.** In 2 of 2 runs the update had not completed after 65 s, the service was `NotFound`, and the router reported no problem. The
first `register` fails with `NullPointerException`. `unregister` then finds no registration, yet the valid `register` is `Rejected`
("this router already republishes the service").

**Control.** With a gateway, the calls complete and the service is found.

**Cause.** The `EntryPoint` constructor accepts null. `ServiceRecord.encode` then throws on the event loop, in
`Publisher.Publish.startOperation`: no callback runs, so `Republisher` schedules nothing. `ServiceRegistry.putRegistration` acquires
the service before `RegistrationStore.put` throws, and nothing releases it.

**Test.** `PublishCallIsolationTest.nullGatewayDoesNotBlockALaterRegistration`.

**Fix.** The constructor of `EntryPoint` refuses a null gateway, on the caller's thread.

**Cost.** None.
