package net.redwater.netdb.core.membership.maintenance;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.admission.AdmissionControl;
import net.redwater.netdb.core.membership.admission.AdmissionPolicy;
import net.redwater.netdb.core.membership.admission.AdmissionVerdict;
import net.redwater.netdb.core.membership.admission.CandidateRegistry;
import net.redwater.netdb.core.membership.admission.Enrollment;
import net.redwater.netdb.core.membership.admission.FormerMemberDownload;
import net.redwater.netdb.core.membership.admission.FormerMembers;
import net.redwater.netdb.core.membership.backup.BackupHolder;
import net.redwater.netdb.core.membership.poll.RosterRefresher;
import net.redwater.netdb.core.membership.probe.ProbeReply;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.roster.Announcement;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.RosterDelta;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MajorityLease;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipStore;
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

    /** The time allowed for finding half of the table silent. A poll may be this old anyway, so it shortens no guarantee. */
    private static final long DETECTION_MILLIS = SlotSchedule.MAX_WRITE_LAG_MILLIS;

    /** The time allowed for finding every silent member after a start. */
    private static final long LOSS_DETECTION_MILLIS = SlotSchedule.MAX_READ_LAG_MILLIS;

    /** A smaller side reaches a third of the table only through so many bridges that its own polls show it its removal. */
    private static final int MIN_SIDE_DIVISOR = 6;

    /** A shorter silence ends before gossip has made most floodfills probe this one. */
    private static final long MIN_INTERRUPTION_MILLIS = 5000;

    /** So many heartbeats in a row are rarely answered on a side of a partition that is small enough to be removed. */
    private static final int CONTACT_REPLY_COUNT = 6;

    private final MembershipContext context;
    private final LocalRoster local;
    private final MajorityLease lease;
    private final SplitState splitState;
    private final BackupHolder backupHolder;
    private final RosterRefresher refresher;
    private final Runnable changeListener;
    private final Enrollment enrollment;
    private final Prober prober;
    private final DepartureTracker departures;
    private final IndirectProber indirectProber;
    private final RemovalGuard guard;
    private final LossAgreement lossAgreement;
    private final ListingMonitor listingMonitor;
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

    /** When most of the table last seemed reachable, on the monotonic clock. */
    private long majorityMillis;

    /** Since when this floodfill has been probing without a restart or a long pause, on the monotonic clock. */
    private long probingSinceMillis;

    private long tickMillis;
    private long heartbeatReplyMillis;
    private int consecutiveReplyCount;
    private long firstConsecutiveReplyMillis;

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
        lossAgreement = new LossAgreement(context, this::isUnreachable, this::isLost);
        listingMonitor = new ListingMonitor(context, this::isUnreachable);
        partitionRecovery = new PartitionRecovery(context, prober);
        formerMembers = new FormerMembers(context, store);
        formerMemberDownload = new FormerMemberDownload(context, local, formerMembers, enrollment);
        candidates = new CandidateRegistry(context, store, prober);
        admission = new AdmissionControl(
                context, new AdmissionPolicy(context, local, candidates, formerMembers), candidates, prober);
        gossip = new GossipExchange(context, candidates, admission, departures);
        observedRoster = local.getRoster();
    }

    public void load() {
        guard.load();
        formerMembers.load();
        candidates.load();
    }

    public void setRunning(boolean running) {

        if (running && timer == null) {
            guard.resetTimes();
            majorityMillis = context.getMonotonicMillis();
            heartbeatReplyMillis = majorityMillis;
            probingSinceMillis = majorityMillis;
            tickMillis = majorityMillis;
            timer = context.schedule(context.environment().random().nextLong(TICK_INTERVAL_MILLIS), this::handleTick);
        } else if (!running && timer != null) {
            timer.cancel();
            timer = null;
            gossip.setGossip(Gossip.EMPTY);
            local.setDegraded(false);
            local.clearCutOff();
        }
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

    /** Checks at once whether the silent members are back. */
    public void expediteProbes() {
        departures.expediteProbes();
    }

    public List<Long> getCandidatePositions() {
        return candidates.getPositions();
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

    /** Returns whether this floodfill has removed a member, knows that it has opted out, or has had no contact with it for the loss timeout. */
    private boolean isLost(long position) {
        long observedMillis = tickMillis - probingSinceMillis - LOSS_DETECTION_MILLIS;
        return local.getRoster().findMember(position) == null
                || isOptedOut(position)
                || (guard.isBlockedForLossTimeout()
                        && departures.isSilentFor(position, Math.min(guard.getLossTimeoutMillis(), observedMillis)));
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
        long missedRemovalCount = previousPollChanges.stream()
                .filter(change -> change.member() == null && !repeatedChanges.contains(change))
                .count();
        if (2 * missedRemovalCount >= ReplicaGroups.GROUP_SIZE
                && MIN_SIDE_DIVISOR * missedRemovalCount >= local.getRoster().size()) {
            // They may be a side of a split that this floodfill bridges, and that serves reads while this one lists it
            // (R15).
            context.schedule(0, refresher::refreshWidely);
        }
        return new RosterDelta(delta.changes().stream()
                .filter(change -> !fresh || repeatedChanges.contains(change) || isUrgent(change))
                .filter(change -> !partitionRecovery.isVetoed(change))
                .toList());
    }

    /** Remembers the ages of the members that have left the roster since the last call. */
    public void handleRosterChange() {
        for (RosterDelta.Change change :
                context.cache().getDelta(observedRoster, local.getRoster()).changes()) {
            Member previous = observedRoster.findMember(change.position());
            if (change.member() == null && previous != null) {
                formerMembers.addMember(previous);
            }
        }
        observedRoster = local.getRoster();
        departures.handleRosterChange();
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
        sendHeartbeat();
        backupHolder.handleTick();
        formerMemberDownload.handleTick();

        List<TableReachability> tables = getReachabilities();
        guard.updateState(tables, refresher.isIsolated(), local.isRecentlyConfirmed());
        updateSplit(tables);
        int optedOutCount = departures.countOptedOutMembers() + (enrollment.isOptedOut() ? 1 : 0);
        local.setDegraded(tables.stream().anyMatch(table -> table.isDegraded(optedOutCount)));
        updateCutOff(tables, optedOutCount);
        departures.probeSuspects(guard.isOpen());
        gossip.setGossip(
                new Gossip(candidates.getRecentMemberIds(), departures.getReports(), context.getSlotClockMillis()));
        indirectProber.handleTick(guard.isOpen());
        long currentSlotMillis = SlotSchedule.roundDownToSlot(context.getSlotClockMillis());
        // The slot clock jitters, so the previous slot is not handled again; a larger step back is a clock correction.
        if (currentSlotMillis != slotMillis && currentSlotMillis != slotMillis - SlotSchedule.SLOT_MILLIS) {
            slotMillis = currentSlotMillis;
            handleSlot();
        }
    }

    /** Returns the counts for the current table, then for the common one, whose proportions no admission during a split changes. */
    private List<TableReachability> getReachabilities() {
        return Stream.of(local.getTable(), getCommonTable())
                .distinct()
                .map(departures::getReachability)
                .toList();
    }

    private FloodfillTable getCommonTable() {
        return splitState.isSplit() ? splitState.getCommonTable(local.getRoster()) : local.getTable();
    }

    private boolean isDetectionComplete() {
        return tickMillis - probingSinceMillis >= DETECTION_MILLIS;
    }

    /** A member counts as reachable until a probe fails, so good counts prove nothing just after a start or a pause. */
    private void updateSplit(List<TableReachability> tables) {
        long nowMillis = context.getMonotonicMillis();
        if (nowMillis - tickMillis > DETECTION_MILLIS) {
            probingSinceMillis = nowMillis;
        }
        tickMillis = nowMillis;
        boolean split = tables.stream().anyMatch(TableReachability::isSplit);
        if (split || isDetectionComplete()) {
            splitState.setSplit(split);
        }
        boolean blocked = !tables.stream().allMatch(TableReachability::allowsRemovals);
        if (blocked || isDetectionComplete()) {
            guard.setBlocked(blocked);
        }
        if (isDetectionComplete() && !lease.isExpired() && tables.stream().allMatch(TableReachability::reachesHalf)) {
            lease.renewLease();
        }
    }

    /** Probes one random floodfill, which finds silent ones, samples the peers' clocks and spreads gossip. */
    private void sendHeartbeat() {
        long sendWallMillis = context.getWallMillis();
        // Suspects have probes of their own. In a mass outage they would crowd out gossip and the search for others.
        List<Contact> peers = local.getTable()
                .drawContacts(
                        context.environment().random(),
                        1,
                        peer -> peer.getPosition() != context.getOwnPosition()
                                && !departures.isSuspected(peer.getPosition()));
        prober.probeEach(peers, peer -> peer, (peer, result) -> {
            departures.handleHeartbeat(peer.getPosition(), result);
            ProbeReply reply = result.replies().get(peer.getPosition());
            updateContact(reply != null);
            if (reply != null) {
                heartbeatReplyMillis = context.getMonotonicMillis();
                long offsetMillis = sendWallMillis - reply.time().wallMillis();
                if (reply.time().clockVerified() || context.isOffsetTolerable(offsetMillis)) {
                    context.clockOffsets().addHeartbeatSample(offsetMillis);
                }
                gossip.pullIfDifferent(peer, reply.gossipChecksum());
            }
        });
    }

    /** Heartbeats skip suspects, so their replies say nothing about the majority once the removal guard has closed. */
    private void updateContact(boolean replied) {
        consecutiveReplyCount = replied && guard.isOpen() ? consecutiveReplyCount + 1 : 0;
        if (consecutiveReplyCount == 1) {
            firstConsecutiveReplyMillis = context.getMonotonicMillis();
        } else if (consecutiveReplyCount == CONTACT_REPLY_COUNT) {
            local.recordContact(firstConsecutiveReplyMillis);
            consecutiveReplyCount = 0;
        }
    }

    /**
     * Only a side with over two thirds of the floodfills removes the other (R15). Polls are samples, which succeed now and
     * then on the other side too, so this exact count overrules them.
     */
    private void updateCutOff(List<TableReachability> tables, int optedOutCount) {
        TableReachability table = tables.get(0);
        long nowMillis = context.getMonotonicMillis();
        if (2 * table.silentCount() < table.memberCount()
                && !refresher.isIsolated()
                && nowMillis - heartbeatReplyMillis < MIN_INTERRUPTION_MILLIS) {
            majorityMillis = nowMillis;
        } else {
            local.recordInterruption();
        }
        listingMonitor.handleTick(local.getTable(), !table.reachesHalf() && !table.isCutOff());
        boolean mayBeRemovedAlready = table.isCutOffWithout(optedOutCount);
        boolean cutOff = mayBeRemovedAlready
                || tables.stream().anyMatch(TableReachability::isCutOff)
                || listingMonitor.isCutOff();
        if (cutOff == local.isCutOff()) {
            return;
        }
        if (cutOff) {
            local.markCutOff(
                    mayBeRemovedAlready
                            ? nowMillis - SlotSchedule.MAX_READ_LAG_MILLIS
                            : majorityMillis - DETECTION_MILLIS);
        } else {
            local.clearCutOff();
        }
        refresher.refreshNow();
        changeListener.run();
    }

    private void handleSlot() {
        List<RosterDelta.Change> changes = new ArrayList<>();
        List<Member> removedMembers = selectRemovals();
        removedMembers.forEach(member -> changes.add(RosterDelta.Change.createRemoval(member.getPosition())));
        if (!removedMembers.isEmpty()) {
            context.schedule(SlotSchedule.SLOT_MILLIS / 2, () -> verifyRemovals(removedMembers));
        }
        candidates
                .takeDueMembers(
                        local.getRoster(),
                        slotMillis,
                        local.isRecentlyConfirmed() && !refresher.isIsolated() && !splitState.isSplit())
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

    /** A member that returns during the final probes is removed by some floodfills only. Its reply counts as the first of two polls. */
    private void verifyRemovals(List<Member> members) {
        List<Contact> contacts = members.stream()
                .limit(Request.MAX_TARGETS)
                .map(Member::getContact)
                .toList();
        prober.probePeers(contacts, contacts.size(), result -> {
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

    private List<Member> selectRemovals() {
        List<Member> lostMembers = retainMinimumTable(lossAgreement.takeAgreedMembers(
                guard.isLossPermanent() ? departures.getSilentMembers(guard.getLossTimeoutMillis()) : List.of(),
                getCommonTable()));
        partitionRecovery.addLostMembers(lostMembers);
        return guard.isOpen()
                ? retainMinimumTable(departures.getDueMembers(slotMillis, guard.getOpenSinceMillis()))
                : lostMembers;
    }

    /** Any number of members may opt out. Some then stay listed, the same ones on every floodfill, so that volunteers can still join. */
    private List<Member> retainMinimumTable(List<Member> dueMembers) {
        if (dueMembers.isEmpty()) {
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

    private boolean isUnreachable(long position) {
        return isSilent(position) && !departures.isOptedOut(position);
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
