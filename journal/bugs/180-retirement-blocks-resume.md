# Bug 180: a retirement kept a host with a full disk from resuming

**Found by** a model tester, on router processes. The fix of bug 43 had caused it.

**How it showed.** A delegated service that had lapsed stayed `NOT_FOUND` on a host whose writes failed, or whose system clock was an hour behind.

**Cause.** The lookup before a publish found the retirement in place of nothing. It then failed to save that version or to decide its expiry, and an expired record permits no conditional version.

**Fix.** `RecordProbe` accepts such a lookup if it has read the replicas, and their record is beyond its retention.

**Tests.** `ResumeAfterLapseTest`, and `ServiceLapseTest.hostWhoseDiskFailsResumesAfterALapse`.

**Cost.** None known. Such a host still waits from its record's expiry until the end of the retention, 2 minutes by default.
