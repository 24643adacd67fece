# Bug 19: erased founders formed a second network

**Found by** the model tester `core`; the violation of promise 3 [was known](erased-floodfills.md). 3 founders of 12 floodfills restarted without their databases. On `0f8ccf8b` they kept a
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

**Still open.** In one history, all founders of a network that never grew are erased. In another, the network grew, and every later floodfill is down or behind a partition. The
founders have the same disks and receive the same datagrams in both. The first must restart, and in the second that denies live records until a later floodfill gets through.
`MembershipChangeTest.erasedFoundersThatNoLaterFloodfillReachesDenyNoRecord` is expected to fail.
