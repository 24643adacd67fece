# A client remembers a delegation without a time limit

## Problem

Clients and replicas forgot a version after one retention, because every older version has expired by then. That is false for
delegations: a retired key can sign a new record with a lower version until its delegation expires. Once the hosts had stopped, a client that
had seen the newer delegation accepted the stolen older key's record. Both cases of `RetiredKeyMemoryTest` fail on commit 153d6e8.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Remember until the newer delegation expires | The older one may last longer, and no record says so. |
| Limit the validity of delegations | Existing key files could become invalid. |
| Never forget a version | A service that returns to its master key, or a host without state, signs lower versions. Its clients would refuse those for ever. The disk would also keep a hash of every key ever read. |
| Refuse new services when the memory is full | Entries never expire, so the router would never recover. |
| **A second entry with the lowest version of the newest delegation** | Chosen. It refuses only delegated records, costs one write per delegation, and is evicted only beyond 200,000 entries. |

The entry is a row of another length in the same table, so stored databases need no migration. After a restart the order of eviction is that of loading.

## What remained

[Bug 43](bugs/43-retired-key-works-again.md) has since changed this. Replicas still forgot, since anyone can create delegations and would otherwise fill their stores for ever. With the default parameters, in the simulator,
a stolen key that retried every 5 s was `SAVED` again 804 s after the newer key's last publish: the retention of 780 s, and the sweep of every 30 s.
Clients that have never seen the newer delegation then accept its records. By calculation, a rotation can make that 720 s, because the newer record is stored only
for the epochs within its lifetime and the skew.
