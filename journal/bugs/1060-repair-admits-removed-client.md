# Bug 1060: a repair beside a liar admits a removed client (open)

**Found by** the [independent check](961-confirmed-answers-after-a-repair.md#independent-check) of bug 961's fix, on real processes: 6 of 6 private services, 144 to 147 s after the loss.

**Cause.** A confirmed removal of a client misses 4 seats, a liar discards it, and the honest holders are removed. No remaining replica can show it to a host that has the earlier list,
so that host repairs the key. The results are unconfirmed, but the removed client reads the new entry points. The excuse of liars among too many faults covers the stale answer.
The promise that no call undoes a saved removal has no such excuse, and the row of bug 961, which named this case, was deleted with its fix.

**Not built.** A host that published no restricted record on repaired grants would leave every private service without a repair, also without a liar.
It would only delay the leak: once the retention has passed, the earlier list is published anyway, because the retirement is lost with the holders.
