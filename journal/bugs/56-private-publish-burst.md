# Bug 56: a burst of private publishes blocked the event loop

Found by a model tester.

## How it showed

Of 2,000 concurrent publishes for 127 clients, the tester's slowest took 17.4 s. With the fix none was late, and the slowest took 7.1 s.

## Cause

One task sealed every ready record, with 128 key agreements each, although the next call superseded it.

## Fix

The queue starts one call per task. Of restricted records with one list that are ready together, only the last is sealed, and all get its result.

## Test

`ConcurrentCallsTest.burstOfRestrictedPublishesSealsFewOfItsRecords` and `burstOfCallsLetsOtherTasksRunBetweenItsSignatures`.

## Cost

A call that has under 1 s left behind a backlog ends `BUSY`.

## Failed attempts and limits

One call per task alone freed the lookups, but the slowest publish took 26.5 s, on cores that also ran tests. A burst with differing lists still
seals every record, and was not measured.
