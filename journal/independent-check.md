# An independent check of the promises

The scenario checker was written together with the product, so both could share a wrong assumption.
[tools/promise-check](../tools/promise-check) is a second client and checker, in Python. Models that wrote none of the
protocol wrote it from the requirements, the documentation and the SQLite schema.
[Guarantees](../docs/guarantees.md#check-on-real-processes) has its command, fault schedules and checks.

## Method

A devnet of 19 processes, 12 of them floodfills, runs for at least 130 s with a service lifetime of 90 s. Three routers
publish 24 services once a second. 16 services stop at staggered times, so that no republish masks a loss and some records
expire. 16 threads on four other routers look them up with Zipf popularity, along with 2 keys that nobody published; one more
looks up routers. Every call is recorded, and each floodfill's `records.db` is read every 0.5 s. A store that cannot be read
counts in the product's favor.

Promise 3 is checked more strictly than promised: a replica that returns must hold old saves as soon as it reports healthy.

## The first version: kills and pauses

Three runs of what is now the `kills` schedule, on `71eaf97`, `097766c` and `85b090f`, made 94,485 lookups and found no
violation. The first did not kill all 8 closest. With two faulty replicas, about 20 of 1,450 saves a run were unconfirmed and
took up to 3.2 s.

That version took the 8 closest from the product's API, and counted a router as faulty until `/health` passed, which would
excuse any slow recovery. It now computes routing keys itself, and a restart ends when the API first replies.

## What the wider schedules found

All runs shared 32 cores with other jobs, at load averages of up to 65. Router and service keys are random, so a seed does not
reproduce a run.

| Schedule | Commit | Finding |
|---|---|---|
| `restores` | `43cc509`, `93b4783` | In 2 of 3 runs, 2 lookups ended `REJECTED` after 9.3 s with only 2 replicas not ready. Concurrent lookups of the same identity kept accepting newer versions than each retry brought. |
| `overload` | `93b4783` | When 2 floodfills restarted at 16 KB/s, one reader failed 44 lookups with "no tunnel delivered a response". 6 calls took slightly over 10 s. |
| `partitions` | `93b4783` | 1 lookup, begun 0.5 s after 2 replicas returned, ended with "too few replicas answered". |
| `overload` | `e49e3f6` | 8 s after all 8 closest had restarted, one reader failed 53 lookups with "no tunnel delivered a response". |

The first finding led to `RetainedRecords` keeping a record for pending lookups. The counts in `overload` match a retry budget
that allowed about 10 of a reader's 64 pending lookups to leave a broken tunnel: in a unit test on `e49e3f6`, one refusal of a
burst of 64 failed 54 of them. Retries that succeed are now refunded. Neither those runs nor the `partitions` failure were
traced, so these causes are inferred.

The other runs passed: `kills`, `removal`, `overload` with 16 readers and, after the correction below, `partitions` on `43cc509`;
`partitions` and `restores` on `e49e3f6`; `overload` on `ef16c1e`.

## The run after the fixes

Commit `4766113`, with `--seed 3 --jobs 3`, in 7 minutes. It was run once, and all 12 checks had **0 violations**.

| Schedule | Saves | Service lookups | Inside promise 1's precondition | `BUSY` or `UNAVAILABLE`, all outside it | Promise 3 cases | Promise 4 cases |
|---|---|---|---|---|---|---|
| `kills` | 1,424 | 28,501 | 25,674 | 12 | 18,440 | 63,325 |
| `restores` | 1,256 | 27,544 | 22,313 | 0 | 26,093 | 133,104 |
| `partitions` | 1,363 | 22,266 | 17,838 | 118 | 25,402 | 81,381 |
| `removal` | 1,796 | 47,662 | 42,472 | 0 | 58,508 | 207,837 |
| `overload` | 1,219 | 46,768 | 34,084 | 913 | 4,020 | 40,050 |

## The run after the last tunnel fixes

Retries and fallback builds changed after that run (`b64b95f`, `733c3ce`), so a model that wrote none of the code repeated it
on `c9e4cbd`, with `--jobs 3` and the default seed 1. It ran once, under `nice -n -10` at load averages of 27 to 101, and all
12 checks had **0 violations** in each schedule.

| Schedule | Saves | Service lookups | Inside promise 1's precondition | `BUSY` or `UNAVAILABLE`, all outside it | Promise 3 cases | Promise 4 cases |
|---|---|---|---|---|---|---|
| `kills` | 1,375 | 23,113 | 20,715 | 4 | 17,986 | 65,632 |
| `restores` | 1,225 | 22,574 | 17,992 | 8 | 24,791 | 131,511 |
| `partitions` | 1,321 | 21,290 | 17,300 | 120 | 24,087 | 78,054 |
| `removal` | 1,984 | 51,353 | 43,997 | 0 | 56,764 | 197,484 |
| `overload` | 1,239 | 53,653 | 39,956 | 1,288 | 5,293 | 41,967 |

The lookups include 579 in `kills` and 2,871 in `restores` that got no reply from the reader's API, also outside the
precondition; both schedules kill readers.

## The run after pacing and fast hedging

Commit `feb1330`, with `--jobs 3` and seed 1, in 7 minutes at load averages of 8 to 47. It ran once, and all 12 checks had
**0 violations** in each schedule. The model that ran it committed no protocol code, but had proposed
[three small fixes](intermittent-tests.md#what-repetition-found).

| Schedule | Saves | Service lookups | Inside promise 1's precondition | `BUSY` or `UNAVAILABLE`, all outside it | Promise 3 cases | Promise 4 cases, both checks |
|---|---|---|---|---|---|---|
| `kills` | 1,407 | 31,167 | 27,963 | 16 | 19,185 | 66,583 |
| `restores` | 1,271 | 30,537 | 25,498 | 0 | 27,131 | 128,639 |
| `partitions` | 1,423 | 27,917 | 23,455 | 115 | 24,917 | 81,480 |
| `removal` | 2,164 | 55,508 | 47,034 | 0 | 52,205 | 183,156 |
| `overload` | 1,322 | 60,397 | 47,173 | 569 | 7,470 | 40,256 |
| `forgeries` | 1,455 | 34,022 | 32,228 | 0 | 20,350 | 59,847 |

The lookups include 539 in `kills` and 2,430 in `restores` that got no reply from the reader's API.

## The run after the counting quorums

A model that wrote none of the code updated the tool: no wrong answer is excused by a partition, saves must meet R4 or R6 in both
groups, `last_known` must meet promise 2, and publishes must succeed. Four schedules are new. Three of them aim at a service that is
not republished and that no reader has seen, because either would mask a wrong answer.

On 0.1.0, `lost-disks` reports 452 wrong answers and `hidden-saves` 64. `removed-replicas` recorded 3,299 confirmed `NOT_FOUND`, in a
run whose paused replicas a `SIGHUP` from the shell had stopped. Earlier runs on 0.2.0, at load averages of up to 110, found only `BUSY`:

| Finding inside promise 1's precondition | Cause | Fix |
|---|---|---|
| After the 8 closest restarted, one reader refused 588 lookups in 30 s (`kills`) and another 70 (`restores`). | Inferred: with logging, 25 routers cut their uplink estimate from 100,000 KB/s to under 40, for about 45 s. | "Lower the uplink's estimate only for a lasting queue, and recover by time" |
| 112 lookups of healthy keys in `removed-replicas` | Inferred: lookups of a key without a quorum held their identity's few slots. | "Free a lookup's slot after four mean durations" |
| 129 and 1,270 lookups in two runs of `overload` | 256 concurrent lookups on a shared host; in the second run, all in the first 10 s | None |

The final run had the code of "Wait until restarted floodfills accept stores in the upgrade test", with seed 1 and 3 devnets at once.
Each schedule ran once.

| Schedule | Saves | Service lookups | Inside promise 1's precondition | `BUSY` or `UNAVAILABLE` | Promise 3 cases | Promise 4 cases | Violations |
|---|---|---|---|---|---|---|---|
| `lost-disks` | 1,160 | 29,118 | 23,163 | 83 | 22,342 | 75,257 | 0 |
| `removed-replicas` | 2,005 | 58,739 | 53,724 | 626 | 57,348 | 263,473 | 0 |
| `hidden-saves` | 1,169 | 36,958 | 31,162 | 106 | 20,587 | 72,515 | 0 |
| `clock-steps` | 1,688 | 45,376 | 36,046 | 952 | 26,053 | 76,076 | 0 |
| `kills` | 1,366 | 28,503 | 25,451 | 14 | 17,724 | 64,289 | 0 |
| `restores` | 1,143 | 32,416 | 26,781 | 14 | 27,624 | 132,804 | 0 |
| `partitions` | 1,333 | 30,704 | 25,110 | 136 | 22,021 | 81,561 | 0 |
| `removal` | 1,784 | 60,414 | 53,358 | 0 | 61,548 | 212,408 | 0 |
| `overload` | 1,174 | 102,280 | 54,564 | 32,152 | 1,125 | 7,186 | **40** |
| `forgeries` | 1,536 | 37,298 | 35,238 | 0 | 19,365 | 57,799 | 0 |

The 40 are `BUSY` results in the first 5 s, on cold JVMs. The promises allow that under overload, but the tool measures no load and
was left strict. In the three aimed schedules the target was `FOUND` about 1 s after its replicas returned, and floodfills without a
source stayed unhealthy until then.

## Clocks, rollbacks, retired keys and private services

A model that wrote none of the code listed these promises, and added eight schedules for them. `.ci/suites/promise-check` runs those.

| Promise | Source | Check |
|---|---|---|
| A floodfill keeps an acknowledged record until it expires. No clock changes that. | Promise 4 | `check_store_retains_record`, `check_quorum_holds_save` |
| No answer is stale or a false `NOT_FOUND`, for any lost disks and any clock of the reader. | No wrong answer | `check_answer_is_current` |
| A client never accepts an older version than it has seen, however long ago, also after a restart. | Promise 2 | `check_reads_are_monotonic` |
| A later delegation, or the master key's withdrawal, supersedes every record of an earlier delegation. | Services | `check_retired_key_is_ignored` |
| The owner can publish again after a withdrawal. | Services | `check_publish_is_saved`, `check_saved_is_found` |
| Only listed clients read a private service, and they do. | Services | `check_only_listed_client_reads`, `check_listed_client_reads` |
| A call that would widen the readers is refused, or leaves an unhealthy standby. | Services | `check_widening_is_refused` |

Two things are not promised, and pass. A retired key's publish may be `SAVED` by replicas that have lost the newer record. A client
that has never seen the newer delegation may accept the older one once the network has forgotten the service.

Each schedule fails on `153d6e8`. Clocks step by +15 min, +1 h and -1 h in turn, with a new target each time.

| Schedule | Faults | Violations on `153d6e8` |
|---|---|---|
| `clocks-paused` | 5 of 12 clocks are wrong, and 7 floodfills paused. | 90, 81 and 79 stored records deleted, by offset |
| `clocks-cut-off` | The 7 are cut off instead. | 115, 124 and 115 deleted; 2 confirmed stale answers |
| `clocks-disputed` | 5 wrong, 2 right, 5 paused | 120, 117 and 16 deleted; 291 wrong answers, and 18 violations of promise 1 |
| `clocks-with-reader` | 4 wrong, 3 right, 5 paused; 2 readers share the wrong clock. | 906 wrong answers, all but one at +15 min; 8 deleted at -1 h |
| `rollbacks` | 6 of the closest return to a backup from just before the save. The other replicas are paused. | Confirmed stale answers: 1,643 with `state.db` kept, 4,979 with it restored |
| `retired-key` | 6 of 10 floodfills restart empty, 4 are paused, and delegation 1 publishes 63 s later. | 6,559 confirmed answers with the retired key's record |
| `stolen-keys` | The older key publishes after the retention, and after withdrawals with and without a live record. | 3,052 answers older than the reader had seen; 13,673 that undid a withdrawal |
| `private-services` | 9 ways to omit or outdate the list, and a standby with the current list as a control | 8 of the 9 were accepted, and led to 2,057 reads by a stranger or a removed client. |

`clocks-with-reader` varies: an earlier run had 622 wrong answers at +15 min and 1,118 at +1 h.

Changes to the tool, all made before it ran on any fix:

| Change | Reason |
|---|---|
| `retired-key` has 10 floodfills instead of 12. | With exactly half paused, the publisher considered itself cut off, and the retired key's record was never stored. |
| The outage lasts 5 s beyond the clocks' restore. | Without that, -1 h deleted nothing in `clocks-paused`. |
| A replica's 60 s to recover count from its sources' return if they are away for 60 s in total, not only for 60 s before its restart. | In `retired-key` it has no source for 93 s. No earlier schedule restarts a router in the first minute of such an outage. |
| A target's publish is made once. | It was repeated up to 3 times, which could hide a failed save. |

### After the fixes

Other jobs kept the load average at 45 to 165 on 32 cores. This is each schedule's last run; none was repeated on the same commit.

| Schedule | Commit | Wrong answers or lost records | Result |
|---|---|---|---|
| `clocks-paused`, `clocks-cut-off` | `81864fc` | 0 | **Fail:** one publish of each took just over 10 s. |
| `clocks-disputed`, `clocks-with-reader` | `81864fc` | 0 | Pass |
| `rollbacks` | `7135a4e` | 0 | Pass |
| `retired-key` | `7135a4e` | 0, although the 6 empty replicas stored the retired key's record | **Fail:** 7 of 351 publishes were `UNAVAILABLE`. |
| `stolen-keys` | `7135a4e` | **6,687** | **Fail** |
| `private-services` | `7135a4e` | 0; all 9 calls were refused or left an unhealthy standby | Pass |

| Open finding | Evidence |
|---|---|
| A withdrawal retires a delegation only if the network holds one of its records. | Otherwise the older key's publish is `SAVED` within a second, and lookups confirm its record while the withdrawal is live. With a live record, all 8 attempts were `REJECTED`. No reader accepted the older key after the retention, although it was saved 8 times. |
| A publish that times out has 150 ms of slack, instead of 700. | Its timeout is now 9.85 s. On `2452f5a`, 67 publishes in 7 runs took over 10 s, and no lookup did. |
| A host stops renewing after 32 conditional versions. | In `retired-key`, lookups lack a quorum but saves have one. Publishers saved up to the 32nd version, each after 3 s, and then failed until the paused floodfills returned. `153d6e8` saved them all. The guarantees may excuse this, as the empty replicas have no source; the check was left as it is. |

Earlier runs failed for other reasons too. On `125057b`, which lacked the fix of readiness, `retired-key` had 2,983 wrong answers. Its five
schedules also had 19 `BUSY` publishes and 3 late lookups, all in the first 40 s. Four devnets did not start within 120 s, at load
averages of 100 and more. For that reason the suite's only complete run, on `2452f5a`, failed, in 426 s with its build.

The first `stolen-keys` on the fixes tested no reader after the retention: the thief's router had been shown the newer delegation, and
refused all four attempts itself. Each attempt now uses a new router, one of them must be saved, and every publish of a retired key is also
made with `widen_readers`, which skips the host's lookup. On `153d6e8` that version has 4,424 and 13,445 violations.

Of the ten earlier schedules, only `kills` has run on the fixes (`2452f5a`). It passed.

## All 18 schedules on one commit

A model that wrote none of the code ran them on `3fa850d2`, once each, with `--seed 9 --jobs 6`, in 13 minutes. The six devnets and several builds shared
32 cores, at load averages of up to 171. There were 21,930 saves and 342,200 lookups of services, with **no wrong answer and no lost record**. Five schedules failed.

| Schedule | Saves | Service lookups | Inside promise 1's precondition | `BUSY` or `UNAVAILABLE`, all outside it | Result |
|---|---|---|---|---|---|
| `removed-replicas` | 1,946 | 31,772 | 28,970 | 724 | **Fail:** 3 late calls |
| `lost-disks` | 1,101 | 22,599 | 18,274 | 114 | Pass |
| `hidden-saves` | 1,086 | 23,258 | 19,762 | 104 | Pass |
| `clock-steps` | 1,663 | 33,020 | 25,565 | 590 | Pass |
| `clocks-paused` | 712 | 5,940 | 5,048 | 29 | Pass |
| `clocks-cut-off` | 768 | 5,586 | 4,482 | 27 | Pass |
| `clocks-disputed` | 723 | 4,034 | 3,320 | 24 | Pass |
| `clocks-with-reader` | 782 | 7,992 | 5,384 | 51 | **Fail:** 2 late calls |
| `rollbacks` | 909 | 9,298 | 6,730 | 83 | Pass |
| `retired-key` | 560 | 5,219 | 3,360 | 248 | **Fail:** 54 of 366 publishes |
| `stolen-keys` | 2,015 | 23,333 | 17,702 | 0 | Pass |
| `private-services` | 1,696 | 7,361 | 6,654 | 0 | Pass |
| `kills` | 1,320 | 19,711 | 17,243 | 16 | Pass |
| `restores` | 1,006 | 18,690 | 13,328 | 16 | **Fail:** 2 late calls |
| `partitions` | 1,214 | 15,989 | 11,681 | 126 | Pass |
| `removal` | 2,086 | 44,478 | 37,027 | 0 | Pass |
| `overload` | 852 | 35,056 | 21,108 | 184 | **Fail:** 25 late calls |
| `forgeries` | 1,491 | 28,864 | 26,973 | 0 | Pass |

### The late calls

32 of 386,401 calls took over 10 s. An operation times out at 9.3 s and the router's API at 9.8 s, so each lost at least 0.2 s outside those timers.
We infer that processes waited for a core. The routers' logs show no lag, and no schedule was repeated on an idle machine, so a defect is not excluded.

| Schedule | Duration | Evidence |
|---|---|---|
| `removed-replicas` | 10.04 to 10.05 s | No call of any router ended for 0.35 and 0.58 s in the 2 s before. The 931 calls of over 9.2 s have a median of 9.31 s. |
| `clocks-with-reader` | 10.33 to 10.34 s | Both are of one reader that had restarted 14 s earlier. It returned nothing for the preceding 0.85 s. |
| `restores` | 10.27 to 10.41 s | Both began 2 s before their restarted router's API first replied, while all 19 JVMs started. |
| `overload` | 10.04 to 11.02 s | They ended on 7 routers within 3.5 s, just after 8 JVMs had restarted. The tool's own snapshot took 6 s then, instead of 0.1. |

### The failed publishes

All 54 are of 4 keys, each with the 6 emptied floodfills among its 8 closest. They began from 21 s after the kill until 7 s before the 4 paused floodfills returned,
and none failed afterwards. Those replicas had no source, so no lookup succeeded, and since `1ec7da50` they acknowledge no conditional renewal.

The guarantees count such a replica as faulty, whereas `check_publish_is_saved` counts it as available once its API replies. So the check demands more than is promised, and
passed earlier by saves that no lookup could return. It is unchanged, and `retired-key` will fail until it is replaced. The cost is real: those services cannot renew during the outage.

## All 18 schedules on `75f95b93`

**All 18 passed.** Each ran once, with seed 1, on 32 cores. The first 8 rows are the CI suite, 4 at a time, in 7 minutes. A model that wrote none of the code then ran
the other 10 with `--jobs 5`, in 8 minutes. The load average reached 119 while those devnets started, and at least two short jobs of 3 to 4 cores ran beside them.

| Schedule | Saves | Publishes `BUSY` or `UNAVAILABLE`, all excused | Service lookups | Checked for promise 1 | Lookups `BUSY` or `UNAVAILABLE`, all outside its precondition | Violations |
|---|---|---|---|---|---|---|
| `clocks-paused` | 808 | 123 | 7,054 | 5,834 | 28 | 0 |
| `clocks-cut-off` | 827 | 125 | 7,163 | 5,880 | 28 | 0 |
| `clocks-disputed` | 865 | 106 | 7,299 | 6,430 | 26 | 0 |
| `clocks-with-reader` | 856 | 103 | 12,315 | 8,734 | 42 | 0 |
| `rollbacks` | 970 | 106 | 19,040 | 12,928 | 87 | 0 |
| `retired-key` | 589 | 336 | 10,240 | 6,684 | 248 | 0 |
| `stolen-keys` | 2,111 | 0 | 36,318 | 28,285 | 0 | 0 |
| `private-services` | 1,682 | 0 | 10,470 | 9,586 | 0 | 0 |
| `removed-replicas` | 1,841 | 202 | 59,706 | 54,778 | 726 | 0 |
| `lost-disks` | 1,102 | 89 | 33,741 | 25,570 | 155 | 0 |
| `hidden-saves` | 1,155 | 68 | 36,633 | 30,412 | 118 | 0 |
| `clock-steps` | 1,706 | 0 | 43,360 | 34,189 | 1,295 | 0 |
| `kills` | 1,370 | 8 | 31,373 | 28,273 | 16 | 0 |
| `restores` | 1,217 | 8 | 30,674 | 25,441 | 16 | 0 |
| `partitions` | 1,339 | 50 | 32,025 | 22,256 | 104 | 0 |
| `removal` | 2,192 | 0 | 60,250 | 51,164 | 0 | 0 |
| `overload` | 1,151 | 3 | 76,544 | 53,786 | 6 | 0 |
| `forgeries` | 1,523 | 0 | 37,248 | 35,144 | 0 | 0 |
| Total | 23,304 | 1,327 | 551,453 | 445,374 | 2,895 | 0 |

None of the 606,670 calls missed the 10 s; the slowest took 9.59 s, in `overload`. 4,614 got no reply from the API, all during a fault of their own router.
The failed lookups of `clock-steps` are all of the reader whose clock was wrong, for records that had expired by only one of its system clock and the network's time.

What this run does not show:

- `retired-key` passes because its check [now counts replicas without a source as faulty](replaced-tests.md) (`cd5aac9f`). Services still cannot renew during that outage.
- The late calls of `3fa850d2` did not recur, which fits starved processes. The code and the seed differ too, so it does not prove that cause.
  A run of the CI suite in between, with 8 devnets beside heavy simulations, failed 6 schedules with late or failed calls.
- `overload` had only 6 `BUSY` lookups of services, so it says little about refusals.
- `bdf637e7` changed `AttestationCollector` after this build, and no schedule here ran on it.

## All 18 schedules on `22e01853`

**All 18 passed.** A model that wrote none of the code ran each once, with seed 1 and the tool unchanged since `75f95b93`. Each had a virtual machine to itself
(8 AMD EPYC cores, 32 GiB, JDK 17); 9 machines took 10 minutes. A trial of that setup, on a branch two commits ahead of `5aa41efb`, ran `clocks-cut-off`, `removed-replicas` and `overload`, which passed too.

| Schedule | Saves | Publishes `BUSY` or `UNAVAILABLE`, all excused | Service lookups | Checked for promise 1 | Lookups `BUSY` or `UNAVAILABLE`, all outside its precondition | Violations |
|---|---|---|---|---|---|---|
| `clocks-paused` | 873 | 114 | 8,183 | 6,769 | 23 | 0 |
| `clocks-cut-off` | 850 | 114 | 8,078 | 6,411 | 22 | 0 |
| `clocks-disputed` | 861 | 103 | 8,305 | 6,944 | 20 | 0 |
| `clocks-with-reader` | 875 | 103 | 12,698 | 9,609 | 53 | 0 |
| `rollbacks` | 974 | 107 | 19,179 | 13,576 | 83 | 0 |
| `retired-key` | 588 | 337 | 10,453 | 6,881 | 248 | 0 |
| `stolen-keys` | 2,119 | 0 | 37,719 | 29,542 | 0 | 0 |
| `private-services` | 1,662 | 0 | 10,416 | 9,594 | 0 | 0 |
| `removed-replicas` | 2,024 | 128 | 63,006 | 58,406 | 682 | 0 |
| `lost-disks` | 1,113 | 87 | 36,785 | 27,180 | 137 | 0 |
| `hidden-saves` | 1,146 | 65 | 35,952 | 31,202 | 112 | 0 |
| `clock-steps` | 1,704 | 0 | 46,763 | 37,033 | 1,327 | 0 |
| `kills` | 1,423 | 8 | 33,605 | 30,240 | 16 | 0 |
| `restores` | 1,159 | 12 | 32,755 | 26,687 | 16 | 0 |
| `partitions` | 1,411 | 52 | 32,559 | 25,399 | 104 | 0 |
| `removal` | 1,764 | 0 | 62,331 | 54,807 | 0 | 0 |
| `overload` | 1,211 | 3 | 104,330 | 76,281 | 2 | 0 |
| `forgeries` | 1,511 | 0 | 37,705 | 35,593 | 0 | 0 |
| Total | 23,268 | 1,233 | 600,822 | 492,154 | 2,845 | 0 |

None of the 657,694 calls missed the 10 s; the slowest took 9.51 s, in `clocks-with-reader`. 5,227 got no reply from the API, all during a fault of their own router.
The slowest lookup inside promise 1's precondition took 6.97 s.

In `removal`, with only 2 floodfills cut off, 4 publishes that began about 3.5 s into the partition took 5.5 to 9.29 s, and were saved unconfirmed. Later ones took about 2.1 s at most.
Both floodfills were witnesses of all 4 keys, so no confirmed save was possible, and an unconfirmed one waits for another tunnel's response. We infer that those tunnels
passed the cut-off routers; the run was not traced.

### Promises that the tool does not check

The same model compared the requirements and [the guarantees](../docs/guarantees.md) with the tool's checks.

| Promise | Checked | Not checked |
|---|---|---|
| 1, and availability | Under kills, pauses, partitions, datagram loss and edited databases | Floodfills that selectively drop or stall requests, Sybils, hostile relays, new routers, NAT, link latency, suspends |
| 2 | Content, expiry and order of service records; order of router records | Content and expiry of router records. A separate query of this run's histories found none of 31,700 expired. |
| 3 | Service records, also across rotation | Router records; the load of a rotation at scale |
| 4 | Service records, by snapshots every 0.5 s | Router records, fsync, and single acknowledgments, which the tool does not see |
| Confirmed answers, no wrong answer | Every lookup of a live service | Stale router records, because their saves are not visible |
| Overload | Deadlines and answers while replicas are throttled | The goodput floor. Throttled replicas count as faulty, and only 2 service lookups and 3 publishes of `overload` were `BUSY`. |
| Anonymity | Nothing | All of it |

## Wrong guesses in the tool

| Symptom | Cause |
|---|---|
| A floodfill with an empty directory needed 70 to 120 s to catch up. | The tool shortened `router_lifetime` on a devnet that already held records, and one invalid record failed every reconciliation. It now deletes the databases too. |
| 98 violations of promise 3 in an even split | The publisher was on the other side. The promise covers reachable replicas. |
| 142 more of those, after that exemption was deleted as obsolete | Half of the floodfills can still make a save. It is restored. |
| 4 successors were unhealthy for over 60 s. | Their sources were still paused. The 60 s now count from their return. |
| Paused routers exited in two runs. | Probably the shell's exit orphaned their process group, which sends `SIGHUP`. Background runs need `setsid`. |
| No `BUSY` with 8 floodfills at 16 KB/s | 16 closed-loop readers only slow down. The schedule has 256. |

## It can fail

Each check has a unit test in which it fails; `.ci/suites/promise-check` runs them. End to end, `kills` ran with `--jar` on a
build of `43cc509` that deletes its records at start and skips reconciliation. It reported 4,484 violations of promise 3, and
926 and 144 in the two checks of promise 4. No lookup showed the defect.

`forgeries` was added because no schedule showed a client an invalid record. A floodfill does not verify the rows that it loads,
so editing its database makes production code serve forgeries. On `ecff6c7` it found no violation in 30,502 lookups. With a
`verify` that accepts every signature, it reported 1,294 violations of promise 2.

## Schedules and checks

| Schedule | Faults |
|---|---|
| `lost-disks` | 24 floodfills. 6 of a key's closest restart with empty, then old records, while its other replicas are paused. |
| `removed-replicas` | 40 floodfills. All replicas of a key pause for 220 s, and their successors restart in pairs. |
| `hidden-saves` | 24 floodfills. 4 of the closest miss a save, and return when its holders are paused. |
| `clock-steps` | The clocks of a publisher and a reader, then of 2 of the closest, step by +1 h, -1 h and -180 s, and back. |
| `kills` | 2 of the 8 closest are paused, or killed and restarted with empty, old or kept records. A reader is killed, then all 8 together. |
| `restores` | 2 of the 8 closest, and publishers, restart with all databases empty or old. All 8 are killed together, then all 19 routers. Keys rotate every 2 minutes. |
| `partitions` | With 2% loss: 2 of the 8 closest are cut off in both directions, then in each. A publisher and a reader are cut off alone, with 3 floodfills, and for 80 s with half of them. |
| `removal` | 2 of the 8 closest are cut off for 100 s, which outlasts the removal timeout. Keys rotate every 2 minutes. |
| `overload` | 2 of the 8 closest, then all 8, run at 16 KB/s under 256 concurrent lookups. Only the 8 excuse a failure, and only `BUSY`. |
| `forgeries` | 2 of the 8 closest restart with edited databases, and serve records with raised versions, altered bodies or other owners. |
| `clocks-paused`, `clocks-cut-off` | 5 of 12 floodfills' clocks step together by +15 min, +1 h and -1 h, while the other 7 are paused or cut off. |
| `clocks-disputed` | The same, with 5 paused and 2 right clocks that answer. |
| `clocks-with-reader` | 4 floodfills and 2 readers share the wrong clock, and 5 floodfills are paused. |
| `rollbacks` | 24 floodfills. 6 of the closest return to a backup from just before a save, with `state.db` kept and then restored, while the other replicas are paused. |
| `retired-key` | 6 of 10 floodfills restart empty, the others are paused, and an older delegation publishes. |
| `stolen-keys` | An older delegation publishes after the master key's withdrawal, and after the newer one's retention, when it must not be saved. It publishes again once the floodfills' retirements are deleted, and readers must refuse it. |
| `private-services` | Updates, other routers and standbys omit the list of clients, or have an old one. |

| Promise or rule | Check |
|---|---|
| 1 | Saved service records and router records are found. No answer is stale, a false `NOT_FOUND` or `REJECTED` under any fault. |
| 2 | A result or `last_known` was published and had not expired 1 s before the response. A reader's versions never decrease. |
| 3 | Each healthy one of the 8 closest holds a save from 60 s after it, in every epoch of its lifetime. |
| 4 | The quorum of R6 holds each live save, and that of R4 a confirmed one. A kept store never loses a live version of any record. |
| R1, R5 | Saved versions increase. A key that nobody published is `NOT_FOUND`. |
| R6, R7 | Every call ends within 10 s. Publishes succeed with 2 faults per group. A router that returns is healthy within 60 s of having a source. |
| Delegations | A retired key's publish is not saved and no lookup finds its record, until every floodfill has lost the retirement. |
| R16 | Only listed clients read. A call that would widen the readers is `REJECTED`, or its standby is unhealthy. |

## Summary of the runs on `22e01853` and `0e51d84e`

In the [latest run of all schedules](independent-check.md#all-18-schedules-on-22e01853), on `22e01853`, all 18 schedules passed. Each ran once with seed 1,
alone on a virtual machine with 8 AMD EPYC cores and 32 GiB.

| Measure | Result |
|---|---|
| Wrong answers, lost records, unlisted readers | 0 |
| Lookups of services | 600,822. 2,845 were `BUSY` or `UNAVAILABLE`, all outside promise 1's precondition. |
| Publishes | 23,268 were saved. 1,233 were `BUSY` or `UNAVAILABLE`, all under faults that excuse it. |
| Slowest of 657,694 calls | 9.51 s, against a limit of 10 s |

This checker measures no load, so it accepts no late call, and no `BUSY` inside promise 1's precondition unless a third of a group is throttled. With 6 or 8 devnets on 32 cores,
beside other heavy jobs, schedules have failed with late or failed calls.

The 10 schedules that `.ci/suites/promise-check` omits ran once on `0e51d84e`, 3 at a time on 24 cores that other heavy jobs shared. They had no wrong answer or lost record in 264,091 lookups and 14,305 publishes.
`overload` **failed** with 14 of 48,940 calls that took over 10 s, and the other 9 passed.

## The ten schedules outside CI, on the last commits

**All 24 runs passed, and none was repeated.** A model that wrote none of the code ran them with `--jobs 3` and the launcher's own JVM options, on 16 cores that other jobs shared.
All ten ran on `c4bfcfe2` with seed 1080 and on `9c3741fa` with seed 1081. Four ran on `f78570e9`, which changes the tunnels of a publish and the admission of optional work, with seed 1082.
Each cell has the runs in that order. Lookups are of services and routers. A failed call is `BUSY` or `UNAVAILABLE`; all were outside the preconditions.

| Schedule | Publishes | Failed | Lookups | Failed | Slowest call, s |
|---|---|---|---|---|---|
| `removed-replicas` | 2,096; 2,084 | 80; 113 | 58,799; 58,633 | 718; 735 | 9.36; 9.38 |
| `lost-disks` | 1,110; 1,102 | 94; 97 | 36,577; 36,489 | 163; 153 | 9.41; 9.36 |
| `hidden-saves` | 1,107; 1,109 | 74; 75 | 34,670; 35,534 | 102; 102 | 9.32; 9.33 |
| `clock-steps` | 1,581; 1,547 | 0; 0 | 43,688; 44,066 | 891; 979 | 1.86; 4.21 |
| `kills` | 1,251; 1,250; 1,264 | 8; 8; 8 | 31,867; 35,690; 35,070 | 17; 17; 17 | 9.34; 9.31; 9.33 |
| `restores` | 1,237; 1,239 | 10; 9 | 30,324; 30,807 | 17; 17 | 9.32; 9.31 |
| `partitions` | 1,472; 1,455; 1,493 | 54; 45; 29 | 34,735; 37,487; 33,261 | 114; 114; 144 | 9.32; 9.33; 9.32 |
| `removal` | 1,635; 1,692; 1,874 | 0; 0; 0 | 60,599; 63,372; 61,416 | 0; 0; 0 | 9.07; 7.45; 1.69 |
| `overload` | 1,154; 1,189; 1,160 | 17; 11; 12 | 78,434; 88,688; 85,621 | 207; 233; 206 | 9.69; 9.89; 9.71 |
| `forgeries` | 1,346; 1,342 | 0; 0 | 40,085; 40,948 | 0; 0 | 3.01; 2.97 |
| Total | 13,989; 14,009; 5,791 | 337; 358; 49 | 449,778; 471,714; 215,368 | 2,229; 2,350; 367 | 9.69; 9.89; 9.71 |

Another 10,089 of the 1,170,649 calls got no reply from the API, in the three schedules that kill their callers.

The margins are small. The slowest call was 0.11 s below the limit. In the first run of `removal`, with only 2 floodfills cut off, two publishes took 9.1 s of their 9.3 s, as on `22e01853`.

### What no schedule checks

The [earlier list](#promises-that-the-tool-does-not-check) still holds, except that the content, expiry and freshness of router records are now checked.

| Not checked on real processes by this tool | Consequence |
|---|---|
| The result of a router's own publish | [Bug 1070](bugs/1070-wait-for-a-version-write.md) was in `c4bfcfe2`, and all ten schedules passed. |
| Replicas that acknowledge and discard | `forgeries` only edits stored rows, so no schedule can show bug 1000. |
| A full store, and a rotation under overload | `overload` limits only the bandwidth. |

No test or schedule has the size of the requirements; only the runs on real machines do.

### The shortened manual, and the tests that were made reliable

`75076aa9` and `ea486257` changed no promise, precondition or rule of the guarantees and the architecture. Five known issues became inherent limits; the guarantees had excepted them before.
The threat model had lost its statement that a withdrawal erases the key, which is restored. The README promised confirmed answers without their open bugs, and now refers to them.

| Change | Compared with before |
|---|---|
| `ProxyRangeTest`, `WeakReadTest` | Each fails if its fix is removed. |
| `HostConditionsTest`, 30 s instead of 5 | As strict: a blocked loop would never run the task. |
| The full-disk check, the console's count, reserved ports, `RouterHealthTest`, `EvictionTest`, forks and heaps | The assertions are as strict. |
| `BackupsTest` | It tolerates `BUSY` before the required `UNAVAILABLE`. Any answer still fails it. |
| `ServiceRegistryTest` | It no longer updates while a replica lacks the withdrawal. No result is promised for that but a failure. |
| `RestartScheduleTest` | Narrower: a later run that stops before its marker is saved leaves no evidence. The row of bug 16 now says so. |
| `RestoredStateTest` | The expected failure of bug 16 is gone. Its replacement makes the router sign after the snapshot; without that, the loss is still not reported. |
| C1 only, in `netdb-router`'s tests and the `promise-check` suite | No check changed, but those no longer run code that C2 compiled. The runs above did. |

## Limits of the tool

It measures no load, so schedules can fail with late or failed calls on a busy machine. It does not cover hostile code, Sybils, new routers, suspends, link latency, the goodput floor, anonymity or scale. SIGKILL keeps the page cache, so a missing
fsync would pass. Scenarios cover all of these. A router's saves are not visible, so its version counts as saved once all 8 closest hold it.
A store that was replaced, or is never read again, counts as a holder. The checker also excuses a router's failed calls for 5 s after its own pause or clock step.
