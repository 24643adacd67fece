# Bug 292: a client that closed its output got no response

**Found by** a model tester, on router processes of 44da2e5c.

**How it showed.** After a request and a half-close, as `nc -N` sends them, 0 of 10 requests for `/health` were answered. On 0f8ccf8b, 8 of 10 were.

**Cause.** The end of the input closed the connection at once. With epoll, which the [fix of bug 57](57-vanished-stream-clients.md) introduced, it arrives in the same read as the request.

**Fix.** The responses that are ready within 250 ms are still sent. A stream ends at once.

**Test.** `HttpProtocolTest.answersAClientThatClosesItsOutputAfterTheRequest`.

**Cost.** The lookup of a client that has disconnected is cancelled 250 ms later. A slower call of a half-closed client gets no response, as before.
