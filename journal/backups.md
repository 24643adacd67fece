# Backups without stale replicas

**Problem.** The documented downgrade copied every data directory back. All floodfills then hold old records, and none knows: that is the undetectable rollback of
[bug 22](bugs/22-restores-and-lost-copies.md). `BackupsTest` shows it. With the records in the backup, a reader gets the earlier version, confirmed; without them, `UNAVAILABLE`.

| Question | Choice | Rejected |
|---|---|---|
| What a floodfill restores | No records, coverage or write counters, so it is a lost disk (R7). Retirements stay: an old one is still true, and a network that restores every floodfill has no other copy. | A "restored" flag beside the records. An earlier release would ignore it, and a downgrade is the main use. |
| The format | A data directory. So `restore` also takes the plain copies that operators already have, and needs no limit or parser. | An archive |
| Copying a live database | One `INSERT … SELECT` from the attached file, with the source's own table definition. It migrates nothing, and copies no deleted key. | SQLite's backup API, which copies free pages and all records |
| The roster | Restored | Erasing it makes the founders of [bug 19](bugs/19-erased-founders.md). |
| The replaced `state.db` | Moved to a subdirectory, since it may have the only copy of a later service's key | |

**Cost.** If all floodfills are restored, services are unavailable until the gap ends. A wrong guess of the test's first form: router records do not return within a minute either.

**Bug 711.** An independent check killed `restore` at its renames. A directory without `router.toml` was meant not to start, but `netdb join`, which the systemd unit runs, creates every missing file. At 3 of 7 points it created a new identity,
and the repeated restore then refused the directory. The marker `restore-in-progress` now prevents the start, at all points after the first change. Each kill also left a staging directory, which the next restore now deletes.
`restore` accepted the staging directory of a killed backup, without its `state.db`; the identity is now copied last. A backup taken during 130 registrations had all 96 that were saved before it.

A restore discards the retirements that are newer than the backup. Other replicas supply them, unless all are restored: after a downgrade, a key that was retired since the backup saves again.
