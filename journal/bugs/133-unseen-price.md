# Bug 133: a due publish kept paying a price that had been overtaken

**Found by** the model that fixed bug 41. A longer reply to a ping shifted the timing of `StoreOverloadTest.floodOfValidStoresStopsNeitherRepublishingNorLookups`, and one of its 6 publishes was `BUSY`.
The same scenario then failed for 5 of 42 seeds. At `60298f87` it failed for none of 42, with the slowest publish at 8.8 s of 9.3.

**Cause.** Overloaded replicas omit most refusals. A publisher that saw only a price which it had already paid repeated the same proof of work, for 2.5 s per attempt, while the price rose.

**Fix.** A paid attempt that fails counts as overtaken, up to the existing total of 18 bits (`WorkSolver`).

**Test.** That test, unchanged. Of the 42 seeds 1 still fails, and the slowest publish that is saved takes 6.8 s. The failures are `BUSY` under a tenfold overload, which promise 4 allows.

**Cost.** Up to 2^18 hashes for a store that has been asked for a lower price and fails for another reason.
