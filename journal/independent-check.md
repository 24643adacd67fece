# An independent check of the four promises

The scenario checker was written together with the product, so both could share a wrong assumption.
[tools/promise-check](../tools/promise-check) is a second client and checker, in Python. A model that wrote none of the
product wrote it from the requirements, the documentation and the SQLite schema. Three runs found no violation.

## Method

```sh
python3 tools/promise-check/record_run.py target/run --seed 3 --kill-all   # Linux, Python 3.11
python3 tools/promise-check/check_history.py target/run/history.json
```

A devnet of 19 processes, 12 of them floodfills, runs for 130 s with a service lifetime of 90 s. Three routers publish 24
services once a second. 16 services stop at staggered times, so that no republish masks a loss and some records expire.
16 threads on four other routers look them up with Zipf popularity. Every publish and lookup is recorded, and each
floodfill's `records.db` is read every 0.5 s.

Each fault lasts 6 s, and the next begins 6 s after its routers are healthy. Pairs are drawn from the most popular key's
8 closest. In order: SIGKILL of 2 with empty record stores; of 2 with old stores; SIGSTOP of 2; SIGKILL of 2 with kept
stores; of a reader; with `--kill-all`, of all 8 with kept stores; SIGSTOP of 2. A router counts as faulty from the
signal until 5 s after `/health` returns 200.

## Counts

These are all the runs, on 32 shared cores at a load average of about 40 to 50. Run 3 was added because the product
changed after run 2.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Commit | 71eaf97 | 097766c | 85b090f |
| Seed | 1 | 2 | 3 |
| All 8 closest killed | no | yes | yes |
| Publishes, all `SAVED` | 1,490 | 1,441 | 1,450 |
| Unconfirmed saves | 20 | 23 | 17 |
| `FOUND` | 30,895 | 29,298 | 29,174 |
| `NOT_FOUND`, all before the first save or after expiry | 1,252 | 1,221 | 1,043 |
| Connection errors (a reader is killed) | 537 | 537 | 528 |
| Slowest lookup within promise 1's precondition | 1.2 s | 0.5 s | 0.5 s |
| Slowest lookup | 1.2 s | 8.8 s | 8.6 s |
| Failed store reads, of about 3,000; they count in the product's favor | 5 | 2 | 2 |

Cases checked, each with **0 violations**:

| Promise | Check | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 1 | The saved version or a newer one within 10 s, with at most 2 of 8 faulty | 30,589 | 27,687 | 27,732 |
| 1 | No stale answer or false `NOT_FOUND`, under any fault | 30,881 | 29,282 | 29,163 |
| 2 | The result matches a publish, and had not expired when requested | 30,895 | 29,298 | 29,174 |
| 2 | A reader's versions never decrease, across its restart too | 30,895 | 29,298 | 29,174 |
| 3 | Each non-faulty closest replica holds a save from 60 s after it | 21,788 | 17,670 | 17,854 |
| 4 | 3 of the closest hold each live save, 6 if confirmed, less the replaced stores | 5,702 | 5,723 | 5,724 |
| 4 | A kept store never loses an unexpired version | 59,843 | 61,394 | 58,240 |

Unit tests show that each check can fail; `.ci/suites/promise-check` runs them.

## Findings

- **Two faulty replicas can make saves slow and unconfirmed.** In run 1, 20 saves of 10 keys took 0.9 to 3.2 s and
  returned `confirmed: false` during one pause. In run 2, 23 took 0.8 to 2.6 s during one kill. Each time, 6 of the 8
  closest were running. R4 also needs 3 witnesses, which is the likely cause but was not verified. No promise is broken.
- **A defect in this tool.** `NOT_FOUND` has `"version": null`, which the client recorded as is. A false `NOT_FOUND` would
  have raised a `TypeError` instead of printing a violation. It was fixed after run 3, and the three histories were
  checked again with null replaced by 0.

## Not checked

- Hostile floodfills, forged signatures and Sybils. Nothing offered a reader a forged record, and honest quorums can mask
  a reader that forgets versions, so promise 2 is tested only weakly.
- Key rotation (promise 3), and overload (promise 4): about 240 lookups a second caused no `BUSY`.
- Individual acknowledgements, which the API does not show. Promise 4 is inferred from the stores.
- Power loss: SIGKILL keeps the page cache, so a missing fsync would pass. `state.db` was always kept.
- Partitions, packet loss, clock skew, router records, anonymity and scale.
- Placement: the 8 closest come from the product's `/v1/replicas`, once per run.
