# Bug 233: a publication that waits at the limit on services readmits a removed client

**Found by** a model tester, on separate processes that embed routers, at 54e91ca0. The retry came with the fix of bug 60; 0f8ccf8b never publishes in these steps.

**Promise.** The [permission to widen the readers](../../docs/services.md#change-the-readers) ends when a lookup shows that another host has excluded one of its readers since the call.

**Steps.** On one router, call `publishOnce` for 256 services. Then open a `Publication` of a private service with 2 clients and `ReaderPolicy.WIDEN`; it is `Busy`.
20 s later, remove one client on another router. That is `Saved`, and the client's lookup is `Rejected`.

**Result.** In 2 of 2 runs the retry after 30 s was `Saved`, and the removed client read the record. If a partition delays the publication instead, its retry is `Rejected`.

**Cause.** The scheduled retry of `ServicePublisher.keepAlive` passes `WIDEN` again, so `HostCoordinator` dates the permission at the retry instead of the call. Each further `Busy` moves it by 30 s.

**Fix.** The retry continues the permission with the time of its call ([bug 232](232-waiting-publication-loses-widening.md)), so a narrower record since then ends it.

**Cost.** That retry needs a lookup.

**Test.** `WideningAtServiceLimitTest.waitingPublicationDoesNotReadmitAClientThatWasRemovedAfterItsCall`.
