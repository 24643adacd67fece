# Bug 33: a rejected widening erased a private service's restriction

**Found by** a model tester, on router processes.

**How it showed.** A private service was withdrawn. A publish with `widen_readers` and a retired key was `REJECTED`. A later publish
without a list and without that permission was `SAVED`, and everyone could read the record.

**Cause.** `ReaderGuard` replaced the stored restriction at each signature, whether or not the record was saved. That is safe only for
a narrower list. A widening that ended `UNAVAILABLE` or `BUSY` had the same effect.

**Fix.** A signature stores the intersection of its list and the remembered readers, so a change from [A, B] to [B, C] removes A at once
and adds C later. Readers are added when the record is saved, or when a lookup shows it or a newer one. A save adds none if a later
signature or a newer record has narrowed them meanwhile. A retired key's signature changes nothing.

**Tests.** `ReaderRestrictionTest.failedWideningLeavesTheRestriction`, and `ReaderGuardTest`.

**Cost.** A widening that failed must be repeated with `widen_readers`.
