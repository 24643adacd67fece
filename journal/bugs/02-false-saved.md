# Bug 02: a call was SAVED although every replica had refused it

Found by model testers.

## How it showed

Two calls overlapped on one router while another host's record had a higher version. After the first call's confirmed `SAVED`, 6 of 6 lookups
returned the old record, and a kill of the host lost 2 of 2 saves. With the fix: 0 of 6 and 0 of 2.

## Cause

`WriteTally` counted a refusal as a confirmation if any live, higher record was proven and the publisher had signed a later version.

## Fix

Only `STORED` counts. The save of a later version of the same signing key ends the earlier calls, with the stored record. A version waits for its
predecessor's first response, so that some version of a steady stream reaches a quorum.

Two hosts could also both be told `SAVED` for one version, because a replica forgot at a restart which record of that version it had replaced. That record
is now kept in its successor's row.

## Test

`SavedResultTest`, and `FloodfillTest.acknowledgesOneRecordPerVersionAcrossARestart`.

## Cost

An overlapping call waits for up to one more round trip. Overlapping calls may report the same version. A row with two records has a new format, which earlier releases take for damage.

## Failed attempts and limits

Matching the proof with the publisher's own stamps was rejected on paper: a response has one proof for all refusals. The first fix completed only
the calls of one `Publisher`, and `StoreOverloadTest` got `BUSY` for 1 of 6; pending stores now belong to the router.

A replica remembers 256 such ties, and none after it has lost its disk.
