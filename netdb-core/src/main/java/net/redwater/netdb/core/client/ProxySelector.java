package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import net.redwater.netdb.core.attestation.ProxyRanking;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;

/** Chooses the proxies of one lookup's attempts. None that has replied is asked twice. */
final class ProxySelector {
    /** The factor on the range of ranks to draw from, for each BUSY. More proxies lengthen everyone's batch window. */
    private static final double WIDENING_PER_BUSY = 2;

    /**
     * The last spare of a small crowd comes from this multiple of the range, in case the crowd has outgrown the range. That of a large
     * one does not: slow replicas make its proxies late, and each further proxy would add its batches to their load.
     */
    private static final int OVERFLOW_FACTOR = 4;

    /** In a larger crowd a redundant proxy would take bandwidth and processor time that others need. */
    static final int MAX_SMALL_CROWD_PROXY_COUNT = 64;

    /** With half of the floodfills faulty, this many ranks of the late order still have 4 honest proxies in 99% of the periods. */
    private static final int MIN_LATE_RANGE = 16;

    /** Two answers, a redundant proxy and a spare. */
    private static final int MIN_CANDIDATE_COUNT = 4;

    /** More gain under 10 ms, and load the nearest proxies unevenly. */
    private static final int MAX_CANDIDATE_COUNT = 5;

    /** Known proxies are kept until the proxy count has changed by this factor, so that its noise moves no client. */
    private static final double COUNT_TOLERANCE = 1.5;

    /** The proxies of one attempt. The last relay asks a spare if a primary refuses or does not accept in time. */
    record Selection(List<Contact> primaries, List<Contact> spares, int range) {
        List<Request.Target> createTargets(byte[] payload) {
            return Stream.concat(primaries.stream(), spares.stream())
                    .map(proxy -> new Request.Target(proxy, payload, spares.contains(proxy)))
                    .toList();
        }
    }

    private final ClientContext context;
    private final RoutingKey routingKey;
    private final Set<Contact> askedProxies = new HashSet<>();
    private double widening = 1;

    ProxySelector(ClientContext context, RoutingKey routingKey) {
        this.context = context;
        this.routingKey = routingKey;
    }

    /** Returns whether {@code proxyCount} has grown so much that the proxies of {@code route} have too many clients. */
    static boolean isRouteOutdated(HotKeys.Route route, int proxyCount) {
        return proxyCount > route.proxyCount() * COUNT_TOLERANCE;
    }

    /** Returns whether the proxies of a crowd of {@code proxyCount} have capacity for queries whose answers go unused. */
    boolean allowsRedundantProxy(int proxyCount) {
        return widening == 1 && proxyCount <= MAX_SMALL_CROWD_PROXY_COUNT;
    }

    /** Returns the usable {@code knownProxies}, and draws more up to {@code primaryCount} while any are left to ask. */
    Selection selectProxies(
            Attempt attempt,
            List<Contact> replicas,
            int proxyCount,
            boolean usesLateOrder,
            List<Contact> knownProxies,
            int primaryCount) {
        int minRange = Math.max(askedProxies.size() + primaryCount, usesLateOrder ? MIN_LATE_RANGE : 0);
        int range = (int) Math.min(Referral.MAX_PROXY_COUNT, Math.max(proxyCount * widening, minRange));
        int rankCount = Math.min(Referral.MAX_PROXY_COUNT, range * OVERFLOW_FACTOR);
        FloodfillTable table = context.membership().getTable();
        List<Contact> ranking = usesLateOrder
                ? ProxyRanking.findLateProxies(
                        table,
                        routingKey,
                        replicas,
                        context.environment().clock().getWallTimeMillis(),
                        rankCount)
                : ProxyRanking.findProxies(table, routingKey, replicas, rankCount);
        List<Contact> selected = new ArrayList<>();
        Predicate<Contact> isEligible = proxy -> !selected.contains(proxy) && isUnasked(attempt, proxy);
        List<Contact> tolerated = getPrefix(ranking, (int) (range * COUNT_TOLERANCE));
        selected.addAll(knownProxies.stream()
                .filter(isEligible.and(tolerated::contains))
                .toList());
        selected.addAll(
                drawProxies(getPrefix(ranking, range), Math.max(0, primaryCount - selected.size()), isEligible));
        askedProxies.addAll(selected);
        int selectedCount = selected.size();
        selected.addAll(drawProxies(getPrefix(ranking, range), 1, isEligible));
        selected.addAll(drawProxies(
                proxyCount > MAX_SMALL_CROWD_PROXY_COUNT ? getPrefix(ranking, range) : ranking, 1, isEligible));
        return new Selection(
                selected.subList(0, selectedCount), selected.subList(selectedCount, selected.size()), range);
    }

    /**
     * Draws proxies among which the last relay asks those that it knows to be nearest, and one more than it needs. Only those
     * that reply count as asked.
     */
    List<Contact> selectCandidates(Attempt attempt, List<Contact> replicas, int proxyCount) {
        if (proxyCount < MIN_CANDIDATE_COUNT || !allowsRedundantProxy(proxyCount)) {
            return List.of();
        }
        List<Contact> candidates = drawProxies(
                ProxyRanking.findProxies(context.membership().getTable(), routingKey, replicas, proxyCount),
                MAX_CANDIDATE_COUNT,
                proxy -> isUnasked(attempt, proxy));
        return candidates.size() < MIN_CANDIDATE_COUNT ? List.of() : candidates;
    }

    /**
     * Draws more members of each group than may be faulty, or as many as are left to ask. Sybils may own the closest group. The
     * seniors that its draw lacks come from outside it, so that they add no load to its members.
     */
    List<Contact> selectReplicas(Attempt attempt, ReplicaGroups groups) {
        List<Contact> replicas = new ArrayList<>(drawProxies(
                groups.closest(),
                QuorumPolicy.getHonestQuorum(groups.closest()).requiredCount(),
                replica -> isUnasked(attempt, replica)));
        int seniorCount =
                (int) replicas.stream().filter(groups.senior()::contains).count();
        replicas.addAll(drawProxies(
                groups.senior(),
                Math.max(0, QuorumPolicy.getHonestQuorum(groups.senior()).requiredCount() - seniorCount),
                replica -> !groups.closest().contains(replica) && isUnasked(attempt, replica)));
        askedProxies.addAll(replicas);
        return replicas;
    }

    /**
     * Excludes the spares that were asked from later attempts, and returns whether any target was BUSY. Each such proxy widens the range,
     * unless it is one of the {@code replicas}, to whose load more proxies would add.
     */
    boolean recordResponse(Response response, List<Contact> replicas) {
        List<Contact> busyTargets = new ArrayList<>();
        response.refusals().forEach(refusal -> busyTargets.add(refusal.floodfill()));
        for (Response.Reply reply : response.replies()) {
            askedProxies.add(reply.floodfill());
            if (reply.attachment() == null && DirectoryReply.decode(reply.payload()) instanceof DirectoryReply.Busy) {
                busyTargets.add(reply.floodfill());
            }
        }
        widening *= Math.pow(WIDENING_PER_BUSY, (double) busyTargets.stream()
                .filter(target -> !replicas.contains(target))
                .count());
        return !busyTargets.isEmpty();
    }

    private boolean isUnasked(Attempt attempt, Contact proxy) {
        return !askedProxies.contains(proxy) && attempt.canReach(proxy);
    }

    private List<Contact> drawProxies(List<Contact> candidates, int count, Predicate<Contact> isEligible) {
        return RandomSelection.selectElements(context.environment().random(), candidates, count, isEligible);
    }

    private static List<Contact> getPrefix(List<Contact> ranking, int maxCount) {
        return ranking.subList(0, Math.min(maxCount, ranking.size()));
    }
}
