# Bug 412: a publication that waited at the limit on services undid the removal by an ended registration

**Found by** a model tester, on router processes at 61c2c3a4, as a gap in the fix of [bug 324](324-waiting-publication-undoes-local-removal.md).

**How it showed.** `publish --keep-alive --widen-readers` was `BUSY` at the limit of 256 services. A registration on the same router then removed a client, and was unregistered or withdrawn.
The publication's retry readmitted that client in 4 of 4 rounds.

**Cause.** The router's own records ended the permission only if its publisher had signed. An ended registration's publisher is closed, so the retry got a new one, which knows the key's last stamp as its own.

**Fix.** A publication that has waited says so. It has signed nothing, so any narrower record since its call ends its permission, whichever publisher has signed it.

**Test.** `LocalRemovalAtServiceLimitTest`. In the tester's steps on router processes, the retry is now `REJECTED` in 4 of 4 rounds.

**Cost.** None known.
