# Fuzzing the parsers and a running network

The targets are in the test package `fuzz` of `netdb-cli`, the only module that sees every parser. `FuzzTargetTest` runs
them with fixed seeds in `mvn verify`, and `.ci/suites/fuzz SECONDS` runs them under Jazzer. Without `SECONDS`,
as in CI, Jazzer has a fixed seed too ([why](intermittent-tests.md)).

| Target | Input |
|---|---|
| `binary` | Bytes for one of 51 static decoders: datagrams, payloads, records, stored values and histories. |
| `text` | Text for one of 14 parsers: addresses, HTTP bodies, and key, router, network and scenario files. |
| `datagrams` | Edited copies of the datagrams of all routers, and raw bytes. |
| `plaintexts` | Edits of whatever one floodfill encrypts: queries, replies, attachments, hop instructions, frames and bodies. |
| `extensions` | Arbitrary extension fields and request types from one floodfill. |
| `requests` | Authentic requests of every type, with raw or edited payloads. |
| `storage` | Edits of the rows that a restarting floodfill loads. |

The last four build a new simulated network of 11 routers for each input. That allows only about 25 inputs a second, but
every failure is reproducible, and one input edits many messages. No exception may escape, and afterwards every router
must find a new record. The table of parsers uses reflection; the alternative was to make them public.

## Runs

Jazzer 0.30.0 on JDK 17, one process per target on a shared machine, with `JAZZER_KEEP_GOING=30`. Edges include the
harness and the simulator. Jazzer's line report showed 0 for classes that every input runs, so it is not used.

| Target | Before or after the fixes | Seconds | Executions | Edges | Failures with distinct stacks |
|---|---|---|---|---|---|
| `binary` | before | 601 | 72,551,728 | 730 | 0 |
| `text` | before | 601 | 2,653,449 | 764 | 6 |
| `text` | after | 301 | 1,617,426 | 749 | 0 |
| `requests` | before | 601 | 15,035 | 6,734 | 0 |
| `plaintexts` | before | 601 | 13,919 | 7,285 | 7 |
| `plaintexts` | after | 301 | 5,771 | 7,376 | 0 |
| `datagrams` | after | 601 | 14,580 | 7,040 | 0 |
| `storage` | after | 601 | 16,401 | 6,677 | 0 |

## Findings

| Target | Finding | Fix | Test |
|---|---|---|---|
| `storage` | A truncated row of `VERSIONS` threw out of the router. | The row is deleted at the start. | `VersionMemoryTest` |
| `storage` | A stored time with trailing bytes was accepted, and counted as a backward step. | The row is ignored. A well-formed one [still counts](replaced-tests.md#an-edited-verified-time). | `StoredTimeTest` |
| `text` | The TOML library throws `NullPointerException` or `AssertionError` on some invalid tables. | `TomlFile` reports invalid TOML. | `TomlFileTest` |
| `datagrams` | The testbed's `HostileRelay` threw on malformed datagrams. One router was left without relays. | It passes them on. | `FuzzTargetTest` |
| `plaintexts` | The harness itself sent oversized datagrams. | It truncates them. | None |

`MalformedMessageException` has no stack trace, so Jazzer treats all its escapes as one finding, and the first hides the
others. The first runs of `datagrams` and `storage` were therefore discarded and repeated after the fixes.

## Not covered

- The workload has no hot key and removes no floodfill. The decoders of proxy answers and votes are fuzzed, but their
  state machines only incidentally.
- Edits are not signed again, so validly signed records and announcements with extreme fields reach only their decoders.
- The networks use the stand-in cryptography and no bandwidth limit.
- The testbed's partial reports, frame logs, Sybil files and external fault files have no target, nor have HTTP paths and headers.
