# Bug 165: A router is healthy while its disk stalls in the purge after a withdrawal

Found by a model tester, on unchanged router processes.

## Promise

`/health` is 200 only while lookups work, and fails for a database that cannot be written (`docs/http-api.md`, `docs/operations.md`).

## Steps

1. Register a service, and delay each fsync of the host's `state.db`, but not of `state.db-wal`, by 120 s.
2. Withdraw the service, and look another one up on that host.

## Result

For 40 s, 4 of 4 lookups are `UNAVAILABLE`, and `/health` is 200 after each. This showed in 3 of 3 runs, and on 0f8ccf8b. It is a variant of bug 53.

Control: a stall in the commit before the purge makes the host unhealthy.

## Cause

`GroupCommitWriter.completeBatch` clears `currentBatch` before `executePurge`, so the `VACUUM` and the checkpoint are not timed, although all writes wait for them.

## Test

`StallDetectionTest.stalledPurgeIsReported` and `CommitBoundaryTest.stalledPurgeCountsAsAStall`.

## Fix

A purge is timed like a commit. With the same fault, the host is unhealthy.

## Cost

A purge of over 5 s makes the router unhealthy.
