# Bug 71: `options remove` reported `SAVED` in the C locale and removed nothing

**Found by** a model tester.

**Symptom.** Removing a non-ASCII name exited with 0, and the option stayed published.

**Cause.** The JVM replaces undecodable argument bytes with U+FFFD. `options set` checked for that, and `options remove` did not.

**Fix.** Both use the same check.

**Tests.** `NetdbCommandTest.optionsRemoveRefusesANameThatTheLocaleCouldNotDecode`. In the script the command now exits with 2.

**Cost.** A name that really contains U+FFFD can be removed only through the APIs, as it can be set only there.
