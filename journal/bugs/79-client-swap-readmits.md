# Bug 79: the swap of a client had no margin

Found by a model tester.

## How it showed

After a swap with `widen_readers`, a returning standby let the removed client read 6 of 6 services. With the fix: 0 of 6.

## Cause

A widening made no lookup, so its margin started from the clock and not from the live version.

## Fix

It tries a lookup. Without one, a restricted record is saved twice, the second time with the margin.

## Test

`ConditionalVersionTest.swapOfAClientIsNotSuperseded`.

## Cost

One round trip per widening, or 3 s and a second store if lookups fail. Of two such calls that overlap, the first may be `UNAVAILABLE`.
