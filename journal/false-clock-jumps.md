# Which steps are the network's, and what a step may cost

## Problem

On commit 2b50350f, seed 207247 gave a false `NOT_FOUND`, and 16 other seeds with clock steps failed calls. Six more did in the first
runs of new seeds. Each was traced with a log of one router's probes, attempts and results.

## The wrong answer

We guessed that the reader, which had just resumed, had taken a wrong time. It had not. The publisher's clock had stepped by -50 s, which is within the
skew, and it signed a higher version that was dated 9 s before the saved one. That publish failed, but the replicas stored it, and it expired first.

A version is now never dated before its predecessor. The first attempt used only records that the replicas had shown, and the seed still failed,
because the publisher had restarted; the version memory supplies the time too. A floor of half the skew would avoid a rare `FUTURE_DATED`
after a majority's step is undone, but would leave the wrong answer.

## Failed calls

| Seeds | Cause | Correction |
|---|---|---|
| 200491, 208687, 209131 | A minority restarted on a wrong time and stated its correction as a jump. The others were paused, so it was half of the replies. | Only a step from a confirmed time is stated. |
| 204847, 205195, 206191 | A backup held a step that had been undone since. | A refuted step is not stored, and only a confirmed one is inherited. |
| 200651, 200655, 204047, 207823, 208939 | Not traced separately. | They pass with the two corrections above. |
| 224651 | The same with a step that no one could refute, restored on 4 of 10 floodfills. | Such a step is loaded only for a time equal to its size. |
| 14540, 205323 | A lookup had a read and was waiting for further tunnels when its clock stepped within the skew. | The read stands. |
| 209900 | We infer that the reader dated queries by a refused offset of 90 s, limited to 60 s, which half of the replicas then dropped. | An offset beyond the skew is not followed in part. |
| 225356 | Polls that dispute the clock added no samples, so queries were dated by an earlier majority's time. | A probe adds its samples also when its result is refused. |
| 213292, 213516 | A router's clock was corrected before the majority's, and it noticed theirs only at its next poll. | It probes 3 peers every 2 s in that state. |
| 232076, 233356 | Our correction of 225356 caused these: the refused median outlived its step. | The same probes follow a refusal. Dating by the own clock would be simpler, but shows its error to replicas (R12). |
| 223663 | A restarted floodfill was 50 s off, and 13 verified peers of 29 could not give it their median. | A verified third suffices within the skew. |
| 224144 | A probe waited for a backoff from before the step. | A step resets it. |

Counting a shared jump among the floodfills that were asked, as S2 does for times, was rejected: a probe awaits only three quarters of them, so
a bare majority's step would be missed, and that gives wrong answers instead of failed calls.

## Results that must also hold by the former time

| Seed | Wrong answer | Correction |
|---|---|---|
| 281520 | 5 of 7 floodfills were 15 minutes ahead for 4 s, and a reader followed them. Two were then corrected and two paused, so the other three kept everyone on that time, and a live record was `NOT_FOUND`. | An absence must also hold by the time before the step. |
| 717388 | A router published while most clocks were 15 minutes behind. That version ended before a rotation that its predecessor spanned, and a later reader in the next epoch got the predecessor. | The rule that a save must cover the former time's epochs now applies to backward steps too. It also ended the failed lookups of 707212. |

We suspected the reads that survive a step for 281520, wrongly. The first correction makes the checker's allowance for a reader that shares a majority's
error almost unnecessary: without it, 1 of 4,400 seeds with shared steps or combined faults gave a `NOT_FOUND`. In that seed, 713644, two steps of 50 s added up, and routers had forgotten the first,
which is within the skew. Also using the floodfills' stated jump reduced its 9 answers to 2, and was dropped. The allowance stays.

Those 4,400 seeds hold as many of these patterns as about 32,000 consecutive ones, and 717388 was their only other wrong answer. So 10,000 clean seeds do not show that none is left.

The first correction has a cost, which a review found. After a suspend of the whole network for 48 hours, a service's first publish on a router waits 13 minutes for its lookup, where it was
found within 2. We kept that: the record of the former epoch may be restricted, and the publish would make it public.

Seed 733196 still fails 39 lookups. Most clocks went from +25 to -50 s within 6 s, and no replica answered one reader. We infer that it dated its queries by the
former median until its next poll. A silent lookup could trigger a poll, but floodfills could then link the two (R12).
