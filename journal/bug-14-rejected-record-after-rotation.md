# Bug 14: a REJECTED record became live at the next rotation

Found by the model tester "services".

## How it showed

3 of 3 withdrawn services returned a retired key's refused record. With the fix: 0 of 3.

## Cause

A publish without a lookup was stored in all epochs at once, and the next epoch lacked the withdrawal.

## Fix

A widening looks up first. Without a lookup, later epochs get the record only once the current one has accepted it.

## Test

`RefusedPublishTest`.

## Cost

Near a rotation, such a publish takes one more round trip, and does not reach the next epoch while the current one fails.

## Failed attempts and limits

A key that is retired between a successful lookup and the store can still reach the next epoch.
