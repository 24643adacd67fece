# Bug 1146: lookups that begin after a surge end `BUSY` (open)

**Found by** models that ran random scenarios: [1 of 12,000 surges](../calls-after-a-surge.md).

**Cause.** The surge's calls wait for up to 9.3 s and keep the relays full, so a new call's attempts are refused as often as theirs. With relays of 32 to 64 KB/s, records of 2 to 4 KB and 2% loss,
19 and 18 lookups fail that begin in the 5 s after a surge, in two runs with shifted timing. Without the surge none fails.

**Attempt.** A congested identity sends one attempt at a time for calls older than 2.5 s. Then 31 failed instead of 19, and 85 instead of 22 at a quarter more load.

**Test.** `BacklogRecoveryTest.lookupsSucceedAfterASurgeOnThinUplinks`, expected to fail.
