# Polls while the roster changes

## Problem

On `2b50350f`, four random seeds with lost disks or membership changes failed, and 234977 did on a later commit. Traces of votes, tables, gaps and replies showed these causes.

| Seed | Cause | Change |
|---|---|---|
| 120618 | 7 seniors returned 1 s before their removal, and were listed again 20 s later. A reader polled across that slot: 4 voters had removed them, 5 had new entries and 3 the old ones. No change had a majority, so the poll confirmed entries that 9 of 12 voters lacked. The reader kept that table for 42 s after the removal. | A vote for an entry with other times also supports the removal of the former one. |
| 120618 | Those 3 voters were among the removed. Each had adopted its own removal at once, but waited for a second poll, 19 s, for that of the other 6. | A floodfill that may have been removed adopts all changes of its poll. It was away, so it has no probes of its own to prefer. |
| 209377 | 2 of the closest had crashed, and 3 candidates were listed in their group, so a save needed one of those. Two last relays in turn lacked the listing. Their early polls took 2.4 and 2.6 s, because a poll of 5 waits for every peer and a large change needs a second poll. The publisher's retry came after 1.4 and 1.8 s. | An early poll asks 15, which ends at three quarters of the replies and decides any change. |
| 209377 | With that change another publish failed: the candidates learned of their own listing up to 6 s after it, for the same reason. | So does the poll of a candidate whose listing is due. |
| 234977 | A save needed one of 3 newcomers, which refused a delegated version for 8 s after their listing: 3 s until their poll, 3 s until the gaps of their empty disks started, and 2 s of waiting for crashed peers. Their handover gaps, which allow that acknowledgment until they start, covered the same keys and start later. | A disk without a state gets disk gaps only in the current table. |
| 114218, 153066 | See [below](#an-erased-floodfill-without-a-table). | None. |

Each change has a test that fails without it, in `VoteTallyTest`, `DepartureTest`, `JoinTest` and `ExplorationRegressionTest`.

An early poll now takes 30 datagrams from the redundancy budget instead of 10. The budget is the same, so false hints cause no more traffic than before.

## Fresh seeds

About 10,000 seeds from 300,000 on, in the patterns for disks, membership and outages, ran on four successive builds. None had a wrong answer or a lost record.
Five failed one call each.

| Seed | Cause | State |
|---|---|---|
| 302043 | An early update declined a [space price](overload-admission.md). | Fixed. |
| 353129 | A publish shared the attempts of a later one. That had a save, but waited for a second tunnel until after the earlier one's deadline. | Fixed: the earlier store takes over the later one's quorum. |
| 312266 | The reader had restarted empty while half of the founders were paused. Its table took 3 s, the verification of its clock 2.5 s more, and no tunnel delivered a response in the remaining 4 s. | Open. |
| 330342 | 15 of 24 floodfills were down or cut off, and the lookup got no response through any tunnel. | Open. |
| 331091 | A store of 79 records filled at the start, so its space price rose from 10 to 18 bits during one publish. By the code, the doubling margin then makes the publisher solve for 22. | Open. |

On `2b50350f`, 228906 had the same course as 120618: 7 removals, a poll across their new listing, and a reader that kept the old table. In 224042 the reader had accepted a version that was lost, which excuses its failure. The checker missed
that, apparently because a concurrent lookup accepted a newer version 0.2 s before the deadline. That seed passes now only by its timing.

## Wrong guesses and rejected options

- In 120618 the removed seniors refused lookups, although they still served their former range. That looked like the defect. But their new listing
  opens a gap, and an answer names no table, so they cannot tell a reader that lags from one whose clock has activated them.
- Ending a poll of 5 at 4 replies would avoid the timeout too, but 2 fast liars could then tie every vote.
- A publisher could ignore a listing until all relays know it. That would use up the margin that R8 has for fast clocks.
- Two polls of 5 about a contested change still adopt nothing if the first shows the removal and the second the new entry. That delays one
  entry in 20 at most by one poll interval, because a larger change goes to a poll of 15.

## An erased floodfill without a table

In both seeds, 10 of 16 founders were paused for over 60 s, and 5 floodfills restarted with erased disks. One founder with a table ran in 114218, and two in
153066. A poll needs most of the founders or 3 fresh votes, so the erased floodfills had only the founders' roster. In 114218 the running holders were no founders,
and in 153066 the erased floodfill was none, so it did not know its range. In 114218 the gaps closed 1 s after the first table.

| Option | Why not |
|---|---|
| Take the table from 1 or 2 founders | They could choose the peers of all later polls. |
| Take their table for copying only | One founder could direct sessions to any address (R14). It also fails when no founder runs. |
| Pull from any router that asks to reconcile | A stranger could fill three quarters of the store without proof of work (R13). |

A floodfill that knows only the founders cannot tell a holder from a stranger, so promise 3 cannot hold until it has a table. It answers no lookup
meanwhile. The promise's precondition has to state that.
