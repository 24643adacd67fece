# Bug 62: hosts superseded each other until their calls failed (partly fixed)

With [claimed terms](../claimed-terms.md#known-bugs), its tests pass. A call that is deposed three times behind a round trip of 0.8 s still runs out of time. Hosts now retry [in slots](../active-hosts.md#hosts-that-publish-at-once). With 16 hosts that register at once, about 10 first calls fail, since each host needs a slot of 1 to 2 s:
`ActiveHostsTest.hostsThatRegisterAtOnceAreSavedByTheirFirstCalls` is expected to fail. The rest of this page describes the versions that they replaced.

Found by a model tester.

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

A registration signs again once, which ends a standby's concurrent takeover, and then keeps its save like a single call. With three primaries of a public service and two crashed witnesses,
8 of 48 simulated publishes failed before that rule, and none with it.

It did not help private services. Their versions are ahead of the clock, so hosts that signed above the same record tied again each time, and no tie is a save. A further signature now skips 0 to 7 versions at random, which
took the failures from 13 of 48 to 4. A wider range would let a renewal pass a change of readers. `CompetingPrimariesTest` has these cases, and `primariesOfAPrivateServiceSaveEveryPublish` is expected to fail.
