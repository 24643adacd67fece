# Bug 69: `Router.close` left watches open and silent

**Found by** a model tester, through the Java API.

**How it showed.** After the close, no watch's close future completed, and a new watch never got a result.

**Cause.** The router did not know its clients, and its stopped loop discarded their tasks.

**Fix.** `CallDispatcher` has close listeners. Each client closes with its router, or at once if that is closed, and the observer of each open
publication gets `Unavailable`.

**Test.** `OverlayApiTest.closingTheRouterEndsItsWatchesAndTellsItsPublications`.

**Cost.** `watch` on a closed router throws `IllegalStateException`.
