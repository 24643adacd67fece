package net.redwater.netdb.core.membership.maintenance;

import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.Electorate;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.PreparedRemovals;
import net.redwater.netdb.core.membership.state.QueryClass;
import net.redwater.netdb.core.membership.state.RemovalSchedule;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;

/**
 * Tells whether a floodfill reaches so few others that they may remove it (R15). Polls are small samples, which succeed now and then on
 * such a side too, so this overrules them. In a small table the silent members decide, and in a larger one also the {@link Census}.
 */
final class ContactMonitor {
    /** The time allowed for finding half of a small table silent. A poll may be this old anyway, so it shortens no guarantee. */
    static final long DETECTION_MILLIS = SlotSchedule.MAX_WRITE_LAG_MILLIS;

    /** Without a newer proof of a third, a floodfill is cut off. No other has prepared its removal by then. */
    private static final long MAX_PROOF_AGE_MILLIS = SlotSchedule.REMOVAL_DELAY_MILLIS - SlotSchedule.SLOT_MILLIS;

    /** From this long before a proof expires, the heartbeats are supplemented. They suffice while nearly all members reply. */
    private static final long RENEWAL_LEAD_MILLIS = 20_000;

    private static final int EXTRA_PROBES_PER_TICK = 12;

    /** A shorter silence ends before gossip has made most floodfills probe this one. */
    private static final long MIN_INTERRUPTION_MILLIS = 5000;

    /** So many heartbeats in a row are rarely answered on a side of a small table that is small enough to be removed. */
    private static final int CONTACT_REPLY_COUNT = 6;

    private final MembershipContext context;
    private final LocalRoster local;
    private final DepartureTracker departures;
    private final PreparedRemovals preparedRemovals;
    private final Census census;

    /** When most of the table last seemed reachable. All times are monotonic. */
    private long majorityMillis;

    private long thirdProofMillis;
    private long halfProofMillis;
    private long heartbeatReplyMillis;
    private int consecutiveReplyCount;
    private long firstConsecutiveReplyMillis;

    ContactMonitor(
            MembershipContext context,
            LocalRoster local,
            Prober prober,
            DepartureTracker departures,
            PreparedRemovals preparedRemovals) {
        this.context = context;
        this.local = local;
        this.departures = departures;
        this.preparedRemovals = preparedRemovals;
        census = new Census(context, local, prober, departures);
    }

    /** A start stands in for a proof of a third, because a restarted floodfill serves only after the count of its {@link ReplicaLease}. */
    void resetTimes() {
        majorityMillis = context.getMonotonicMillis();
        heartbeatReplyMillis = majorityMillis;
        thirdProofMillis = majorityMillis;
        halfProofMillis = Long.MIN_VALUE / 2;
    }

    /** Probes one random floodfill. Heartbeats skip suspects, so their replies say nothing about the majority unless {@code removalAllowed}. */
    void sendHeartbeat(BooleanSupplier removalAllowed, BiConsumer<Contact, Prober.Result> listener) {
        census.sendProbes(local.getTable(), 1, (peer, result) -> {
            boolean replied = result.replies().containsKey(peer.getPosition());
            if (replied) {
                heartbeatReplyMillis = context.getMonotonicMillis();
            }
            if (context.electorate().getSettledVoters(local.getTable()).contains(peer.routerKey())) {
                countConsecutiveReplies(replied && removalAllowed.getAsBoolean() && isTableSmall());
            }
            listener.accept(peer, result);
        });
    }

    /** Returns whether the silent members are at most half of each of {@code tables}, and in a large table a recent census proves that. */
    boolean reachesHalf(List<FloodfillTable> tables) {
        if (!tables.stream().map(departures::getReachability).allMatch(TableReachability::reachesHalf)) {
            return false;
        }
        if (isTableSmall()) {
            return true;
        }
        halfProofMillis = Math.max(halfProofMillis, findProofMillis(tables, TableReachability::reachesHalf));
        renewProofAfter(halfProofMillis, Census.MAX_AGE_MILLIS);
        return context.getMonotonicMillis() - halfProofMillis < Census.MAX_AGE_MILLIS;
    }

    /** Notes that a random silent member has replied, so that the other suspicions are probably obsolete too. */
    void handleSuspectReturn() {
        if (!isTableSmall()) {
            census.includeSuspects();
        }
    }

    boolean reachesTwoThirdsOfRemainingVoters() {
        return streamReachabilities(getRemainingVoters(), Long.MIN_VALUE).allMatch(TableReachability::hasOverTwoThirds);
    }

    /** Returns the voters of the table that others have if they have completed this floodfill's prepared removals. */
    private List<Electorate.VoterSet> getRemainingVoters() {
        FloodfillTable table = local.getTable();
        return context.electorate().getRemainingVoters(table, preparedRemovals.findPendingPositions(table));
    }

    private Stream<TableReachability> streamReachabilities(List<Electorate.VoterSet> voterSets, long sinceMillis) {
        return voterSets.stream()
                .map(voters -> new TableReachability(
                        voters.size(),
                        departures
                                        .getReachabilitySince(voters.table(), sinceMillis)
                                        .silentCount()
                                - (int) voters.excludedPositions().stream()
                                        .filter(position -> departures.isUnreachableSince(position, sinceMillis))
                                        .count()));
    }

    /** Marks this floodfill as cut off from any of {@code tables}, or ends that. Returns whether that is a change. */
    boolean updateCutOff(List<FloodfillTable> tables, boolean isolated) {
        long nowMillis = context.getMonotonicMillis();
        if (context.electorate().getVoterTables(local.getTable()).stream()
                        .map(departures::getReachability)
                        .allMatch(voters -> 2 * voters.silentCount() < voters.memberCount())
                && !isolated
                && nowMillis - heartbeatReplyMillis < MIN_INTERRUPTION_MILLIS
                && (isTableSmall() || census.getRecentReplyShare() >= 0.5)) {
            majorityMillis = nowMillis;
        } else {
            local.recordInterruption();
        }
        List<Electorate.VoterSet> remainingVoters = getRemainingVoters();
        boolean lostTwoThirds = hasLostTwoThirdsSince(tables, remainingVoters, Long.MIN_VALUE);
        updateThirdProof(tables, remainingVoters, lostTwoThirds);
        // A proof supersedes the failures before it, which the budget may need minutes to probe again.
        boolean cutOff = nowMillis - thirdProofMillis >= MAX_PROOF_AGE_MILLIS
                || (lostTwoThirds
                        && (isTableSmall() || hasLostTwoThirdsSince(tables, remainingVoters, thirdProofMillis)));
        if (cutOff == local.isCutOff()) {
            return false;
        }
        if (cutOff) {
            local.markCutOff(Math.min(thirdProofMillis, majorityMillis - DETECTION_MILLIS));
        } else {
            local.clearCutOff();
        }
        return true;
    }

    /** Returns whether over two thirds of one of {@code tables}, or of the remaining table, have failed probes since {@code sinceMillis}. */
    private boolean hasLostTwoThirdsSince(
            List<FloodfillTable> tables, List<Electorate.VoterSet> remainingVoters, long sinceMillis) {
        return streamReachabilities(remainingVoters, sinceMillis).anyMatch(TableReachability::isCutOff)
                || tables.stream()
                        .anyMatch(table -> departures
                                .getReachabilitySince(table, sinceMillis)
                                .isCutOff());
    }

    private void updateThirdProof(
            List<FloodfillTable> tables, List<Electorate.VoterSet> remainingVoters, boolean lostTwoThirds) {
        if (isTableSmall()) {
            thirdProofMillis = context.getMonotonicMillis();
            return;
        }
        if (lostTwoThirds) {
            census.includeSuspects();
        }
        Predicate<TableReachability> isQuorum = counts -> !counts.isCutOff();
        long proofMillis = findProofMillis(tables, isQuorum);
        for (Electorate.VoterSet voters : remainingVoters) {
            if (!voters.excludedPositions().isEmpty() || !tables.contains(voters.table())) {
                proofMillis = Math.min(proofMillis, census.findProofMillis(voters, isQuorum));
            }
        }
        if (proofMillis > thirdProofMillis) {
            thirdProofMillis = proofMillis;
            local.recordContact(proofMillis);
        }
        renewProofAfter(thirdProofMillis, local.isCutOff() ? 0 : MAX_PROOF_AGE_MILLIS - RENEWAL_LEAD_MILLIS);
    }

    private long findProofMillis(List<FloodfillTable> tables, Predicate<TableReachability> isQuorum) {
        return tables.stream()
                .mapToLong(table -> census.findProofMillis(new Electorate.VoterSet(table, Set.of()), isQuorum))
                .min()
                .orElseThrow();
    }

    /** The further probes raise no suspicions: an isolated floodfill would return with false reports about most of the table. */
    private void renewProofAfter(long proofMillis, long ageMillis) {
        if (context.getMonotonicMillis() - proofMillis >= ageMillis
                && census.getRecentReplyShare() > 0
                && context.channel().countWaitingQueries(QueryClass.CENSUS) < EXTRA_PROBES_PER_TICK) {
            census.sendProbes(
                    context.electorate().getAllVoters(local.getTable()), EXTRA_PROBES_PER_TICK, (peer, result) -> {
                        if (result.isServing(peer.getPosition())) {
                            departures.handleHeartbeat(peer.getPosition(), result);
                        }
                    });
        }
    }

    private void countConsecutiveReplies(boolean replied) {
        consecutiveReplyCount = replied ? consecutiveReplyCount + 1 : 0;
        if (consecutiveReplyCount == 1) {
            firstConsecutiveReplyMillis = context.getMonotonicMillis();
        } else if (consecutiveReplyCount == CONTACT_REPLY_COUNT) {
            local.recordContact(firstConsecutiveReplyMillis);
            consecutiveReplyCount = 0;
        }
    }

    private boolean isTableSmall() {
        return RemovalSchedule.of(local.getTable()) == RemovalSchedule.SMALL;
    }
}
