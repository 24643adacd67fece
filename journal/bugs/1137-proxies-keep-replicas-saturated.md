# Bug 1137: a key just below the hot rate failed its lookups for as long as the load lasted (partly fixed)

**Found by** a model that ran `thousand-hosts.toml` with seed 11 at 290 µs a datagram: [5,361 failed lookups](../hot-key-list.md#a-key-just-below-the-rate).

**Cause.** We found no commit to undo. The bisected `95d706b1` and `89836a4c` change only stores, and we take them to have shifted the timing of a state that sustains itself:

1. Something saturates the processors of a key's replicas for a few seconds. Its lookups move to proxies, and become late.
2. A late lookup draws its proxies from all 448 ranks. Each of them sends a batch a second, with 1 to 3 queries, to 7 to 13 replicas, and repeats the late queries.
3. That is over twice the key's direct load, so the batches fail, and every new lookup becomes late too.

A proxy's longest interval was 1 s, so nothing backed off (O5). Listing the key earlier could not help: in our trace the direct lookups had already moved to proxies.
Networks with 100 floodfills do not show it, because they have too few proxies.

**Fix.** After a batch that misses its quorums, a proxy sends the next one only after a backoff of 0.75 to 6 s, or after 16 more queries (`BatchBackoff`).
Proxies with many clients therefore continue. A late lookup that gets a failed batch from all ranks asks the first ranks next.

**Test.** `CrowdOverloadTest` and `ProxyBackoffTest`. With the former's scenario run for 24 s before and 20 s now, where 230 lookups a second follow a crowd of 3 s:

| Seed | Failed before | Failures until | Failed now | Failures until |
|---|---|---|---|---|
| 1 | 8,116 | The end, nearly all lookups | 1,529 | 9 s |
| 2 | 7,895 | The same | 400 | 7 s |
| 3 | 8,962 | The same | 2,260 | 11 s |

**Open.** The original scenario still fails about 70 lookups a second. Five hosts saturate in its ramp, each a replica of up to three hot keys. Three recover within 25 s, and two do not.
They refuse most queries, so our trace does not show what arrives. Among what they serve are attestations and, later, up to 350 membership requests a second. Last relays also repeat their
late queries, and each has to learn by itself that a replica is silent. Both runs had a first delay of 1.5 s. We stopped them early, and did not run the scenario without the change on this commit.

| Proxies back off after a batch that | Failed lookups at second 100 of 150 | At 110 | At 120 |
|---|---|---|---|
| Makes no read (R6) | 627 | 1,489 | 2,397 |
| **Misses its quorums** | 557 | 1,294 | Not run |

In the small scenario the key recovers within 18 s at 2,600 µs a datagram, and not at 3,200: `CrowdOverloadTest.keyRecoversOnReplicasThatCannotAnswerItsDirectLookups` is expected to fail.

**Cost.** After a failed batch, a proxy with under 16 queries answers without attestations for up to 7.5 s, also if the replicas have recovered. Its clients ask other proxies.
Where hostile proxies claim failed batches and own the first ranks, up to every second late attempt goes to those. The wire format is unchanged.

**Other attempts.** The failed lookups of a sudden crowd are in [bug 1140](1140-sudden-crowd.md).

| Variant | Result |
|---|---|
| 100 floodfills on 40 hosts at up to 430 µs, with 232 lookups a second of one key | No reproduction: 1 failed lookup in 8 runs at that cost. |
| Also back off when a signer states the longest interval | With the stricter test of a batch, 9 and 414 failures against 77 and 510, on two seeds. Rejected: one hostile replica could cause that, and thin uplinks state it in every crowd. |
| A first delay of 1.5 s | Fewer failures in a crowd, but one failed batch then fails the next query, which `ProxiedLookupTest` forbids. |
| With clients that forget referrals: 48 queries instead of 16, and twice the first delay | 46 and 889 failures against 9 and 414. |
