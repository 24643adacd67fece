# Bug 1123: a floodfill that restarted more than once per retention deleted nothing

**Found by** a model's inventory of the documented limits.

**How it showed.** Expired records stayed until the store was full, and it then refused new keys.

**Cause.** Only running time may delete a record, since any clock can step (promise 4). Each start began every retention anew.

**Fix.** `RecordAges` stores the running time of all runs at each sweep. At each start it stores when each version was first loaded, by its header hash. That age is a lower bound of the true one,
whichever database is restored or lost. A version whose retention had already ended gets a new one, because it may have been deleted and acknowledged again.

A deletion time in each row was rejected without a trial. It would save the first restart's repeated retention, but earlier releases would take such rows for damaged.

**Test.** `FloodfillTest.retentionContinuesAcrossRestarts`, with the clock a day behind, right and a day ahead. It also checks that nothing is deleted early.

**Cost.** A start writes 16 bytes per record to `state.db`, and each sweep 8 bytes until the loaded records are deleted. Earlier releases ignore both rows.
A run of under 30 s has no sweep, and adds no age. The heap limits of 1123 are unchanged.
