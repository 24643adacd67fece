# Bug 106: Deleting `identity.key` discards the stored restrictions, and a private service becomes public

Found by a model tester, on unchanged router processes of 0f8ccf8b.

## Promise

No publish drops a service's list without `--widen-readers`, and the restriction in `state.db` outlasts a withdrawal and restarts (`docs/services.md`).
`docs/operations.md` advises deleting `identity.key` in a copied directory, and `docs/configuration.md` names only the identity and a floodfill's age as the losses.

## Steps

1. Found a network of 4 floodfills and 2 relays with the default settings.
2. Register a service with one authorized client, and run `service withdraw`.
3. Stop the host, delete only its `identity.key`, and start it.
4. Publish the service without a list and without `--widen-readers`.

## Result

In 3 of 3 runs the publish was `SAVED`, and a reader without a client key got `FOUND`. The host was healthy.

Control: after a restart with the same identity, the publish was `REJECTED`.

## Cause

`RestrictionMemory` indexes its rows with a key that it derives from the router's seed, so a new identity finds none of them. `ClientFactory` derives the
keys of the version memory in the same way, so a new identity also forgets every version and retired delegation that its clients have seen; that was not run.
The tester of bug 30 had predicted both from reading.

## Test

`IdentityReplacementTest`, and `ReaderGuardTest.rowWithoutTheStoredIndexKeyOutlastsTheIdentityAfterOneStart`.

## Fix

The key of the indexes is stored with the first restriction, and at the first start with existing ones. A new identity still gets new client identities, with an empty
memory of versions; keeping those would need the router's seed in `state.db`.

## Cost

One row. `state.db` and a restricted service's address now show, without `identity.key`, that the router has hosted it.
