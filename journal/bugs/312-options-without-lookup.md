# Bug 312: after a downgrade, older options still win if the router starts before the floodfills

Found by a model tester, on unchanged router processes of 55ad69ea. The fix of [bug 160](160-options-revert-after-downgrade.md) is incomplete.

**Promise.** Router options persist (`docs/overlay.md`), and `options.changes` replaces only older ones (`docs/configuration.md`).

**Steps.** Follow bug 160, which restores only the databases, until `tcp=third` is `SAVED` on 0f8ccf8b. Stop all routers, and upgrade the host first. Then either:

- start the floodfills 75 s later; or
- change another option with `PATCH`, which is `UNAVAILABLE`, restart the host, and start the floodfills.

**Result.** Either way the host is healthy, and publishes `tcp=second` over its live record with `tcp=third`. With the restart but no `PATCH`, it keeps `tcp=third`.
0f8ccf8b has no `options.changes`.

**Cause.** After `MAX_DISPUTE_MILLIS`, `RouterOptions.handlePreviousRecord` treats a failed lookup like `NOT_FOUND`, and overwrites the database's options.
A change before the lookup has succeeded writes the file's options to the database at once. The other candidate is then only in memory.

**Test.** `DisputedOptionsTest`, for the second case.

**Fix.** The lookup is repeated until it has an answer, and a change waits in memory until then.

**Cost.** Such a router publishes no record while its own key's lookups fail, and its changes of options are `UNAVAILABLE`.
