# Bug 940: honest floodfills with full stores failed audits

A store that is over half full asks new keys for proof of work, which audits do not pay. A full store or disk refuses them. The audit of a reported floodfill repeated its refused store until the record expired,
and each `BUSY` counted as overload. One false report started that. A full store needed none, because surveys miss its records.

| `service_lifetime` | Most of 19 peers that had convicted it at once, sampled each minute |
|---|---|
| 11 minutes | 6 |
| 15 minutes | 13 |
| 20 or 30 minutes | 14 |

An eviction among 20 needs 14 confirmations. None completed in these simulations, which had no lying voter. The probable cause is that the member loses its lease and replies `NOT_READY`, which has a longer grace.

## Fix

A store that is refused as `BUSY` ends the audit as passed. In 22 minutes the failed audits of a full store fell from 826 to 38, and no peer convicted it. `EvictionTest.floodfillWhoseStoreRefusesCanariesIsNotConvicted` fails without the fix.

The cost: a floodfill that answers lookups and refuses every store stays listed, since it cannot be told from a full one. One that says `BUSY` to lookups is evicted as before.
Paying the proof of work would not help a full store or disk, and would let a suspect demand 22 bits of every peer.
