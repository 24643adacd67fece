# Bug 35: after versions fell, a host readmitted a removed client

**Found by** model testers, on router processes.

**How it showed.** A private service lapsed in the delegations' range, and resumed with the master key's millisecond versions. A standby
noticed a client's removal, restarted after a withdrawal, and published its old list. It also refused a list that had been widened.

**Cause.** The stored restriction yielded only to a higher version, and had no time limit. The restriction of a lower version was kept
only in memory.

**Fix.**

- The stored restriction follows the rule of [bug 1](01-lower-version-after-lapse.md), in both directions: a resumed record replaces
  it, and the obsolete record cannot bring it back.
- An observed restriction that is not the newest is stored beside it, and both apply. That also covers a removal whose version is below
  one that this host signed and never saved.
- The row keeps the highest version ever seen. Otherwise a retired key's public record would be above the master key's millisecond
  versions, and lift the restriction.

**Tests.** `ReaderRestrictionTest.removalByALowerVersionAfterALapseOutlastsARestart`, and `ReaderGuardTest`.

**Cost.** A row of `RESTRICTIONS` has 8 more bytes, and sometimes a second restriction. Both are appended, and earlier rows load unchanged.
