# Bug 03: one failed read at the start erased an intact records.db

**Found by** a model tester, on router processes.

**How it showed.** One `pread` failed with EIO on each of 4 floodfills. All emptied their databases, and 8 of 8 saved records were
`NOT_FOUND`.

**Cause.** SQLite reports a page that it cannot read as a finding of `integrity_check`, or as `SQLITE_CORRUPT`. Either was taken as proof,
and the file was truncated.

**Fix.** After a finding, `CorruptionCheck` reads the database and its log with plain I/O, and checks again on a new connection. A failed
read or a different finding fails the start. Only the same finding twice renames the files to `records.db.corrupt`. With the same fault, no
database was replaced and 8 of 8 records were found.

**Tests.** `CorruptionCheckTest`, which substitutes the text that SQLite gave for the failed read, and
`RouterHealthTest.startsWithCorruptRecordDatabase`.

**Cost.** Two more reads of a suspect file, and the disk space of the last corrupt one.
