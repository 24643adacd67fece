# Bug 98: `HEAD` of a watch blocks its connection, and HTTP/1.0 clients get chunked streams

Found by a model tester at commit 0f8ccf8b.

**Promise.** docs/http-api.md: requests are answered in order, and a watch streams one result per line.

**Steps on real processes.**

1. Start 4 floodfills and 4 relays with default settings, and register a service.
2. Send `HEAD /v1/watches/ADDRESS`, read the response, and send `DELETE /v1/services/ADDRESS` on the same connection, as a connection
   pool would.
3. On another connection, send `GET /v1/watches/ADDRESS HTTP/1.0`.

**Result.** In 2 of 2 runs the service was withdrawn, but the `DELETE` had no response after 15 s, and the connection stayed open. The
HTTP/1.0 body has chunk sizes between the documents; its first line, `107`, parses as JSON.

**Control.** After `HEAD /v1/records/ADDRESS`, both requests are answered.

**Cause.** `RouteTable.findRoute` maps `HEAD` to `GET`. `StreamingResponse.writeTo` knows neither the method nor the version: it always
subscribes until the connection closes, and always uses chunks.

**Test.** `PipelinedRequestTest.headOfAStreamLeavesNoSubscription` and `streamForHttp10IsNotChunked`.

**Fix.** `StreamingResponse.adaptToRequest`: `HEAD` starts no stream, and HTTP/1.0 gets no chunks. A change that is pipelined behind a stream is no longer executed (bug 91).

**Cost.** None.
