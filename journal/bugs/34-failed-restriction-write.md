# Bug 34: a failed write of a restriction made a private service public

**Found by** a model tester, on router processes.

**How it showed.** A private service was `SAVED` on a full disk. After a withdrawal and a restart, a publish without a list was `SAVED` and
readable by everyone.

**Cause.** The restriction was written once, and the result was ignored.

**Fix.** The write is [repeated until durable](04-failed-registration-write.md). Until then, `DurabilityGate` turns `SAVED` into
`UNAVAILABLE` for publishes, withdrawals, registrations and the events of a `Publication`.

**Tests.** `ServiceRegistryTest.restrictedPublishIsNotSavedUntilItsRestrictionIsDurable` and `DurabilityGateTest`.

**Cost.** A private publish waits for one local fsync, which runs beside the network's. On a failing disk, a router that hosts a private
service reports no service's call as `SAVED`, though it keeps publishing.
