# Bug 12: a watch ignored a record that resumed with a lower version

**Found by** a model tester, on router processes.

**How it showed.** A watch had delivered a delegated key's record. Its router was paused over the lapse, and the master key resumed the
service. The identity's lookups returned the new records, and the watch stayed on the expired one for ever.

**Cause.** `WatchState` compared version numbers alone, as in [bug 1](01-lower-version-after-lapse.md).

**Fix.** The identity's version memory has already decided which record is current. A watch now also delivers a lower version that
expires later, and another record of the same version.

**Tests.** `WatchStateTest.deliversALowerVersionThatResumesTheService` and `deliversAnotherRecordOfTheSameVersionButNoExpiryOfAnEntryPoint`.

**Cost.** None.

**Discarded.** Delivering every different version is simpler, but `deliversOnlyChanges` requires that an older record is withheld.
