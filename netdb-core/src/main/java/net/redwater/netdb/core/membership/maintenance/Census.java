package net.redwater.netdb.core.membership.maintenance;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.probe.SampleProof;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.Electorate;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.QueryClass;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;

/**
 * The probes of random members by which a floodfill proves that it reaches a share of a large table's voters (R15). Finding the rest silent
 * would take longer, within the budget, than the others need to remove it. A probe that waits or is lost proves nothing, so the budget
 * can only make a floodfill stop sooner.
 */
final class Census {
    /** Older probes are forgotten. */
    static final long MAX_AGE_MILLIS = SlotSchedule.REMOVAL_DELAY_MILLIS;

    /** The number of latest probes that show whether this floodfill is connected at present. */
    private static final int RECENT_COUNT = 16;

    /** With a lower share of replies from the whole table, omitting the suspects makes a proof shorter. */
    private static final double MIN_WHOLE_TABLE_REPLY_SHARE = 0.75;

    /** The members from which a probe's target is drawn. */
    private enum Population {
        /** Suspects have probes of their own, and would dilute a proof. */
        UNSUSPECTED,
        /** The suspicions may be obsolete, and clearing them takes one probe each. */
        WHOLE_TABLE
    }

    private enum Outcome {
        PENDING,
        REPLIED,
        UNANSWERED
    }

    private static final class Draw {
        final long position;
        final long drawMillis;

        /** The number of voters from which it was drawn. */
        final int populationSize;

        final Population population;

        Outcome outcome = Outcome.PENDING;

        Draw(long position, long drawMillis, int populationSize, Population population) {
            this.population = population;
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

    private Population population = Population.UNSUSPECTED;

    /** The monotonic time of the latest {@link #includeSuspects}. */
    private long inclusionMillis;

    Census(MembershipContext context, LocalRoster local, Prober prober, DepartureTracker departures) {
        this.context = context;
        this.local = local;
        this.prober = prober;
        this.departures = departures;
    }

    /** Draws from the whole table from now on, until too few of those draws are answered. */
    void includeSuspects() {
        population = Population.WHOLE_TABLE;
        inclusionMillis = context.getMonotonicMillis();
    }

    /** Probes {@code count} random members of {@code table}, which must include all voters. Only the probes of voters count. */
    void sendProbes(FloodfillTable table, int count, BiConsumer<Contact, Prober.Result> listener) {
        long nowMillis = context.getMonotonicMillis();
        draws.removeIf(draw -> nowMillis - draw.drawMillis > MAX_AGE_MILLIS);
        int recentIndex = countSettledDraws() - RECENT_COUNT;
        if (recentIndex >= 0
                && draws.get(recentIndex).drawMillis > inclusionMillis
                && getRecentReplyShare() < MIN_WHOLE_TABLE_REPLY_SHARE) {
            population = Population.UNSUSPECTED;
        }
        FloodfillTable voters = context.electorate().getAllVoters(local.getTable());
        boolean omitsSuspects = population == Population.UNSUSPECTED;
        int populationSize = countPopulation(new Electorate.VoterSet(voters, Set.of()), population);
        // A proof near its threshold needs most of the population, and a repeated draw adds nothing to it.
        Set<Long> drawnPositions = count == 1
                ? Set.of()
                : draws.stream()
                        .filter(draw -> nowMillis - draw.drawMillis < SlotSchedule.SLOT_MILLIS)
                        .map(draw -> draw.position)
                        .collect(Collectors.toSet());
        for (Contact peer : table.drawContacts(
                context.environment().random(),
                count,
                member -> member.getPosition() != context.getOwnPosition()
                        && !drawnPositions.contains(member.getPosition())
                        && !(omitsSuspects && departures.isSuspected(member.getPosition())))) {
            Draw draw = new Draw(peer.getPosition(), nowMillis, populationSize, population);
            if (voters.contains(peer.routerKey())) {
                draws.add(draw);
            }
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

    /** Returns the latest monotonic time since which the replies prove {@code isQuorum} among {@code subset}, or {@link Long#MIN_VALUE}. */
    long findProofMillis(Electorate.VoterSet subset, Predicate<TableReachability> isQuorum) {
        int quorumSize = SampleProof.findQuorumSize(subset.size(), isQuorum)
                - (subset.contains(context.getOwnPosition()) ? 1 : 0);
        FloodfillTable voters = context.electorate().getAllVoters(local.getTable());
        Map<Population, Integer> subsetSizes = new EnumMap<>(Population.class);
        Map<Population, Integer> voterCounts = new EnumMap<>(Population.class);
        Set<Long> sample = new HashSet<>();
        int populationSize = Integer.MAX_VALUE;
        int replyCount = 0;
        for (int index = countSettledDraws() - 1; index >= 0; index--) {
            Draw draw = draws.get(index);
            if (!subset.contains(draw.position) || !sample.add(draw.position)) {
                continue;
            }
            int subsetSize = subsetSizes.computeIfAbsent(draw.population, kind -> countPopulation(subset, kind));
            int voterCount = voterCounts.computeIfAbsent(
                    draw.population, kind -> countPopulation(new Electorate.VoterSet(voters, Set.of()), kind));
            // The smallest population has the largest share of members that can reply without a quorum. All voters that
            // have left the population since the draw may be outside the subset, and all that have entered it inside.
            populationSize = Math.min(populationSize, subsetSize - Math.max(0, voterCount - draw.populationSize));
            if (draw.outcome == Outcome.REPLIED
                    && SampleProof.provesQuorum(
                            Math.max(populationSize, sample.size()), quorumSize, sample.size(), ++replyCount)) {
                return draw.drawMillis;
            }
        }
        return Long.MIN_VALUE;
    }

    /** Returns how many of {@code voters} are in {@code kind} now. */
    private int countPopulation(Electorate.VoterSet voters, Population kind) {
        long suspectCount = kind == Population.UNSUSPECTED
                ? departures.countSuspectedMembers(voters.table())
                        - voters.excludedPositions().stream()
                                .filter(departures::isSuspected)
                                .count()
                : 0;
        return voters.size() - (voters.contains(context.getOwnPosition()) ? 1 : 0) - (int) suspectCount;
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
