# Bug 131: one floodfill could make another scan its store without a limit

**Found by** a model tester, from reading.

**Cause.** A `RECONCILE` query makes its target digest and list its whole store. Admission counted only the query and the bytes of the reply, which a range without records makes tiny.

**Fix.** Each peer has a budget of 2 scans of a full store a second, after a burst of 16. Beyond it the target replies `BUSY` before it scans.

**Test.** `ReconciliationLimitTest`. Not reproduced on real processes.

**Cost.** A session that exceeds the budget fails, and is repeated like any other. Each hostile floodfill of the table has a budget of its own.
