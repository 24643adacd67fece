# Bug 36: a conditional version readmitted a removed client

Found by a model tester.

## How it showed

After a standby reconnected, the removed client read 10 of 12 services. With the fix: 0 of 12.

## Cause

The margin of 32 versions depended on the publisher's own last list, not on the newest record. Unsaved signatures also extended the conditional
range, and that range outlasted a lapse, after which versions can fall.

## Fix

A restricted record has the margin unless the newest known record is the publisher's own, with the same list (`SigningHistory`). The conditional
range starts at a read or saved version, or at the clock's version at a lookup, and ends with that record's life.

## Test

`ConditionalVersionTest`.

## Cost

33 versions per change of host of a private service. After a lapse, a host needs a lookup.

## Failed attempts and limits

Ending the range by the wall time failed `NetworkSuspendTest`. It now ends by the time before a shared jump.
