# Catch-up is decided per key

## Problem

R7 says that a floodfill "reconciles its key ranges, absent keys included" by a quorum read. Under XOR distance a
floodfill's keys are not an interval, and they fall into many pieces with different groups, more so next to a Sybil cluster.

## Options

| Option | Verdict |
|---|---|
| Enumerate the pieces and run a quorum read on each | Each peer would be asked once per piece. Not built. |
| Read through: answer a query by first asking the other replicas | Multiplies the load on a floodfill that has just returned. Not built. |
| Reconcile with every peer, and be ready when "enough" have answered | This is "whoever is reachable", which the model shows to be stale. |
| Reconcile with every peer once, and test at each query whether the finished peers are a read quorum of that key | Chosen. One session per peer, and exact for absent keys. |

The peer must list the right keys even if its table differs, as it does just after a removal. So the requester sends its
range. A range turned out to have a small exact form: the number of floodfills that branch off at each bit of our position.
Our rank for a key is the sum of these counts over the bits where the key differs. `FloodfillTableTest` checks that against
brute force.

A log cursor per peer ("changes since n") was the simpler alternative to digests, but it sends every stamp to every peer:
13.3 x 12.3 x 32 B = 5.2 KB per store, calculated, a quarter of the budget for a 1 KB record.

## Holes in R6 and R7, closed while writing them down

- A floodfill that caught up without a full quorum could have contributed to a `confirmed` answer. Its answers are now
  marked provisional until it has the quorums.
- If all former replicas of a key are gone for good, the new ones would have refused for an hour, even after a republish.
  They now answer provisionally for keys that they hold.
- An unconfirmed save relies on the silent replicas catching up when they return, but a pause under 3 s triggers no
  catch-up. Without the closest group's quorum, a save now needs silence that spans more than 3 s.
- A floodfill that is cut off from most others may still be reachable, with its whole group, by a reader. Refusing would
  break promise 1, so it answers provisionally.
- A hostile last relay can report any replica silent. Two different last relays must agree.

## Known limit

A peer does not say whether it is itself provisional for a key. If all 13 replicas of a key vanish for good, and 5 of their
replacements are replaced in turn within the record's lifetime, the second generation can confirm that the key is absent.
