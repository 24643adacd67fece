# Checks as strict as the promises

A model's review of the history checker listed results that the promises forbid and that failed no run (1163 to 1171). The histories of seeds 1 to 1,536, and of 48
seeds of the membership patterns, were recorded once on `54e91ca0`, so that each change of the checker took 20 s to evaluate.

## What the data-loss excuse covered

It passed 1,137 answers in 15 seeds. All followed a restore of every floodfill that was within reach, in networks of 4 to 11; none followed empty disks.

| History | Answers | Verdict |
|---|---|---|
| All floodfills were restored (3 seeds) | 312 | Equals a restart of the network, in which promise 1 demands an answer. |
| The remaining holders, under a third of the closest, were paused or cut off, or had returned less than 5 s before | 821 | The same, with those replicas faulty. |
| A holder had been back for over 5 s (seed 361) | 4 | Avoidable: [bug 255](bugs/255-stale-after-holders-return.md). |

After that fix, 1,127 remain: 1,121 stale records and 6 `NOT_FOUND`, of which 1,124 are confirmed. The publishers of those versions were often running, but no reader may ask them (R11).

## Changes

| Item | Before | Now |
|---|---|---|
| 1163 | The loss of every copy excused any answer. | It excuses failures only. The open case of [bug 22](bugs/22-restores-and-lost-copies.md) with empty disks would fail a run. |
| 1164 | A rollback excused answers without an end, if a third of the floodfills had any fault. | Only while no floodfill that could know of the save has been connected. |
| 1165 | One hostile replica, at any time, turned `wrong_answer` off. | Only while a third of the closest were faulty, and those answers are counted: 42, in 4 seeds. |
| 1166 | Any expired higher version, or any two wrong clocks, excused a denial. | No expired unsaved version does, and the clocks must have the same step. The `SAVED` of a superseded version is wrong. |
| 1167 | The history lacked the expiry of unsaved versions, so promise 4 skipped them. No `SAVED` was compared with acknowledgments. | Every signature has its expiry. `save_quorum` counts acknowledgments without the routers' code. |
| 1168 | 10 s were checked only inside promise 1. Routers' publishes and lapses failed no run. | `late_call` covers every call. Routers' publishes count under `publish_availability`, and overload excuses no lapse. |
| 1169 | A restored reader was allowed to forget everything. | It must remember what it accepted before its backup. |
| 1171 | A false `REJECTED` of a publish counted only inside the precondition of availability. | It is a wrong answer unless a third of the seniors lie or have wrong clocks. |
| Retired keys | Not judged after a lapse. | Their `SAVED` and their records are always wrong. |
| Resumed versions | The routers' `VersionTerms`, dated by the end of the call. | The checker's own rule, on the records' dates. |
| Loss of all disks | Excused failures for a retention, also after an erasure in turn or a later save. | Only if a replica had no source, and until the next save. |
| Rewinds | Excused failures for the routers' retention plus the step. | Also at most until the expiry plus twice the step. |

## What the new checks reported

| Seed | Report | Resolution |
|---|---|---|
| 361 | `wrong_answer` | Bug 255. |
| 1000191 | `save_quorum` | The checker took a volunteer that was cut off before its activation for certainly removed. With the wait counted from its admission, the acknowledgments suffice. The routers' tables were not read. |
| 1000154 | `save_quorum` | 16 of 22 floodfills were restored to before 2 admissions. 6 s later a save was confirmed by 6 of the closest of the old table, and 5 of the new one. The check accepts the backups' table for 60 s, as polls do. |
| 3001762 | `wrong_answer` | A restored publisher signed a superseded version, and its next call, 88 ms later, completed both with a higher one (R6). The history keeps each call's own version, so the check takes the highest that the key signed on that router during the call. |
| 1292 | `wrong_answer` | All running floodfills were an hour behind, and rejected a right clock's record as future-dated. No promise covers that, so the check has a condition on the seniors. |

## Not changed

- Promise 3's precondition (1170), the other exceptions for failed calls and the overload model (1171) equal the documents. They are wider than the original promises.
- A reader that is ahead within the skew may deny a record that early, and one that is behind may accept it that late, since expiry is by the client's clock.
- On several hosts, the content of a version from a killed publisher's last 3 s is in no history.
- Health is not compared with the truth.

## What remains

The [README](../docs/known-issues.md) has a row for each gap.

| Gap | Test that is expected to fail |
|---|---|
| 1168, health | None. A history would have to record each router's health, and the checker a rule for the true one. |
| 1169, a restored reader | `LostCopiesTest.restoredReaderAcceptsNoOlderVersion` shows the product's fault, which the checker passes. |
| 1169, a killed publisher's last 3 s | None is possible: the content is in no history. |
| 1171, the goodput floor is per host | `OverloadModelTest.rejectsBusyForEveryLookupOfOneKeyWhileOtherKeysAreAnswered` |
| 1174, `promise-check` counts an unread store as a holder | `test_store_that_is_never_read_is_no_holder`. None for a replaced store or a missing fsync, of which a history shows nothing. |
| 1175, it exempts a caller for 5 s after its pause or clock step | `test_reader_must_succeed_once_its_pause_has_ended` |

## Excused answers on `5a76ab4b`

In seeds 1 to 1,536 of `netdb scenario explore` on `5a76ab4b`, undetectable rollbacks excuse 1,009 stale records and 15 `NOT_FOUND`, all but 6 confirmed, and no `SAVED`.
Liars among too many faults excuse 39 further answers.
