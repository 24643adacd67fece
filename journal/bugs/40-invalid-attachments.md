# Bug 40: two hostile replicas hid a record with invalid attachments

**Found by** a model tester. The two fastest of 8 replicas offered random bytes as the record, or one did and the other replied `BUSY`. On `0f8ccf8b`,
14 to 19 of 20 lookups failed in 8 of 10 runs.

**Cause.** A last relay pulls the first offer, and an attachment that fails decryption proves no fault, so every retry pulled the same liar. The only defense was to fetch
several copies. One unauthenticated `BUSY` turned that off, and two attachments of 6,160 bytes left no room for an honest one in a response.

**The same mistake elsewhere.** A replica could also announce its attachment for 4 s later, which kept the only pull waiting until the timeout. The origin saw nothing of that.

**Fix.**

- A response marks the targets that were pulled. A retry through the same tunnel leaves them out, and one through another tunnel fetches one more copy for each, whatever the congestion (`PulledReplicas`).
- A response that is too large omits the largest attachments.
- An announced attachment does not hold back the pull of one that is offered without a delay. This also covers a proxy's requests to replicas.

Leaving a pulled replica out on all tunnels, as the tester suggested, was not built: one hostile last relay could then exclude the honest replicas.

**Test.** `InvalidAttachmentTest`; 4 of its 7 cases fail without the fix. The hostile mode `invalid_attachment` has the behavior.

On real processes the script passed 3 of 3 runs of each variant, but on that loaded machine `0f8ccf8b` also passed its 3 runs. With the honest replicas 100 ms away instead of 30, `0f8ccf8b` failed 20 of 20 lookups
in both variants, and the fix none, with a median of 0.33 s against 0.12 s without liars.

**Cost.** One flag in the response, which earlier routers reject as malformed. A retry under congestion may fetch up to 4 copies instead of 1, one per pull that has failed.
