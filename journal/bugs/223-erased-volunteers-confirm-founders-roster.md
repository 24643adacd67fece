# Bug 223: a running router follows erased founders if later floodfills were erased with them

**Found by** a model tester, on unchanged router processes of `54e91ca0`, in the fix of [bug 19](19-erased-founders.md#behind-a-partition).

**Promise.** [No wrong answer](../../docs/guarantees.md#no-wrong-answer) under lost disks and partitions. A router that knows the later floodfills does not follow erased founders.
The open part of bug 19 concerns new routers, while every later floodfill is down or cut off.

**Steps.**

1. Let 3 founders gain 12 volunteers.
2. Separate the founders, 3 volunteers and 3 readers from the other floodfills and a publisher. Restart those 6 floodfills without their databases.
3. Keep publishing 8 services, and look them up on a reader.

In 2 of 2 runs the readers replaced the table of 15 with that of 3 within 50 s. 80 of 104 and 30 of 72 lookups were confirmed `NOT_FOUND` for saved records.
If the 3 volunteers stay stopped, the readers keep the table of 15, and all 56 lookups are `UNAVAILABLE`.

The founders then admit the 3 volunteers. In the one run that healed the partition, there were still tables of 6 and 15 after 160 s. Every router was healthy, and 8 of 64 publishes failed.

**Cause,** from reading. An erased volunteer takes the founders' roster as a new router does, and then votes *fresh* for it. `BackupIssuer.getGrowthMemory` flags only a founder's vote, so `RosterPoll.isCounted` counts the volunteers' votes, and 3 fresh votes decide a poll.

**Fix.** Every router that has seen no later member votes *only founders*. Those votes change once the founders admit the volunteers, so a router that has had a poll of mostly such votes
also refuses a grown roster that lacks a split's worth of its later members. The first version compared entries with their times, and locked a router out of a network whose members had all joined again. It compares keys now.

**Tests.** `ErasedLaterMembersTest` and `RosterBackupTest.routerThatKnowsTheLaterMembersDoesNotFollowErasedFoundersAndVolunteers`.

**Cost.** If the later members are gone for good, and the founders grow again without a recovery, such a router has no table until it restarts.

**Not covered.** The second network stays, and a router that restarts beside it, or that had no such poll, follows it. That is the open part of [bug 19](19-erased-founders.md#behind-a-partition).
