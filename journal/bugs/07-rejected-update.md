# Bug 07: a rejected update destroyed the working registration

**Found by** a model tester, on router processes.

**How it showed.** A register with a retired key, or with an expired entry point just after a start, was `REJECTED` but replaced the row and
erased the working key. The service lapsed.

**Cause.** The registry replaced the key and the record before the core had validated them. It took every delegation for newer than the
master key, and skipped validation on an unverified clock.

**Fix.** An update with another delegated key, or on an unverified clock, first waits for a lookup by the registered key, for at most 5 s. It is then checked against the clock and that key's version floor. `RegistrationQueue` keeps a service's calls in order
meanwhile. An update that is invalid by a clock that is still unverified is `UNAVAILABLE`, and changes nothing.

If only the publish finds the rejection, a first registration is removed again, and an update with the same, retired key gets its previous
row back. Any other such update stays and is `UNAVAILABLE`, because restoring could publish for a removed client or with a stolen key. So a
retired key can still replace the master key if this host has not seen the retirement and the lookup fails; the router is then unhealthy.

**Tests.** `ServiceRegistryTest`: `keyThatThisHostRetiredDoesNotReplaceTheRegistration`,
`keyThatAnotherHostRetiredDoesNotReplaceTheRegistration`, `updateWithTheRegisteredButRetiredKeyChangesNothing`,
`rejectedFirstRegistrationIsNotKept` and `expiredUpdateChangesNothingWhileTheClockIsUnverified`.

**Cost.** One more lookup per change of key. Without a network, such an update takes effect up to 5 s later.
