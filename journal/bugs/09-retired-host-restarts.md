# Bug 09: a retired host published again after a restart

Found by a model tester.

## How it showed

A retention after the master key's withdrawal, the restarted host revived 3 of 3 services. With the fix: 0 of 3.

## Cause

The retirement was in the version memory of the host's lookups, but no publish read it. One that a replica showed was not stored.

## Fix

Each signature of a host checks that memory, and a shown retirement is stored in it.

## Test

`ObsoleteCallTest.hostRemembersItsRetirementAfterTheNetworkHasDeletedIt`.

## Cost

One write per retirement.
