# Bug 19: erased founders formed a second network (partly fixed)

**Found by** a model tester; the violation of promise 3 [was known](../erased-floodfills.md). 3 founders of 12 floodfills restarted without their databases. On `0f8ccf8b` they kept a
table of 3, and 16 of 25 lookups of saved records were `NOT_FOUND`. In a second script a new router denied 20 of 20.

**Cause.** An erased founder polls only founders, and their votes confirmed the founders' roster to each other and to new routers. Nothing that the later members sent told them otherwise.

**Fix.** Founders give the members a backup of their roster under their own MAC, and the members keep offering it (`BackupIssuer`, `BackupHolder`). A founder that
knows no later member restores the newest one, polls its members, and catches up as after a lost disk. This also covers founders that were
removed meanwhile, or restored from before the growth. Erased votes give no table to a new router.

| Option | Why not |
|---|---|
| Adopt the roster of a poller, or of any fresh voter | One liar would choose it. |
| Stop when a non-member shows an authentic write token | Safe, but operators must then supply seeds, and nobody contacts a removed founder. |
| A MAC of the roster's digest alone | Holders keep only recent rosters. |
| A random sample of a large roster | A holder could collect samples and offer the worst. |

None of these was built. The first version restored a backup after one failed poll. In seeds 665 and 1152 that delayed erased readers, whose second poll would
have succeeded, and 3 lookups failed inside promise 1. It now waits for that poll.

**Tests.** `MembershipChangeTest.erasedFoundersReturnToTheGrownNetwork` and `foundersThatLostTheirRosterBehindAPartitionReturnWhenItHeals`; `RosterBackupTest` for altered and old backups.
Both scripts now show one table of 12 and no `NOT_FOUND`.

**Cost.** A new message, up to one request a second per floodfill in a network that has grown, and up to 16 rows of 6 KB in `state.db`. Founders that are erased together wait 5 s.
If a fourth is down, 3 have a table after 8 to 10 s instead of under 2, and relays that much later. `ErasedFloodfillsTest` therefore counts its 15 s from the
table: from the restart, 5 to 10 of 30 seeds failed, and now none does. That relaxes the test from 15 s to at most 26 s after the restart.

## Behind a partition

Two histories give the founders the same disks and the same datagrams:

1. The network never grew, or its later floodfills have left. The founders lose their disks, or are restored from backups.
2. The network grew. The founders lose their disks, or are restored to a time before the growth, while every later floodfill is down or behind a partition.

In 1 they must serve again. With restored disks 1 cannot even be told from a plain restart, which promise 1 covers. In 2 the same steps deny the records that the later floodfills hold,
to every router that has no other source of the table. `MembershipChangeTest.erasedFoundersThatNoLaterFloodfillReachesDenyNoRecord` is expected to fail.

Two neighboring cases can be told apart, and are fixed:

| Case | Cause | Fix | Test in `RosterBackupTest` |
|---|---|---|---|
| A router has kept the grown roster | It took the founders' fresh votes for the removal of all later members. | Founders that have seen that removal remember it. Others flag their votes, which such a router ignores. | `routerThatKnowsTheLaterMembersDoesNotFollowErasedFoundersWithoutARecovery` |
| The erased founders restart again | Their stored own entry passed for a confirmed roster, so they waited for no backup. | The entry is stored only with the first table. | `erasedFoundersThatRestartBeforeTheirFirstTableStillAwaitABackup` |

The flag counts only if the later members would make a split. Fewer cannot serve alone, and one false entry from a lucky liar must not lock a router out.

**Cost.** A vote flag. If the later floodfills are gone for good and the founders do not remember their removal, routers that still list them need the founders to declare a recovery.

**Not covered.** Founders that admit a volunteer before any holder reaches them, which takes a probation, stay a second network. They could recognize the older backup, but not whether its network
or their own is the one to keep, and a former member could replay it.

## Founders that keep `records.db`

3 founders of 12 floodfills lost only `state.db` behind a partition. They confirmed a table of 3, and 48 of 48 saves of the other side were `NOT_FOUND` there.

**Fix.** The sibling counts of the range in `records.db` bound the lost table's size from below. A founder for which that shows enough later members for a split takes no table from erased votes.
It waits for a backup, for other votes, or for a recovery, and its health says so.

**Tests.** `OutdatedTableTest.foundersThatLostOnlyTheirStateDatabaseDenyNoSave` and `foundersThatLostOnlyTheirStateDatabaseServeAlone`.

**Cost.** If the later floodfills are gone for good, these founders need a recovery, as they would with their `state.db`. No format or message changes.

**Not covered.** The counts are capped at 8 per bit, so the bound can miss the growth of a network with dozens of founders. Founders that have lost both databases still count the erased votes of the
others, and 2 or 3 of them then give those a table. Storing the exact size, and flagging the votes, would close both; that changes the stored row and the protocol.
