# Bug 66: an interrupted `init` left empty files that blocked every start

**Found by** two model testers.

**Symptom.** After a kill, 4 of 4 directories could not start. After a full disk, 2 of 6 kept an empty configuration file.

**Cause.** Files were written under their final names, and later runs tested only for existence. Configuration files and directories were never
synced.

**Fix.** `PrivateFiles` writes and syncs a temporary file, links it to the final name and syncs the directory. A link never replaces a key that
another process has just created. Where the link fails, as on FAT, a move that refuses an existing target takes its place; that file system was not
tested.

**Tests.** `AtomicFileCreationTest`. The full disk now leaves 0 of 6. The first script killed `init` at a write to the final name, which no longer
occurs. Its replacement also kills at a link or rename to that name, and at each of 10 syncs: 0 of 14 directories are blocked.

**Cost.** One more sync per new file, two for a configuration file. A kill can leave a `.tmp` file, which may hold a copy of the key with mode 0600.
Empty files from earlier versions must still be deleted by hand.
