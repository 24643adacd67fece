# Bug 202: after `service_lifetime` is shortened, a standby does not take over

**Found by** a model tester, on router processes at 21f3c0bf. The fix of bug 100 is incomplete.

**Promise.** A [standby](../../docs/services.md#standby-hosts) publishes before the primary's record lapses.

**Steps.** Register a primary and a standby in a network of 3 floodfills and 3 relays. Stop all routers, change `service_lifetime` from `"11m"` to `"30s"`, and start
all but the primary. Look the service up once the record is 30 s old.

**Result.** All 8 and all 10 lookups of two runs were `UNAVAILABLE`: "the record was signed with a lifetime of 660 s". The standby was healthy and reported `STANDBY`.
By the code this lasts until about the signed expiry. With `"30s"` from the start, all 10 lookups found the standby's record.

**Cause,** from reading. `ResultTimeCheck` refuses the record from its publish time plus the current lifetime, but `RecordProbe.createVersion` derives the time of
the lapse from the signed expiry. `RecordProbe.toVersion` takes the refusal for a failed lookup, so the standby's later checks do not correct its takeover time.

**Test.** `StandbyAfterShorterLifetimeTest`.

**Fix.** A host counts a record as lapsed at the network's current lifetime, also if its lookup is refused for that reason.

**Cost.** None.
