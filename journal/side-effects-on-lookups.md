# What audits, repairs and large stores cost the lookups

## Problem

Audits, repairs, late proxies, batched write counters and the changes for gateways were each measured alone. This compares `604155f5`, which has none of them, with `8100fc3a`, which has all.
Each cell is one simulator run, on a seed that was not used for tuning.

## The peak

| `peak.toml`, seeds 201; 202; 203 | `604155f5` | `8100fc3a` |
|---|---|---|
| Failed calls | 0; 0; 0 | 0; 0; 0 |
| p99, ms | 689; 710; 684 | 693; 707; 683 |
| Datagrams per lookup | 26.5; 26.9; 26.3 | 26.5; 26.8; 26.2 |
| Bytes per lookup | 7,208; 7,278; 7,202 | 7,210; 7,283; 7,167 |
| Publish p50, ms | 967; 963; 959 | 1,004; 1,002; 1,002 |
| Publish p99, ms | 3,029; 1,768; 2,089 | 2,980; 1,786; 2,241 |

Lookups are unchanged. The publish p99 depends on the seed: `4cb9fccf` had 2,384, 2,871 and 4,114 ms with seeds 101 to 103, and a lookup p99.9 of 886, 901 and 887 ms.
`publish-cost.toml` with seed 316 takes 82 datagrams per added publish on `8100fc3a`, which misses the target of 55.

## Faults and overload

Each cell has `604155f5`, then `8100fc3a`.

| Scenario, seed | Failed lookups | Failed publishes | Violations | Lookup p99, ms | Publish p50, ms |
|---|---|---|---|---|---|
| `crash.toml`, 311 | 0; 0 | 0; 0 | 0; 0 | 1,404; 1,423 | 1,118; 1,247 |
| `surge-small.toml`, 312 | 64,710; 66,875 | 145; 193 | 0; 0 | 10,000 | 1,717; 1,792 |
| `thin-uplinks.toml`, 313 | 0; 0 | 0; 0 | 0; 0 | 1,733; 1,738 | 1,569; 1,773 |
| `slow-uplink.toml`, 314 | 235,387; 237,921 | 313; 394 | **63; 78** | 10,000 | 3,111; 3,281 |
| `sudden-crowd.toml`, 315 | 8; 9 | 0; 0 | **3; 3** | 6,025; 6,042 | 1,292; 1,250 |

- The median publish is up to 200 ms slower, and in both surges a quarter to a third more publishes fail. [Batched write counters](publish-cost.md#write-counters-in-batches) are the suspect. [Further seeds](publish-cost.md#failed-publishes-in-a-surge) confirm the difference only for `slow-uplink.toml`.
- The sudden crowd is far worse with this seed than [with seeds 1 and 2](sudden-crowds.md#what-each-change-gains), on both commits: a p99 of 6.8 s in its first second and 4.1 s or more in its last. We did not trace why.

## A slowest lookup of 4.3 s

Two runs of the [quarter of `redwater-ratios.toml`](cpu-flat-profile.md#method) on sockets had a maximum of 4.3 s, where earlier code had 2.3 and 2.7 s. It did not recur with the same scenario and seed.
On sockets `8100fc3a` had 1,791 and 1,798 ms, and `604155f5` between them 1,880 ms. In the simulator they had 1,532 and 1,791 ms.
Those two runs' reports count no lookup of a hot key, which speaks against the late proxies. The cause is unknown.
