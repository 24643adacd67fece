# Bug 400: an expired, unsaved delegated version erased the master key's confirmed save

**Fixed** by [claimed terms](../claimed-terms.md#known-bugs). The rest of this page describes the versions that they replaced.

**Found by** a model tester, in a random run on router processes at 61c2c3a4, and then with directed steps.

**How it showed.** Shortly before a delegation expired, failed publishes left its version v + 2 on 2 of 8 replicas. These were cut off, and the master key saved v + 1. When they returned, the expired v + 2 replaced the save
on all 8 disks, and every reader got a confirmed `NOT_FOUND`. A reader that had seen v + 2 got it even before.

**Cause.** In a delegation's range the master key had no clock, so it signed the previous version plus 1. An expired version yields only to a record that is dated a skew after its expiry.
The reader also preferred its expired copy to the replicas' live record.

**Fix.** Above a delegation's record, the master key [follows that delegation's clock](../../docs/protocol/directory.md#a-hosts-publish), and adds the 32 conditional versions in its last lifetime. Adding them always caused [bug 500](500-unsaved-master-version-erases-delegated-save.md). That version is below the delegation's changes of readers, which a concurrent renewal must not pass.
Once the delegation has expired, no such change can be in progress, and it adds 16,384. The version stays in the range, so it retires nothing. A reader with an expired copy answers `UNAVAILABLE` while the replicas show an older live record.

**Cost.** Each such publish takes 32 or 16,384 of the delegation's 2 million versions. No format changes. It caused [bug 501](501-changes-at-a-delegation-expiry.md) and a case of [bug 502](502-renewal-passes-a-master-removal.md).

**Still open.** An unsaved version still wins if the master key cannot know how high it is:

- The newest saved record is the master key's own, and so names no delegation. `saveIsFoundIfItsPredecessorIsTheMasterKeysToo` is expected to fail.
- The master key signs a conditional version, which must stay low.
- The unsaved version changes the readers, or is over 32 ahead of the clock, and the delegation has not been expired for 9.3 s. From reading, a second host with the same delegated key has this limit too.

**Rejected on paper.** Signing above the range retires a valid delegation. Signing above all of its clock's versions would leave its hosts with the previous version plus 1, and so with this bug among themselves.
Letting an expired version yield to any record that is dated later would close the rest, but readers store no publish times, and the rule protects promise 2 in every layer.

**Test.** `ExpiredUnsavedVersionTest`. In one run of the tester's steps on router processes, with a skew of 10 s, every lookup found the save, and all 8 disks kept it.
