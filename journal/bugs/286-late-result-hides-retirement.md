# Bug 286: a late result hid that a host's key was retired

**Found by** `HostingModelTest`, with seed 150.

**How it showed.** A host's last update was `REJECTED` for a newer delegation, and it stopped publishing. An earlier update then timed out. The host's status stayed `UNAVAILABLE`, which promises retries.

**Cause.** The status is the last result of any call, and a retired host has no further ones.

**Fix.** The host reports the retirement again after such a result. The earlier call keeps its own.

**Test.** `ObsoleteCallTest.lateFailureOfAnEarlierUpdateDoesNotHideTheRetirement`.

**Cost.** An observer gets the rejection more than once.
