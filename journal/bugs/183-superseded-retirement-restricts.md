# Bug 183: an outdated retirement restricted a service that had been made public

**Found by** a model tester, on router processes. The fixes of bugs 38 and 43 caused it together.

**How it showed.** A master key made a withdrawn private service public, with `widen_readers` and a lookup that timed out. After its next lapse, its publishes were `REJECTED`.

**Cause.** Without a lookup it signed a version in milliseconds, which does not replace the retirement. After the lapse, the replicas showed the retirement's list again.

**Fix.** A publish that widens the readers of a master key's service without a lookup signs in the delegations' range, as any other change of readers does.

**Tests.** `ResumeAfterLapseTest`, and `UnknownReadersTest.serviceThatWasMadePublicWithoutALookupRestrictsNoHostAfterALapse`.

**Cost.** A public service that is published in that way also gets versions from 2^48, and a retirement.
