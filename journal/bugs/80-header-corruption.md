# Bug 80: a records.db with a corrupt header or schema was not replaced

**Found by** a model tester, on router processes.

**How it showed.** One flipped bit in the schema format or a column name prevented every start. One in the write version left a floodfill
that refused all stores.

**Cause.** The check ran only `integrity_check`, and counted only `SQLITE_CORRUPT` and `SQLITE_NOTADB`.

**Fix.** `CorruptionCheck` also runs an insert of no rows that names every column and the primary key, and counts `SQLITE_ERROR` and
`SQLITE_READONLY` if the files can be read and opened for writing.

An unknown `user_version` still stops the start, since a newer release may have written it; the message names both causes. The report's
flipped bit in a version row is [bug 102](102-state-bit-flip.md).

**Tests.** `CorruptionCheckTest.renamesFileWithFlippedBit`, `renamesFileWithDamagedSchema` and `keepsFileOfUnknownSchemaVersion`.

**Cost.** One more statement per start.
