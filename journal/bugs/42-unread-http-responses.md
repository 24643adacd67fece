# Bug 42: an HTTP client without the token filled the heap

**Found by** a model tester. A client that read no response ended a router with
`OutOfMemoryError`: after 1,126,000 requests with `Expect: x` on one connection, or 16 pipelined `GET /openapi.yaml` on each of 795 connections.

**Cause.** Netty's aggregator wrote 417 by itself, outside the order and the limit of pipelined requests. That limit was per connection, so
1,024 connections could hold 16,384 responses of 25 KB. Reading for the same mistake found three more costs that the client chose, none of them run
on the old code: 8 KiB of two-byte headers become about 4,000 objects; each chunk of a body retains its read buffer; an incomplete line retains up to 64 KiB.

**Fix.** An unsupported expectation is ignored, and 100 Continue is sent only if it overtakes no response. Requests without the token that wait behind another
share 256 permits over all connections, and a request is no longer executed before that check. Their bodies are discarded. A request has at most 100
headers, and reads use buffers of 4 KiB.

**Rejected.** Dispatching a request only at the head of its queue retains the request instead of the response, which is as large. A small limit on
connections without the token would displace commands, which start with `/proof`.

**Tests.** `HttpLimitsTest`: `expectationGetsNoResponseThatOvertakesAnother`, `pipelinedRequestsWithoutTokenShareOneLimit`, `bodyIsKeptOnlyWithTheToken`, `limitsHeaderCount`.

**Cost.** One client without the token can deny pipelining, though no request, to other clients without it. A request with over 100 headers gets 400.
