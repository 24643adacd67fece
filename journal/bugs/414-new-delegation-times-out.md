# Bug 414: registering a new delegation is `UNAVAILABLE` on a slow path (partly fixed)

**Found by** a model tester, on router processes at 61c2c3a4.

**How it showed.** A host registered a newer delegation of its service. Behind a round trip of 2 s, 8 of 8 calls were `UNAVAILABLE`. After a restart of the network with one floodfill down, so were 12 of 12 behind 1 s.
Readers got the new record anyway.

**Cause.** The registry first looks the record up with the old key's tunnels, so that a retired key cannot replace a working registration. The new key's publisher then builds tunnels, looks it up again and stores:
5 round trips. With provisional answers, each of the two lookups also searched for the missing replica.

**Fix.** The first lookup omits that search. After the restart, 0 of 16 calls failed on router processes behind 0.7 and 1 s; the slowest took 9.8 s. In a model tester's later run, 1 of 16 still timed out.

**Cost.** If only a missing replica knows that the new key is retired, that key replaces the registration before its publish fails.

**Still open.** The 5 round trips do not fit from about 2 s. A shorter wait for the first lookup would let a retired key replace a working one on such paths.
Sharing its tunnels or its result needs a publisher for the new key before the old one is closed, which `PublisherTable` does not permit. That was not built.

**Test.** `SlowKeyRenewalTest` is expected to fail. No test in the project covers the omitted search.
