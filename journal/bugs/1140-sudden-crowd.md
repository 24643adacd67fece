# Bug 1140: a sudden crowd on an unlisted key fails lookups (partly fixed)

**Found by** a model that added a crowd of 18,000 lookups a second to `thousand-hosts.toml`: 20,273 failed on `22e01853`, and 11,465 on `a6b0eaa7`.

**Cause.** Until its clients know that the key is hot, the crowd saturates the replicas, for which a refusal costs as much as an answer. The proxies' small batches
then kept them saturated, as in [bug 1137](1137-proxies-keep-replicas-saturated.md). We did not isolate the difference between the two commits. Runs of nearly equal code
[had ranged](../calls-after-a-surge.md#a-hedge-under-congestion) from 13,943 to 21,455.

**Attempts.** 1,500 routers and 500 floodfills at 1,500 µs a datagram, with a crowd of 2,400 of 3,200 lookups a second for 16 s. One run each, of 51,636 lookups:

| Variant | Failed lookups | Violations | Failures in the last second |
|---|---|---|---|
| Before | 36,693 | 14,079 | 2,340 |
| Proxies back off after a batch that makes no read | 10,847 | 2,787 | 118 |
| Instead, after one that misses its quorums | 5,225 | 1,506 | 9 |
| The second row, and late attempts always alternate between all ranks and the first | 4,326 | 854 | 0 |
| The second row, and they alternate only after a failed batch | 4,357 | 799 | 0 |
| The third row, and they alternate only after a failed batch | 2,508 | 550 | 0 |
| **That, with a first delay of 0.75 s instead of 1.5**, so that one failed batch fails no later query | 6,033 | 1,150 | 0 |

The last three rows leave the escape from silent first ranks as fast as it was. At 920 µs no lookup failed, before or after.

**Open.** Lookups that begin in the first 11 s still fail. A replica's kernel pays for each query that arrives, so only clients that already know the key can relieve it.
The crowd on 1,000 hosts was not run again.

**Later.** [Early reports and pushes](../sudden-crowds.md) ended the failures at full size. The test's slower replicas still fail about 1% of its lookups.

**Test.** `CrowdOverloadTest.suddenCrowdViolatesNoPromise`, expected to fail.
