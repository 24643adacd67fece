# Bug 285: a call with a second key fails the first key's pending call (open)

**Found by** a model tester, as a lead. A model confirmed it in simulation only.

**How it showed.** Two single publishes with the master key and a delegated key overlap on one router. The later is `SAVED`, and the earlier `UNAVAILABLE`.

**Cause.** Once the later call has signed, the earlier must not, or it could supersede it ([bug 8](bug-08-calls-reordered.md)). `SAVED` needs a record of the call's own key.

**Not fixed.** The later call would have to wait for the earlier one's result, within its own 10 s. A stalled call would then fail the call that replaces a stolen key, which is worse. That was not built.

**Test.** `HostingRegressionTest.singlePublishesWithTwoKeysOnOneRouterAreBothSaved` is expected to fail.
