# A restriction that outlives one call

A service's list of clients was an argument of each publish, and only `register` compared it with the previous one. On real processes
`publication.update` without the list, `netdb publish` from another router and a standby without the list each made a private service
public, and a standby with an old list readmitted a removed client.

## Where to enforce it

The first three options were compared on paper; only the last was built.

| Option | Cost | Why not |
|---|---|---|
| Each router compares with its own last call | None | Another router and a standby know nothing. It remains as the first line, so that a rejected update leaves the old record in effect. |
| The store query names the version that it replaces, and replicas refuse others | 8 bytes, no datagram | One lagging replica accepts the wider record and floods it, with the higher version. The record has also left the host before any check. |
| A restriction counter in the header, which replicas order by | A new format | Floodfills learn which services are private and when their lists change. The body still reaches them. |
| **The host looks the record up before it signs** | One lookup | Chosen. Nothing wider is sent, and floodfills need no change. |

A primary already made one lookup per renewal, 1 to 2 minutes before it. Left there, it would have missed a change in those minutes, and
a second lookup would have cost about 25 datagrams. Moved to just before the publish, it costs less than before, probably because both now
share the on-demand tunnels. The price is that a primary reports `SUPERSEDED` only at its next publish.

100 public primaries on 4 routers of the default `SimulatedNetwork`, 38 simulated minutes, about 400 renewals, less an idle run of the same
seed. Seeds 1, 2 and 3:

| | Datagrams per renewal | KB per renewal | First save, ms |
|---|---|---|---|
| Before | 75.6; 73.0; 72.6 | 17.0; 16.6; 16.6 | 850; 808; 773 |
| After | 62.7; 61.0; 61.0 | 15.3; 15.1; 15.1 | 1,292; 1,309; 1,228 |

A first publish, an update and a single publish each gain a lookup. Scenarios publish through `Publisher.publish`, below this check, so
their figures include it no more than they included the primary's.

## When the lookup fails

| Option | Why not |
|---|---|
| Publish anyway | A host that is cut off fails its lookup, and publishes just as the partition heals. That is the likeliest time to have missed a change. |
| Never publish | Under overload, lookups are refused first and renewals last, so records would lapse. |
| **Sign the previous version plus 1** | Chosen. Any record that the host has missed is newer, so the replicas show it. |

The first design relied on the clock to put the missed record higher. A delegation of 10 years advances one version in 5 minutes, so two
hosts can sign the same next version, and the hash decides. A change of readers therefore skips 32 versions, and a host signs at most 32
without knowledge. With the skip removed, `hostWhoseLookupsFailRenewsItsRecordUnlessTheReadersHaveChanged` fails.

A conditional version does not close a replica's gap, since it proves nothing about earlier saves. Following its save with a version from
the clock would, but replicas that restarted empty would then vouch for a record that they have lost. So a host's key stays unavailable
until the gap closes by itself, or until a publish with `--widen-readers`, which needs no lookup.

At first those replicas still acknowledged the conditional version. With all replicas of a key crashed for 200 s, a renewal was a confirmed `SAVED`, while
no lookup could succeed until the gap's end, up to 13 minutes later. The host also took that save for knowledge of the newest record, although none of
those replicas had seen the earlier saves. Now a replica with a gap treats a conditional version like a delegated one: it stores it, and refuses to confirm it.
The renewal is `UNAVAILABLE`, and is retried. `CatchUpTest.renewalIsNotSavedWhileSuccessorsWithoutASourceWouldNotServeIt` fails without that.

| Option | Result |
|---|---|
| Let the conditional version close the gap | Rejected: the unreachable replicas may hold a narrower list of readers (S6). |
| The publisher reports every conditional save as `UNAVAILABLE` | Rejected: a lookup that takes 3 s says nothing about gaps. |
| Refuse every version that does not close the gap | Rejected: for a clock skew after a gap opens, the master key's publishes would need a catch-up. |
| Refuse a version below its own publish time (chosen) | No change of the format. It misses a master key that continues in the delegations' range, as after a withdrawal. By the code, that key's conditional version also closes a gap. Only a flag in the header would show it. |

## Comparing lists

A host must test its clients against a record of another delegation, whose host slot it cannot open.

| Option | Why not |
|---|---|
| A tag of the client's public key under the address's secret | Any reader who knows a public key could test it. |
| Derive the ephemeral key from a secret of all hosts | A retired key could then compute a known client's slot, and read later records. |
| 8 more bytes per slot | 128 slots of 32 bytes exceed a record. |
| **Split the slot's 8-byte ID: 2 for the client, 6 for the hosts** | Chosen. No record grows. A wrong match costs the client one failed decryption. A removed client passes for a listed one once in 2 × 10^12 records at worst. |

The tag key is the first half of every delegated seed, so key files keep their format, and a delegated key keeps 128 bits of its own. A
retired key can still test whether a public key that it knows is listed. It cannot read the record.

The same new envelope hashes the record key into each slot. Before, the owner of another service could copy an envelope into their own record,
and see which of their clients opened it. Stored envelopes must still open, so one that was captured earlier still permits this.

## The master key's withdrawal

It was signed one above the delegated record, inside that delegation's range, so the delegated key went one higher within 2 s. It now takes the
first version of the next second's range. Doing so for every withdrawal was rejected: a service that never delegated would return to
millisecond versions after a pause, below what its clients remember. So it needed a delegated version to be known or shown.
That was wrong: see [withdrawal.md](withdrawal.md), which also revises the limit of 32.

## Secrets in text

`SecretDisclosureTest` reads the classes of all modules. Besides `AuthorizedAddress`, the generated `toString` of `RegisteredService` printed the
address, and that of `ApiRequest` the path with a client's key. The argument parser and the file system quoted a key that was given in the wrong
place, so commands now redact their errors. `ServiceAddress.toString()` stays, because released programs get the address from it.

## The earlier envelope

An envelope that starts with `ff` is read but never written. Its `m` omits the record key, and its slots start with `m[0..8]`. Its
readers are unknown, so hosts take it for a restriction that admits no client. Only a stored registration whose router signed that very
record continues with its list; any other host needs that host's next record, or `--widen-readers` once. A delegated key file from before the host tag key has a tag key of its own, so a change
between it and another key needs `--widen-readers` once.
