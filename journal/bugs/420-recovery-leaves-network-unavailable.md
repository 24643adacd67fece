# Bug 420: a declared recovery left the network unavailable for a retention

**Found by** a model tester, on unchanged router processes of 61c2c3a4.

**How it showed.** 8 of 16 floodfills were killed, 5 of them seniors, and the survivors restarted with a recovery. No lookup or publish succeeded for 13 minutes, although every service had 3 to 6 surviving
closest replicas. No survivor was healthy. With 4 surviving seniors, all recovered.

**Cause.** The tester suspected that gaps await the lost floodfills. A trace showed that they do not: the survivors had copied all members of their gaps. But copies close a gap only if the kept disks make
a read, or one replica has not restarted ([bug 22](22-restores-and-lost-copies.md)). A recovery restarts all, and most had just gained the keys.

**Fix.** The gaps of the restart that applies a recovery close once all declared survivors and all current members are copied. Survivors outside a key's groups count, because a displaced senior may be the only holder.
The recovery may stay in the network file, so `RecoveryCatchUp` applies it once, never to a lost disk, and only within the longest retention of its time. That limit covers a lost `state.db`, and recoveries that earlier builds have applied.

**Failed attempt.** A first version recorded the end only where the catch-up had begun. Survivors that lost their disks later, and restarted once more, applied the recovery again and gave a false `NOT_FOUND`.

**Tests.** `RecoveryOutageTest`. Its other two tests check that a missing survivor, and a later loss, still give `UNAVAILABLE`.

In one run of the tester's script on router processes, all 16 services were found and all survivors healthy after 15 s. Publishes were saved after 90 s; the tester's controls took 67 and 92 s.

**Cost.** Each survivor runs a session with every other, and `state.db` has a new row. One listed survivor that stays away leaves the wait of a retention.
