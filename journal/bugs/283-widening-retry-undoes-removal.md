# Bug 283: the retry of a failed widening undid a removal

**Found by** a model tester, as a lead. A model confirmed it in simulation only.

**How it showed.** A registration with `--widen-readers` failed or its router restarted. Another host had removed a client 2 s after the call. The retry readmitted that client.

**Cause.** The permission ended only at a narrower record that was dated over 10 s after the call, so that a concurrent renewal could not fail the call itself.

**Fix.** The host tracks whether the call has had its result. Until then the permission is unconditional. Afterwards, and after a restart, any narrower record of another host since the call's start ends it.

**Test.** `PendingWideningTest.removalDuringTheFailedCallEndsThePermission`.

**Cost.** Another host's renewal during a failed widening also ends the permission, as a later one already did. Every retry needs a lookup.
