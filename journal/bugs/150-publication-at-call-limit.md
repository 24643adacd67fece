# Bug 150: A publication that starts at the limit on calls never publishes

Found by a model tester at commit 60298f87. Commit 0f8ccf8b has it too. It is a variant of bug 60.

**Promise.** docs/cli.md: `publish --keep-alive` republishes until the command ends.

**Steps on real processes.**

1. Start 4 floodfills and 4 relays with default settings, and drop one relay's UDP traffic, so that each of its calls lasts 10 s.
2. Send it 16 pipelined lookups on each of 960 connections, under 8 identities, and 1,200 `POST /v1/records?timeout=1ms`.
3. Start `netdb publish --keep-alive` on that relay. After 10 s, close the other connections and restore the traffic.

**Result.** In 2 of 2 runs the command printed nothing and kept running. 75 s later the router was healthy, and a lookup was a confirmed `NOT_FOUND`.

**Control.** With 700 connections the command printed `UNAVAILABLE` and then `SAVED`, and the record was found after 2 s.

**Cause.** The constructor of `Publication` submits the first publish like any call, and `CallDispatcher.submitCall` fails it with `Busy` before it
reaches the loop. So the retry in `ServicePublisher.keepAlive` never runs. The observer, which is all that `POST /v1/publications` reads, gets no event.

**Test.** `HostingCallLimitsTest.publicationThatStartsAtTheCallLimitIsSavedLater`.

**Fix.** `CallDispatcher.submitFirstPublish` exempts the first publish from the limit on calls. In the same steps the record was then found after 2 s.

**Cost.** A first publish may exceed the limit on calls. At twice that limit it is `Rejected`.
