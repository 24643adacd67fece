# Bug 480: after a lapse, a withdrawal hid a removal whose lookup took over 2.3 s

**Found by** a model tester, on router processes at b78077d5, as a gap in the fix of [bug 322](322-lapsed-withdrawal-hides-removal.md).

**How it showed.** A host behind a round trip of 1.3 s removed a client of a lapsed service while another withdrew it with the master key. Both were `SAVED`. The earlier list was then accepted in 13 of 16 rounds.

**Cause.** To save a store on slow paths, such a removal signed only its tie-breaker's version. That replaced the withdrawal's first version without being shown it, and the retiring version hid the removal.

**Fix.** The exception is gone: a change of readers that has a lookup and a known record always ties first. Choosing by the round trip would have kept the hole on the slowest paths.

**Cost.** In one simulation each, a change after a lapse takes 7.7 s in place of 5.6 s behind an added delay of 1.5 s. Behind 2 and 2.5 s it is `UNAVAILABLE` where it was `SAVED`, and its retry is `SAVED` within 6 s ([bug 323](323-slow-path-fails-removal.md)).

**Test.** `SlowCallAfterLapseTest`.
