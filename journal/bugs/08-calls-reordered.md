# Bug 08: a withdrawal was signed after the registration that followed it

Found by a model tester.

## How it showed

While a restarted host awaited its clock, the earlier withdrawal replaced 5 of 16 saved registrations. With the fix: 0 of 16.

## Cause

Each registration had its own publisher, and so its own queue.

## Fix

`PublisherTable` keeps a publisher until its calls have ended, and reuses it. A call with another key stops their signing when it signs, and
continues above their versions (`EarlierCalls`).

## Test

`PublisherTableTest`.

## Cost

An earlier call with another key may end `UNAVAILABLE`.

## Failed attempts and limits

The first fix stopped the earlier calls when the later one began, which kept bug 94.
