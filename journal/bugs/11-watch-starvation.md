# Bug 11: each new watch cancelled the lookup of its target's other watches

**Found by** a model tester, on router processes.

**How it showed.** With 10 new watches of one target per second, none got a result, and an earlier watch stayed on an expired record.

**Cause.** `WatchTable` had one lookup per target, and restarted it for each new watch so that the first result would be current.

**Fix.** Each watch starts its own first lookup, which `SharedLookups` merges with the others. It gets no result before that one, and
touches neither the renewal timer nor another lookup. A renewal in progress is not restarted either, which frequent failures of
other lookups could cause.

**Test.** `WatchTableTest`. The script on router processes passes.

**Cost.** Watches that are opened together count as one call each toward their identity's limit, until their first result.
