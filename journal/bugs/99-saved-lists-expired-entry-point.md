# Bug 99: Near a delegation's end, `SAVED` lists an expired entry point that was not published

Found by a model tester at commit 0f8ccf8b.

**Promise.** docs/http-api.md: expired entry points are dropped. docs/java-api.md: they are neither published nor returned.

**Steps on real processes.**

1. Start 4 floodfills and 4 relays with default settings.
2. Run `netdb delegate --valid-for 5m`.
3. With that key, `POST /v1/records` with tunnel 1, which expired 2 minutes ago, and tunnel 2.

**Result.** In 2 of 2 runs `SAVED` listed tunnels 1 and 2. A lookup correctly returned only tunnel 2.

**Control.** With `--valid-for 30d`, both list only tunnel 2.

**Cause.** `PublishRequest.encodeResult` computes the publish time as the expiry minus the service lifetime. A record that ends with
its delegation is shorter, so that time is up to 11 minutes early.

**Test.** `SavedEntryPointsTest.resultOmitsExpiredEntryPointNearTheEndOfADelegation`.

**Fix.** `PublishResult.Saved` carries the publish time.

**Cost.** That record has one more component.
