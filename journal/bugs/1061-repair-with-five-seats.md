# Bug 1061: five seats do not always repair a key (open)

**After a restart.** This is the limit of [bug 1001's fix](1001-repair-after-two-removals.md). On real processes, a restart of all successors made repaired keys `UNAVAILABLE` again for the rest of the run, over a minute.
`RemovedHoldersTest` showed it with 6 of 6 salts. With 7 seats, the keys were found again within about 30 s of such a restart.

**Without one.** In the same run, before the restart, the repairs of 5 private or delegated services were served, but none of their publishes was a wide save, so each was `UNAVAILABLE`.
The successors had reported their gaps over 14 s, so the removal probably had several steps. The cause is not established: 13 simulations that crash the replicas 2 or 3 s apart all saved.
