# Bug 1147: about 1 random scenario in 10,000 failed a call (open)

**Found by** `netdb scenario explore`. The [listed seeds](../remaining-failed-calls.md) reproduce only on their commits.

**Method.** `CombinedFaultsTest` constructs eight of the described situations, on links of 200 to 400 ms with 2% loss. Each also ran with 16 seeds. The clocks' offset on a shared step ran only outside the tests.

| Situation | Runs with a violation |
|---|---|
| New versions overtake responses while tunnels break | 1 of 200. In it, a second wave of crashes broke four tunnels just after their builds, and the next came 0.4 s before the deadline. |
| 2 of 8 floodfills are down, and one joins | 0 of 16 |
| A suspend of 70 s into another epoch | 0 of 16 |
| All replicas are rolled back | 0 of 16 |
| 2 of 7 are erased, then a partition and a pause | 0 of 16 |
| 3 of 4 disks are lost, and relays join | 0 of 16 |
| A partition heals during the final probes | 0 of 16 |
| A restart within 1 s of a shared step | 0 of 16 |
| A shared step of 90 s with offsets of up to 25 s, and lifetimes of 66 or 132 s | 4 of 32. In two that we read, the record was dated beyond the skew, which the guarantees exclude and the checker does not. In a third, no tunnel delivered a publish's response. |

With a lifetime of 22 s, which is shorter than those offsets, the last situation also gave false `NOT_FOUND` and `REJECTED` results in 9 of 16 runs. The `NOT_FOUND` is not traced.

**What this shows.** The runs without a violation include failed calls that the checker excuses. The original failures were far rarer than 1 in 16, so these runs do not show that their causes are gone.
Of 2,500 fresh random scenarios from seed 3,000,000, one had failed calls that the checker reports. Its cause was in [the fix of 1143](1143-burst-on-a-paused-router.md), and is corrected.

**Tests that are expected to fail.** Each constructs its trigger, and failed with all of 16 seeds.

| Test | Trigger |
|---|---|
| `RelayFaultsTest.publishIsSavedAlthoughFourLastRelaysCrashAfterTheirBuilds` | The last relay of each new tunnel crashes, on links of 400 ms without loss. With 2 crashes the publish takes 7.8 s, and with 4 it is `UNAVAILABLE`. |
| `ToleratedClockErrorTest.validPublishIsNotRejectedIfClocksDifferByMoreThanItsLifetime` | 8 of 12 floodfills are 25 s ahead, and the lifetime is 22 s. No step is needed: 25 to 47 of 96 publishes are `REJECTED` as expired. The guarantees count such a clock as wrong, although it is within the skew. |
