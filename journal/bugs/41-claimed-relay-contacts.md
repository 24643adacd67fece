# Bug 41: one client evicted the honest relays by claiming their contacts

**Found by** a model tester. A client stored 20 router records per relay, each with a new key and that relay's endpoint and public encryption key. On `0f8ccf8b`,
7 of 80 sampled routers were then real, against 80 before.

**Cause.** The reply to `RELAY_PING` was empty, so a relay answered for records that it had not signed, and they took its address prefix. An unauthenticated `BUSY` counted as an answer too.

**The same mistake elsewhere.** A rebuild drew its 256 candidates from all stored records, so any records that never answer displaced verified relays.

**Fix.** The encrypted reply has the router key, which must be the record's. `BUSY` keeps a relay that is already in the pool, and leaves any other record for the next rebuild. A rebuild pings the pooled
relays in addition to 256 other records.

**Test.** `RelaySamplingTest`: `recordThatClaimsAnotherRelaysContactDoesNotEvictIt`, `busyKeepsAVerifiedRelayAndVerifiesNoOtherRecord` and `unverifiedRecordsDoNotDisplacePooledRelaysFromARebuild`.
`MisbehaviorTest.claimedContactsAreStoredButNeverSampled` uses the hostile mode `claim_contacts`. All four fail without the fix. `poolHoldsOneRelayPerAddressPrefix` had filled its prefix with claimed
contacts, and now uses 41 real relays. On real processes, 80 of 80 sampled routers are real.

**Cost.** 32 bytes per ping. A floodfill pools no relay of an earlier release. A relay that is overloaded at its first ping enters a pool one rebuild later. A floodfill with over 256 relay records
sends up to twice as many pings.
