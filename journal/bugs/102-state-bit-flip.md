# Bug 102: One flipped bit in `state.db` loses a service, signs a wrong gateway or denies a live record

Found by a model tester, on unchanged router processes of 0f8ccf8b.

## Promise

A lookup returns the saved record (`docs/guarantees.md`), and a router that has lost a registration is unhealthy (`docs/configuration.md`).

## Steps

1. Found a network of 4 floodfills and 4 relays, with `service_lifetime = "30s"` and `max_clock_skew = "5s"`.
2. Register a service on each of three relays, and look one of them up on the fourth.
3. Stop a relay, flip one bit of its `state.db` as in the table, and start it. Look the service up 40 s later.

## Result

| Flipped bit | Result |
|---|---|
| In a registration's seed, in the primary key's index | The host publishes another address and lists it as `SAVED`. The service is `NOT_FOUND`, confirmed. |
| In a registration's gateway | The host signs the wrong gateway, and readers get it, confirmed. |
| Bit 32 of the version that the reader remembers | That reader gets `NOT_FOUND`, confirmed, while another finds the record. |

The damaged router was healthy each time. All three cases showed in 2 of 2 runs. By the code the first two last until the service is registered again, and the
third for 68 minutes after each start. A flip in the table's copy of the seed, or in bit 48 of the version, changed no result.

Control: after the same restarts without a flip, all three lookups were correct.

## Cause

From reading: SQLite has no checksums, and `RegistrationStore` and `VersionMemory` add none. Any 32 bytes are a valid seed, and a version row is masked with a
keystream but not authenticated. Key files have a checksum against this fault, which is dropped when the key is stored. The stored readers, restrictions
and router options have no checksum either, and were not tried.

## Fix

Schema version 2 adds a CRC-32C of each row's namespace, table name, key and value. At each start `RowChecksums` verifies `state.db` through
both the table and its index, and rebuilds it from the intact copies. So a damaged key is repaired. A row with a damaged value is deleted and
logged; a registration or a restriction first raises `services.lost`, and the router's options return from `options.changes`.

A reader that loses a version row forgets that version, as if it had lost `state.db`. Damage from before the upgrade gets a valid checksum.
The checksums of `records.db` are not verified.

## Tests

`StateCorruptionTest` and `RowChecksumsTest`. `ReleaseUpgradeTest` migrates the databases of release 0.1.0.

## Cost

About 5 bytes per row, and three more scans of `state.db` at each start. Earlier releases refuse both databases until the column is dropped
and `user_version` is 1 again.
