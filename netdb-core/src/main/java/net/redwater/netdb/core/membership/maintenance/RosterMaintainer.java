package net.redwater.netdb.core.membership.maintenance;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.admission.AdmissionControl;
import net.redwater.netdb.core.membership.admission.AdmissionPolicy;
import net.redwater.netdb.core.membership.admission.AdmissionVerdict;
import net.redwater.netdb.core.membership.admission.CandidateRegistry;
import net.redwater.netdb.core.membership.admission.Enrollment;
import net.redwater.netdb.core.membership.admission.EvictedMembers;
import net.redwater.netdb.core.membership.admission.FormerMemberDownload;
import net.redwater.netdb.core.membership.admission.FormerMembers;
import net.redwater.netdb.core.membership.backup.BackupHolder;
import net.redwater.netdb.core.membership.eviction.AuditSuspects;
import net.redwater.netdb.core.membership.eviction.EvictionAgreement;
import net.redwater.netdb.core.membership.poll.RosterRefresher;
import net.redwater.netdb.core.membership.probe.ProbeReply;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.probe.QuorumProbe;
import net.redwater.netdb.core.membership.roster.Announcement;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.RosterDelta;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MajorityLease;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.MembershipStore;
import net.redwater.netdb.core.membership.state.PreparedRemovals;
import net.redwater.netdb.core.membership.state.QueryBudget;
import net.redwater.netdb.core.membership.state.QueryClass;
import net.redwater.netdb.core.membership.state.RemovalSchedule;
import net.redwater.netdb.core.membership.state.SplitState;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.wire.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * The work of a router that has opted in: it edits its roster once per slot, from what its own probes have verified.
 * Candidates do it too, so that on becoming established they know first-hand the age of everyone who came after them.
 */
public final class RosterMaintainer {
    private static final long TICK_INTERVAL_MILLIS = 1000;

    /** The time allowed for finding every silent member after a start. */
    private static final long LOSS_DETECTION_MILLIS = SlotSchedule.MAX_READ_LAG_MILLIS;

    /** A missed removal of one member in this many is confirmed by a second poll at once. */
    private static final int MIN_SIDE_DIVISOR = 6;

    /** The members of a batch that is too large for one request fell silent together, so a few show whether they have returned. */
    private static final int VERIFIED_BATCH_SAMPLE_SIZE = 4;

    private final MembershipContext context;
    private final LocalRoster local;
    private final MembershipStore store;
    private final MajorityLease lease;
    private final SplitState splitState;
    private final BackupHolder backupHolder;
    private final RosterRefresher refresher;
    private final Runnable changeListener;
    private final Enrollment enrollment;
    private final Prober prober;
    private final DepartureTracker departures;
    private final IndirectProber indirectProber;
    private final ContactMonitor contact;
    private final RemovalGuard guard;
    private final PreparedRemovals preparedRemovals;
    private final RemovalAgreement removalAgreement;
    private final AuditSuspects auditSuspects;
    private final EvictionAgreement evictionAgreement;
    private final EvictedMembers evictedMembers;
    private final ReplicaLease replicaLease;
    private final LossAgreement lossAgreement;
    private final PartitionRecovery partitionRecovery;
    private final FormerMembers formerMembers;
    private final FormerMemberDownload formerMemberDownload;
    private final CandidateRegistry candidates;
    private final AdmissionControl admission;
    private final GossipExchange gossip;
    private Set<RosterDelta.Change> previousPollChanges = new HashSet<>();
    private @Nullable Cancellable timer;
    private Roster observedRoster;
    private long slotMillis;

    /** Since when this floodfill has been probing without a restart or a long pause, on the monotonic clock. */
    private long probingSinceMillis;

    private long tickMillis;
    private MajorityLease.State previousLeaseState = MajorityLease.State.EXPIRED;

    public RosterMaintainer(
            MembershipContext context,
            LocalRoster local,
            MajorityLease lease,
            SplitState splitState,
            BackupHolder backupHolder,
            MembershipStore store,
            Prober prober,
            RosterRefresher refresher,
            Enrollment enrollment,
            Runnable changeListener) {
        this.context = context;
        this.local = local;
        this.store = store;
        this.lease = lease;
        this.backupHolder = backupHolder;
        this.splitState = splitState;
        this.refresher = refresher;
        this.changeListener = changeListener;
        this.enrollment = enrollment;
        this.prober = prober;
        departures = new DepartureTracker(context, local, prober);
        indirectProber = new IndirectProber(context, local, prober, departures);
        guard = new RemovalGuard(context, store, prober);
        preparedRemovals = new PreparedRemovals(context, local, store);
        contact = new ContactMonitor(context, local, prober, departures, preparedRemovals);
        removalAgreement = new RemovalAgreement(
                context, local, preparedRemovals, departures, this::excludeReturnedMembers, this::removeMembers);
        auditSuspects = new AuditSuspects(context, local, prober, departures::isSilent);
        evictionAgreement = new EvictionAgreement(
                context,
                local,
                preparedRemovals,
                auditSuspects,
                removalAgreement::countConfirmations,
                this::applyRemovals);
        evictedMembers = new EvictedMembers(context, store);
        replicaLease = new ReplicaLease(context, local, preparedRemovals, refresher::checkForChanges);
        lossAgreement =
                new LossAgreement(context, departures::isUnreachable, this::isLost, this::excludeReturnedMembers);
        partitionRecovery = new PartitionRecovery(context, prober);
        formerMembers = new FormerMembers(context, store);
        formerMemberDownload = new FormerMemberDownload(context, local, formerMembers, enrollment);
        candidates = new CandidateRegistry(context, local, formerMembers, store, prober);
        admission = new AdmissionControl(
                context,
                new AdmissionPolicy(context, local, candidates, formerMembers, evictedMembers),
                candidates,
                prober);
        gossip = new GossipExchange(context, candidates, admission, departures, auditSuspects);
        observedRoster = local.getRoster();
    }

    public void load() {
        guard.load();
        preparedRemovals.load();
        formerMembers.load();
        evictedMembers.load();
        candidates.load();
    }

    public void setRunning(boolean running) {

        if (running && timer == null) {
            guard.resetTimes();
            contact.resetTimes();
            probingSinceMillis = context.getMonotonicMillis();
            tickMillis = probingSinceMillis;
            timer = context.schedule(context.environment().random().nextLong(TICK_INTERVAL_MILLIS), this::handleTick);
        } else if (!running && timer != null) {
            timer.cancel();
            timer = null;
            gossip.setGossip(Gossip.EMPTY);
            local.setDegraded(false);
            local.clearCutOff();
            replicaLease.setContinuous(false);
        }
    }

    public boolean mayAnswer() {
        return replicaLease.mayAnswer();
    }

    public boolean mayAcknowledge() {
        return replicaLease.mayAcknowledge() && lease.getState() == MajorityLease.State.HELD;
    }

    /** Runs before a poll that ends a restart or a long silence is applied. */
    public void recordReturn() {
        replicaLease.recordReturn();
    }

    /** Returns whether this floodfill has convicted a member or prepared its removal, or is cut off from a table that may have removed it since. */
    public boolean isRemovalSuspected(long position) {
        return preparedRemovals.isPending(position) || auditSuspects.isConvicted(position) || local.isCutOff();
    }

    /** Returns the subset of {@code table} in which the unreachable members may count, because they have completed removals alone (R15). */
    public FloodfillTable getReducedTable(FloodfillTable table) {
        return preparedRemovals.getReducedTable(table, position -> !isSilent(position), departures::isOptedOut);
    }

    /** Unlike {@link #getReducedTable}, this keeps the opted-out members, whose confirmations their own removal needs. */
    private FloodfillTable excludeReturnedMembers(FloodfillTable table) {
        return preparedRemovals.getReducedTable(table, position -> !isSilent(position), position -> false);
    }

    public void handleRemovalCheck(IncomingRequest request, ByteReader reader) {
        QuorumProbe.sendReply(
                request,
                reader,
                position -> preparedRemovals.isConfirmed(position)
                        && (isSilent(position)
                                || !auditSuspects.isConvicted(position)
                                || local.getRoster().findMember(position) == null));
    }

    public void handleEvictionCheck(IncomingRequest request, ByteReader reader) {
        QuorumProbe.sendReply(request, reader, evictionAgreement::isConfirmed);
    }

    public void handleConvictionNotice(IncomingRequest request) {
        replicaLease.recordConviction();
        request.reply(MembershipMessage.EMPTY_PAYLOAD, null);
    }

    public AuditSuspects getAuditSuspects() {
        return auditSuspects;
    }

    public GossipExchange getGossip() {
        return gossip;
    }

    public IndirectProber getIndirectProber() {
        return indirectProber;
    }

    public boolean isSilent(long position) {
        return departures.isSilent(position);
    }

    /** Returns whether a member may be on the other side of a split. After a restart, any may be until the probes have shown it. */
    public boolean mayBeSeparated(long position) {
        return splitState.isSplit() && (isSilent(position) || !isDetectionComplete());
    }

    public boolean isJustLost(long position) {
        return lossAgreement.isJustLost(position);
    }

    /** Checks at once whether the silent members are back. */
    public void expediteProbes() {
        departures.expediteProbes(contact::handleSuspectReturn);
    }

    public List<Member> getCandidates() {
        return candidates.getMembers();
    }

    public @Nullable Contact findCandidate(long position) {
        return admission.findProvenContact(position);
    }

    public void handleAnnouncement(IncomingRequest request, ByteReader reader) {
        Announcement announcement = Announcement.decode(context.getCrypto(), reader.readRemainingBytes());
        AdmissionVerdict verdict = announcement.member().getPosition() == context.getOwnPosition()
                ? AdmissionVerdict.INVALID
                : admission.handleAnnouncement(announcement, request.getSource());
        request.reply(verdict.encode(), null);
    }

    public void handleAgeQuery(IncomingRequest request, ByteReader reader) {
        admission.handleAgeQuery(request, reader);
    }

    public void handleFormerMembersRequest(IncomingRequest request, ByteReader reader) {
        formerMembers.handlePageRequest(request, reader);
    }

    public void handleLossCheck(IncomingRequest request, ByteReader reader) {
        lossAgreement.handleRequest(request, reader);
    }

    /** Returns whether this floodfill has removed a member, or has prepared its removal after an opt-out or the loss timeout. */
    private boolean isLost(long position) {
        return local.getRoster().findMember(position) == null
                || (preparedRemovals.isConfirmed(position) && (isOptedOut(position) || hasLostContact(position)));
    }

    private boolean hasLostContact(long position) {
        long observedMillis = tickMillis - probingSinceMillis - LOSS_DETECTION_MILLIS;
        return guard.isBlockedForLossTimeout()
                && departures.isSilentFor(position, Math.min(guard.getLossTimeoutMillis(), observedMillis));
    }

    /**
     * Returns the part of a poll's result to adopt. A floodfill with a fresh roster follows the majority only where two
     * polls in a row disagree with it: a single difference is usually a change that the clocks put in another slot.
     * One that returns from a silence has not probed the members that are removed with it, and adopts every change.
     */
    public RosterDelta filterPollResult(RosterDelta delta) {
        Set<RosterDelta.Change> repeatedChanges = previousPollChanges;
        boolean fresh = local.isFresh() && !local.isRemovalPossible();
        partitionRecovery.reviewVetoes(delta);
        previousPollChanges = new HashSet<>(fresh ? delta.changes() : List.of());
        // An entry that is not established may be from this slot, which the voters handle up to a clock skew later.
        long missedRemovalCount = previousPollChanges.stream()
                .filter(change -> change.member() == null && !repeatedChanges.contains(change))
                .filter(change -> local.getTable().findFloodfill(change.position()) != null)
                .count();
        if (2 * missedRemovalCount >= ReplicaGroups.GROUP_SIZE
                && MIN_SIDE_DIVISOR * missedRemovalCount >= local.getRoster().size()) {
            // This floodfill has not prepared those removals, so it vouches for the members while it lists them (R15).
            context.schedule(0, refresher::refreshWidely);
        }
        return new RosterDelta(delta.changes().stream()
                .filter(change -> !fresh || repeatedChanges.contains(change) || isUrgent(change))
                .filter(change -> !partitionRecovery.isVetoed(change))
                .toList());
    }

    /** Remembers the ages of the members that have left the roster since the last call. */
    public void handleRosterChange() {
        RosterDelta delta = context.cache().getDelta(observedRoster, local.getRoster());
        for (RosterDelta.Change change : delta.changes()) {
            Member previous = observedRoster.findMember(change.position());
            if (change.member() == null && previous != null) {
                formerMembers.addMember(previous);
                if (auditSuspects.wasEvicted(change.position())) {
                    evictedMembers.addMember(previous);
                }
            } else if (change.member() != null) {
                evictedMembers.handleListing(change.member());
            }
        }
        observedRoster = local.getRoster();
        departures.handleRosterChange(delta);
    }

    /** A change to this router's own entry cannot wait, nor can a missed listing whose activation is near (R8). */
    private boolean isUrgent(RosterDelta.Change change) {
        Member member = change.member();
        return change.position() == context.getOwnPosition()
                || (member != null
                        && member.activationMillis() > slotMillis
                        && member.activationMillis() <= slotMillis + SlotSchedule.LISTING_LEAD_MILLIS);
    }

    private void handleTick() {
        timer = context.schedule(TICK_INTERVAL_MILLIS, this::handleTick);
        contact.sendHeartbeat(guard::isOpen, this::handleHeartbeat);
        backupHolder.handleTick();
        formerMemberDownload.handleTick();

        removalAgreement.handleTick();
        // No admission during a split changes the proportions of the common table.
        List<FloodfillTable> wholeTables =
                Stream.of(local.getTable(), getCommonTable()).distinct().toList();
        List<FloodfillTable> countedTables = context.electorate().getVoterTables(wholeTables);
        List<FloodfillTable> countedSubsets = context.electorate()
                .getVoterTables(wholeTables.stream().map(this::getReducedTable).toList());
        TableReachability members = departures.getReachability(local.getTable());
        List<TableReachability> tables =
                countedTables.stream().map(departures::getReachability).toList();
        List<TableReachability> reducedTables =
                countedSubsets.stream().map(departures::getReachability).toList();
        guard.updateState(
                tables,
                reducedTables,
                refresher.isIsolated(),
                local.isRecentlyConfirmed(),
                removalAgreement.isRefused());
        updateSplit(members, tables, reducedTables);
        updateLease(countedSubsets);
        int optedOutCount = departures.countOptedOutMembers() + (enrollment.isOptedOut() ? 1 : 0);
        local.setDegraded(members.isDegraded(optedOutCount) || tables.stream().anyMatch(table -> table.isDegraded(0)));
        if (contact.updateCutOff(countedTables, refresher.isIsolated())) {
            refresher.refreshNow();
            changeListener.run();
        }
        // Any silent member may have the vote of an opted-out one.
        replicaLease.setContinuous(enrollment.isOptedOut()
                || new TableReachability(tables.get(0).memberCount(), members.silentCount())
                        .isCutOffWithout(optedOutCount));
        boolean small = RemovalSchedule.of(local.getTable()) == RemovalSchedule.SMALL;
        departures.probeSuspects(guard.allowsPreparation());
        gossip.setGossip(new Gossip(
                candidates.getRecentMemberIds(),
                departures.getReports(Gossip.MAX_ITEM_COUNT),
                context.getSlotClockMillis(),
                auditSuspects.updateReports()));
        evictionAgreement.prepareEvictions(guard.isOpen() && !guard.isHeld(), members.silentCount() + optedOutCount);
        // The counts of a large table ask the others anyway.
        indirectProber.handleTick(position -> guard.isOpen()
                && (small
                        || removalAgreement.isRefused(position)
                        || !(departures.isDepartureMassive() || preparedRemovals.isPending(position))));
        long currentSlotMillis = SlotSchedule.roundDownToSlot(context.getSlotClockMillis());
        // The slot clock jitters, so the previous slot is not handled again; a larger step back is a clock correction.
        if (currentSlotMillis != slotMillis && currentSlotMillis != slotMillis - SlotSchedule.SLOT_MILLIS) {
            slotMillis = currentSlotMillis;
            handleSlot();
        }
        if (!small && guard.allowsPreparation()) {
            // The budget spreads the final probes over many seconds, and each is evidence only briefly.
            prepareRemovals(context.getSlotClockMillis());
            removalAgreement.advanceQueue(this::findRemovableMembers);
        }
    }

    /** After a restart the wall clock dates the lease, so a clock step can end it between two polls. Only a poll renews it then. */
    private void updateLease(List<FloodfillTable> countedSubsets) {
        if (isDetectionComplete() && !lease.isExpired() && contact.reachesHalf(countedSubsets)) {
            lease.renewLease();
        }
        MajorityLease.State leaseState = lease.getState();
        boolean heldUntilNow = previousLeaseState == MajorityLease.State.HELD && leaseState != MajorityLease.State.HELD;
        previousLeaseState = leaseState;
        if (heldUntilNow) {
            refresher.refreshNow();
        }
    }

    private FloodfillTable getCommonTable() {
        return splitState.isSplit() ? splitState.getCommonTable(local.getRoster()) : local.getTable();
    }

    private boolean holdsAmongVoters(FloodfillTable table, Predicate<TableReachability> threshold) {
        return context.electorate().getVoterTables(table).stream()
                .map(departures::getReachability)
                .allMatch(threshold);
    }

    private boolean isDetectionComplete() {
        return tickMillis - probingSinceMillis >= ContactMonitor.DETECTION_MILLIS;
    }

    /** A member counts as reachable until a probe fails, so good counts prove nothing just after a start or a pause. */
    private void updateSplit(
            TableReachability members, List<TableReachability> tables, List<TableReachability> reducedTables) {
        long nowMillis = context.getMonotonicMillis();
        if (nowMillis - tickMillis > ContactMonitor.DETECTION_MILLIS) {
            probingSinceMillis = nowMillis;
        }
        tickMillis = nowMillis;
        boolean blocked = removalAgreement.isRefused()
                || guard.isHeld()
                || !tables.stream().allMatch(TableReachability::hasOverTwoThirds);
        if (tables.stream().anyMatch(TableReachability::isSplit)) {
            splitState.setKind(SplitState.Kind.SEPARATED, getDetectionDelayMillis(members));
        } else if (isDetectionComplete()) {
            // Members that refuse a removal may bridge a split, whose silent side knows no later admission.
            boolean bridged = (removalAgreement.isRefused() && members.maySilentMembersRead())
                    || reducedTables.stream().anyMatch(TableReachability::isSplit);
            splitState.setKind(
                    bridged ? SplitState.Kind.BRIDGED : SplitState.Kind.NONE,
                    SlotSchedule.REMOVAL_DELAY_MILLIS + getDetectionDelayMillis(members));
        }
        if (blocked || isDetectionComplete()) {
            guard.setBlocked(blocked);
        }
        context.electorate().updateCutoffs(store, !blocked && guard.allowsPreparation() && isDetectionComplete());
    }

    /** Returns how much longer than in a small table it has taken to find the silent members, with half of the budget. */
    private long getDetectionDelayMillis(TableReachability table) {
        return RemovalSchedule.of(local.getTable()) == RemovalSchedule.SMALL
                ? 0
                : (long) (2 * table.silentCount() / QueryBudget.QUERIES_PER_MILLISECOND);
    }

    /** A heartbeat finds silent floodfills, samples the peers' clocks and spreads gossip. */
    private void handleHeartbeat(Contact peer, Prober.Result result) {
        departures.handleHeartbeat(peer.getPosition(), result);
        ProbeReply reply = result.replies().get(peer.getPosition());
        if (reply != null) {
            long sendWallMillis = context.getWallMillis() - (context.getMonotonicMillis() - result.sendMillis());
            long offsetMillis = sendWallMillis - reply.time().wallMillis();
            if (reply.time().clockVerified() || context.isOffsetTolerable(offsetMillis)) {
                context.clockOffsets().addHeartbeatSample(offsetMillis);
            }
            gossip.pullIfDifferent(peer, reply.gossipChecksum());
        }
    }

    private void handleSlot() {
        List<RosterDelta.Change> changes = new ArrayList<>();
        advanceRemovals();
        candidates
                .takeDueMembers(
                        local.getRoster(),
                        slotMillis,
                        local.isRecentlyConfirmed() && !refresher.isIsolated() && splitState.allowsAdmissions())
                .stream()
                .filter(this::mayList)
                .forEach(member -> changes.add(RosterDelta.Change.createListing(member)));
        if (!changes.isEmpty()) {
            applyDelta(RosterDelta.of(changes));
        }
        candidates.reviewCandidates(local.getRoster(), slotMillis);
        if (enrollment.isListingDue(slotMillis)) {
            // Publishers need this candidate's acknowledgments from its listing on, of which only a poll tells it.
            context.schedule(2 * TICK_INTERVAL_MILLIS, refresher::refreshWidely);
        }
    }

    /** An evicted member may have announced its return before this floodfill removed it. */
    private boolean mayList(Member candidate) {
        return candidate.hasSameTimes(local.getRoster().findMember(candidate.getPosition()))
                || !(evictedMembers.hasLostAge(candidate) || auditSuspects.isConvicted(candidate.getPosition()));
    }

    /** A member that returns during the final probes is removed by some floodfills only. Its reply counts as the first of two polls. */
    private void verifyRemovals(List<Member> members) {
        List<Contact> contacts = members.stream()
                .limit(members.size() <= Request.MAX_TARGETS ? members.size() : VERIFIED_BATCH_SAMPLE_SIZE)
                .map(Member::getContact)
                .toList();
        prober.probePeers(QueryClass.SUSPECT, contacts, contacts.size(), result -> {
            List<RosterDelta.Change> listings = members.stream()
                    .filter(member -> result.isServing(member.getPosition()))
                    .map(RosterDelta.Change::createListing)
                    .toList();
            if (!listings.isEmpty()) {
                previousPollChanges.addAll(listings);
                refresher.refreshWidely();
            }
        });
    }

    private void applyRemovals(List<Member> members) {
        if (!members.isEmpty()) {
            applyDelta(RosterDelta.of(members.stream()
                    .map(member -> RosterDelta.Change.createRemoval(member.getPosition()))
                    .toList()));
        }
    }

    private void removeMembers(List<Member> members) {
        if (!members.isEmpty()) {
            applyRemovals(members);
            context.schedule(SlotSchedule.SLOT_MILLIS / 2, () -> verifyRemovals(members));
        }
    }

    /** Prepares the removals that are due at {@code slotClockMillis}. One that is prepared already needs no further failed probe. */
    private void prepareRemovals(long slotClockMillis) {
        if (guard.allowsPreparation()) {
            List<Member> members = retainMinimumTable(departures.getDueMembers(
                    slotClockMillis, guard.getPreparationSinceMillis(), guard.getHeldMillis()));
            preparedRemovals.renewRemovals(members);
            preparedRemovals.prepareRemovals(members.stream()
                    .filter(member ->
                            departures.hasFailedProbeWithin(member, SlotSchedule.MAX_REMOVAL_EVIDENCE_AGE_MILLIS))
                    .toList());
        }
    }

    /** Prepares the removals that are due, completes those on which the table agrees, and withdraws the obsolete ones. */
    private void advanceRemovals() {
        prepareRemovals(slotMillis);
        if (guard.isBlockedForLossTimeout()
                && holdsAmongVoters(getCommonTable(), TableReachability::reachesMajority)
                && holdsAmongVoters(
                        getReducedTable(getCommonTable()), TableReachability::stopsSilentMembersAfterLoss)) {
            preparedRemovals.prepareRemovalsAfterLoss(retainMinimumTable(departures.getSilentMembers(0).stream()
                    .filter(member -> isOptedOut(member.getPosition()) || hasLostContact(member.getPosition()))
                    .toList()));
        }
        Member ownEntry = local.getRoster().findMember(context.getOwnPosition());
        if (ownEntry != null
                && enrollment.isOptedOut()
                && isDetectionComplete()
                && (guard.allowsPreparation() || guard.isBlockedForLossTimeout())) {
            preparedRemovals.prepareRemovals(retainMinimumTable(List.of(ownEntry)));
        }
        List<Member> lostMembers = lossAgreement.takeAgreedMembers(
                guard.isLossPermanent()
                        ? retainMinimumTable(departures.getSilentMembers(guard.getLossTimeoutMillis()))
                        : List.of(),
                getCommonTable());
        partitionRecovery.addLostMembers(lostMembers);
        removeMembers(lostMembers);
        removalAgreement.handleSlot(slotMillis, this::findRemovableMembers);
        evictionAgreement.handleSlot(slotMillis);
        preparedRemovals.deleteCompletedRemovals(guard.isOpen() && !guard.isHeld());
        if (isDetectionComplete() && contact.reachesTwoThirdsOfRemainingVoters()) {
            removalAgreement.withdrawExpiredRemovals(!guard.isHeld());
        }
    }

    private List<Member> findRemovableMembers(long dueSlotMillis) {
        return guard.isOpen()
                ? retainMinimumTable(
                        departures.getDueMembers(dueSlotMillis, guard.getOpenSinceMillis(), guard.getHeldMillis()))
                : List.of();
    }

    /** Any number of members may opt out. Some then stay listed, the same ones on every floodfill, so that volunteers can still join. */
    private List<Member> retainMinimumTable(List<Member> dueMembers) {
        if (dueMembers.isEmpty()
                || (!enrollment.isOptedOut() && departures.countOptedOutMembers() == 0)
                || local.getTable().size() - departures.countSuspectedMembers() > QuorumPolicy.MIN_REPLICA_COUNT) {
            return dueMembers;
        }
        List<Long> positions = local.getTable().getFloodfills().stream()
                .map(Floodfill::getPosition)
                .toList();

        long servingCount = positions.stream()
                .filter(position -> !isOptedOut(position) && !isSilent(position))
                .count();
        List<Long> retainedPositions = positions.stream()
                .filter(this::isOptedOut)
                .sorted()
                .limit(Math.max(0, QuorumPolicy.MIN_REPLICA_COUNT - servingCount))
                .toList();
        return dueMembers.stream()
                .filter(member -> !retainedPositions.contains(member.getPosition()))
                .toList();
    }

    private boolean isOptedOut(long position) {
        return position == context.getOwnPosition() ? enrollment.isOptedOut() : departures.isOptedOut(position);
    }

    private void applyDelta(RosterDelta delta) {
        local.applyDelta(delta);
        handleRosterChange();
        changeListener.run();
    }
}
