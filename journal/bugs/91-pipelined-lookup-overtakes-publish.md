# Bug 91: A pipelined lookup misses the publish or withdrawal before it

Found by a model tester at commit 0f8ccf8b.

**Promise.** docs/http-api.md: "a pipelined request also waits for those before it". The two calls overlap in time, so the guarantee
for confirmed answers is broken only in the order of the connection.

**Steps on real processes.**

1. Start 4 floodfills and 4 relays with default settings.
2. On one connection, send `POST /v1/records` and then `GET /v1/records/ADDRESS`, before reading either response.
3. Repeat with a new entry point, and with `POST /v1/withdrawals`.

**Result.** In 2 runs, 30 of 30 lookups missed the save. A confirmed `SAVED` is followed by a confirmed `NOT_FOUND`, by the replaced
version, or by the withdrawn record.

**Control.** When each response is read before the next request is sent: 0 of 15.

**Cause.** `ConnectionHandler.channelRead0` dispatches each request at once, whatever its method. Only the responses are ordered.

**Test.** `PipelinedRequestTest.lookupStartsAfterThePrecedingPublish`.

**Fix.** A request other than `GET` or `HEAD` starts once the earlier responses of its connection are written, and later requests wait for its own. The
script then missed 0 of 15 saves.

**Cost.** Pipelined publishes of one connection run one after another. One that is still waiting when the connection closes is not executed.
