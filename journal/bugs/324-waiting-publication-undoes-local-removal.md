# Bug 324: a publication that waited at the limit on services undid a later removal on its own router

**Found by** a model tester, on separate processes, as a gap in the fix of [bug 233](233-waiting-publication-readmits-client.md).

**How it showed.** A publication with `ReaderPolicy.WIDEN` was `Busy`. A single publish on the same router then removed a client. The publication's retry readmitted it in 2 of 2 runs.

**Cause.** A publisher's own records never ended the permission, because they are usually of earlier calls. A waiting publication does not own its service, so later calls can pass it.

**Fix.** If a permission arrives at a publisher that has already signed, that publisher's narrower records since the call end it too.

**Test.** `LocalRemovalAtServiceLimitTest`.

**Cost.** None known.
