package net.redwater.netdb.core.membership.maintenance;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.membership.admission.AdmissionControl;
import net.redwater.netdb.core.membership.admission.AdmissionPolicy;
import net.redwater.netdb.core.membership.admission.AdmissionVerdict;
import net.redwater.netdb.core.membership.admission.CandidateRegistry;
import net.redwater.netdb.core.membership.admission.FormerMembers;
import net.redwater.netdb.core.membership.probe.ConnectivityMonitor;
import net.redwater.netdb.core.membership.probe.Heartbeat;
import net.redwater.netdb.core.membership.probe.ProbeReply;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.roster.Announcement;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.RosterDelta;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipStore;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.wire.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * The work of a router that has opted in: it edits its roster once per slot, from what its own probes have verified.
 * Candidates do it too, so that on becoming established they know first-hand the age of everyone who came after them.
 */
public final class RosterMaintainer {
    private static final long LOST_SIDE_POLL_INTERVAL_MILLIS = 6 * SlotSchedule.SLOT_MILLIS;

    private final MembershipContext context;
    private final LocalRoster local;
    private final ConnectivityMonitor connectivity;
    private final Runnable changeListener;
    private final Heartbeat heartbeat;
    private final DepartureTracker departures;
    private final IndirectProber indirectProber;
    private final RemovalGuard guard;
    private final FormerMembers formerMembers;
    private final CandidateRegistry candidates;
    private final AdmissionControl admission;
    private final GossipExchange gossip;
    private Set<RosterDelta.Change> previousPollChanges = Set.of();
    private @Nullable LastingLoss lastingLoss;
    private @Nullable Cancellable timer;
    private Roster observedRoster;
    private long slotMillis;

    public RosterMaintainer(
            MembershipContext context,
            LocalRoster local,
            MembershipStore store,
            Prober prober,
            ConnectivityMonitor connectivity,
            Runnable changeListener) {
        this.context = context;
        this.local = local;
        this.connectivity = connectivity;
        this.changeListener = changeListener;
        heartbeat = new Heartbeat(context, local, prober, connectivity);
        departures = new DepartureTracker(context, local, prober);
        indirectProber = new IndirectProber(context, local, prober, departures);
        guard = new RemovalGuard(context, prober);
        formerMembers = new FormerMembers(context, store);
        candidates = new CandidateRegistry(context, store, prober);
        admission = new AdmissionControl(
                context, new AdmissionPolicy(context, local, candidates, formerMembers), candidates, prober);
        gossip = new GossipExchange(context, candidates, admission, departures);
        observedRoster = local.getRoster();
    }

    public void load() {
        formerMembers.load();
        candidates.load();
    }

    public void setRunning(boolean running) {
        connectivity.setHeartbeatExpected(running);
        if (running && timer == null) {
            guard.resetTimes();
            timer = context.schedule(
                    context.environment().random().nextLong(Heartbeat.INTERVAL_MILLIS), this::handleTick);
        } else if (!running && timer != null) {
            timer.cancel();
            timer = null;
            gossip.setGossip(Gossip.EMPTY);
        }
    }

    public GossipExchange getGossip() {
        return gossip;
    }

    public IndirectProber getIndirectProber() {
        return indirectProber;
    }

    public List<Long> getCandidatePositions() {
        return candidates.getPositions();
    }

    public void handleAnnouncement(IncomingRequest request, ByteReader reader) {
        Announcement announcement = Announcement.decode(context.getCrypto(), reader.readRemainingBytes());
        AdmissionVerdict verdict = announcement.member().getPosition() == context.getOwnPosition()
                ? AdmissionVerdict.INVALID
                : admission.handleAnnouncement(announcement, request.getSource());
        request.reply(verdict.encode(), null);
    }

    /**
     * Returns the part of a poll's result to adopt. A floodfill with a fresh roster follows the majority only where two
     * polls in a row disagree with it: a single difference is usually a change that the clocks put in another slot.
     */
    public RosterDelta filterPollResult(RosterDelta delta) {
        Set<RosterDelta.Change> repeatedChanges = previousPollChanges;
        boolean fresh = local.isFresh();
        LastingLoss loss = lastingLoss;
        previousPollChanges = fresh ? new HashSet<>(delta.changes()) : Set.of();
        return new RosterDelta(delta.changes().stream()
                .filter(change -> !fresh || repeatedChanges.contains(change) || isUrgent(change))
                .filter(change -> loss == null || !loss.isVetoed(change))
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
        timer = context.schedule(Heartbeat.INTERVAL_MILLIS, this::handleTick);
        heartbeat.sendProbe(this::handleHeartbeat);
        List<Gossip.DepartureReport> reports = departures.getReports();
        gossip.setGossip(new Gossip(
                candidates.getRecentMemberIds(),
                reports.stream()
                        .filter(report -> !departures.isUnlinked(report.position()))
                        .toList()));
        FloodfillTable table = local.getTable();
        int silentCount = (int) reports.stream()
                .filter(report -> table.findFloodfill(report.position()) != null)
                .count();
        guard.updateState(table.size(), silentCount, connectivity.isIsolated());
        departures.probeSuspects(guard.isOpen());
        indirectProber.handleTick(guard.isOpen());
        long currentSlotMillis = SlotSchedule.roundDownToSlot(context.getSlotClockMillis());
        // The slot clock jitters, so the previous slot is not handled again; a larger step back is a clock correction.
        if (currentSlotMillis != slotMillis && currentSlotMillis != slotMillis - SlotSchedule.SLOT_MILLIS) {
            slotMillis = currentSlotMillis;
            handleSlot();
        }
    }

    private void handleHeartbeat(Contact peer, @Nullable ProbeReply reply) {
        departures.handleHeartbeat(peer, reply);
        if (reply != null) {
            gossip.pullIfDifferent(peer, reply.gossipChecksum());
        }
    }

    private void handleSlot() {
        List<RosterDelta.Change> changes = new ArrayList<>();
        selectRemovals().forEach(member -> changes.add(RosterDelta.Change.createRemoval(member.getPosition())));
        if (!connectivity.isIsolated()) {
            candidates
                    .takeDueMembers(local.getRoster(), slotMillis)
                    .forEach(member -> changes.add(RosterDelta.Change.createListing(member)));
        }
        if (!changes.isEmpty()) {
            applyDelta(RosterDelta.of(changes));
        }
        candidates.reviewCandidates(local.getRoster(), slotMillis);
        if (lastingLoss != null && slotMillis % LOST_SIDE_POLL_INTERVAL_MILLIS == 0) {
            lastingLoss.pollLargerSide(local, delta -> {
                lastingLoss = null;
                applyDelta(delta);
            });
        }
    }

    private List<Member> selectRemovals() {
        if (guard.isOpen()) {
            return departures.getDueMembers(slotMillis, guard.getOpenSinceMillis());
        }
        List<Member> lostMembers = guard.isLossLasting() ? departures.getSilentMembers() : List.of();
        if (!lostMembers.isEmpty()) {
            lastingLoss = new LastingLoss(context, local.getRoster(), lostMembers);
            guard.resetTimes();
        }
        return lostMembers;
    }

    private void applyDelta(RosterDelta delta) {
        local.applyDelta(delta);
        handleRosterChange();
        changeListener.run();
    }
}
