# Admission under overload

## Problem

Without admission, hot-key.toml made one floodfill send 2,082 KB/s into a link of at most 512. Its replies were dropped, so it
looked silent: 25,972 lookups were unconfirmed, and promise 3 was broken 856 times.

## Refusals are not cheap

An answer costs 75 bytes, about 175 with its part of the record. The smallest refusal costs 34. Refusing every query would leave
71% of the link for answers at 3x, and nothing at 10x (calculated). So refusals have a share of 6%, and a fan-out reads a
floodfill's silence as a refusal for 8 s after one.

## Answers are not lookups

A lookup needs 5 answers, so replicas that each admit a random tenth complete almost none. Lookups found per second, with 8
floodfills at 128 KB/s:

| Version | 1.1x | 3x | 10x |
|---|---|---|---|
| Score = key usage x source usage x rank | 679 | 425 | 347 |
| Usage counts only above twice the mean; records are pulled after the quorum; one attachment per retry; proxies merged in | 628 | 548 | 520 |
| No free retry where no proxy exists | 689 | 631 | 621 |

The changes of the second row were not measured separately. In the first version, the noise in the usage of light keys presumably
outweighed the rank, which is the only term that all replicas share.

Beside a hot key, the p99 of other keys was 1,590 ms (at 32 KB/s), because the controller reacted only once the share had
overflowed. Lowering the cutoff from a pressure of 0.7 on gave 724 ms, against 708 without the hot key.

The first version of deferred pulls left a deadline in the past and looped for ever.

## Retries fetched records for nothing

`LookupOverloadTest` requires 90% of the peak answer rate at 10x, and failed after an unrelated change. Other seeds showed that
it had been passing by chance. Bytes by datagram type gave the cause: records took 17.6 of 32 KB/s at 10x, more than at the peak,
for fewer found lookups. Retries pulled a record before their quorum, and 4 copies if fewer than 3 replicas had been busy. At
32 KB/s, seeds 1 to 8:

| Change, cumulative | Answers/s at 10x | Lookups found/s at 10x | Failing seeds |
|---|---|---|---|
| None | 134 to 152 | 118 to 131 | 4 |
| Retries also pull after the quorum | 145 to 165 | 121 to 150 | 2 |
| One attachment while a senior is busy | 166 to 177 | 139 to 153 | 0 |
| The same, only before the second response (kept) | 167 to 178 | 136 to 153 | 0 |

Without the last limit, a hostile busy senior and a replica that sends useless attachments could together block every attempt.

## hot-key.toml in the simulator

| Version | Failed lookups | Failed publishes | Promise 1 | Promise 3 |
|---|---|---|---|---|
| No admission | 168,466 | 17,800 | 157,834 | 856 |
| Admission | 162,447 | 21,486 | 152,281 | 0 |
| With proxies, and the second row above | 9,321 | 5,186 | 7,383 | 0 |
| Lookups reserve 45% instead of 30%; relays refuse large cells first; paid retries upload once | 2,353 | 6,665 | 1,799 | 0 |
| A lookup that relays refuse waits when it has no retry budget, instead of ending | 649 | 4,787 | 478 | 0 |

Other work was merged between these runs. The target of no violation is missed. All remaining failures are in the surge of
stores, and most of those sampled are refusals by relays. Every publish builds tunnels and is retried, so those are the next thing
to limit. The same surge at 600 routers fails nothing, and could not rank the last versions.

## Processor

A signal from the host's event loop was rejected: the loop reads at most 256 datagrams a turn, so its timers stay punctual with
a full socket buffer. Instead the core yields after 64 key agreements and queues the rest. That kept 92% at 3x and 77% at 10x of
11,910 queries/s, on a loaded machine. Each shed query costs about 2 microseconds to receive.
A first run on a core that other processes shared got 55% of it, and 2,700/s.

Keeping 90% at 10x would leave 0.5 microseconds per shed query, so the kernel has to drop them. Bounding the time spent on reading
would do that, but would drop pulls, probes and cells in the same proportion, so it was not built. A socket filter drops only
datagrams of a lookup's length, with a probability per queue, which keeps the fairness between sources.

| Share of the peak | 3x | 10x |
|---|---|---|
| With the faster X25519 and no filter | 94% | 65% |
| With the filter, 3 runs | 92 to 100% | 91 to 99% |

The first row was meant to have the filter, but a transport decorator did not pass it on; a test now covers that. A flood of
queries of another length is not filtered. The filter halves the rate of `BUSY`, from 3,700 a second.

## Proof of work

Honest demand does not fall with the price, so a surge of updates would push it to the maximum for nothing. Early updates
therefore offer at most 14 bits at first. Reconciliation carries no proof, so it stops taking new keys at 75% of the record store.

That limit applied to the space price too. In seed 302043, 2 of 8 replicas had missed a key in stores that were 80% full, and a third crashed. The update needed one
of the two, declined their 16 bits, and ended `BUSY` without any overload. A space price does not rise with the offers, so `BUSY` now says which price it asks, and the
limit is for the load price alone. Paying any price once a store has a save would need no flag, but would also bid up the load price at the slowest replicas.
Giving it extra room instead would only have moved the limit that an attacker fills. A catch-up remembers the keys that it left
out in a Bloom filter, and answers for all others. Checking the room only before a fetch was not enough: 7 concurrent sessions
filled the store to 100%.

## A regression in the surge of hot-key.toml

When admission control was finished, the surge failed 649 lookups. On `cc58fd5` it fails 28,946, with 505,000 tunnel builds and
7.6 million retransmitted queries. Three changes in between are suspects: service tunnels that last 6 s, operations that keep
retrying refusing relays, and replicas that shed a hot key. We tried to isolate them on a quarter of the network without the flash
crowd, but that scenario failed no operation with or without any of them. [Surviving a surge](surge.md) has the causes.

## Policy of admission

A floodfill cannot refuse every query of a large overload and still answer any, so it omits some refusals. A fan-out that misses its quorum therefore also reports
as refused each silent target whose last `retry_after` has not passed. No quorum depends on why an answer is missing (R6).

### Processor

Each router measures how late its timers run (O2). The **standing delay** is the recent minimum of that, so a garbage collection or a pause does not count. As it grows,
`AdmissionController` takes three steps:

1. The router has no **slack**, and stops optional work.
2. Its **pressure** rises, which shrinks its [window](../docs/protocol/overload.md#origins) and postpones its builds and repairs.
3. It refuses a growing fraction of requests, the least urgent priority first, and as a last relay earlier than as a floodfill.

`QUERY` and `BUILD_REQUEST` may need a key agreement, so an excess of them waits in bounded queues by source (`HandshakeQueue`).

### Bandwidth

In any t seconds a router sends at most (t + 1) times its limit, IP and UDP headers included, and drops what would exceed that. Admission keeps it from getting there.
If its uplink is slower than the configured limit, it uses the measured rate (`UplinkRateEstimator`).

Each kind of work has a reserved **share** of the bandwidth, and may borrow what others leave unused (`TrafficClass`). A congested share refuses its heaviest keys and sources
first, where a source is an IPv4 address or an IPv6 /48 (`FairAdmission`). Among equal users it prefers a low **rank**, which is random per request and the same at all its targets,
so the replicas admit the same lookups and their answers add up to quorums.

Stores are anonymous and their keys can be chosen, so only cost separates an attacker's from a victim's (`StorePricing`). A publisher solves for slightly more than the lowest
price at which its quorums are possible. A first publish, or one that prevents a lapse, accepts any price. An earlier update offers less, or a surge of honest updates would raise
the price without admitting one store more (`WorkBudget`).
