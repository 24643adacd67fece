# Bug 37: after an upgrade, a removed client was readmitted

**Found by** a model tester, on router processes.

**How it showed.** A client was removed on 153d6e8. After the upgrade, a standby with the longer list took over, and a plain publish of
that list was `SAVED`.

**Cause.** The envelope of 153d6e8 has no host tags, so its readers are unknown. `ReaderRestriction` took that for permission of any list.

**Fix.** Unknown readers admit no client. The one exception is a registration that was loaded at the start, if its router's last signature
is that very record and it remembers no restriction yet. Its list is then stored as the record's, so an unsaved renewal does not block it.
Its next record has host tags, which releases the standbys that have the same list.

**Tests.** `ReaderGuardTest.unknownReadersPermitNoClient` and `registrationThatSignedARecordWithUnknownReadersKeepsItsListAfterAnUnsavedRenewal`.
`ClientEnvelopeTest` asserted the bug, and now asserts the opposite.

**Cost.** Availability after an upgrade from 153d6e8. A private service needs `--widen-readers` once if it is published with `publish`,
`--keep-alive` or a Java `Publication`, if its active host stays down, or if that host's last renewal before the upgrade was not saved.

**Rejected without a trial.** Permitting any list on the router that signed the record readmits the client in the plain publish.
Permitting a registration whose router has signed a higher version does so on a standby whose takeover had failed.
