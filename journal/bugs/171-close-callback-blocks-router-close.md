# Bug 171: a watch's blocked close callback hangs `Router.close`

Found by a model tester, through the Java API of ba61cae2. The fix of bug 69 introduced it; on 60298f87 `Router.close` returns.

**Promise.** Futures complete on callback threads, and a blocked callback stops no other result (`docs/java-api.md`).

**Steps.** Open one watch on each of 21 clients. Add a callback that blocks to the first one's `getCloseFuture()`, and call `Router.close`.

**Result.** The callback ran on the closing thread. After 15 s `Router.close` had not returned, and 18 of the 20 other watches were still open.
With a callback that does not block, it returned and closed all of them.

**Cause.** `CallDispatcher.close` runs `Client.close` itself, and `Watch.close` completes the future on its caller's thread. `Client.close` does the same to its caller.

**Fix.** A closing router closes each watch on a callback thread, so its close future may complete just after `Router.close` returns.

**Test.** `WatchCloseCallbackTest`.

**Cost.** The later completion of the close futures.
