# Bug 161: A flipped bit in the index of `state.db` revives a withdrawn service or makes a private one public

Found by a model tester, on unchanged router processes.

## Promise

A damaged row of `state.db` is repaired or reported, a withdrawal erases the key, and a restriction outlasts restarts (`docs/configuration.md`, `docs/services.md`).

## Steps

1. On one host, register a service. On another, register a private service and withdraw it.
2. Stop both. In the first one's index entry of the registration, flip bit 0 of the key's serial type. In the second one's index entry of the
   restriction, flip bit 0 of the table name's serial type. Start both.
3. Wait until the replicas have deleted the withdrawal, which carries the restriction. Withdraw the first service, and restart its host.
   Publish the second without a list and without `--widen-readers`.

## Result

The withdrawal is `SAVED`, but the restarted host publishes the service again. The publish is `SAVED`, and a reader without a client key gets
`FOUND`. Both hosts are healthy and log no damage. This showed in 3 of 3 runs, and on 0f8ccf8b. It is a variant of bug 102.

Control: without the flips, both services are `NOT_FOUND`.

In a sweep over the storage classes, 29 of 33,584 single flips in a `state.db` of 12 KiB changed, hid or made undeletable a registration or a restriction
without a report. Two of them changed a restriction's value.

## Cause

`RowChecksums` verifies the bytes of the rows that a scan returns. A change between `TEXT` and `BLOB` keeps those bytes, but the row no longer
matches `table_name = ?` or `key = ?`, so it is not loaded or not deleted. A lower cell count hides rows from the scan. Nothing compares the two
copies' row counts, and `state.db` gets no `integrity_check`. A row whose checksum reads as `NULL` counts as intact.

## Test

`IndexCorruptionTest`, which also flips the index's cell count.

## Fix

`RowChecksums` also verifies each column's type, and the steps above pass. The same sweep then left 2 unreported flips: one changed a
restriction's value, and one made a registration undeletable. A cleared bit of an index leaf's cell count still left a healthy host with 99 of 100 registrations.
So the table is also rebuilt whenever `integrity_check` fails, and that case passes.

A flip in a row's header could still turn its checksum into `NULL`, which counted as a row of schema version 1. The migration now marks such rows with the text
`missing`, and `NULL` is damage. `RowBitFlipTest` sets such a checksum directly. It also flips every bit of one row's cells in the table and the index, but no flip of that
row yields `NULL`, so that sweep passes without this change too.

## Cost

Each start reads `state.db` once more.
