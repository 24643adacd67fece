# Bug 780: the replay filter drops a new store, and readers need a second attempt

**Found by** `SybilMatrixTest`: beside 60 fresh, forging Sybils (seed 6010) the p99 was 1,042 ms against 849 ms without them.
It was no sampling noise: with 18,000 lookups a run, four other salts give 849 to 868 ms.

**Cause.** The Sybils had no part in it. About 230 lookups of over 950 ms began between two publishes, against the usual 15 or so, and waited for a further
attempt, as in [bug 542](542-missed-store.md). One replica had answered none of three transmissions of the store, which 0.5% loss does not explain.
Its `ReplayGuard` had dropped all three: a false positive of a Bloom filter also hits every retransmission, since they share the fingerprint.
We first suspected the proxied lookups, which only this run had. They disappeared with the fix.

The filters were designed for 6 false positives in a million, but a guard for 20,000 queries had 182. It has over ten small filters, whose rates add up.
Their double hashing also used as few as 25 bits of the fingerprint.

**Fix.** A filter has 16 probes instead of 8, taken from a generator that the whole fingerprint seeds. Its memory is unchanged, and it still has no false negatives.
The two changes were not measured separately.

| One run each | Before | After |
|---|---|---|
| False positives per million, 1,000 guards with 20,000 random fingerprints each | 182 | 3.4 |
| The same, 3 guards with 6 million each | 299 | 7.6 |
| Time per query in those two cases, on a shared machine | 0.1 and 0.4 µs | 0.2 and 0.9 µs |
| `queries_replayed` in six runs of the case, which has no replays | 12 to 25 | 0 to 1 |
| p99 of the case, with and without Sybils | 1,042 and 849 ms | 851 and 846 ms |

**What remains.** The 64 measured runs with fresh Sybils send about 7,500 store queries. A false positive among them was expected about once per matrix, and now once in 40 (calculated).
An exact table of 32-bit tags would have none in practice, but a sender who selects fingerprints could lengthen its probe sequences. It was not built.

**Test.** `smallFiltersDropFewerThanTenNewQueriesInAMillion`: 389 of 2 million before, 6 after. The matrix is unchanged.
