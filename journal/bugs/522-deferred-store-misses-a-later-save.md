# Bug 522: a deferred store misses the save of a later version

Seed 1477 failed one publish once scenarios used the hosting code. Two calls began 0.1 s apart, shortly before a rotation. The first stopped waiting for its lookup and signed a
conditional version, so its store for the next epoch waited for that of the current one. The second had its lookup, and stored in both epochs at once.

Its save in the next epoch came first. That ends every earlier store of the key, but the deferred one was not registered yet. It started a moment later, and the replicas refused its
version until the deadline: `UNAVAILABLE`, although the later version was saved.

A deferred store now keeps such a save, and ends with it when it starts. It is listed apart from the running stores, because there it would count as overtaking an earlier one while it
sends nothing. The test is that seed, which fails without the fix; no directed test forces the order.
