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

## Fix

Two histories leave the same files: an earlier release changed the options after the upgrade, or a backup from before the upgrade was restored. The record that the
router published last tells them apart. If `options.changes` is ahead of other options in `state.db`, the router looks that record up before its first publish,
and keeps the database's options if the record has them. Changes that arrive meanwhile apply to both candidates.

Without a record, as after a stop of over 66 minutes, the file's options win. No router can then tell the histories apart. The changelog's downgrade replaces the
whole directory, and needs none of this.

## Test

`UpgradeFaultTest.optionsThatWereSetDuringADowngradeOutlastTheNextUpgrade`, and `optionsOutlastTheRestoreOfABackupFromBeforeTheUpgrade` for the other history. As an
expected failure, the first had changed only the database. No right fix could pass that, since it equals the second history; it now also publishes the options.

## Cost

After such a start, the first publish waits for the answer to a lookup ([bug 312](312-options-without-lookup.md)). Until then `GET /v1/options` shows the file's options.
