# Bug 101: Records of a previous network block catch-up

Found by a model tester, on unchanged router processes of 0f8ccf8b.

## Promise

A deleted `records.db` is caught up (`docs/configuration.md`), in 3 to 5 s (`docs/operations.md`).

## Steps

1. Found a network of 4 floodfills and 2 relays with the default settings. Publish and withdraw a service, and stop all routers.
2. Run `create-network` again with the same founders, which gives another `network_id`.
3. `join` refuses the new file with "replace that file, or use another data directory". Replace every `network.toml`, and start all routers.
4. Once all are healthy, stop one floodfill, delete its `records.db` and start it.

## Result

In 3 of 3 runs the floodfill still reported "catching up with the other replicas" after 60 s, with all others running and healthy. By the code this lasts
for the retention of a router record, 68 minutes from the others' latest start.

No disk needs to be lost: in one run the second network had a fifth founder, which had not caught up 90 s after a plain restart.

Control: with the first network file, the floodfill caught up in 4 s.

## Cause

From reading: nothing binds the databases to a `network_id`, so `RecordStore.loadRecord` loads the previous network's records and lists them to peers.
`Reconciler` skips a copied record only for `FUTURE_DATED` and `LIFETIME_TOO_LONG`; `WRONG_NETWORK` fails the whole session. Bug 13 fails sessions in
the same way, but these rows are intact and correctly signed, so a checksum does not find them.

`state.db` is carried over too. A reader that had seen a record in the previous network got `UNAVAILABLE` for it, "the replicas hold an older version than
this client has seen", in 4 of 4 lookups.

## Test

`ReplacedNetworkFileTest.recordsOfThePreviousNetworkDoNotBlockCatchUp`.

## Fix

`Reconciler` ignores a record of another network, and goes on with the session. Skipping its key, as for a future-dated record, would leave the key's
region in its gap and the floodfill unhealthy. That is not needed: routing keys derive from the `network_id`, so no reader of this network asks for that key.
A liar gains nothing, since it could as well send no record.

Deleting such rows at the start was rejected without a trial: one start with the wrong network file would erase acknowledged records. They are deleted
after their retention, like any other.

The reader's version memory is unchanged. It gives `UNAVAILABLE` in place of `NOT_FOUND` until the record that it saw has expired or is published again.

## Cost

None remains: since the fix of [bug 78](78-changed-rotation.md), `RecordLoader` does not index such a record, so no peer is offered it.
