# Bug 55: register, withdraw and unregister had no deadline on a slow disk

**Found by** a model tester, on router processes.

**How it showed.** During an fsync of 30 s, these calls took 30 s.

**Cause.** They waited for their writes without a timer.

**Fix.** `DurabilityGate` ends each of them with `UNAVAILABLE` after 9.8 s. The change continues.

**Tests.** `DurabilityGateTest.callsEndOnceAtTheirDeadlineWhileTheDiskIsStalled`.

**Cost.** One timer per call.
