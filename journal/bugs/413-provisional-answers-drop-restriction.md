# Bug 413: after a restart of the network with one floodfill down, a withdrawal lost its service's restriction

**Found by** a model tester, on router processes at 61c2c3a4, as a gap in the fix of [bug 340](340-provisional-answers-fail-publishes.md).

**How it showed.** All 5 floodfills were killed, and 4 restarted. Behind a round trip of 1 s, a router that had not seen a private service withdrew it. Another router's publish without a list was then `SAVED` in 4 of 4 rounds,
so the service was public. After a withdrawal on the service's own host, the unchanged list was `REJECTED` in 4 of 4.

**Cause.** The lookup had a sufficient read, but withheld it to ask the missing replica through further tunnels. The withdrawal stopped waiting first, and signed as if it had no lookup.

**Fix.** After 2 s a withdrawal ends that search, and takes the read that the lookup has or gets next. Ending it only when the withdrawal stops waiting would leave no time to save the version to disk,
or for the two stores of [bug 234](234-withdrawal-hides-removal.md). Renewals keep their conditional version, which is safer than a provisional read.

**Test.** `ProvisionalWithdrawalTest`. Its steps also pass for 31 link round trips from 10 to 460 ms. On router processes behind 0.7 and 1 s, all 16 publishes after a withdrawal had the right result.

**Cost.** A withdrawal asks the missing replicas through fewer tunnels. If the others were restored from backups and only a later tunnel reaches the holder of a narrower record, it carries the earlier list.
