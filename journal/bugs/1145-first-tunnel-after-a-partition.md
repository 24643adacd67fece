# Bug 1145: lookups failed after a partition, because the first new tunnel came too late (partly fixed)

**Found by** random scenarios, and reproduced by `FailedCallsTest`: 8 readers and all 3 floodfills are separated from 22 relays, on links of 400 ms with 2% loss.

**How it showed.** The median lookup took 6.4 s, and 24 of 960 ended `UNAVAILABLE`.

**Causes.** Traces of four failures showed that the pool noticed the partition 2 to 4 s later than usual.

1. One late answer made a pool ignore stall notices, and probe no other tunnel of a suspect one, for 30 s. Any retransmission causes a late answer. The tunnels then failed one after another.
2. A frame of a finished request, such as a receipt that its response had overtaken, cancelled the timeout of a later request. That tunnel stayed responsive until its next use.

**Fix.** A pool assumes a delay only after two late answers within 60 s. A frame that arrives within a round trip of the latest request leaves its timeout running.
The evidence on which a floodfill becomes a first hop is unchanged: overdue probes, and then a second of failed ordinary builds.

| Seeds | Before | After the first change | After both |
|---|---|---|---|
| 1 to 120 | 24 of 960 | 1 | That seed passes |
| 121 to 320 | Not run | | 0 of 1,600; 8 took over 8.5 s |

**Test.** `FailedCallsTest.readersThatLoseMostRelaysBuildTunnelsBeforeTheDeadline`, with the traced seeds added.

**Cost.** None measured. `TunnelUpkeepTest` had a mean of 21 probes before and after the first change.

**What remains.** The median is still 6.4 s on such links, so a second fault during the call can fail it. Every [large gain](../floodfill-survey.md#the-first-tunnel-after-a-partition) there would expose
the origin to a floodfill on less evidence.

**Failed attempts.** Two late answers within 30 s raised that test's probes to 34, above its limit of 28. Probing a tunnel after a retransmitted frame changed no result of the 960.

No test shows this remainder. With 12 floodfills on the reader's side, crashing 1 or 2 last relays of its new tunnels failed no lookup in 16 seeds, since it builds several at once.
[Bug 1147](1147-open-seeds.md) has a test of repeated crashes without a partition.

## A publish whose two tunnels lose half of their cells

Random seed 167 failed a publish on `a6b7d9e6`. Its first tunnel took 2.7 s, and 13 attempts through two tunnels got no response. Two relays discarded half of their cells, so probes passed and no tunnel failed until 2 s before the deadline.

A service's pool now builds a third tunnel if it has had no response, one of its two has been suspect, and the router has slack. Floodfills cannot cause that, since a last relay sends its receipt without them (R12).

| Failed publishes, in that scenario with 400 services for 300 s; seeds from 9001 and 9011 | Before | After |
|---|---|---|
| 2 such relays: of about 1,690 in each run | 0; 1; 0; 0 | 0; 0; 0; 0 |
| 6 such relays and records of over 3,000 bytes: of about 1,680 | 7; 5; 3; 5 | 3; 3; 2; 2 |

That halves these failures, and does not end them. Seed 167 passes, but it also passed after an unrelated change of timing. The test is `TunnelPoolTest.stallAddsAThirdServiceTunnelOnlyBeforeTheFirstResponse`.
