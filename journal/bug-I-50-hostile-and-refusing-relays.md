# Bug I-50: lookups failed behind hostile or refusing first hops

**Found by** runs of `HostileRelayTest` with further seeds, before the congestion window. **Partly open.**

| Case | Failed runs then | Now |
|---|---|---|
| A quarter of the relays refuse, in a load step | 2 of 40 | 0 of 40 |
| Both first hops and 2 replicas misbehave at random, on links of 400 ms with 2% loss | 4 of 800 | 2 of 800 |
| The same with first hops that discard half of the cells, alter them, or return none | | 0 of 48 each |

**Cause.** In both traced failures the first response lacked a quorum, and the second attempt was lost on a hostile hop that had just passed a probe. The third followed about 4 s later, too late.
We infer that the earlier lookups had spent the identity's hedges (O1). No fix was built: leaving a first hop on less evidence shows the origin's address to more relays.

**Test.** None fails on every commit, because any change of timing selects other seeds. `HostileRelayTest` runs 20.
