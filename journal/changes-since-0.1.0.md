# Changes and fixes since 0.1.0

The changes as they were recorded during the work on 0.2.0, including fixes to features that 0.1.0 did not have. A later entry can supersede an earlier one, so these
figures are not current. The [changelog](../CHANGELOG.md) has the upgrade steps and a summary.

## Changes

- Floodfills that answer probes but do not serve are evicted from tables of over 16. In a scenario, use `evasive_drop` or `evasive_stall` to keep them listed.
- A floodfill's store is limited by its heap, and it writes about a third as much to its disk. Stores at over 4 a second share commits, and wait up to 250 ms for that.
- A service repairs a key that has lost most of its replicas about 3 minutes after their removal, instead of 13. In return, a new delegation, a withdrawal or a private
  service's new term is `UNAVAILABLE` while more than 4 of the key's 16 seats, 2 of them senior, are silent.
- A router with only IPv6 can use an IPv4 network, through routers that set `udp_advertise_ipv6`. `monthly_quota` limits a router's service to others.
- A host with several addresses replies from the one that was asked, and their number costs no time. A JVM that cannot start gives exit code 70.
- Gateways: `first_hop_count`, limits that grow with it and with the heap, and `netdb lookup -` for many addresses.
- Overlays: results carry the signed record and the public key, records from peers can be verified, watches take an interval, and lookups a maximum age.
- `netdb-core` and `netdb-router` have sources and Javadoc jars.
- A sudden crowd reaches its proxies within half a second, and hot keys that Sybils have captured are faster.
- The loss of 28% of 2,500 floodfills is removed within 3.5 minutes. A table change costs a twentieth of the time and memory at 10,000 floodfills.
- A service can have several active hosts, whose entry points every lookup returns.
- A router republishes 12,000 services instead of 256, and registers or withdraws them in paced batches.
- `netdb backup` and `netdb restore` back up a running router, and never bring back a floodfill's old records.
- A signed document changes a live network's parameters, seeds, denylist and operator keys: `netdb document`. `netdb export-network` writes a current network file,
  `netdb join` takes HTTPS URLs of one, and departed seeds no longer keep a router from joining through three live ones.
- A lookup can return the last known record of a key without a quorum early: `Client.lookupOrLastKnown`, `?last_known=early` and `lookup --early-last-known`.
- `netdb floodfills`, `GET /v1/floodfills` and `Router.getFloodfills` list the table. Metrics and alert rules cover it, the log has each change of health, a router without replies names
  the cause, and the console lists services and looks up addresses.
- Two consecutive releases can share a network. Status and router records show protocol versions, and a router that is too old says `upgrade required`.
- A floodfill sends at most 30 membership queries a second (`membership_queries_sent`), so the loss of many floodfills no longer overloads the rest. In a table of over 100, a
  removal takes 80 to 140 s.
- A call waits for capacity on its own router, paced by a congestion window, and an identity's waiting calls for one key share a lookup. An operation has
  one attempt in flight, and few hedges. A router notices an uplink that is slower than its limit. See Behavior under overload.
- Lookups and publishes take an optional timeout of 1 ms to 10 s: `CallTimeout` in Java, `?timeout=` over HTTP and `--timeout` in the command.
  After it the result is `UNAVAILABLE`; a lookup is cancelled, and a publish may still be saved.
- A call that reaches its deadline names the cause. A router works behind a path that delays every round trip by up to about 8 s, and otherwise
  names the latency in results, status and health.
- Every router learns the hot keys from polls and answers, and asks proxies for them from its first lookup.
- The probes of a slow floodfill are bounded across the network.
- A floodfill catches up from slow peers, and reconciles while most floodfills are silent. A nearly full one still copies saved records.
- A reader that is cut off with one floodfill and none of its first hops finds records.
- A last relay asks the replicas that have been fastest, gets the record with the first reply, and sends a published record
  to all replicas itself if its uplink has room. A tunnel keeps one ephemeral key, so most queries need no key agreement;
  a floodfill can therefore link the queries of one tunnel.
- An overlay can set its router's options, sample random routers by option and watch a record, in Java, over HTTP and
  with `netdb options`, `sample` and `lookup --watch`. `examples/overlay` is a working one. A cancelled lookup frees its capacity at once.
- A service can keep its master key offline (`netdb delegate`), have standby hosts (`--standby`) and admit only listed clients
  (`--authorized-clients`). A host reports `SUPERSEDED` when another replaces its record. See Running a service.
- A service's host claims a term before its first publish, which takes one more round trip, and then renews with one store. Concurrent hosts cannot undo a saved removal of a client.
  `keygen --private` makes a key that never publishes without a list. A withdrawal by the master key takes up to 1 s longer.
- `netdb withdraw` withdraws a record by its key, `netdb service unregister` retires a host without a withdrawal, and
  `--entry-point` takes an expiry.
- A router is unhealthy when it cannot write a database, has lost registered services, shares its identity with another, or is not
  reachable at the address that it announces. It replies from an advertised secondary address, and starts with a corrupt `records.db`
  or an unusable temporary directory. Commands print UTF-8 in every locale.
- The HTTP port accepts any IP address as `Host`, and the names in the new `api_hosts`. Idle connections cannot lock it out, and web
  pages cannot embed its responses. The 257th republished service is `REJECTED` instead of `BUSY`.
- Commands print the delay after which to retry a `BUSY`.
- A new devnet's routers have the default bandwidth limit. An existing devnet keeps the value in its `router.toml` files.
- Settings accept `false`, `"OFF"`, `"128 KB/s"`, `"11min"` and `localhost:7651`.
- One jar has native cryptography for x86-64 and 64-bit ARM, on Linux and macOS. The Amazon Corretto Crypto Provider is no longer
  a dependency. `netdb status` names the engines in use, and JDK 25 gets an AOT cache.
- The launcher has a router's code compiled earlier and uses transparent huge pages, which saves CPU time for about 5 MiB.
  Routers and scenario hosts run with trap limits of 0 and lower compilation thresholds.
- Scenarios fail on three more kinds of violation: `wrong_answer`, `lookup_availability` and `publish_availability`. `BUSY`
  under measured overload is counted, but is no violation. New events are `suspend` and `clock_step`, and events can choose by
  `group`, `skip` and `host_of`. In `scenario explore --json`, a failure has `counts` by kind beside its `cause`.
- Reports show excused failures, goodput by completion time and the latency of successes. Overload excuses no refusal once goodput has halved.
  `scenario run-host` writes `counters.log`.
- Scenarios have the events `delegate` and `retired_key`, `backup_at` for a crash, and `slow_hosts` and `missing_links` in `[processor]`.
  `scenario explore` draws retired keys, rollbacks and shared clock steps, and counts wrong answers, lost records and failed calls separately.
  It and `scenario simulate` run with assertions on; `--no-assertions` turns them off.
  `scenario explore` names the open bug that explains a failure, and exits 0 for those with `--tolerate-known-issues`.
- Scenarios have the event `opt_out`, the group `founders` and the hostile modes `invalid_attachment`, `false_roster` and `claim_contacts`. `scenario explore` has
  the patterns `growth_during_partition`, `opt_outs` and `erased_founders`, for seeds above 1,000,000.
- Scenarios also fail on `save_quorum` and `late_call`, on failed publishes of routers' records and on lapses under overload. Lost disks excuse no wrong answer, and `excused`
  counts the remaining ones by form. Seeds above 10,000,000 draw every hostile mode.
- Every lookup's quorum intersects every save's. Known issues lists the cases that still give a stale answer or a false `NOT_FOUND`.
  Operations that 0.1.0 finished on 3 replicas are now `UNAVAILABLE`. Such a lookup carries the newest record that it has seen as
  `last_known`, and such a publish says whether the senior replicas serve the record.
- A floodfill treats every restart as a possible restore from a backup, and answers only once it has caught up. An unfinished catch-up makes
  it unhealthy; so does a record store that is too small for it. Replicas that all restart from fresh backups do not answer while their last
  holders are away, unless the rollback is undetectable. A pause or a partition needs no catch-up. `floodfill_catch_ups` counts restarts too.
- A lookup whose replicas hold an older version than the client has seen is `UNAVAILABLE`, not `REJECTED`: a retry may succeed.
- A router that reaches under a third of the floodfills reads for at most 120 s, because the rest may have replaced a key's replicas.
  After that, lookups are `UNAVAILABLE` with `last_known`.
- A floodfill that replies `BUSY` is not removed, and a router behind NAT no longer takes itself for public after a restart.
- A router verifies its clock against the floodfills. One machine's wrong clock, clock step or suspend no longer gives a false
  `NOT_FOUND` or `REJECTED`, or leaves a service unreachable while it is shown as `SAVED`.
- No clock step, suspend or vote deletes a record or a remembered version, or changes the removal delay of a silent floodfill. Wrong clocks on a
  minority of the floodfills do not confirm each other, and a router keeps its verified time when most of them step, also if its own clock steps differently.
- A lookup counts only replicas that share its time, and the reader's system clock decides expiry. Where that contradicts the floodfills, the result
  is `UNAVAILABLE`. So is a publish whose record a correction of the clocks leaves future-dated.
- For one retention after most clocks have stepped, or the whole network was suspended, a `SAVED` or a `NOT_FOUND` must also hold by the former time.
  Otherwise the result is `UNAVAILABLE`.
- While all holders of a service's record are unreachable, its publishes and lookups are `UNAVAILABLE`, for up to 13 minutes after their removal.
- A router whose network file differs from the floodfills' refuses to work, and names the setting.
- Expired entry points are neither published nor returned. A record whose entry points have all expired is `REJECTED` in a
  publish and `NOT_FOUND` in a lookup.
- Two hosts that sign the same version of a service are no longer both told `SAVED`: one signs again with a higher version.
- A record is republished early when most of its replicas have left the table.
- Scenarios run with a deployed router's defaults. Reports list the settings that differ, the goodput between events, and datagrams and
  key agreements per success, which `/metrics` counts too. A scenario's `[processor]` table models CPU, cold JVMs and stolen cores.
- A scenario's services are hosted as a router hosts them, so publishes include their lookup, and renewals come up to a tenth earlier. `[processor]` has `stalls` and `transit_us`.
- A scenario's report begins with its failed calls and lapses, and calls a run `degraded` if it has some but no violation. On sockets it has
  `measured_baseline_latency_ms` and each host's use of its time. `scenario check-host` is no longer slow after many failed calls.
- Reports divide the latency of the median and the slowest 1% by cause, and `/metrics` has `netdb_wait_seconds_total`.
- Tunnels send half the acknowledgments, leave a crashed or lossy relay sooner, and are no longer rebuilt because a relay is slow.
  The metric `tunnel_retransmissions_suppressed` is gone.
- Lookups have a shorter tail. A client keeps 5 tunnels instead of 4 and avoids the slowest, which raises its exposure to
  hostile relays by at most a quarter. Slow tunnels send small cells twice, which the metric `tunnel_duplicates` counts. A host that stalls without
  being overloaded keeps repairing lost cells.

## Fixes

- After a restore of most replicas, a reader on a slow path asks the last holder through all its tunnels at once, so it returns a stale record far less often.
- Restored floodfills whose rollbacks were proven at different times no longer catch up from each other, which left saved records `NOT_FOUND`.
- On Java 17 with AVX-512, a router could reject every lookup of a private service as `NOT_AUTHORIZED` until its restart (bug 81).
The known issues list what remains of these and of the security fixes.

Saves:

- A standby withdrew its primary's live record, did not take over a private service after a lapse, or displaced entry points of 3 s. Several primaries of a public
  service failed each other's publishes. A private service did not resume after a withdrawal on a slow path.
- Of two overlapping calls, the first could be `SAVED` although every replica had refused it. Before a rotation, it could be `UNAVAILABLE` although the second was saved.
- An ended registration, an earlier call, a retired host or a standby could sign above a confirmed save, and a delayed withdrawal could retire a later delegation.
- A delegated key's unsaved record could replace the master key's later save, and expire. A reader's expired copy no longer gives `NOT_FOUND` for a live record.
- After a lapse or an upgrade, a delegated key's lower version was denied, erased from its replicas and ignored by watches.
- A `REJECTED` call replaced a working registration, cancelled another key's publish, or became live at a rotation.
  A call now waits up to 2 s for the earlier calls with other keys of its service, which it used to fail.
- `publish` counted an entry point's duration from the system clock, so a clock error within the skew could get it `REJECTED`.
- A standby took over too late from short-lived entry points or after frequent updates. A publication did not retry its router's own `BUSY`.
- A restore of young backups gave stale answers. A replica now tells 2 other floodfills its write counter before it acknowledges a store, which makes a
  publish about one round trip between floodfills slower. Restored replicas are current 5 s after a holder of the save returns, and a late proof of a restore counts too.
- After a recovery from losing most of the seniors, every call failed for 13 minutes. The survivors now answer once they have copied from each other.
- Floodfills that were restored to before the admission of another denied saved records. That one now proves the restore to all its peers as soon as it finds one restarted.
- A replica that was down during a save vouched alone for lost disks. If 5 of 8 disks are lost and the other replicas restart too, the key is `UNAVAILABLE` for its retention.
  After floodfills restart together without a replica, readers ask that replica themselves, which takes up to 5 attempts. That outlasts later restarts and lost disks of single
  replicas, for which the coverage in a `RECONCILE` reply has an optional last list.
- Saved records survive a change of the network's durations. They were `NOT_FOUND` or `REJECTED`. Undoing a shorter
  lifetime revives no withdrawn record, and a new disk copies the records of a longer one.
- A backward step of all clocks while the routers are stopped, or during a publish, gives `UNAVAILABLE` instead of a false `NOT_FOUND`. A small step no
  longer makes a later suspend fail publishes, and a restarted floodfill answers at once when clocks differ within the skew.
- A full floodfill takes the next epoch's renewal of a record that it holds, so around a rotation it can hold twice `max_record_count`.
- A private service lapsed when an update overlapped a saved widening and then failed. A call that has changed a registration or a publication, or whose
  record may win a tie, is `UNAVAILABLE` instead of `REJECTED`.
- An unsaved widening survives restarts and updates, a short timeout skips no validation of a key, and several hosts' concurrent calls do not fail each other.
  A publication starts also at the limit on calls. `SAVED` lists no expired entry point.

Storage:

- A failed write is repeated until it is durable. Until a change of a service is written, its calls are `UNAVAILABLE`.
- A failed read erased `records.db`. A corrupt one is renamed to `records.db.corrupt`, a damaged record no longer blocks other floodfills' catch-up,
  and rows of `state.db` have checksums.
- A router's options outlast a restored `state.db`, in the new file `options.changes`. A second loss of registrations is reported, and so is the restore
  of a stopped router's whole directory.
- The error for a UTF-16 key file or list of clients, or for a no-break space beside a key, names that cause.
- A floodfill that restarts more than once per retention deletes expired records.
- A router starts on a full disk, also after an upgrade. An interrupted `init`, `join` or `keygen` leaves no partial file, and the class archive is synced.

Membership:

- The smaller side of a partition gave stale answers after the larger side had admitted floodfills. Nobody is admitted during a split,
  or with less than 50 s of notice after it: a volunteer whose listing a split has prevented announces a later activation.
- The sides of a long partition removed each other and denied each other's saves. Only more than half of the floodfills remove the rest.
- Founders that had lost their databases formed a second network. The other floodfills now return their roster. Founders that lose only
  `state.db` wait for one of them, or for a recovery. A network recovers also if most or all of the others lost their databases too.
- Floodfills that opted out or moved together stopped the network, and survivors of a loss could fail to agree on a removal.
- Floodfills that alone had completed a removal could be removed while they still served. Removals and the majority lease now also count in the table without
  members whose removal is pending or was just withdrawn, if the silent floodfills could serve in it.
- Newcomers that outnumbered the table and quit stopped the network. Only members of 30 probations, and at least the 16 oldest, now count toward its quorums.
- A lost third is removed after 17 minutes instead of 72. In return, fewer than half of the floodfills stop saving after 7 minutes, and answering after 15 instead of 70.
- Founders that were restored to before the network grew gave new routers their old table, in which those saved records.
- Other routers did not follow a move of all floodfills but one.
- In a table of up to 100, floodfills that had missed one removal and were removed in the next could confirm their old table with the votes of the earlier removed ones.
- Floodfills that were removed in stages, bridged to a removed side, opted out together or stopped during a removal could confirm an old table; see the known issues for two cases that remain. A removal
  takes effect only after over two thirds have stored it, and saves during a split also count in the table of its start.
- A removed floodfill lost its age if it returned with only its `identity.key`, or after most others had joined. A founder that had run alone kept the
  others from saving. `join` and `init` accept a network file that differs only in its seeds.
- Records of a previous network blocked a catch-up. Replicas without a source answer for services after 13 minutes instead of 68.

Calls and resources:

- Calls failed while all of a pool's tunnels ended at relays that reached no floodfill, or after a flood of stores had raised the proof of work.
- Blocked callbacks, a blocked log, a slow disk or a failed thread creation hung calls. Timed-out lookups, changes of options and watches could exhaust the heap.
- One identity could fill the memory of versions for all. It holds 360,000 entries instead of 200,000, is shared fairly, and a restart no longer
  prolongs them. Beyond its share an identity gets `BUSY`.
- A burst of lookups ended `BUSY` after a short pause of the router's process, and publishes failed behind relays that lagged briefly. A lost datagram delayed the
  first tunnel after a partition past the deadline. A call ends within 10 s also while its router's event loop is stalled.
- A proxy backs off its small batches after a failed one, which ends some lasting overloads of a busy key. A lookup that shares a deferred one gets its full time.
  In a flood of stores, one that pays more than the price is admitted first.
- A new watch cancelled the lookup of its target's other watches, and a watch did not deliver `REJECTED` after an outage.
- Idle connections, watches or a vanished client could lock the HTTP API out. A pipelined lookup overtook the publish before it.
- `--keep-alive` and `--watch` survive a replaced token. `options remove` refuses a name that the locale cannot decode, and lists are not reported as
  empty at the limit on calls. Times are always RFC 3339, and a sample excludes its caller.

Addresses:

- A floodfill behind a forwarded port of another number never caught up, and one without hairpinning failed publishes.
- `udp_advertise` was ignored without `--public`, or if the host got that address after the start. A relay or candidate that is unreachable there is unhealthy.

## Security fixes

- A restart, a resume or a clock step republished all of a router's records together, which linked its services to its address. Each record now
  keeps its schedule. Applications should start with `resumePublication` or `POST /v1/publications?resume=true`.
- A failed or `REJECTED` widening, a failed write, a fall of versions, a swap of clients or an upgrade could make a private service public or readmit a removed client.
- A private service gained readers through a new host after a withdrawal, a standby that had missed a removal, a concurrent renewal, a new `identity.key` or a damaged row.
- Of two hosts that changed the same list at once, the later readmitted a client that the other had removed. So did a concurrent withdrawal, also after a lapse, the retry of a failed
  widening, and a publication that waited at the limit on services.
  A withdrawal lost the restriction when provisional answers prolonged its lookup.
  The body of a private service's withdrawal ends with the version of its second store, which hosts sign above.
  Some overlaps remain.
- `publish --keep-alive --widen-readers` could readmit a removed client at a reconnection. An unsaved widening is now `REJECTED` then.
- A retired delegated key worked again 13 minutes after the last publish. Floodfills now keep its retirement, also through a change of the network file, within these limits.
- Two hostile replicas could hide a record with invalid attachments, and one client could evict the honest relays from all samples.
- The largest answer of a proxy stopped that proxy. Peers could make a floodfill scan its store without a limit, and fill a last relay's memory.
- A minority of lying floodfills could stall every router's polls.
- An HTTP client without the token could exhaust the heap, and read IP addresses from health and the console.
- Replication and attestation requests need a floodfill's key. Any client could copy service records through a tunnel that ended at a floodfill.
- A flood of queries from one source no longer fills a floodfill's replay filter.
- An update that would make a private service public or readmit a removed client is `REJECTED`, within these limits. A host that
  cannot publish for that reason is unhealthy. A client's slot opens nothing in another service's record.
- A retired delegation cannot undo the master key's withdrawal, or be saved on replicas that have lost their disks, while a floodfill keeps its retirement. A client that has seen
  a newer delegation refuses the older keys for good.
- No `toString()` and no command's error prints a private key.
- A former last relay can no longer replay a query to watch a record change. Where clocks differ, a restarted floodfill may answer it once more.
- Datagrams to unused addresses on a router's subnet no longer take it offline.
- On a public network, a router exchanges datagrams only with public addresses of the network's IP version.
- Commands authenticate the router before they send the token or a private key. Other clients can use `GET /proof/{nonce}`.
- Withdrawing a service erases its key from `state.db` and `state.db-wal`. The first start erases keys that 0.1.0 left.
- A router's record and its services no longer share the offset of its system clock, which revealed their host.
