# Bug 950: a primary without entry points hid the standby

A host was drained with `--no-entry-points` and stayed registered. When the other primaries died, the standby took over. The drained host's next renewal replaced that record with an empty one,
since a standby's entry points had no label and nobody carried them. The standby then waited behind the empty record for good.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| The standby takes over any record without entry points | Each renewal of the drained host still hides it, until its next check 40 to 80 s later. |
| The drained host stops renewing | A service whose only record is its options would lapse. |
| The drained host carries unlabelled entry points | It would also carry its own, from when it was a standby or made a single publish. |
| **The first option, and a label for standbys, which only a host without entry points carries** | A primary's label has always been odd, so the same host signs with the even one as a standby. The format is unchanged. |

A primary of an earlier build carries a standby's entry points like another primary's, until they expire.

## Checks

`TermModelTest` has the call `DRAIN`. `ACTIVE_HOSTS_AND_STANDBY` finds no violation in 357,424 states, with a widening, and `HIDDEN_HOST` without the rule.
`ActiveHostsTest` now looks the service up every 20 s for three lifetimes after the takeover, and has a case for each of the first and third rows. `HostingModelTest` has no record without entry points.

## Cost

A drained host with another key than the standby's, or with more readers, carries nothing. Each of its renewals then hides the standby for up to 80 s.
While both run, each renews after the other's claim, and the standby reports `SUPERSEDED` once a lifetime.
