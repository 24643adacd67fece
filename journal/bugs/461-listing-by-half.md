# Bug 461: publishes fail while only half of the floodfills list many volunteers (open)

**Found by** the history checker, in seeds 20001822, 20001882 and 20002335 on 61c2c3a4: 1 or 2 publishes each ended `HELD_BY_SENIORS`, 5 to 18 s after a partition. It was not shown on router processes.

**Cause.** In all three, 8 to 11 volunteers had joined a side with exactly half of the 10 or 12 floodfills. The other half never heard their announcements, and does not accept an opt-in time that is over 2 minutes old.
After the partition the first half listed them. A poll ends at three quarters of its sample, so some routers saw a majority for the listing and others, the volunteers among them, one against.
A publisher that has the listing needs 4 of the closest in the scheduled table (R8). Volunteers that do not find themselves listed refuse, and last relays that lack them cannot reach them. So a key fails if they are 5 of its closest.

[Bug 450](450-polls-undo-a-joint-listing.md) made the first half drop the entries within seconds, while the publisher kept them until its next poll, 22 to 25 s later.

| Routers | The three scenarios |
|---|---|
| 61c2c3a4 | All fail. |
| With the fix of bug 450 | The second half adopts the listing within about 30 s. 20001882 still fails one publish. |
| And with that of [bug 462](462-listing-without-notice.md), run for 6 minutes instead of 4 | All pass. The floodfills still disagree for a while, so that may be timing. |

**What remains.** A side with at most half of the floodfills still lists volunteers that the others refuse. Its own floodfills, and routers whose poll happens to follow them, fail such publishes until the rosters agree.

| Option | Why not |
|---|---|
| Save without the scheduled table | If the listing prevails, its members may have caught up before the save. |
| A publisher polls when such a store fails | The direct poll would link its address to the service's store (R12). |
| A side without a majority forgets its recent volunteers | After a short partition it restarts probations that both sides had witnessed. |
| Accept any opt-in time within a past split | Anyone could shorten the probation by the length of the split. |
| List only after a count of the floodfills that have admitted the entry | It removes the cause, but needs a new message in every admission. |

None of these was built.

**Test.** `AdmissionAfterSplitTest.listingByAMinorityFailsNoPublish` is expected to fail: 3 of its 8 publishes do.
