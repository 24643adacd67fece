# Bug 410: `publish --keep-alive --widen-readers` readmitted a removed client when its router restarted

**Found by** a model tester, on router processes of 61c2c3a4. It is a gap in the fix of [bug 283](283-widening-retry-undoes-removal.md).

**How it showed.** The command printed `UNAVAILABLE` on a router that was cut off. Another host removed a client. The router restarted, the command reconnected and printed `SAVED`, and the removed client
read the record, in 2 of 2 rounds. Without the restart, or with `service register`, the retry was `REJECTED`.

**Cause.** The command dropped `widen_readers` from its request only after `SAVED` or `STANDBY`. To the router, each reconnection was a new call with an unconditional permission.

**Fix.** Only the first connection has the permission. Sending the first call's time would have kept it where that is safe, but needs a new field in the API, and was not built.

**Test.** `PublishRequestsTest.reconnectionDoesNotRenewThePermissionToWiden`.

**Cost.** If the connection ends or is refused with `BUSY` before the widening is saved, the command exits with `REJECTED`, and must be repeated.
