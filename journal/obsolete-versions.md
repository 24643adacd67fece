# Obsolete versions at replicas and proxies

## Problem

A delegated version is higher than every version that the master key takes from its clock. Once its retention has ended it is **obsolete**, and the master key may
continue below it (R2). Readers and reconciliation knew that. A review found that stores, floods and proxies compared stamps alone. `ObsoleteVersionTest` has each case.

| Case | Result before | Change |
|---|---|---|
| A proxy holds the obsolete version | It asked replicas only for higher ones, so no client could count its attestations. It keeps a key until 128 others displace it. With all proxies in that state, lookups ended `BUSY`. | It asks for any record, prefers a retained one, and delivers only attestations that its record backs. |
| A client's route holds it | The proxy left the lower record out. The lookup took 3 answers instead of 1. | The client does not name an obsolete record as known. |
| Two publishes overlap, and the replicas show it to the earlier one | **`SAVED`, while none of the 8 closest held a live record.** Any higher version counted as the publisher's next one. | The highest version shown must be live. |
| A store meets it | The replica shows it, and the publisher continues above it. The record is saved and found. | None. |
| A flood meets it | Reconciliation replaces it within a period of 40 s, as promise 3 requires. | None. |

## Why a store does not replace it

The expected fix was to let `RecordStore.isMissing` accept a lower version. The tests show that no call fails without that. It would also let a publisher and
replicas that share a wrong clock delete a live record with one store, whereas continuing above the version needs no clock (S1).

## Limit

A response carries few attachments, so one proof stands for all replicas that claim a higher version. If it shows only the publisher's next version, replicas that
hold an expired higher one count too, until an attempt shows theirs.
