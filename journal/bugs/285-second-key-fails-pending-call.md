# Bug 285: a call with a second key fails the first key's pending call (partly fixed)

**Found by** a model tester, as a lead. A model confirmed it in simulation only.

**How it showed.** Two single publishes with the master key and a delegated key overlap on one router. The later is `SAVED`, and the earlier `UNAVAILABLE`.

**Cause.** Once the later call has signed, the earlier must not, or it could supersede it ([bug 8](08-calls-reordered.md)). `SAVED` needs a record of the call's own key.

**Fix.** The later call looks the record up at once, but waits for the earlier one's result until 2 s after its own start. That leaves it time for two stores.

**Cost.** The call that replaces a stolen key signs up to 2 s later if a single publish or a withdrawal with another key is pending.

**Still open.** An earlier call that needs longer can still fail. Without the bound, a stalled call would fail the call that replaces a stolen key, which is worse.

**Test.** `HostingRegressionTest.singlePublishesWithTwoKeysOnOneRouterAreBothSaved`. `singlePublishesWithTwoKeysAreBothSavedAfterLostLookups` is expected to fail.
