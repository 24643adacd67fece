# Routes of hot keys, and the retry after a withdrawal

Figures are single simulated runs, on top of [the avoided tunnel](slowest-tunnel.md), whose page defines the scenario *half*.

## Hot keys

A proxy adds a round trip and a batch window, and one lost or slow proxy adds more. A hot key's replicas still answer a share of its lookups, which was drawn at random.

| Variant | *Half* with 5% more lookups on the top key, seed 2, with [duplicates](graded-redundancy.md): p99, ms; busiest floodfill, KB/s | With 13%, seed 1, without duplicates |
|---|---|---|
| None | 732; 202 | 755; 239 |
| The slowest tunnels take the direct share | 711; 193 | 753; 240 |
| Two proxies through the slowest quarter of the tunnels | 730; 209 | |
| Two proxies through the slower half | 724; 220 | |
| **The direct share, and two proxies through the slower half** | **708; 195** | **737; 279** |

The direct share helps a key that is barely hot, and the second proxy one that has almost no direct share. Asking two proxies on every tunnel was
[once reverted](lookup-tail.md#seed-11), because it added load for keys just above the threshold. Now such a key's proxied lookups use the faster half, and ask one.

The share stays right on average, since a pool's first tunnel is uniform among its quartiles. Tunnels with equal round trips, as on a LAN, draw at random as before.

## The retry after a withdrawal

A direct lookup whose tunnel was withdrawn could only hedge, which needs slack and has a burst of 2. After a crash, the others waited for the fan-out's timeout.

| Variant | *Half* after a tenth of the routers crash: p99, ms |
|---|---|
| None | 1,414 |
| Every attempt ends when its tunnel is withdrawn | 1,358 |
| **Only a direct lookup's first, and not under congestion** | 1,374, with all other changes; not measured alone |

A relay's refusal withdraws a tunnel too, so the first variant could repeat all attempts in flight exactly when the network is overloaded. We blamed it for 411 failed
publishes in `surge.toml`, against 195 before. That was wrong: the bounded variant has 412, and two other seeds show no rise. We kept the bound for O1.

## All changes under load and faults

These compare the three pages' changes together with the code before them, shortly before the final commit. No run had a violation.

| Scenario | Failed lookups | Failed publishes | p99, ms | Datagrams | Bytes |
|---|---|---|---|---|---|
| `surge.toml`, seeds 11, 12 and 13 | 115,849, 118,234, 119,461 → 117,715, 118,084, 120,612 | 193, 242, 283 → **412**, 247, 232 | | | |
| `surge-small.toml` | 79,277 → 70,263 | 248 → 197 | | | |
| `thin-uplinks.toml` * | 0 | 0 | 1,778 → 1,713 | 45.9 → 48.3 | 14,060 → 15,311 |
| `unreliable-relays.toml` * | 0 | 0 | 1,434 → 1,312 | 40.9 → 42.6 | 12,898 → 13,730 |
| *Half* after the crash * | 0 | 0 | 1,418 → 1,374 | 30.1 → 30.8 | 7,299 → 7,848 |
| `thousand-hosts.toml` at a quarter, seed 11 * | 0 | 0 | 854 → 797 | 26.8 → 27.1 | 6,654 → 7,118 |

On the final commit, `4cb9fccf`, seed 11 of `surge.toml` fails 115,495 lookups and 191 publishes, and `surge-small.toml` 62,933 and 287. So these counts vary widely with timing.

In the rows marked *, the later run also has the lookup before each publish, which scenarios lacked before. Seed 11 of `surge.toml` saved as many publishes as before, 2,106 against
2,112. At a quarter of `thousand-hosts.toml`, the busiest floodfill rose from 171 to 207 KB/s. That scenario did not run at its full size, where two proxies had once failed.
