# Bug 130: the largest answer of a proxy exceeded the limit of an attachment

**Found by** a model tester, from reading. A path of 8 nodes, 16 attestations and a record of 4,096 bytes make 6,148 bytes, against a limit of 6,144.

**Cause.** A proxy drops surplus attestations only if they make a quorum. With 16 that do not, and a batch of over 128 queries, the reply threw an exception. That left `AnswerQueue` without a timer, so the proxy answered no query again.

**Fix.** A proxy sends at most the 15 attestations that always fit, those that count first.

**Test.** `ProxyAnswerTest.fullBatchWithTheLargestRecordAndSixteenAttestationsIsAnswered`. Not reproduced on real processes.

**Cost.** None for an answer that has a quorum.
