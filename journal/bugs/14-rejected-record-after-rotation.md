# Bug 14: a REJECTED record became live at the next rotation

Found by a model tester.

## How it showed

3 of 3 withdrawn services returned a retired key's refused record. With the fix: 0 of 3.

## Cause

A publish without a lookup was stored in all epochs at once, and the next epoch lacked the withdrawal.

## Fix

A widening looks up first. Without a lookup, later epochs get the record only once the current one has accepted it. After a lookup, the same holds for an epoch
that a concurrent record may not reach, since a key can be retired, or a client removed, between the lookup and the store.

## Test

`RefusedPublishTest`.

## Cost

Near a rotation, such a publish takes one more round trip, and does not reach the next epoch while the current one fails. After a lookup, that is so for 139 s per rotation.

## Failed attempts and limits

Deferring every later epoch was rejected on paper: on a slow path two stores in a row would time out for longer than a lifetime.
