# Bug 62: hosts superseded each other until their calls failed

Found by the model tester "history".

## How it showed

With 2 witnesses down, 16 of 30 concurrent publishes of three hosts failed. With the fix: 0 of 30, the slowest in 3.7 s.

## Cause

A saved store that awaited a second tunnel discarded its save when it was shown a later record.

## Fix

In part: a single publish of a public record keeps its save.

## Test

`ConcurrentCallsTest`, in which the restricted case is expected to fail.

## Cost

None known.

## Failed attempts and limits

Withdrawals, restricted records and registrations still sign again: a concurrent call must not override a removal or a primary that reports `SAVED`.
