# Bug 740: three hostile seeds chose a new router's table for good (partly fixed)

**Found by** a model tester, by reading the [rule for departed seeds](../network-document.md#seeds). The tests reproduce it.

**How it showed.** Of 8 seeds, 3 lie and 5 do not answer the first poll within 900 ms. The router took the liars' table although all founders were honest and reachable, and kept it after the other seeds had returned.
Such a table can hide any record, against promise 1, although most seeds are honest as the threat model assumes.

**Cause.** A minority of the seeds decided the first poll, and a router with a current table never polled the seeds again. On 957d2c6a only 3 founders could do that, in the second poll.

| Option | Verdict |
|---|---|
| Require most seeds again | Safe, but 3 live seeds beside 3 departed ones are useless. |
| Weigh the voters' evidence | A new router receives the same datagrams from 3 honest seeds beside 5 departed ones, so no rule accepts only those. |
| Poll the seeds again if the table lacks them | Liars can list the honest seeds among many Sybils. |
| **The founders first, and poll the seeds until most have voted** | Chosen. |

**Fix.** The first two polls are those of 957d2c6a. Only the third, with a timeout of 3 s, accepts a minority. A first table on which most peers were silent is marked on disk, and the router polls the seeds until a fresh majority
confirms or replaces it, as such a majority already could after an expiry. That covers 3 hostile founders too. Neither step lets anyone decide who could not before, and neither has a model.

**Tests.** `BootstrapTest.minorityOfSeedsDoesNotDecideBeforeTheFounders` and `majorityOfSeedsReplacesTheTableOfALyingMinority`.

**Cost.** Joining through a minority takes about 5 s longer (calculated). If most seeds have really left, the router sends up to 15 queries every 4 minutes until it has current seeds.

**Still open.** Until most seeds answer, the router uses the false table, and its answers are not marked.
