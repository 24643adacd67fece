# Bug 74: a delayed withdrawal retired a later delegation

Found by a model tester.

## How it showed

A withdrawal timed out on a router that was cut off. On its return it retired 3 of 3 delegations that were issued since. With the fix: 0 of 3.

## Cause

Each signature of the withdrawal used the current time, and exceeded every delegation that it had been shown.

## Fix

It uses the time of its call. Shown a delegation that was both issued and used after that, it ends `UNAVAILABLE`.

## Test

`ObsoleteCallTest`.

## Cost

If the master key's clock is ahead, a withdrawal within about 2 s of that delegation's publish may have to be repeated.
