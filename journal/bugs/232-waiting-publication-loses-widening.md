# Bug 232: an update cancels the widening of a publication that waits at the limit on services

**Found by** a model tester, on separate processes that embed routers, at 54e91ca0. The fixes of bugs 120 and 152 are incomplete.

**Promise.** The [permission to widen the readers](../../docs/services.md#change-the-readers) lasts until the first save, also across updates that add no reader.

**Steps.** Publish a private service on one router. On another, call `publishOnce` for 256 other services. Within 30 s, open a `Publication` there that adds a client, with
`ReaderPolicy.WIDEN`; it is `Busy`. Update it with the same list.

**Result.** In 2 of 2 runs every retry from 30 s on was `Rejected` for its readers. In the run with a lifetime of 40 s, the service then lapsed. Without the update, the retry was `Saved`.

**Cause.** After `Busy`, `ServicePublisher.keepAlive` holds the policy only in its scheduled retry, which the update replaces. The permission is inherited in `HostCoordinator`, which does not exist yet.

**Fix.** A waiting publication keeps the time of the permitting call, and passes it on as a restored registration does. Updates inherit it. No cost is known.

**Test.** `WideningAtServiceLimitTest.updateInheritsTheWideningOfAWaitingPublication`.
