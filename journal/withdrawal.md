# A withdrawal that needs no knowledge, and one deadline per publish

The [independent check](independent-check.md#after-the-fixes) found three faults in the first version of
[reader restrictions](reader-restrictions.md).

## The withdrawal

A master key's withdrawal left the millisecond versions only when it was shown a delegated record. Without one, an older delegated key
was `SAVED` within a second: 6,687 wrong answers in `stolen-keys`. The options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Every master version uses the delegations' scale | No version would ever fall. But each renewal would retire every earlier delegation, also one that is on its way from the offline machine to its host. |
| The key file records that it has delegated | Stored files and copies do not. |
| Replicas refuse delegations older than a withdrawal's publish time | The order is no longer total. Readers and reconciliation compare stamps alone, and the master's next record would erase the retirement. |
| **Every withdrawal of a service takes the first version of the next second** | Chosen. |

The cost is the one for which it was first rejected. A record that outranks an unseen withdrawal must outrank the delegations before it,
so the first option is the only one without memory. Once the network has deleted the withdrawal, a master key would return to
milliseconds, below what a client or a late replica may still hold. The withdrawing router does not: `DelegationMemory` already kept
its version without a time limit, and the signer now continues from it. Another router cannot know it, so readers
allow for that: a master key's version of that range hides no record after its retention, and a remembered version yields to a master key's
record that was published after its expiry.

The version had included the service's clock offset of up to 2 s, so it also retired delegations issued up to 3 s later. The offset is
now left out, and the result waits for the end of the second.

The network keeps a withdrawal for one retention. Keeping it until the stolen key expires would need an expiry that the master key does
not know, storage that any key could claim for years, and someone to move it at each rotation.

## The deadline

The lookup and the store had 9.3 s each, under a third timer of 9.85 s with one fixed message. 67 publishes in 7 runs took over 10 s. The store
now gets what is left of the call's 9.3 s and reports its own cause, and the queue's timer is deleted. The timers for an unverified clock and
for a standby's first result had as little slack, at 9.8 s, and now share one constant of 9.5 s.

## Conditional versions

A host stopped after 32 versions without a lookup, although each was saved.

| Option | Why not |
|---|---|
| Skip more versions at a change of readers | Any limit can be reached. Each single publish of a restricted record also skips, so 1,024 would exhaust a delegation in about 2,000 calls. |
| **A saved conditional version counts as knowledge** | Chosen. Saves intersect, so a replica would have shown the missed record. |

This gives something up: if a whole save quorum has lost the narrower record, a host with the old list passes it after 32 saves, which is
5 hours of renewals. Unsaved versions are still limited to 32, because they prove nothing.

## On real processes

Commit `525e3e0`, one devnet on 6 cores, at load averages of 40 to 75. No schedule had a wrong answer.

| Schedule | Result |
|---|---|
| `stolen-keys`, `retired-key`, `clocks-paused` | Pass |
| `clocks-cut-off` | **Fail:** 20 of 8,340 calls took up to 10.8 s. They include lookups, and ended in bursts on five routers while two Maven builds shared the 6 cores. That this is the cause is inferred. |
| `clocks-cut-off`, again without those builds | Pass: 0 of 8,521 calls were late. |
