package net.redwater.netdb.core.membership.maintenance;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.probe.SampleProof;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.QueryClass;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;

/**
 * The probes of random members by which a floodfill proves that it reaches a share of a large table (R15). Finding the rest silent
 * would take longer, within the budget, than the others need to remove it. A probe that waits or is lost proves nothing, so the budget
 * can only make a floodfill stop sooner.
 */
final class Census {
    /** Older probes are forgotten. */
    static final long MAX_AGE_MILLIS = SlotSchedule.REMOVAL_DELAY_MILLIS;

    /** The number of latest probes that show whether this floodfill is connected at present. */
    private static final int RECENT_COUNT = 16;

    private enum Outcome {
        PENDING,
        REPLIED,
        UNANSWERED
    }

    private static final class Draw {
        final long position;
        final long drawMillis;

        /** The number of members from which it was drawn. */
        final int populationSize;

        Outcome outcome = Outcome.PENDING;

        Draw(long position, long drawMillis, int populationSize) {
            this.position = position;
            this.drawMillis = drawMillis;
            this.populationSize = populationSize;
        }
    }

    private final MembershipContext context;
    private final LocalRoster local;
    private final Prober prober;
    private final DepartureTracker departures;

    /** Oldest first. */
    private final List<Draw> draws = new ArrayList<>();

    Census(MembershipContext context, LocalRoster local, Prober prober, DepartureTracker departures) {
        this.context = context;
        this.local = local;
        this.prober = prober;
        this.departures = departures;
    }

    /** Probes {@code count} random members. It omits the suspects, which have probes of their own. */
    void sendProbes(int count, BiConsumer<Contact, Prober.Result> listener) {
        long nowMillis = context.getMonotonicMillis();
        draws.removeIf(draw -> nowMillis - draw.drawMillis > MAX_AGE_MILLIS);
        FloodfillTable table = local.getTable();
        int populationSize =
                table.size() - 1 - departures.getSuspectedPositions().size();
        for (Contact peer : table.drawContacts(
                context.environment().random(),
                count,
                member -> member.getPosition() != context.getOwnPosition()
                        && !departures.isSuspected(member.getPosition()))) {
            Draw draw = new Draw(peer.getPosition(), nowMillis, populationSize);
            draws.add(draw);
            prober.probePeers(QueryClass.CENSUS, List.of(peer), 1, result -> {
                draw.outcome = result.hasReplied(draw.position) ? Outcome.REPLIED : Outcome.UNANSWERED;
                listener.accept(peer, result);
            });
        }
    }

    /** Returns the share of the latest probes that were answered, or 1 if none has ended. */
    double getRecentReplyShare() {
        int endIndex = countSettledDraws();
        return draws.subList(Math.max(0, endIndex - RECENT_COUNT), endIndex).stream()
                .mapToInt(draw -> draw.outcome == Outcome.REPLIED ? 1 : 0)
                .average()
                .orElse(1);
    }

    /**
     * Returns the latest monotonic time since which the replies prove {@code isQuorum} in a subset of the table, or {@link Long#MIN_VALUE}.
     * The subset has the {@code memberCount} members whose positions {@code isMember} accepts.
     */
    long findProofMillis(int memberCount, LongPredicate isMember, Predicate<TableReachability> isQuorum) {
        int quorumSize =
                SampleProof.findQuorumSize(memberCount, isQuorum) - (isMember.test(context.getOwnPosition()) ? 1 : 0);
        // The members outside the subset were in the population too, unless they were suspects.
        long excludedCount = local.getTable().size()
                - memberCount
                - departures.getSuspectedPositions().stream()
                        .filter(position ->
                                local.getTable().findFloodfill(position) != null && !isMember.test(position))
                        .count();
        Set<Long> sample = new HashSet<>();
        int populationSize = Integer.MAX_VALUE;
        int replyCount = 0;
        for (int index = countSettledDraws() - 1; index >= 0; index--) {
            Draw draw = draws.get(index);
            if (!isMember.test(draw.position) || !sample.add(draw.position)) {
                continue;
            }
            // The smallest population has the largest share of members that can reply without a quorum.
            populationSize = Math.min(populationSize, draw.populationSize - (int) excludedCount);
            if (draw.outcome == Outcome.REPLIED
                    && SampleProof.provesQuorum(
                            Math.max(populationSize, sample.size()), quorumSize, sample.size(), ++replyCount)) {
                return draw.drawMillis;
            }
        }
        return Long.MIN_VALUE;
    }

    /** Replies arrive before timeouts, so the draws from the first pending one on are no random sample yet. */
    private int countSettledDraws() {
        int count = 0;
        while (count < draws.size() && draws.get(count).outcome != Outcome.PENDING) {
            count++;
        }
        return count;
    }
}
