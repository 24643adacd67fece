# Why 1,000 one-core machines overloaded

## Problem

`redwater.toml` [failed twice](real-machines.md) on 1,000 one-core machines, and ran cleanly on 300. We had blamed the cost of a
datagram and [missing links](missing-links.md). With both addressed, 40 and 200 simulated hosts carried that cost without a failure.

But 1,000 simulated hosts at 290 µs a datagram failed 5% of all lookups from the end of the warmup on, and did not recover. The
replicas of the most popular key received 9,500 queries a second each, although that key has only 2,000 lookups a second. Smaller
rehearsals could not show this: they keep the load per machine, but the load of the top key grows with the network.

Each of the 20,000 clients asks a hot key directly once, to learn that it is hot. That peak is about what a slow replica can answer.
Once it was late, three things multiplied its load:

1. Last relays retransmitted every query. Each relay meets these replicas only every few seconds, so a remembered `BUSY` was of no use.
2. A client whose replicas were silent tried one proxy, and assumed a referral only if that proxy confirmed the silence. But the first
   proxies were full, so it returned to the replicas for the rest of its 10 s.
3. Late lookups asked the replicas to [act as proxies](proxy-failures.md). The real runs predate this third cause.

## Options

`hot-key-processor.toml` isolates it: one step to 2,000 lookups a second for 30 s. Failed lookups of 66,000, one run each.

| Option | 290 µs | 380 µs | Recovers |
|---|---|---|---|
| Unchanged | 40,773 | | no |
| No retransmissions to a group that is mostly silent | 45,992 | | no |
| Silent replicas are enough to assume a referral | 1,870 | | no; p50 9.3 s |
| Both | 1 | 2,405 | not at 380 µs |
| ... and the fallback is not retransmitted | | 1,791 | no |
| ... and a lagging floodfill refuses to be a proxy | | 1,675 | no |
| Both, and a proxy's failed batch suppresses the fallback | | 236 | yes |
| Both, and only the replicas' own failure suppresses it (kept) | 7 | 391 | yes |

The last but one would let faulty proxies fail a lookup. With the kept option, two other seeds fail 185 and 2 lookups at 290 µs, and
about 2,300 at 380 µs. All recover within 25 s. After two small corrections the three seeds fail 1, 58 and 2 at 290 µs.

## Result

The scenario on 1,000 simulated hosts at 290 µs, shortened to 110 s with both Sybil attacks and the rotation, and with 2.5% of the routers
lacking 15% of their links. The median host is 70 to 75% busy, as the real ones were before they overloaded.

| | Before | After |
|---|---|---|
| Failed lookups | 2,200 a second; stopped after 20 s | 45 of 4,399,941 |
| Violations of promise 1 | not checked | 36 |
| p99; p99 of the worst 10 s | | 1,330; 1,827 ms |

Of the 11 violations that the report lists, 10 are lookups of two hosts. One of those also runs a replica that stayed saturated for 15 s.

**This is not confirmed on real machines.** On 100 of them, whose datagrams cost about half as much, a step to 2,500 lookups a second
failed no lookup with or without these changes. The real run also failed 20 to 60% of its lookups, not 5%, so it had further causes, such
as the [refusals](pacing.md).

## Not solved

Aged Sybils double the work of their target's seniors. On 100 hosts at 315 µs, where one senior's host was full already, 40 Sybils
next to a key with 235 lookups a second failed 2,219 of 200,000 lookups. That key is too cold for batches, so proxies add load.

| Option | Failed |
|---|---|
| A busy last relay retransmits no read (kept) | 1,165 |
| Retries back off while a senior is busy | 2,083 |
| A lagging floodfill refuses the Sybils' catch-up | 2,142 |
| All three | 967 |
