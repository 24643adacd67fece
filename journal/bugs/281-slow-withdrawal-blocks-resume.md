# Bug 281: on a slow path, every withdrawal blocked the resume of a private service

**Found by** a model tester, as a lead. A model confirmed it in simulation only.

**How it showed.** Behind a path delay of 1.2 to 2 s the withdrawal was `SAVED`, and the next publish of the unchanged list was `REJECTED`.

**Cause.** A withdrawal waited 3 s for its lookup, and without one it confirms no client. Building a tunnel and the lookup take up to three round trips.

**Fix.** It waits for two more round trips, as far as its store still fits. Behind 4 s, a lookup and a store do not both fit, and the resume still needs `--widen-readers`.
A conditional withdrawal was rejected on paper: a master key's would need a second store to retire the delegations.

**Test.** `SlowWithdrawalTest`.

**Cost.** A withdrawal whose lookup fails starts its store up to two round trips later. Behind 2 s, one took 7.5 s in place of 5.5 s.
