# Publishes and relays under overload

All figures are from the simulator, one run each.

## Deferring publishes

`hot-key.toml` [did not recover](overload-on-sockets.md) from its surge. An eighth of it reproduces that on 4 modelled cores at 60 µs a datagram.
A window of 4 per router lets retried publishes keep every queue above the delay at which work is refused.

| Option | Lookups/s in the surge | Failed lookups after it |
|---|---|---|
| Before | 383 | 11,429, until the end |
| An identity's window may fall to 1 | 395 | 10,046, until the end |
| No uplink estimate under processor delay | 390 | 2,022 |
| The router's window may fall to 1 | 750 | 61 |
| Publishes paced by the pressure, polled at a fixed interval | 751 to 941 | 6 to 178 |
| **First and early publishes back off while the pressure is 0.5 or more** | 1,167 | 3 |

All rows use seed 5, on which the constants were chosen. They observe 25 to 60 s after the surge, so the counts of runs that never recover are not comparable.
Most paced runs also had the third option. We infer that fixed polls let all routers of a core use the same gap. A threshold of 0.1 gave 1,261 a second, with 12 publish violations.
The result has not been measured on real sockets. On two seeds that were not used for tuning, with 25 s after the surge and all changes since `7b8dd2c8`:

| Seeds 11; 12 | `7b8dd2c8` | With deferral |
|---|---|---|
| Lookups/s in the surge | 371; 364 | 1,089; 1,087 |
| Median success in the surge | 2.3; 2.3 s | 2.0; 2.0 s, above the target of 1.5 |
| Failed publishes in the surge | 2,586; 3,512 | 5,498; 5,569 |
| Failed lookups after it | 3,671; 5,657 | 2; 1 |
| Failed publishes after it | 2,595; 4,695 | 1,168; 914 |

## The threshold on real sockets

On 32 real cores, commit `a39faefd` still did not recover from the surge of `hot-key.toml`. It ran alternately with `153d6e8`; one run of that and two of ours had heavy host contention.

| Commit | Successes/s in the surge | Failed lookups from 10 s after it | Violations |
|---|---|---|---|
| `153d6e8` | 6,601; 9,160; 7,745 | 5; 1; 2 | 604; 71; 131 |
| `a39faefd` | 5,607; 6,438; 3,308 | 15,242; 4,674; 37,550 | 627; 174; 50,041 |

The failed publishes of the surge are retried, and took all of the processors up to their threshold. Lookups' windows shrink from any pressure, so they lost against
that backlog. A quarter of the scenario on 8 cores shows it. One run each, side by side:

| Publishes wait | Successes/s in the surge | Saved publishes in it | Failed lookups after it | The last began after | Violations |
|---|---|---|---|---|---|
| From a pressure of 0.5 | 1,433 | 4,630 | 564 | 20 s | 0 |
| **From 0.1, like builds** | 1,712 | 4,178 | 3 | 1 s | 0 |
| At any pressure | 2,006 | 2,960 | 1 | 0 s | 0 |
| Also while the router is overloaded | 2,444 | 2,157 | 0 | | 1,804 publishes |

## Relays with thin uplinks

1,200 `UPLINK_SURGE` seeds from 20,000 on.

| Option | Calls that overload excuses | Failing seeds |
|---|---|---|
| Before | 75,559 | 4 |
| A: the first cell decides for its whole request | 78,319 | 2 |
| A, and rarer rebuilds while builds are refused | 76,509 | 3 |
| **A, and B: the expected response counts at admission** | 65,498 | 5 |
| A, B and rarer rebuilds | 65,218 | 2 |
| Those, and stores ranked like the largest lookups | 66,386 | 2 |

B without A failed 14 of 300 seeds. Rarer rebuilds delayed the bypass of full first hops, and were dropped, although a surge still causes
hundreds of refused builds a second, against O4. B now also charges the share's reservation. We kept the rank of stores in the hope that it
would fix seed 222, where 13 publishes fall below the goodput floor. It did not. The shipped combination is thus none of the rows.

## Other causes

| Failure | Cause | Correction |
|---|---|---|
| 4 `SMALL_STORES` seeds | The price overtook each solution, or a solution waited for an unpaid attempt and its backoff. | The margin doubles, and a solution is sent at once. |
| One lookup of the Sybil matrix | Sybils' refusals ended a request before most seniors were asked, which looked like a saturated key. | Refusals of juniors alone are no such sign. Proxy queries fell from 0.059 per lookup to 0. [Since replaced](replaced-tests.md#the-fallback-from-proxies). |
| Seeds 1039, 202635, 203243, 205263 | A restarted router took the correction of its own clock for a step of the network. | It inherits only a step from before its start. Twelve other seeds of that pattern still fail. |

## The whole scenario with the threshold of 0.1

`hot-key.toml` on 32 otherwise idle cores, two commits alternately. Both recover. The second adds the [corrections for saturated replicas](crash-at-full-load.md), which show no gain here.

| Commit | Successes/s in the surge | Failed lookups after it | The last began within | Failed publishes | Violations |
|---|---|---|---|---|---|
| `270a3547` | 9,309; 9,102; 9,636 | 13; 174; 10 | 13; 17; 8 s | 15,808; 29,083; 16,330 | 1; 5; 0 |
| `75f95b93` | 9,515; 9,524; 9,398 | 13; 26; 9 | 6; 8; 11 s | 20,991; 22,969; 18,508 | 1; 2; 1 |

A success in the surge costs 28 datagrams. Three of the second commit's four violations are publishes that only the seniors confirmed, and one is an answer after 10.1 s. Its p99 during the
crowd was 1.52, 1.94 and 1.96 s, against 1.49 to 1.56 s; that is not traced. One earlier run of `3fa850d2` on a slower machine had 60 violations, and 1,130 failed lookups after the surge.
