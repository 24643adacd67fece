# Bug 60: a publication never retried a local BUSY

Found by a model tester.

## How it showed

At the limit of recent services, `publish --keep-alive` ran for 90 s with `NOT_FOUND`. With the fix the record is found.

## Cause

`ServicePublisher.keepAlive` reported the conflict and scheduled nothing.

## Fix

It retries after the stated delay, until it is closed, updated or withdrawn.

## Test

`PublisherTableTest.publicationThatMeetsTheLimitOfRecentServicesStartsLater`.

## Cost

None known.
