# A last relay must not use a query twice, or late

## Problem

In 0.1.0 a query stayed valid for ever. A former last relay could send it again and read from the reply's attachment flag,
size and timing whether the record existed and when it changed. `ReplayTest` now covers this.

Replays are only half of it. The relay also holds the queries to spares, which no floodfill has seen, so a filter of seen
queries would leave it several samples at any later time. A query therefore needs an expiry, and that needs a time.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Replies that do not depend on the record | Every reply would need a padded attachment, also for the up to 90% of lookups that ask for missing keys. |
| A challenge from the floodfill | A second tunnel round trip at each first contact, which is about half of the queries among 2,500 floodfills. |
| A counter window per session | Anyone can evict a session by sending new keys, a restart loses it, and it does not stop withheld queries. |
| The origin's clock, in coarse periods | The moment at which a tunnel's period changes gives the offset, which the router's own record may share. |
| The last relay's clock | The attacker would choose the expiry, and an honest relay's wrong clock would fail lookups. |
| The roster's version as a beacon | It changes when the origin polls, which floodfills see with its address. |
| **The floodfills' median time, and a filter** | Chosen. A random 0 to 2 s per tunnel masks the median's own error. |

- **Bounded memory.** An exact set must forget or refuse when it is full, and an attacker chooses which. Bloom filters have no
  false negatives, so overfilling them drops a few new queries and readmits none. They take 4 bytes a query, up to 16 MiB.
- **Restart.** Writing each fingerprint before the reply would add an fsync to every lookup, and a lost disk would still lose
  them. A floodfill instead drops queries that are older than its process. That costs it up to 3 s after a start, in which its
  relayed queries look lost. A `BUSY` would make clients pace themselves, and a sealed refusal would answer replays.
- **Direct queries** do not expire, because a router with a wrong clock must be able to poll. Whoever can replay one watches
  that link anyway.

## What remains

- A relay can still take one late sample per target within the clock skew plus 8 s. A window that follows the measured spread
  of the clocks would be 8 s in a network with NTP. It was not built: an origin whose few samples were mostly wrong would then
  fail every lookup at a skew that the network tolerates.
- A query is answered twice if its time was ahead of the floodfill's by more than the floodfill's downtime.

## The filters could be filled

Overfilling does not drop "a few" queries. 60,000 small queries a second from one source reached the 16 MiB limit, and every
further one went into the last filter. For 200 s after the flood, 80% of honest queries were false positives and dropped silently.

| Option | Why not |
|---|---|
| A filter per source | A replay can come from any address, so every filter must be checked, and spoofed sources make any number. |
| Record only answered queries | The bandwidth limit then bounds the rate, but 4 MB/s still answers 45,000 a second (calculated). |
| BUSY while the filters are full | Explicit, but it still lasts for the retention of 188 s after the flood. |
| **Admit no more than the filters hold** | Chosen: 25,000 a second, with the fair admission of the bandwidth shares. |

In `ReplayTest`, during 4 s of that flood all 40 queries of other sources are answered. Memory now follows the clock skew
instead of being fixed. With 6 million fingerprints, more than the limit lets in, 0.03% of the additions were false positives.

## Wrong guess

We wanted to drop the reply's random nonce, since a query is answered once. The second case above would then encrypt two replies
under one Poly1305 key. The nonce shrank from 8 to 4 bytes instead.

## Conditions for accepting a query

A query that travels through a tunnel **expires**, so that its last relay cannot use it later to watch the record (R13).
Its seconds are the median of the floodfills' clocks, less a random 0 to 2 s per tunnel. They do not depend on the origin's
own clock, unless that differs by more than `max_clock_skew`. A target drops such a query unless all of these hold:

- Its time is at most twice `max_clock_skew` ahead of the target's estimate of that median, and at most `max_clock_skew` plus 8 s behind.
  For that long after a forward step of most floodfills, or while the target refuses one, the second bound grows by the step, up to one more skew.
- Its time is later than the target's start, if its identity has run before: an earlier process may have answered it. The origin's estimate may be behind, so the start counts as
  earlier by as much as the slowest eighth of the target's latest 32 peers are behind its median, up to `max_clock_skew`.
- The target has not decrypted it before. Bloom filters remember that. They hold 25,000 queries a second, in 24 MiB with the
  default skew. A target answers any excess with BUSY, heaviest sources first, so the filters are never overfilled.
