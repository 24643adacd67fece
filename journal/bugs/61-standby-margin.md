# Bug 61: a standby took over too late from short-lived entry points

Found by a model tester.

## How it showed

With entry points of 90 s and a clock 15 s behind, the takeover came 9.5 s after the expiry. With the fix: 28.5 s before it.

## Cause

The margin was a fraction of the entry points' life.

## Fix

It is that fraction of the network's lifetime, and at most half of the entry points' life.

## Test

`StandbyTakeoverTest.standbyKeepsItsMarginBeforeAnEarlyExpiryOfTheEntryPoints`. `StandbyTest` had asserted the short margin, and now asserts the documented one.

## Cost

A primary must renew short-lived entry points earlier, or its standby takes over.
