# Bug 160: After a downgrade, the next upgrade replaces confirmed options with older ones

Found by a model tester, on unchanged router processes.

## Promise

Router options persist (`docs/overlay.md`), and `options.changes` replaces only older ones (`docs/configuration.md`).

## Steps

1. On 0f8ccf8b, set the option `tcp=first`. Stop all routers, and back up their databases.
2. Upgrade, and set `tcp=second`.
3. Downgrade by restoring the databases, as `CHANGELOG.md` says, and set `tcp=third`. It is `SAVED`.
4. Upgrade again.

## Result

The router is healthy, has `tcp=second` and publishes it with a newer version. Its only sign is a warning that `state.db` has lost a change.
This showed in 6 of 6 runs, 2 of them with 153d6e8 as the earlier release. It is a regression of the fix of bug 76.

Control: without the change in step 2, the router has `tcp=third`.

## Cause

Earlier releases neither update nor delete `options.changes`, and store no change count. `MirroredRow` therefore finds the file ahead of the
database, and `RouterOptions` overwrites the newer row with the file's value.

## Test

`UpgradeFaultTest.optionsThatWereSetDuringADowngradeOutlastTheNextUpgrade`.

## Fix

Open. The changelog's downgrade now replaces the whole directory, which removes the file. If only the databases are replaced, two histories leave the same files: an
earlier release changed the options after the upgrade, or a backup from before that release's last change was restored. The first needs the database's options,
and the second the file's. Only the network's record of the router could tell them apart, and that was not tried.
