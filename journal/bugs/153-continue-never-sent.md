# Bug 153: A pipelined request with `Expect: 100-continue` gets no answer

Found by a model tester at commit 60298f87. The fix of bug 42 caused it: commit 0f8ccf8b sends 100 Continue, although before the earlier response.

**Promise.** docs/http-api.md: a pipelined change "starts after the earlier responses".

**Steps on real processes.**

1. Start 4 floodfills and 4 relays with default settings, and register a service.
2. On one connection, send its lookup and the headers of a `PATCH /v1/options` with `Expect: 100-continue`, before reading the lookup's response.

**Result.** In 2 of 2 runs only the lookup was answered. In the run that waited, the router closed the connection after 60 s. A client that sends its body
after a timeout of its own is only delayed.

**Control.** When the second request follows the lookup's response, it gets 100 Continue.

**Cause.** `RequestAggregator.newContinueResponse` omits 100 Continue while a response is pending, and nothing sends it afterwards.

**Test.** `DeferredContinueTest.continueFollowsThePendingResponse`.

**Fix.** `ConnectionHandler` sends 100 Continue after the last pending response. In the same steps both responses then arrived, in order.

**Cost.** None known.
