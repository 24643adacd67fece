# Any restart may be a rollback

## Problem

A restarted floodfill counted its disk unless a peer remembered a later write counter. Peers learn that counter every 40 s, and the
peers that remember may be paused or rolled back too. With 24 floodfills, 6 of a key's closest were backed up, killed right after a
save and restored while its other replicas were paused: confirmed stale answers. Random scenario 30112 gave 129 stale answers from
disks that were 39 s old.

## What cannot be had

From inside, that schedule equals a restart of the 6 with their kept disks. There promise 1 demanded an answer, because only 2 of
the closest are faulty. So one of the two had to give way, and promise 1 has a wider exception now: it covers a restart with any
disk while a third of a group is missing. In the other direction, promise 1 forbids waiting for 2 missing replicas. If they hold
the only copies left and no peer proves the rollback, the answer is stale under every rule.

## Options

| A restarted replica counts its disk | Result |
|---|---|
| After a read of ready replicas, or after hearing all, like a lost disk | Never wrong, but one absent replica blocks its keys after a full restart. Not built. |
| After copying from all but 2 of the closest | Keeps promise 1 as it was, and allows the reported schedule. Not built. |
| After copying from all but 2 of each group | Stops the reported schedule. With 5% of the floodfills dropping requests, a full restart leaves 1.1% of the keys unavailable until their next publish, half of them inside promise 1 (calculated). |
| The same, but the closest group suffices when over two thirds of the peers restarted too (chosen) | Promise 1 holds after a full restart. No floodfill ran through that rollback, so it was excused before too. The 0.58% of keys with 3 faulty closest (calculated) still wait. |

The plan was to delete the write counters. With their proof disabled, `RollbackTest.provenRollbackAwaitsTheLastTwoHolders` gets a
wrong answer where the previous code was right: all but 2 replicas return with disks that are 45 s old, and those 2 are paused. So the
counters stay, and only turn a restart into a lost disk. The phase that waited for peers and then trusted the disk is gone.

## What the model found

`ReplicationModelTest` restores a replica to any earlier table, with or without a proof. The first rule counted every replica that was
copied, ready or not.

| Counterexample, with one rollback | Attempt |
|---|---|
| A successor that has not caught up counts as copied, while the holder that it replaces is away. | Count it only if those whom it awaits were copied. |
| The awaited replica is itself such a successor. | Follow the awaited replicas transitively. |
| The holder has returned to the group, so the successor no longer names it. | Name all that are missing from any source. |
| The awaited replica does not know yet that it ever was one, and awaits no one. | Count only **kept** replicas, whose only gap is their restart. That made the first and third attempts unnecessary. |
| A rolled-back replica claims a range that it has left. | Former ranges of earlier processes count as kept, never as ready. |

The price: a replica with a lost disk counts as missing until it has caught up. The search now visits 1.0 million states in 12 table
histories, and finds a stale read without each of its 27 rules. Its clock rules are thin: it calls the production test of a
replica's time, but only assumes that retention counts running time.

A restart opens hundreds of gaps. When they exceeded one message, the coverage claimed no range at all, which would have blocked a full
restart for good. It now merges the gaps and keeps the ranges.

## Cost

`netdb scenario simulate scenarios/cold-start.toml`, one run each. The second build also had the authentication of floodfills by key,
and the first rule above in place of the last.

| | Before | After |
|---|---|---|
| Failed lookups, of about 439,000 | 46,705 | 52,213 |
| Of those, `UNAVAILABLE` | 7 | 837 |
| Violations of promise 1 | 2,741 | 5,958 |
| Failed lookups from 30 s after the restart | 8 | 163 |
| Reconciliation queries per success | 0.08 | 0.13 |
| Busiest floodfill, KB/s | 91 | 112 |

Both runs are dominated by saturated processors, and in neither does a key stay unavailable. The catch-up needs a second session with
each peer, because the first precedes the 3 s for which a lost acknowledgment may still count. A floodfill answers 3 to 5 s after its
start, where it took 1 to 3 s.

## Schedule of announcements and proofs

| When | The floodfill sends `WRITE_COUNT` to | And waits for |
|---|---|---|
| Before it acknowledges a publisher's store | 2 observers. It prefers those that have answered lately, and then those that are no replicas of the key. | The first reply. After 150 ms without one, it sends the token to 2 more observers and acknowledges. |
| At a restart, with a token of zeros | All observers | Every reply, or 1 s. Until then it tells no peer that its disk was kept. |

One announcement serves all stores that wait. After a burst of 4, announcements are 250 ms apart, and the records of one share its commit.
A restarted floodfill raises no counter before its first gap closes, so the routers' records that it acknowledges until then are not announced.

A peer that was restored to before a floodfill's admission does not ask it for its token. It checks the token in a `RECONCILE`, and replies `NOT_READY`. So the floodfill starts further sessions:

| When | With | Range |
|---|---|---|
| The reply to a probe shows that a peer has started since it was last sent its token | That peer | Empty |
| A peer whose token it remembers begins to reply `NOT_READY` | Every peer that does not refuse, and was sent no token in the last second | Empty |
| It finds itself removed | Every peer; silent ones again after 5 s, doubling for 11 minutes | Its last; then empty |

## Rules of disk verification

A floodfill's **observers** are its 16 farthest peers. The reply to `WRITE_COUNT` is the token that the observer remembered of the sender before, or zeros. It follows
the fsync of the new one.

Before it acknowledges a publisher's store, a floodfill sends `WRITE_COUNT` to 2 observers and waits for the first reply. After 150 ms without one, it sends the token to 2 more
and acknowledges, because a save may depend only on its replicas (`CounterAnnouncer`). At a restart it asks all observers with a token of zeros, and tells no peer that its
disk was kept until all have replied or 1 s has passed. It raises no counter before its first gap closes, so the routers' records that it acknowledges until then are not announced.

A disk with no record and no counter is lost, unless this is a founder's first start: whatever creates a router key also writes a
[marker](../docs/configuration.md#the-data-directory), which lasts until the router first has a table. So a new network starts with a minority of its founders
absent, and floodfills that were erased together are not taken for one.

At that first start a founder answers once it has heard a majority of its peers. An authentic token later than the disk's counter
proves a lost disk, whenever it arrives and whoever sends it. So that no proof is overwritten, a `RECONCILE` has zeros for the sender's token until it has had the peer's tokens since its start.

A peer that was restored to before a floodfill's admission does not ask it for its token. So the floodfill sends a `RECONCILE` to restarted peers unasked (`ProofSender`), and such a
peer checks the token in it before it replies `NOT_READY`.

A proven floodfill may have been the source of a peer that was proven earlier. So the tokens come with a `u8` **loss count**, which a proof raises. A peer that sees it change discards that floodfill's
earlier coverage. If it has caught up after losing its disk within the longest retention, and its other ready sources were no read, it opens those gaps again and raises its own count.
That does not apply if the loss comes with a shorter time since the restart than the catch-up saw, because it then concerns a later process (`LossSources`).

A restored backup goes unproven if no reachable peer remembers a later counter, and `state.db` has none either. That takes the restore, the absence or
the loss of the observers that were told. All other peers learn the counter within 40 s. The rollback then gives a stale answer only if the replicas that still hold the version are all unreachable
during the catch-up, and either the network has restarted and they are fewer than a third of the closest group, or they are fewer
than a third of each group and a ready replica lacks the version.
