# Bug 05: an ended registration signed again

Found by a model tester.

## How it showed

A host was cut off during a renewal, and unregistered. On its return it undid 6 of 6 withdrawals and 8 of 12 updates. With the fix: none.

## Cause

`Publisher.close` failed only the calls that awaited a lookup. A signed one continued, and signed above whatever it was shown.

## Fix

Ending a publication, and a standby's yielding, cancel its publishes and their stores.

## Test

`ObsoleteCallTest`.

## Cost

A publish in progress ends `UNAVAILABLE` when its publication is closed. A version that has reached a replica may still take effect.
