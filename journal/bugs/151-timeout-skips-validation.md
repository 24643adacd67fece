# Bug 151: with a short timeout, a retired key replaced a working registration

**Found by** a model tester, on router processes.

**How it showed.** `service register --timeout 500ms` with a retired key, on a link of 300 ms, was `UNAVAILABLE` and erased the registered master key. The service lapsed.

**Cause.** The validating lookup of [bug 7](07-rejected-update.md) got half of the caller's timeout, and a late rejection was undone only within that timeout.

**Fix.** Both use the default timeout. The caller's limits only its wait.

**Tests.** `ServiceRegistryTest.shortTimeoutDoesNotSkipTheValidationOfAKey` and `rejectedFirstRegistrationIsNotKeptAfterAShortTimeout`.

**Cost.** Without a network, a change of key or an update on an unverified clock takes effect up to 5 s after its call, whatever its timeout.
