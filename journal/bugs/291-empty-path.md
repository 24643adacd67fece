# Bug 291: an empty path meant the working directory

**Found by** a model, while it checked a tester's lead on `keygen --out ""`.

**How it showed.** `netdb init --data-dir ""`, as from an unset shell variable, wrote a router's secrets into the working directory and exited with 0.

**Cause.** Java reads an empty path as the working directory.

**Fix.** Every command refuses an empty path, with exit code 2.

**Test.** `NetdbCommandTest.emptyPathIsRefused`.

**Cost.** A script that means the working directory must write `.`.
