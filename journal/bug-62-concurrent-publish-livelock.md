# Bug 62: hosts superseded each other until their calls failed

Found by the model tester "history".

## How it showed

With 2 witnesses down, 16 of 30 concurrent publishes of three hosts failed. With the fix: 0 of 30, the slowest in 3.7 s.

## Cause

A saved store that awaited a second tunnel discarded its save when it was shown a later record.

## Fix

A single call keeps its save if the later record cannot undo it: any record after a public one, a record with exactly the same readers after a restricted one, and a
withdrawal after a withdrawal.

## Test

`ConcurrentCallsTest`.

## Cost

None known.

## Failed attempts and limits

A registration still signs again, since a primary that reports `SAVED` must not leave another host's record live until its next renewal. Several primaries of one
service are unsupported, and can still fail each other's publishes; each retries after a random delay.
