# Bug 1150: lookups failed behind hostile or refusing first hops (partly fixed)

**Found by** runs of `HostileRelayTest` with further seeds, before the congestion window. **Partly open.**

| Case | Failed runs then | Now |
|---|---|---|
| A quarter of the relays refuse, in a load step | 2 of 40 | 0 of 40 |
| Both first hops and 2 replicas misbehave at random, on links of 400 ms with 2% loss | 4 of 800 | 2 of 800 |
| The same with first hops that discard half of the cells, alter them, or return none | | 0 of 48 each |

**Cause.** In both traced failures the first response lacked a quorum, and the second attempt was lost on a hostile hop that had just passed a probe. The third followed about 4 s later, too late.
We infer that the earlier lookups had spent the identity's hedges (O1). No fix was built: leaving a first hop on less evidence shows the origin's address to more relays.

**Test.** `RelayFaultsTest.lookupSucceedsAlthoughBothFirstHopsReturnOnlyTheSmallestCells` is expected to fail. Both first hops pass small probes and discard every response, on links of 400 ms without loss or hostile replicas.
That failed 4 lookups in a row with each of 16 seeds. With one lookup every 30 s, the first 1, 2 and 4 failed in three seeds, and none in the rest of 25 minutes. One such hop fails no lookup.
`HostileRelayTest` runs 20 seeds of the random case.
