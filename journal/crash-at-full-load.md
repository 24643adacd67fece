# A crash of a tenth of 1,000 hosts

## Problem

In one simulation of `thousand-hosts.toml` a sudden crowd came first, and then a tenth of the nodes crashed. Failures grew to about 700 lookups a second and
did not end within 25 s. About 10 hosts stayed saturated, while the median host was at 62%. At a quarter of the size, a crash failed one lookup.

We suspected that two kinds of repetition multiply: an origin retries, and the last relay of each retry repeats its late queries.

## Runs

The crash alone, 1 s into 30 s of measurement, on an instrumented build. Seed 52190, one run each.

| Variant | Failed lookups | The last began before | Violations | p99 | Saturated hosts after 4 s | Repeated queries in the first 10 s |
|---|---|---|---|---|---|---|
| **As shipped** | 146 | 16 s | 6 | 2,640 ms | 50 | 186,000 |
| A retry's queries are not repeated, and the first backoff is 200 ms, not 100 | 53 | 27 s | 7 | 2,351 ms | 26 | 113,000 |

## Decision

Nothing changed. The lasting failure did not reproduce, so these runs neither confirm nor refute the suspicion. The failing run also had an earlier build, so
we do not know whether the crowd or the code made the difference.

The variant halves the saturated hosts, but has as many violations. It was not run under heavy loss, where a retry needs its repetitions most. The next step is
the crowd and the crash together on both variants, and then the random scenarios.
