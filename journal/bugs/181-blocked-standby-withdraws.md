# Bug 181: a withdrawal on a replaced standby hid the primary's record

**Found by** a model tester, on router processes, as a gap in the fix of bug 17.

**How it showed.** A standby had taken over, and the primary returned with a shorter list. `service withdraw` on the standby was `SAVED`, and clients got `NOT_FOUND`.

**Cause.** The standby reported its outdated list in place of the other host's record, so the registry still took it for the active host.

**Fix.** That rejection also ends its active state. A standby learns of its replacement only at its next check, up to 80 s later, so its withdrawal also needs a lookup, and signs nothing above another host's live record.
The service is unregistered by then, so the result is `UNAVAILABLE`, as for a retired key.

**Test.** `ReplacedStandbyTest`, and `HostingRegressionTest.activeStandbyWithdrawsOnlyItsOwnRecord`.

**Cost.** An active standby whose lookups fail withdraws nothing. `netdb withdraw` with the key still does.
