# Bug 181: a withdrawal on a replaced standby hid the primary's record

**Found by** the model tester "check-services", on router processes, as a gap in the fix of bug 17.

**How it showed.** A standby had taken over, and the primary returned with a shorter list. `service withdraw` on the standby was `SAVED`, and clients got `NOT_FOUND`.

**Cause.** The standby reported its outdated list in place of the other host's record, so the registry still took it for the active host.

**Fix.** That rejection also ends its active state. Until its next check, at most 80 s, a replaced standby still lists itself as `SAVED` and withdraws as the active host.

**Test.** `ReplacedStandbyTest`.

**Cost.** None known.
