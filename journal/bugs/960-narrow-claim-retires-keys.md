# Bug 960: a new delegation beside silent replicas stops the service (open)

**Found by** the independent check of [key repair](../key-repair.md), which introduced it.

**Cause.** The claim of a new generation needs a wide save, and each replica that grants it keeps it as a retirement. With an ordinary save, the new key may not sign, and the earlier one is refused.

| Option, none built | Why not |
|---|---|
| The new key signs after an ordinary save | The model finds a hidden save (`NEW_GENERATION_NEEDS_A_WIDE_SAVE`): the earlier key repairs from the silent seats, and the returning record supersedes it. That save may be the removal of a client. |
| The host claims only after a wide set of replicas has answered its lookup | It helps only if another host still has the earlier key, since a registration erases the replaced one. A thief, whom the narrow claim stops today, would keep publishing. It also misses replicas that answer lookups and drop stores. |
| Replicas ignore a claim until its record arrives | The claim would be no fence, and an older key could save below a granted term (T3). |
| Delegated services do without repairs | They would need no wide save, but 1.6% of them would be unreachable for 13 minutes after the loss of a quarter of the floodfills. |

The failure ends when the silent replicas return, or are removed or evicted. The service lapses only if its record expires before that.
