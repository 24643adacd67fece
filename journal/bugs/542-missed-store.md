# Bug 542: a replica misses a store, and readers need a second attempt

**Found by** `SybilMatrixTest`: beside 8 fresh, forging Sybils the p99 was 1.169 times that without them.

**Cause.** The Sybils had no part in it. A trace of the attempts showed first responses with five replies, of which some claimed a version that the attachment lacked.
One store had ended with one of its 12 targets unconfirmed after its repetition. Last relays that know that replica as their fastest
pull the record from it, and cannot see that it is older than the other replies. That lasted until the next publish.

The last relay had sent the record to every replica itself, so no replica flooded it. A repetition needs a query, a request and an upload, so it is lost three times as often as a datagram.

**Fix.** After its response, the last relay repeats a late store twice instead of once. It does not if the target was silent before.

| 300 services on the test's network, 0.5% loss, seed 5 | Targets of stores | Unconfirmed at the end | Datagrams per publish |
|---|---|---|---|
| One repetition | 28,876 | 40 | 29.5 |
| **Two** | 28,903 | 2 | 29.6 |

**Not built.** A replica that lags for another reason still costs such readers a second attempt. A short tag of the version in each reply would let the last relay pull again in one link's
round trip, but it would also tell it when replicas disagree.

**Test.** `targetThatMissesTheRepetitionTooGetsTheUpload`. The case of the matrix runs again with its usual limit.
