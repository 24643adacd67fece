# An independent check of the release

All results are of `c4bfcfe2`, on real processes in private network namespaces, with one run each. A rehearsal ran on `5ce5325f`.

## Scripts of fixed bugs

76 scripts, kept outside the repository, each reproduce a fixed bug. They had last run together on `e02cbef9`, before the changes of the wire protocol, the record format and the schema.
Up to 18 ran at once on 8 cores, and six that depend on CPU time ran afterwards, three at a time. 72 passed unchanged. The other four depend on deliberate changes, and their adapted copies passed:

| Script | Result | Cause | Adapted copy |
|---|---|---|---|
| `leads-records-db-header-corruption` | Fails 1 of 7 cases | Its bit flip made schema version 3 a 1, and makes 4 a 6, which a router [refuses](../docs/configuration.md#disk-faults). | Makes it 1 and 0. |
| `field-read-error-erases-records` | Injects no fault | It fails a read beyond 16 KiB, and with pages of 512 bytes the file is smaller. | Stores larger records. |
| `guards-relay-record-alias`, `guards-roster-download-stall` | Do not compile | The internal `RouterResources` has another parameter. | Passes it. |

Two checks had become unable to fail, which only reading their output and code showed. `history-delegated-version-regression` counted 0 holders before and after a restart, because the sequence field now carries flags.
The header script damaged version rows of 32 bytes, and they now have 52. Corrected, the first counts 8 and 8, and the second passes.

In the rehearsal, on 2 saturated cores, two more failed by time. Pipelined publishes of a private service took 15.0 s for a limit of 10.5, against 7.7 s in the final run, and one router did not start within 10 s.

## Upgrades

Each release was built, and ran 4 founders, a later floodfill and 4 relays, with a service lifetime of 4 minutes. It wrote registered, singly published and withdrawn services. From `153d6e8` on it also wrote delegated and
private services, a removed client, retired keys, a standby and router options, and `e02cbef9` a retirement beyond its retention. The network was then upgraded by the steps of the changelog.

The checks were: every service's record is found unchanged while its host is still stopped, also by a new router; retired keys, removed clients and wider lists are refused, also after the retention;
registrations, options and key files work; no sampled registered service lapses; and every router is healthy. Last, the network was downgraded with `netdb restore`.

| Release | Checks of the upgrade | Seconds after the downgrade until all registered services are found |
|---|---|---|
| `a3fc785` | All pass | 9 |
| `153d6e8` | All pass | 9 |
| `0f8ccf8b` | All pass | 8 |
| `e02cbef9` | All pass | 294 |

A restore discards the floodfills' records. `e02cbef9` therefore answers for no service until the retention of 260 s has passed, and its floodfills were still unhealthy then; the rehearsal had waited only 120 s.
Under `153d6e8` a standby found no record and published its own entry point, which failed one check of the downgrade. The changelog now says that the records are discarded.

## The manual

`./netdb demo` passed on a fresh clone, and the archive's demo outside it. With the installed archive, the examples of the command, services, the HTTP and Java APIs, founding, joining by URL, documents, backups and a gateway's settings worked as written.
The systemd unit and a declared recovery were not run. The manual lacked the examples' prerequisites and the definition of a seat, and showed a service's version in an earlier unit.
