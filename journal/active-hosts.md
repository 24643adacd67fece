# Several active hosts of one service

## Problem

Three routers registered one key, each with its own entry point. All three listed `SAVED`, and every lookup returned only the last one's. The manual said to use at most one primary.

## Rule T13

A primary's record carries the live entry points of every other labelled host in the newest record that it has signed or was shown. It carries none if another key signed that record, or if
it adds a reader to it. No carried entry point outlasts the record in which its own host gave it. A single publish and a withdrawal replace all hosts, and a standby carries only what its own record does.
A standby's entry points are carried only by a host that has none ([bug 950](bugs/950-drained-primary-hides-standby.md)).

No replica and no lookup changes. A [claim](claimed-terms.md) shows every earlier save and fences every later one of a lower term, so each record descends from all saved ones below it. A holder that is
deposed sends only entry points of its own last record, which keeps T6.

## Options

| Option | Result |
|---|---|
| A record for each host | A lookup needs a list of hosts and a second round trip, or a quorum for each host. Rejected on paper. |
| Replicas keep a set of signed records for a key | No host deposes another. But R2, R5, catch-up and attestations all compare one version, and each answer grows by a signature and a list of clients for each host. Rejected on paper. |
| Look up, merge and store, without a claim | The model without the fence loses a saved host after 6 steps. |
| **Claim, merge and store** | Chosen. A renewal takes two round trips while other hosts are listed, and one again once they have expired. |
| A separate role for active hosts | Three default registrations would still hide each other. Rejected. The price: a service that moves lists its old host until that expires, unless it publishes no entry points first. |
| A hosted withdrawal removes only its own host | `SAVED` would no longer mean `NOT_FOUND`, and a master key's withdrawal would retire nothing. Rejected: an empty list of entry points already does it. |
| Carry other hosts' entry points into a widening | It discloses them to clients that their host has not listed. The model finds that in 4 steps. |

### Which entry points are a host's own

| Option | Result |
|---|---|
| It remembers what it has published | After a lost disk, or an application's restart with new tunnels, it would carry its own dead entry points. |
| A label in an extension field | Every record grows, which changes cell sizes, and a stored registration of 4,110 bytes no longer fits. |
| **The signer's label in the salt,** and a field only for further hosts | No byte for one host, and 3 + 5 for each further one. The salt keeps 80 random bits. A salt of an earlier release passes as a label once in 65,536, and its entry points are then carried until they expire. |

A label is derived from the router's identity and the service, and masked anew in each record, so that readers cannot follow a host (R12).

Past 16 entry points or 4,110 bytes, each host gets one in turn. Rejecting the newcomer instead would let a dead host block a move or a removal of a client for a lifetime.

## Hosts that publish at once

Each claim deposes a host between its grant and its store. With random delays that is unslotted ALOHA, which collapses under load ([bug 62](bugs/62-concurrent-publish-livelock.md)). In slots of the
service's clock, competitors claim together, and the highest has the rest of the slot for its store.

Seconds until all hosts are saved, and in brackets the first calls that failed. `ActiveHostsTest`, links of 20 to 200 ms, random salts 1 to 3; these runs also chose the design.

| After the second conflict | 3 hosts | 8 hosts | 16 hosts |
|---|---|---|---|
| A random delay of up to 0.5 s for each conflict, as before | 3.5, 3.4, 5.4 (0) | 24, 15, 19 (7, 2, 4) | 86, 117, 84 (14, 16, 14) |
| Slots of 2 s | 3.6, 3.3, 6.3 (0) | 18, 14, 14 (5, 4, 3) | 38, 39, 40 (12, 12, 12) |
| Slots of the tunnel's round trip and 0.4 s | 3.6, 2.8, 4.5 (0) | 12, 11, 12 (2, 1, 1) | 22, 25, 30 (9, 10, 9) |
| **Slots of the last claim's duration, with random skips** | 3.6, 3.3, 4.5 (0) | 16, 12, 12 (2, 2, 1) | 24, 38, 25 (10, 12, 9) |

With the salts 4 to 6, the last row took 3.5 to 6.3 s, 12 s and 26 to 36 s. The third row was my choice until three cases of `ConcurrentRemovalTest` failed. Its replicas are slow and its tunnels are not, so the slot was too short, and two hosts deposed each other in lockstep.

## Checks

| Search of `TermModelTest` | States | Without the rule |
|---|---|---|
| 3 hosts on 3 replicas | 766,192 | `HIDDEN_HOST`, also without the fence |
| Removals, widenings and withdrawals | 87,312 | `DISCLOSED_PLAINTEXT` |
| Delegations | 75,742 | `ENTRY_POINT_OF_ANOTHER_KEY` |
| Expiry, a standby and a restored host | 483,076 | |
| 3,000 random histories of full groups, with liars, a rotation and a table change | 844,301 | |

`HostingModelTest` checks the product: each lookup lists every primary whose saved entry point is live, and each carried entry point is of the same key, for no further reader and no longer.

Three real processes with a lifetime of 70 s registered one key. All 28 lookups in the next 140 s returned all three entry points.

### An independent check

12 real processes with a lifetime of 40 s, one run, with a lookup every second.

| Case | Lookups returned |
|---|---|
| One of three hosts removes a client, and the others keep the old list | Nothing for that client in 80 s. The other hosts' entry points expired. |
| That removal races with two updates, 6 times | Nothing for that client after the save. |
| A third host widens to everyone, and then to a further client | No entry point of the two private hosts for those readers |
| A new delegation, while a host keeps the retired one | Only the new key's entry points for 80 s |
| One of three hosts withdraws | `NOT_FOUND`, and then only the other two |
| Two hosts are killed, and one restarts | The dead one's until its record's expiry, and the other's throughout |
| 10 hosts register at once | All after 6 s, and in every lookup of the next 100 s |

After an upgrade from `604155f5`, a host's update did not carry its own earlier entry points.

## What remains

- An update that another host's removal overtakes reports `REJECTED`, but its entry points may be carried for the remaining clients: its store had reached a replica.
- A host that a single publish, a withdrawal, a widening or a full record has hidden returns only with its next publish, after up to 10 minutes. It reports `SUPERSEDED` then, and the host that hid it reports nothing.
- A repair after the loss of a key's replicas may lose a host likewise. That is not modeled.
- Two hosts that give the same entry point share one copy. If its last signer drops it, the other's returns with its next publish.
