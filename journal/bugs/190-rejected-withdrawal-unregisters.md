# Bug 190: a REJECTED withdrawal had erased the registration

**Found by** `HostingModelTest`, which a model wrote, in 4 of the first 210 seeds that it ran.

**How it showed.** `service withdraw` with an expired or retired delegation gave `REJECTED`, which says that nothing has changed. The registration and its key were erased.

**Cause.** `ServiceRegistry.unregister` deletes the registration first, and passed on the result of the withdrawal that follows.

**Fix.** Such a rejection becomes `UNAVAILABLE`, with a message that the service was unregistered and why its record cannot be withdrawn. A late rejection of a registration is reported in the same way.
Keeping the registration was rejected without a trial: only the replicas may know of the retirement, and the key must not stay on disk until they have answered.

**Tests.** `HostingRegressionTest.unregisteringARetiredKeyIsNotReportedAsRejected` and `unregisteringAnExpiredKeyIsNotReportedAsRejected`.

**Cost.** The call's HTTP status is 503 instead of 400, and its exit code 3 instead of 2. A repeated call finds no registration.
