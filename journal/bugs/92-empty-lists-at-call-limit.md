# Bug 92: At the limit on calls, `service list` and `options list` report empty lists and exit with 0

Found by a model tester at commit 0f8ccf8b.

**Promise.** docs/cli.md: `BUSY` and `UNAVAILABLE` exit with 3. docs/http-api.md: beyond 16,384 calls the status is 429, and `/health`
is 200 or 503.

**Steps on real processes.**

1. Start 4 floodfills and 4 relays with default settings. Register a service and set an option on one relay.
2. Drop that relay's UDP traffic, so that each call lasts 10 s.
3. Send 16 pipelined lookups on each of 960 connections, under 8 identities, and 1,200 `POST /v1/records?timeout=1ms`.
4. Run `netdb service list` and `netdb options list`.

**Result.** In 2 of 2 runs the commands printed "No service is registered." and "No option is set.", and exited with 0. `/v1/services`,
`/v1/options`, `/v1/status`, `/health` and `/metrics` returned 500.

**Control.** With 700 connections both lists are complete, and no response is 500.

**Cause.** `CallDispatcher.submitQuery` turns the limit into an `IllegalStateException`, which `RouteTable` reports as an internal
error with the status `UNAVAILABLE`. `ApiClient.requireAccepted` checks only for `REJECTED`, so the commands read the error as a list
without entries. From the code, `netdb replicas` has the same mistake, and `OverlayRoutes.encodeChange` can replace the result of an
option change with 500.

**Test.** `ListCommandFailureTest.failedQueryIsNoEmptyList`, which gets the same error document from a closed router.

**Fix.** Queries have a limit of their own, twice that of other calls (`CallDispatcherTest`), and a command that reads an error document fails with exit code 3. In the
script both lists were then complete, and no response was 500.

**Cost.** None.
