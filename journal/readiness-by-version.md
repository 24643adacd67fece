# A late publish does not close a gap

## Problem

A replica without a source counted for a key as soon as it held a record published a clock skew after its gap opened. Versions do
not follow publish times between delegations. After a save under a second delegation, 6 of the closest restarted empty while the
others were paused, and a publish under the first delegation was `SAVED` and then `FOUND`, confirmed.

## Options

| A key counts again with | Result |
|---|---|
| Nothing but the end of the retention | Rests on no clock. But a key whose replicas are gone for good stays unavailable for 13 minutes, or 68 for a router, although its owner publishes. |
| A version of a delegation that was issued after the gap | Not safe: when the replicas' clocks are behind, the retired delegation looks that new too. |
| A version of the owner's own key that a clock gives after the gap | When the replica's clock is behind, the old record on a restored disk looks that new. `ReplicationModelTest` finds it in 3 steps. |
| The same, if a publisher has stored it since (chosen at first) | A delegated service waits for the retention of service records. |

Readiness alone left the publisher's `SAVED` wrong. A replica in a gap now stores a delegated record without acknowledging it. The
33 s before a gap for a new table starts are exempt: the save needs those replicas, and counts in the old table too. Withholding only `STORED` was not
enough: in random scenario 362 the retired key's publishes overlapped, and each counted the next one's version as its own save.

A gap ended after the longest retention in monotonic time, to which a suspend is added. A clock step that the peers share looks
like a suspend, so gaps now end by running time, and a restart begins that time again.

## Services no longer use this rule

The chosen rule trusted a master key to publish above what was saved. But a delegated version is higher than any that a clock gives the master key. With its holders
unreachable, the master key's publish was `SAVED`, and lost to the older record when they returned. We first listed that as a known wrong answer.

| Option | Result |
|---|---|
| Keep the rule, and document the case | One more excuse for a wrong answer |
| Require a lookup before such a publish | It fails in the same gap, so the rule would never apply. |
| **Apply the rule to router records only** | A service whose holders are all gone waits for 13 minutes. |

A default publish waited already, because it is either conditional or preceded by a lookup. Only withdrawals, publishes with `widen_readers` and the scenarios' services
did not, so the scenarios had shown a faster recovery than what ships. Three tests of that recovery were [replaced](replaced-tests.md).

We then repeated the mistake of scenario 362. In seeds 900138 and 907978, a master key's publish counted its successor, which no replica had acknowledged, as its own save, and
lookups of that `SAVED` record failed. A replica in a gap now withholds that reply too.

## Known limit

A router's key is trusted to publish above what was saved. That fails if it has lost its version memory, and a time that most floodfills shared had given it a
higher version. The same holds for an old record that someone stores again while the replicas' clocks are behind by more than the skew.
