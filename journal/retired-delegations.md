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

## What a stolen key allows

| Stolen | The thief can | Recovery |
|---|---|---|
| A [delegated key](../docs/services.md#keep-the-master-key-offline), or its host | Replace, withdraw and read the service's records, and learn its address and its clients' public keys. Also after its retirement, count the clients, and test whether a public key that it knows is listed. | Publish with a newer delegation, which supersedes any version, or withdraw with the master key, which retires the key whether it was used or not. |
| As many as the threshold | Stop all calls. Remove 5% of the floodfills with each document, or declare a recovery in which only its own survive, and so control the table. Choose the seeds and the next keys. Not forge or read a record. | Replace the keys before the thief does. Otherwise restart all routers with a network file that has new keys and no document; its own parameters then [apply again](../docs/protocol/settings.md). |
| Operator keys that have been replaced | Mislead a router that has not seen their replacement, if it gets the thief's document first: from a web server, or from a hostile seed or voter. | Hand out exported files, which include the replacement. |

A client that has seen the newer delegation or the withdrawal refuses the retired key for good. Floodfills keep the signed record as a
[retirement](../docs/protocol/directory.md#retirements), and hand it to each day's replicas without the owner. So the key's publishes stay `REJECTED`, and new clients
get `NOT_FOUND`, also if fewer than a third of the replicas serve its record.

The stolen key works again for new clients, until it expires or the owner publishes, if the replicas lack the retirement:

| Cause | When |
|---|---|
| Newer retirements evict it | A replica holds 10,000, and the service's last record is over 30 days old. A delegation with the default validity has expired by then. |
| Older ones keep it out | A replica holds 10,000 that are under 30 days old, and were published earlier. Anyone can create them in advance, and a hostile floodfill can backdate them. |
| It is lost | All its holders lose their disks or leave, before one has handed it on. |

A running host or [standby](../docs/services.md#standby-hosts) with the newer delegation keeps the stolen key out in all these cases.

## Rules of retirements

A retired key can sign until its delegation expires, and no later record says when that is. So floodfills keep each service's **retirement** beyond the retention: its last record
if that has a generation or the [retained flag](../docs/protocol/records.md#record), and a claim of a higher generation. A replica copies the first header of each generation when it stores it, and any such record that expires unrenewed.

| Once the retirement has expired, and | The replica |
|---|---|
| A lookup finds no record, or one that it supersedes | Answers with the retirement. The reader gets `NOT_FOUND`, and a host continues above its version. |
| A claim or a record has a lower generation | Replies `ROLLED_BACK`, with the retirement attached |

Each holder offers a retirement to the replicas of the current and the next epoch, with `RETIREMENT` and delivery 1. A replica replies `STORED` if it has that stamp or a higher one on disk,
and otherwise `NOT_READY`, after which it gets the record with delivery 2. It replies `REJECTED` if it is no replica or the record is invalid, and `BUSY` if it cannot keep it.
A holder repeats its offers (`RetirementServer`), and deletes its copy only once it is no replica in those epochs and their confirmations make a save.

A floodfill keeps 10,000 retirements, or fewer with a small heap, apart from its records. When full, it evicts the oldest if that was published over 30 days ago, and else the newest.
A catch-up copies those under whose routing key the peer holds no record.
