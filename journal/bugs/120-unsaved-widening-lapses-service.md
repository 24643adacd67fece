# Bug 120: an unsaved widening made a registered service lapse

**Found by** a model tester, on router processes. Another found a variant without a fault (bug 152).

**How it showed.** A cut-off host got a second client with `widen_readers`, and was then restarted or updated with the same list. One lifetime later the first
client got `NOT_FOUND`. In the variant, an update at once after a standby's widening was `Rejected`, and the service was never published.

**Cause.** The wider record replaced the working one, but its permission lived only in one `HostCoordinator`.

**Fix.** An update that adds no reader inherits an unused permission, and a registration stores it with the call's time until the first save. So that an old
permission cannot undo a removal, a retry after the call's 10 s needs a lookup, and a later record of another host that excludes one of the readers ends it.

**Tests.** `PendingWideningTest`, and `ServiceRegistryTest.unsavedWideningIsSavedAfterARestart`.

**Cost.** One more write per widening, and a new row format until then. A widening whose call has failed is not retried successfully while lookups fail.

**Rejected on paper.** Storing only the previous readers until the save keeps the service alive, but a restart then drops the new client silently.
