# Bug 481: just after a lapse, a slow withdrawal omitted the version that ties with a removal

**Found by** a model tester, on router processes at b78077d5, as a gap in the fix of [bug 322](322-lapsed-withdrawal-hides-removal.md).

**How it showed.** 3 s after a private record expired, a host behind a round trip of 1.05 s withdrew the service with the master key while another removed a client. The earlier list was then accepted in 9 of 16 rounds.

**Cause.** The withdrawal saved the version that a change had before the expiry, but the current one only within the first third of its deadline. The removal had the current one, and never saw the announcement.

**Fix.** The withdrawal always saves both.

**Cost.** For half a margin after each whole lifetime of a lapse, a withdrawal takes a third store on slow paths too. By calculation it fits up to a round trip of about 2.2 s; lost stores can make it `UNAVAILABLE` before it has retired the delegations.

**Test.** `SlowCallAfterLapseTest.removalOutlastsASlowWithdrawalJustAfterTheExpiry`.
