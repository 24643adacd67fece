# Bug 68: commands exited with 0 when their output was lost

**Found by** a model tester.

**Symptom.** With stdout on a full device, 3 of 3 commands exited with 0, and `lookup --watch | head -n 1` never ended.

**Cause.** `PrintWriter` only sets a flag on an error, and nothing read it.

**Fix.** The flag is checked after each result and at the end of each command. The exit code is 74, because 2 would claim that a saved publish was
rejected. `publish --keep-alive` warns on stderr and continues, since a full disk under its log must not take the service down.

**Tests.** `OutputFailureTest`. In the script 0 of 3 commands exit with 0, and the pipeline ends. The warning of `--keep-alive` has no test.

**Cost.** A new exit code.
