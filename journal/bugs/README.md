# Bugs

One page per bug. [Known issues](../../docs/known-issues.md) lists those that are open.

- [Bug 01: after a lapse, an expired version hid and erased a delegated key's saved record](01-lower-version-after-lapse.md)
- [Bug 02: a call was SAVED although every replica had refused it](02-false-saved.md)
- [Bug 03: one failed read at the start erased an intact records.db](03-read-error-erases-records.md)
- [Bug 04: a failed write of a registration was never repeated](04-failed-registration-write.md)
- [Bug 05: an ended registration signed again](05-ended-registration-signs.md)
- [Bug 06: a standby overwrote its live primary's record](06-standby-overwrites-primary.md)
- [Bug 07: a rejected update destroyed the working registration](07-rejected-update.md)
- [Bug 08: a withdrawal was signed after the registration that followed it](08-calls-reordered.md)
- [Bug 09: a retired host published again after a restart](09-retired-host-restarts.md)
- [Bug 10: after an upgrade, a reader denied a live record](10-upgrade-false-not-found.md)
- [Bug 11: each new watch cancelled the lookup of its target's other watches](11-watch-starvation.md)
- [Bug 12: a watch ignored a record that resumed with a lower version](12-watch-ignores-lower-version.md)
- [Bug 13: one flipped bit blocked the other floodfills' catch-up](13-corrupt-row-blocks-catch-up.md)
- [Bug 14: a REJECTED record became live at the next rotation](14-rejected-record-after-rotation.md)
- [Bug 15: an option with an unpaired surrogate was saved altered, and could prevent every start](15-unpaired-surrogate.md)
- [Bug 16: lost registrations went unreported (partly fixed)](16-unreported-registry-loss.md)
- [Bug 17: ordinary commands took a service down or replaced it](17-commands-end-a-service.md)
- [Bug 18: the smaller side of a partition gave stale answers once the larger side had grown (partly fixed)](18-growth-during-a-partition.md)
- [Bug 19: erased founders formed a second network (partly fixed)](19-erased-founders.md)
- [Bug 20: the sides of a long partition never merged](20-sides-never-merge.md)
- [Bug 21: removed floodfills that returned as a majority denied live records](21-returning-majority.md)
- [Bug 22: restored and lost disks gave confirmed wrong answers (partly fixed)](22-restores-and-lost-copies.md)
- [Bug 23: a clock error that most routers share gave a confirmed `NOT_FOUND` (partly fixed)](23-shared-clock-errors.md)
- [Bug 24: floodfills that opted out together stopped all publishes](24-joint-opt-outs.md)
- [Bug 25: moving most floodfills at once stopped the network](25-joint-move.md)
- [Bug 26: a floodfill behind a forwarded port of another number never caught up](26-forwarded-port.md)
- [Bug 27: replicas without a source blocked services for the routers' retention](27-services-wait-for-the-router-retention.md)
- [Bug 28: survivors took turns removing and listing lost floodfills](28-removal-livelock.md)
- [Bug 29: losing 2 of 3 founders locked new routers out (partly fixed)](29-lost-founders.md)
- [Bug 30: a floodfill that returned with only its key lost its age](30-restored-identity-loses-age.md)
- [Bug 31: a returning floodfill lost its age if most others had joined meanwhile (partly fixed)](31-age-lost-after-growth.md)
- [Bug 32: after a small clock step, a suspend of one machine failed its publishes](32-suspend-after-small-step.md)
- [Bug 33: a rejected widening erased a private service's restriction](33-rejected-widening-erases-restriction.md)
- [Bug 34: a failed write of a restriction made a private service public](34-failed-restriction-write.md)
- [Bug 35: after versions fell, a host readmitted a removed client](35-restriction-frozen-after-lapse.md)
- [Bug 36: a conditional version readmitted a removed client](36-conditional-version-readmits.md)
- [Bug 37: after an upgrade, a removed client was readmitted](37-upgrade-readmits-removed-client.md)
- [Bug 38: a private service gained readers without `--widen-readers`](38-private-service-gains-readers.md)
- [Bug 39: a minority of liars stalled every router's polls](39-roster-download-stall.md)
- [Bug 40: two hostile replicas hid a record with invalid attachments](40-invalid-attachments.md)
- [Bug 41: one client evicted the honest relays by claiming their contacts](41-claimed-relay-contacts.md)
- [Bug 42: an HTTP client without the token filled the heap](42-unread-http-responses.md)
- [Bug 43: a retired delegated key worked again after one retention (partly fixed)](43-retired-key-works-again.md)
- [Bug 44: health and the console showed IP addresses](44-address-in-health.md)
- [Bug 45: a full version memory failed every identity's lookups of new keys](45-version-memory-full.md)
- [Bug 46: the write queue dropped deletions, which filled the version memory](46-dropped-deletions.md)
- [Bug 47: one warning to a blocked stderr stopped the router](47-blocked-stderr.md)
- [Bug 48: one failed thread creation hung every later call](48-failed-thread-creation.md)
- [Bug 49: eight blocked callbacks hung every call](49-blocked-callbacks.md)
- [Bug 50: timed-out lookups queued without a bound](50-timed-out-lookups.md)
- [Bug 51: concurrent changes of options ended the router with OutOfMemoryError](51-options-burst.md)
- [Bug 52: the lookups of watches had no router-wide limit, and exhausted the heap](52-watches-fill-the-heap.md)
- [Bug 53: a router was healthy while its service was dead, its disk stalled or it refused stores](53-false-health.md)
- [Bug 54: a relay or candidate with an unreachable address was healthy](54-unreachable-relay.md)
- [Bug 55: register, withdraw and unregister had no deadline on a slow disk](55-registry-deadline.md)
- [Bug 56: a burst of private publishes blocked the event loop](56-private-publish-burst.md)
- [Bug 57: a vanished client's streams stayed open](57-vanished-stream-clients.md)
- [Bug 58: idle connections or watches locked the API out](58-api-lockout.md)
- [Bug 59: replacing the API token ended `--keep-alive` and `--watch`](59-token-change-ends-streams.md)
- [Bug 60: a publication never retried a local BUSY](60-keep-alive-never-retries.md)
- [Bug 61: a standby took over too late from short-lived entry points](61-standby-margin.md)
- [Bug 62: hosts superseded each other until their calls failed (partly fixed)](62-concurrent-publish-livelock.md)
- [Bug 63: `udp_advertise` was ignored without `reachability = "public"`](63-advertised-endpoint-ignored.md)
- [Bug 64: a founder without hairpinning failed publishes in a small network](64-no-hairpinning.md)
- [Bug 65: an advertised address that was assigned after the start was never used](65-address-assigned-late.md)
- [Bug 66: an interrupted `init` left empty files that blocked every start](66-empty-files-after-init.md)
- [Bug 67: a truncated class archive crashed every start](67-unsynced-class-archive.md)
- [Bug 68: commands exited with 0 when their output was lost](68-lost-output.md)
- [Bug 69: `Router.close` left watches open and silent](69-watch-open-after-close.md)
- [Bug 70: the overlay example failed on its second run](70-overlay-example-second-run.md)
- [Bug 71: `options remove` reported `SAVED` in the C locale and removed nothing](71-options-remove-locale.md)
- [Bug 72: results had times that are not RFC 3339](72-entry-point-year.md)
- [Bug 73: samples included the caller, and an empty client list printed like a public record](73-sample-and-empty-list.md)
- [Bug 74: a delayed withdrawal retired a later delegation](74-withdrawal-retires-later-delegation.md)
- [Bug 75: at a rotation, a full floodfill refused renewals (partly fixed)](75-full-store-rotation.md)
- [Bug 76: a restored router published older options over a confirmed change](76-restored-options.md)
- [Bug 77: a merge hid the smaller side's saves](77-merge-hides-saves.md)
- [Bug 78: after a change of `rotation_period`, live records were `NOT_FOUND`](78-changed-rotation.md)
- [Bug 79: the swap of a client had no margin](79-client-swap-readmits.md)
- [Bug 80: a records.db with a corrupt header or schema was not replaced](80-header-corruption.md)
- [Bug 81: a miscompilation refused authorized clients](81-intermittent-not-authorized.md)
- [Bug 82: publishes fail while a few relays reach no floodfill (partly fixed)](82-disconnected-last-relays.md)
- [Bug 83: restarted, healthy floodfills drop queries if clocks differ within the skew](83-restart-with-clock-offsets.md)
- [Bug 90: Frequent updates keep a standby from taking over, and the service lapses](90-standby-updates-prevent-takeover.md)
- [Bug 91: A pipelined lookup misses the publish or withdrawal before it](91-pipelined-lookup-overtakes-publish.md)
- [Bug 92: At the limit on calls, `service list` and `options list` report empty lists and exit with 0](92-empty-lists-at-call-limit.md)
- [Bug 93: The removal of a client is `Rejected` as a widening while the preceding widening is in progress](93-removal-rejected-after-widening.md)
- [Bug 94: A `Rejected` call with a retired key cancels the current key's publish](94-rejected-key-cancels-publish.md)
- [Bug 95: An entry point with a null gateway hangs its call and ends the republishing](95-null-gateway-hangs-publication.md)
- [Bug 96: A watch that has reported an outage never reports that its client was removed](96-watch-hides-rejection.md)
- [Bug 97: Overlapping updates cause a lapse warning, although each is saved](97-false-lapse-warning.md)
- [Bug 98: `HEAD` of a watch blocks its connection, and HTTP/1.0 clients get chunked streams](98-stream-framing.md)
- [Bug 99: Near a delegation's end, `SAVED` lists an expired entry point that was not published](99-saved-lists-expired-entry-point.md)
- [Bug 100: After `service_lifetime` is shortened, every live service is `REJECTED` and cannot be published](100-shortened-lifetime-rejects-services.md)
- [Bug 101: Records of a previous network block catch-up](101-previous-network-blocks-catch-up.md)
- [Bug 102: One flipped bit in `state.db` loses a service, signs a wrong gateway or denies a live record](102-state-bit-flip.md)
- [Bug 103: A restarted host and a standby let a service lapse without a warning or an alert](103-missing-lapse-warning.md)
- [Bug 104: A cleanly stopped router cannot start on a full disk, and its services lapse](104-no-start-on-full-disk.md)
- [Bug 105: A founder that has run alone once keeps a majority of the founders from starting the network](105-restarted-founder-blocks-founding.md)
- [Bug 106: Deleting `identity.key` discards the stored restrictions, and a private service becomes public](106-new-identity-drops-restrictions.md)
- [Bug 120: an unsaved widening made a registered service lapse](120-unsaved-widening-lapses-service.md)
- [Bug 130: the largest answer of a proxy exceeded the limit of an attachment](130-oversized-proxy-answer.md)
- [Bug 131: one floodfill could make another scan its store without a limit](131-unlimited-scans.md)
- [Bug 132: peers chose how much memory a last relay's requests held](132-relay-memory.md)
- [Bug 133: a due publish kept paying a price that had been overtaken](133-unseen-price.md)
- [Bug 140: two sides that one floodfill bridged removed each other](140-bridge-splits-table.md)
- [Bug 141: a removed minority renewed its lease through a member that had removed it](141-removed-minority-renews-lease.md)
- [Bug 142: the removal of a lost third left a table of one](142-loss-removal-leaves-one-member.md)
- [Bug 143: readers missed saves after most of a small table had opted out](143-joint-opt-out-stale-reads.md)
- [Bug 144: an obsolete backup stopped a founder whose disk had been replaced (partly fixed)](144-obsolete-backup-stops-founder.md)
- [Bug 145: the founders' backups undid a recovery](145-recovery-undone-by-backup.md)
- [Bug 146: opted-out floodfills that miss their removal keep serving the old table](146-opt-outs-keep-old-table.md)
- [Bug 150: A publication that starts at the limit on calls never publishes](150-publication-at-call-limit.md)
- [Bug 151: with a short timeout, a retired key replaced a working registration](151-timeout-skips-validation.md)
- [Bug 152: an update cancelled a standby's widening](152-update-cancels-standby-widening.md)
- [Bug 153: A pipelined request with `Expect: 100-continue` gets no answer](153-continue-never-sent.md)
- [Bug 154: Short-lived clients queue tasks without a bound](154-client-churn-unbounded-backlog.md)
- [Bug 160: After a downgrade, the next upgrade replaces confirmed options with older ones](160-options-revert-after-downgrade.md)
- [Bug 161: A flipped bit in the index of `state.db` revives a withdrawn service or makes a private one public](161-index-bit-flip.md)
- [Bug 162: `service list` shows an unwritten registration as `SAVED`](162-list-saved-before-durable.md)
- [Bug 163: A restored online backup can lose a registration without a report](163-backup-between-count-and-row.md)
- [Bug 164: No alert fires for a floodfill whose every commit takes over 10 s](164-slow-floodfill-no-alert.md)
- [Bug 165: A router is healthy while its disk stalls in the purge after a withdrawal](165-stalled-purge-healthy.md)
- [Bug 166: The first start after an upgrade fails on a full disk, and its services lapse](166-upgrade-on-full-disk.md)
- [Bug 170: a public relay stays unhealthy long after a partition from the other relays](170-relay-unhealthy-after-partition.md)
- [Bug 171: a watch's blocked close callback hangs `Router.close`](171-close-callback-blocks-router-close.md)
- [Bug 172: a router stays unhealthy for over a minute after an outage, although its last lookup succeeded](172-unhealthy-after-outage.md)
- [Bug 173: a router is healthy while a quarter of its lookups fail, if their callers set a timeout](173-timed-out-lookups-healthy.md)
- [Bug 180: a retirement kept a host with a full disk from resuming](180-retirement-blocks-resume.md)
- [Bug 181: a withdrawal on a replaced standby hid the primary's record](181-blocked-standby-withdraws.md)
- [Bug 182: a withdrawal after a lapse made an unchanged list REJECTED](182-withdrawal-after-lapse-blocks-host.md)
- [Bug 183: an outdated retirement restricted a service that had been made public](183-superseded-retirement-restricts.md)
- [Bug 190: a REJECTED withdrawal had erased the registration](190-rejected-withdrawal-unregisters.md)
- [Bug 191: a REJECTED update of a publication took its service down](191-rejected-update-replaces-publication.md)
- [Bug 192: a host forgot a saved widening, refused its own list and let the service lapse](192-saved-widening-forgotten.md)
- [Bug 193: a REJECTED publish took effect](193-rejected-record-wins-tie.md)
- [Bug 200: slow disks failed publishes](200-slow-commits-fail-publishes.md)
- [Bug 201: founders that 0.1.0 created, and that never ran, waited for a retention](201-founders-without-a-marker.md)
- [Bug 202: after `service_lifetime` is shortened, a standby does not take over](202-standby-after-shorter-lifetime.md)
- [Bug 203: with one slow clock among its peers, a restarted floodfill answers replayed lookups (partly fixed)](203-replay-after-restart.md)
- [Bug 204: after `max_clock_skew` is reduced, absent replicas of some keys fail the lookups of all](204-smaller-skew-blocks-network.md)
- [Bug 210: two liars give a new identity any age once older floodfills have been readmitted](210-liars-grant-age.md)
- [Bug 211: a lost floodfill stops the network after the recovery is taken out of the file](211-removed-recovery-stops-network.md)
- [Bug 212: an old recovery in the network file makes routers follow erased founders](212-old-recovery-follows-erased-founders.md)
- [Bug 213: a network never recovers if the founders and most later floodfills lose their disks](213-erased-majority-never-recovers.md)
- [Bug 220: an old recovery or a restored `state.db` lets founders with a kept record store form a second network](220-old-recovery-disables-growth-check.md)
- [Bug 221: a network never recovers if all floodfills lose only `state.db`](221-lost-state-never-recovers.md)
- [Bug 222: a watch of a router delivered the unchanged record at every lookup](222-router-watch-repeats.md)
- [Bug 223: a running router follows erased founders if later floodfills were erased with them](223-erased-volunteers-confirm-founders-roster.md)
- [Bug 230: a waiting standby's `Publication.withdraw` hides the primary's record](230-standby-publication-withdraws.md)
- [Bug 231: a replaced standby whose entry points have expired withdraws the primary's record](231-expired-standby-withdraws.md)
- [Bug 232: an update cancels the widening of a publication that waits at the limit on services](232-waiting-publication-loses-widening.md)
- [Bug 233: a publication that waits at the limit on services readmits a removed client](233-waiting-publication-readmits-client.md)
- [Bug 234: a master key's withdrawal hides the concurrent removal of a client](234-withdrawal-hides-removal.md)
- [Bug 241: after `service_lifetime` is shortened, a floodfill with a new disk does not catch up](241-shorter-lifetime-blocks-new-disk.md)
- [Bug 242: one start with a mistyped `network_id` erases all retirements](242-mistyped-network-id-erases-retirements.md)
- [Bug 243: after a change of `rotation_period`, retired keys publish again](243-migration-omits-retirements.md)
- [Bug 250: a count of the table took `BUSY` for silence](250-busy-counts-as-silence.md)
- [Bug 251: founders that were restored to a time between two growths formed a second network (partly fixed)](251-founders-restored-between-growths.md)
- [Bug 252: volunteers that missed the start of a split did not know its common table](252-volunteer-misses-split-start.md)
- [Bug 255: restored replicas gave stale answers after the last holder had returned](255-stale-after-holders-return.md)
- [Bug 256: a proof of a rollback that arrived after the catch-up had no effect](256-late-proof-lost.md)
- [Bug 257: a restore of most floodfills drops those that were admitted since (partly fixed)](257-restore-drops-later-members.md)
- [Bug 270: a store costs 1.76 records per replica, above its budget of 1.5 (open)](270-bytes-per-store.md)
- [Bug 271: a service's first publish fails behind a delay of 5 s (open)](271-first-publish-on-a-slow-path.md)
- [Bug 272: a store that paid more than the price had no better chance](272-surplus-work-ignored.md)
- [Bug 275: a hostile last relay that forwards only pings is never replaced (open)](275-last-relay-forwards-only-pings.md)
- [Bug 276: another pool's probes postponed a service's tunnels after a partition](276-probes-postpone-the-fallback.md)
- [Bug 280: a standby displaced a live primary whose entry points lasted 3 s](280-standby-displaces-short-lived-record.md)
- [Bug 281: on a slow path, every withdrawal blocked the resume of a private service](281-slow-withdrawal-blocks-resume.md)
- [Bug 282: a private service's standby never took over after a lapse](282-private-standby-after-lapse.md)
- [Bug 283: the retry of a failed widening undid a removal](283-widening-retry-undoes-removal.md)
- [Bug 284: shortening and restoring `service_lifetime` revived a withdrawn or replaced record](284-restored-lifetime-revives-record.md)
- [Bug 285: a call with a second key fails the first key's pending call (partly fixed)](285-second-key-fails-pending-call.md)
- [Bug 286: a late result hid that a host's key was retired](286-late-result-hides-retirement.md)
- [Bug 290: a change behind a closing refusal was executed without a response](290-request-behind-closing-refusal.md)
- [Bug 291: an empty path meant the working directory](291-empty-path.md)
- [Bug 292: a client that closed its output got no response](292-half-closed-client.md)
- [Bug 293: a damaged lifetime in `state.db` hung a floodfill](293-damaged-lifetime-hangs-floodfill.md)
- [Bug 300: erased founders without a fourth find relays later than 15 s after their restart (open)](300-erased-founders-find-relays-late.md)
- [Bug 310: after an upgrade, a start still fails on a full or nearly full disk](310-checksums-on-full-disk.md)
- [Bug 311: a `state.db` that 54e91ca0 migrated only in part loses all its rows](311-null-checksums-deleted.md)
- [Bug 312: after a downgrade, older options still win if the router starts before the floodfills](312-options-without-lookup.md)
- [Bug 313: after `service_lifetime` is shortened and hosts publish again, a floodfill with a new disk does not catch up](313-replaced-record-blocks-new-disk.md)
- [Bug 320: a standby whose first record was rejected withdrew the primary's record](320-rejected-standby-withdraws.md)
- [Bug 321: a delegated host's updates prevented its retirement](321-updates-starve-withdrawal.md)
- [Bug 322: after a lapse, a master key's withdrawal hides the concurrent removal of a client](322-lapsed-withdrawal-hides-removal.md)
- [Bug 323: behind a round trip of 3.3 s, the removal of a client is `UNAVAILABLE`](323-slow-path-fails-removal.md)
- [Bug 324: a publication that waited at the limit on services undid a later removal on its own router](324-waiting-publication-undoes-local-removal.md)
- [Bug 330: floodfills that alone completed a removal serve after their own removal](330-partial-removal-keeps-minority-serving.md)
- [Bug 490: the fix of bug 330 holds a removal for good in a table of 4](490-held-removal-in-small-tables.md)
- [Bug 430: members that missed a removal get their third from the removed ones (partly fixed)](430-third-from-two-removals.md)
- [Bug 340: after a restart of the network with one floodfill down, first publishes fail on slow paths](340-provisional-answers-fail-publishes.md)
- [Bug 341: a reader with provisional answers does not ask the missing replica through its first tunnel](341-first-tunnel-skips-the-holder.md)
- [Bug 342: a restart of a restored replica ends its provisional answers](342-restart-clears-provisional-mark.md)
- [Bug 420: a declared recovery left the network unavailable for a retention](420-recovery-leaves-network-unavailable.md)
- [Bug 440: answers are stale once restored floodfills have removed the last holders](440-stale-after-removal-of-holders.md)
- [Bug 400: an expired, unsaved delegated version erased the master key's confirmed save](400-unsaved-version-erases-master-save.md)
- [Bug 410: `publish --keep-alive --widen-readers` readmitted a removed client when its router restarted](410-reconnection-renews-widening.md)
- [Bug 411: `netdb publish` counted an entry point's duration from the system clock](411-duration-by-the-system-clock.md)
- [Bug 412: a publication that waited at the limit on services undid the removal by an ended registration](412-waiting-publication-undoes-ended-removal.md)
- [Bug 413: after a restart of the network with one floodfill down, a withdrawal lost its service's restriction](413-provisional-answers-drop-restriction.md)
- [Bug 414: registering a new delegation is `UNAVAILABLE` on a slow path (partly fixed)](414-new-delegation-times-out.md)
- [Bug 415: errors for UTF-16 key files and invisible characters did not name the cause](415-key-file-encoding.md)
- [Bug 421: floodfills that restarted in turn copied expired records back from each other](421-expired-records-circulate.md)
- [Bug 422: if all floodfills but one moved, other routers never learned the new addresses](422-routers-miss-a-joint-move.md)
- [Bug 450: two quick polls undid the joint listing of many candidates](450-polls-undo-a-joint-listing.md)
- [Bug 460: a save between a restore and its proof is unavailable afterwards (open)](460-save-before-a-late-proof.md)
- [Bug 461: publishes fail while only half of the floodfills list many volunteers (open)](461-listing-by-half.md)
- [Bug 462: a listing without notice let both sides of a partition serve different tables](462-listing-without-notice.md)
- [Bug 470: a reader on a slow path gets a stale answer although a last relay reaches the holder (partly fixed)](470-slow-reader-skips-the-holder.md)
- [Bug 463: replicas that return just after a delayed removal refuse readers that still list them (open)](463-return-just-after-a-removal.md)
- [Bug 480: after a lapse, a withdrawal hid a removal whose lookup took over 2.3 s](480-slow-removal-after-lapse.md)
- [Bug 481: just after a lapse, a slow withdrawal omitted the version that ties with a removal](481-slow-withdrawal-omits-tie.md)
- [Bug 500: an unsaved version of the master key erased a later save of the delegated key](500-unsaved-master-version-erases-delegated-save.md)
- [Bug 501: two changes of readers do not tie one clock skew before a delegation's expiry](501-changes-at-a-delegation-expiry.md)
- [Bug 502: a renewal replaces the master key's concurrent removal of a client after a record of that key](502-renewal-passes-a-master-removal.md)
- [Bug 510: lookups fail after the founders lose their disks (open)](510-lookups-fail-after-erased-founders.md)
- [Bug 520: publishes fail after most floodfills undo a backward clock step (open)](520-publishes-after-an-undone-step.md)
- [Bug 521: a publish's lookup leaves its store too little time (open)](521-lookup-leaves-too-little-time.md)
- [Bug 522: a deferred store misses the save of a later version](522-deferred-store-misses-a-later-save.md)
- [Bug 542: a replica misses a store, and readers need a second attempt](542-missed-store.md)
- [Bug 630: after a restart of the network, one silent floodfill multiplies the attempts (open)](630-provisional-search.md)
- [Bug 691: late lookups kept a captured key's seniors saturated (partly fixed)](691-late-proxies.md)
- [Bug 740: three hostile seeds chose a new router's table for good (partly fixed)](740-minority-of-seeds.md)
- [Bug 780: the replay filter drops a new store, and readers need a second attempt](780-replay-false-positives.md)
- [Bug 830: silent and removed replicas together leave no read (open)](830-silent-and-removed-replicas.md)
- [Bug 900: Sybils can take the late proxies, and loaded replicas then refuse the fallback (fixed)](900-captured-late-proxies.md)
- [Bug 920: a floodfill restarts with a smaller heap than its data needs](920-reduced-heap.md)
- [Bug 930: a source's later restore revoked a catch-up](930-later-restore-revokes-catch-up.md)
- [Bug 940: honest floodfills with full stores failed audits](940-full-stores-failed-audits.md)
- [Bug 960: a new delegation beside silent replicas stops the service (open)](960-narrow-claim-retires-keys.md)
- [Bug 961: a repair beside a liar gave stale answers that were confirmed](961-confirmed-answers-after-a-repair.md)
- [Bug 1000: a catch-up beside two liars gives stale answers that are confirmed (open)](1000-catch-up-beside-liars.md)
- [Bug 1001: five seats did not repair a key after a removal in two steps](1001-repair-after-two-removals.md)
- [Bug 1060: a repair beside a liar admits a removed client (open)](1060-repair-admits-removed-client.md)
- [Bug 1061: five seats do not always repair a key (open)](1061-repair-with-five-seats.md)
- [Bugs 1070 to 1072: side effects of a router's durable versions (partly fixed)](1070-wait-for-a-version-write.md)
- [Bug 1073: a removed holder without later tokens does not end stale answers (open)](1073-holder-without-tokens.md)
- [Bug 950: a primary without entry points hid the standby](950-drained-primary-hides-standby.md)
- [Bug 1121: retried publishes keep processors full after a surge (open)](1121-publish-backlog.md)
- [Bug 1122: a restart under load does not recover beside a slow host (open)](1122-restart-with-a-slow-host.md)
- [Bug 1123: a floodfill that restarted more than once per retention deleted nothing](1123-restarts-delete-nothing.md)
- [Bug 1137: a key just below the hot rate failed its lookups for as long as the load lasted (partly fixed)](1137-proxies-keep-replicas-saturated.md)
- [Bug 1139: a key's replicas restart with their disks while one is down, and its lookups fail (open)](1139-restart-with-a-missing-replica.md)
- [Bug 1140: a sudden crowd on an unlisted key fails lookups (partly fixed)](1140-sudden-crowd.md)
- [Bug 1141: calls fail after a partition heals on busy processors (open)](1141-healed-partition.md)
- [Bug 1142: calls fail after a cold start under load (open)](1142-cold-start.md)
- [Bug 1143: a burst of lookups ended `BUSY` on a network that had capacity (partly fixed)](1143-burst-on-a-paused-router.md)
- [Bug 1144: `redwater.toml` failed 18 calls on 1,000 machines (open)](1144-redwater-failed-calls.md)
- [Bug 1145: lookups failed after a partition, because the first new tunnel came too late (partly fixed)](1145-first-tunnel-after-a-partition.md)
- [Bug 1146: lookups that begin after a surge end `BUSY` (open)](1146-busy-after-a-surge.md)
- [Bug 1147: about 1 random scenario in 10,000 failed a call (open)](1147-open-seeds.md)
- [Bug 1148: a call took over 10 s when its router's loop was stalled (partly fixed)](1148-late-calls.md)
- [Bug 1149: publishes failed in the smallest network while its routers lagged (partly fixed)](1149-smallest-network-with-lag.md)
- [Bug 1150: lookups failed behind hostile or refusing first hops (partly fixed)](1150-hostile-and-refusing-relays.md)
- [Bugs 1153 to 1157: calls that end `UNAVAILABLE` because success could be wrong (open)](1153-refusals-that-safety-requires.md)
- [Bug 1158: an erased replica gets no records until it reaches the founders (open)](1158-erased-replica-needs-founders.md)
- [Bug 1179: far beyond the capacity, the median success takes over a second (open)](1179-median-beyond-the-capacity.md)
- [Bug 1180: a shared lookup gave up early, and lookups are slow after a surge (partly fixed)](1180-latency-after-a-surge.md)
- [Bug 1181: floods take bandwidth from long bursts of lookups (open)](1181-floods-displace-lookups.md)
- [Bug 1184: a slow uplink's queue exceeds its target with some seeds (open)](1184-uplink-queue.md)
