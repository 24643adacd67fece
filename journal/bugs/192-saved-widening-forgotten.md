# Bug 192: a host forgot a saved widening, refused its own list and let the service lapse

**Found by** `HostingModelTest`, which a model wrote, as a call that was rejected for the readers of the current record.

**How it showed.** A call added a client, and an update with the same list followed before the first was saved. The first was `SAVED`, and the stores of the second were lost.
Every retry was then `REJECTED` for widening the readers, and lookups got `NOT_FOUND` once the record had expired.

**Cause.** An unsaved signature widens nothing, so `ReaderGuard` remembered the second version with the earlier list. The save of the first version was lower than that, and
so changed no reader. It did end the permission to widen them.

**Fix.** `ReaderGuard` notes for each client from which version on every signature has admitted it. A save adds the clients that it and all later signatures admit,
unless the replicas have shown a higher version.

**Tests.** `HostingRegressionTest.savedWideningOutlastsAnOverlappingUpdateThatFails` and `savedWideningDoesNotReadmitAClientThatALaterSignatureExcludes`.

**Cost.** A private service's publisher keeps up to 127 more map entries. No format or message changes. Speed was not measured.
