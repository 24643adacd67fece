# Bug 01: after a lapse, an expired version hid and erased a delegated key's saved record

**Found by** model testers, on router processes.

**How it showed.** A delegated key published faster than its clock version advances, paused for a retention, and published again with a
lower version. Readers of the old record got a confirmed `NOT_FOUND`. One replica that had been away still held the expired record, and
a rolling restart copied it over the saved one on every disk.

**Cause.** Only the master key could resume below an expired version. That exception was also written separately for the store, the
tally, the version memory and the proxies, and the copies differed.

**Fix.**

- `VersionTerms.isResumedAfter` is the one exception to the order of stamps, and `NetworkParameters.isNewer` applies it in both
  directions. It covers the master key, and the delegation whose range contains the expired version.
- It applies from the higher record's expiry, not from the end of its retention. Otherwise a replica whose clock is behind by less than
  the skew would still prefer a record that the others have deleted.
- A master key's version inside a delegation's range no longer retires that delegation's lower versions for good.
- A reader that refuses a live record only because of an expired version answers `UNAVAILABLE`.
- A refused record still retires the delegations before its own, so a retired key's dates cannot hide its retirement.
- Both history checkers apply the rule. They had taken a key for dead once any higher version had expired, so they could not see this bug.

**Tests.** In `DelegationTest`: `readerOfAnExpiredVersionFindsTheLowerOneThatResumesTheService`,
`obsoleteVersionOfReturningReplicasNeitherHidesNorReplacesItsOwnDelegationsRecord` and `readerDoesNotDenyALiveRecordBelowAnExpiredVersion`.
`VersionMemoryTest` has the boundaries and the retired keys. `ResumedVersionCheckTest` and `test_promises.py` cover the checkers.

**Failed attempt.** The first fix rolled readers back in seeds 300 and 492, and failed lookups in seed 556. While most clocks are behind, a
version expires before its predecessors, which then counted as resumed. Readers and replicas now carry the predecessors' expiry forward.

**Cost.** A row of `VERSIONS` has 8 more bytes if it carries such an expiry. No message changes. A floodfill of an earlier release still has the bug. `version` can fall after a lapse, which
`openapi.yaml` now says. Speed was not measured.

**Rejected without a trial.**

| Option | Why not |
|---|---|
| Keep versions rising | A new host has only its clock. A delegation of a year gains 26 versions per retention, and one change of readers takes 33. |
| Let any later date beat an expired version | A refused conditional version, which may have more readers, would become current when the narrower record expires. |
| Extend the exception to millisecond versions | They follow the clock. After a wrong clock, a future-dated record would replace its own correction. |
