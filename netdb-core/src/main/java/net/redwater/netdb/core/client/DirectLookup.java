package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.directory.CompletionRules;
import net.redwater.netdb.core.directory.LookupQuery;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Quorum;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import org.jspecify.annotations.Nullable;

/** The requests of a lookup that asks the key's replicas themselves. */
final class DirectLookup {

    private static final long MIN_FAN_OUT_TIMEOUT_MILLIS = 600;

    /** A query and its pull each pass two queues. The tunnel's round trip then measures other queues, and is no estimate of theirs. */
    private static final long CONGESTED_FAN_OUT_TIMEOUT_MILLIS = 2 * MIN_FAN_OUT_TIMEOUT_MILLIS;

    /** Overloaded replicas omit most refusals, so the first attempts take missing answers for overload too. */
    private static final int MAX_SINGLE_COPY_ATTEMPT_COUNT = 3;

    /** Whom the next request asks, and which replies it waits for. Each insufficient response leads to the next state. */
    private enum State {
        /** The confirmed quorum that the last relay expects to be fastest. */
        FIRST_QUORUM,
        /** Every missing replica, until a quorum has replied. */
        MISSING_QUORUM,
        /** Every missing replica, until the timeout, because useless replies can satisfy a quorum's rules. */
        ALL_MISSING
    }

    private final RoutingKey routingKey;
    private final ReadTally tally;
    private final PulledReplicas pulledReplicas = new PulledReplicas();

    private int responseCount;

    DirectLookup(RoutingKey routingKey, ReadTally tally) {
        this.routingKey = routingKey;
        this.tally = tally;
    }

    /** If {@code rolledBack}, the answers so far are older than a version that the identity has seen, so all are missing. */
    @Nullable
    Request createRequest(Attempt attempt, ReplicaGroups groups, boolean rolledBack, boolean congested) {
        int timeoutMillis = getFanOutTimeoutMillis(attempt, congested);
        if (getState() == State.FIRST_QUORUM) {
            return createFirstRequest(attempt, groups, timeoutMillis);
        }
        // If no answer is missing, the last one came while it could not end the lookup, as with an unverified clock.
        // A search for missing replicas takes seconds, in which the others may get the renewal of a record that
        // expires.
        boolean asksAll = rolledBack
                || (tally.isProvisional(groups) && tally.expiresDuringLookup())
                || groups.getMembers().stream().noneMatch(member -> tally.isMissing(groups, member));
        // A last relay fetches only the first attachments that are offered, so fast Sybils can displace the seniors'
        // record. Lost attempts do not count, or a broken tunnel could take every turn of one kind.
        boolean seniorsOnly = responseCount % 2 == 0
                && QuorumPolicy.getHonestQuorum(groups.senior()).isMet(tally::hasUnbackedClaim);
        List<Contact> missing = (seniorsOnly ? groups.senior() : groups.getMembers())
                .stream()
                        .filter(member -> attempt.canReach(member) && !tally.isProvenFaulty(member))
                        .filter(member -> asksAll || !tally.isAnswerCounted(groups, member))
                        .toList();
        List<Contact> targets = pulledReplicas.filterTargets(missing, attempt.tunnel(), tally::hasUnbackedClaim);
        List<Request.CompletionRule> rules =
                getState() == State.ALL_MISSING || attempt.pipelined() || asksAll || tally.isProvisional(groups)
                        ? List.of()
                        : CompletionRules.create(
                                targets, selectRetryQuorums(groups), member -> tally.isAnswerCounted(groups, member));
        if (targets.stream().anyMatch(tally::hasUnbackedClaim)) {
            rules = rules.stream().map(DirectLookup::addSurplus).toList();
        }
        return createQueries(
                targets,
                false,
                rules,
                needsSeveralCopies(attempt, groups, congested)
                        ? Request.MAX_ATTACHMENTS
                        : pulledReplicas.getCopyCount(targets),
                timeoutMillis);
    }

    /** Several copies of the record defeat replicas that send useless ones, but a thin or busy path drops a response of that size. */
    private boolean needsSeveralCopies(Attempt attempt, ReplicaGroups groups, boolean congested) {
        // It cannot learn from its predecessors which replicas withhold a newer record. Only such a record is attached.
        if (attempt.pipelined()) {
            return true;
        }
        // Under congestion, a copy that has not arrived is more likely queued than withheld.
        boolean hasOneCopyFailed = (getState() == State.ALL_MISSING && !congested)
                || groups.getMembers().stream().anyMatch(tally::isProvenFaulty);
        return hasOneCopyFailed
                && tally.getReplies().findOverloadResult(groups).isEmpty()
                && (attempt.index() >= MAX_SINGLE_COPY_ATTEMPT_COUNT || hasClosestGroupAnswered(groups));
    }

    /** Returns whether so many of the seniors that were asked are silent that one more rules out their quorum. */
    boolean areSeniorsSilent(ReplicaGroups groups) {
        return responseCount > 0
                && QuorumPolicy.getHonestQuorum(groups.senior())
                        .isMet(member -> tally.getReplies().findReply(member) == null
                                && (getState() == State.ALL_MISSING
                                        || groups.getWitnesses().contains(member)
                                        || groups.closest().contains(member)));
    }

    void handleResponse(Attempt attempt, Response response) {
        tally.recordResponse(attempt, response);
        pulledReplicas.recordResponse(attempt, response);
        responseCount++;
    }

    private State getState() {
        return switch (responseCount) {
            case 0 -> State.FIRST_QUORUM;
            case 1 -> State.MISSING_QUORUM;
            default -> State.ALL_MISSING;
        };
    }

    /** Lists the witnesses and the closest group as spares, which leaves the choice among them to the last relay. */
    private @Nullable Request createFirstRequest(Attempt attempt, ReplicaGroups groups, int timeoutMillis) {
        List<Contact> witnesses = groups.getWitnesses();
        List<Contact> targets = new ArrayList<>(witnesses);
        for (Contact member : groups.closest()) {
            if (!witnesses.contains(member)) {
                targets.add(member);
            }
        }
        targets.removeIf(member -> !attempt.canReach(member));
        List<Quorum> quorums = QuorumPolicy.getConfirmedReadQuorums(groups);
        return createQueries(
                targets, true, CompletionRules.create(targets, quorums, member -> false), 1, timeoutMillis);
    }

    /** A replica with an unbacked claim may be lying, so one more reply is awaited, unless that needs every target. */
    private static Request.CompletionRule addSurplus(Request.CompletionRule rule) {
        return Integer.bitCount(rule.targetMask()) > rule.replyCount() + 1
                ? new Request.CompletionRule(rule.targetMask(), rule.replyCount() + 1)
                : rule;
    }

    /** A closest group or witnesses that have failed once are asked again but not awaited, since they may be dead, or Sybils. */
    private List<Quorum> selectRetryQuorums(ReplicaGroups groups) {
        return QuorumPolicy.isConfirmedRead(groups, member -> hasAnswered(groups, member))
                ? QuorumPolicy.getConfirmedReadQuorums(groups)
                : List.of(QuorumPolicy.getGroupReadQuorum(groups.senior()));
    }

    private boolean hasClosestGroupAnswered(ReplicaGroups groups) {
        return QuorumPolicy.getGroupReadQuorum(groups.closest()).isMet(member -> hasAnswered(groups, member));
    }

    private boolean hasAnswered(ReplicaGroups groups, Contact member) {
        return tally.isAnswerCounted(groups, member) || tally.hasUnbackedClaim(member);
    }

    private @Nullable Request createQueries(
            List<Contact> targets,
            boolean spares,
            List<Request.CompletionRule> rules,
            int attachmentLimit,
            int timeoutMillis) {
        byte[] payload = new LookupQuery(routingKey, tally.getNewestStamp()).encode();
        List<Request.Target> queries = new ArrayList<>(targets.size());
        targets.forEach(member -> queries.add(new Request.Target(member, payload, spares)));
        return queries.isEmpty() ? null : new Request(queries, rules, attachmentLimit, null, false, timeoutMillis);
    }

    /** A last relay awaits silent replicas for less time if its response would otherwise miss the lookup's deadline. */
    private static int getFanOutTimeoutMillis(Attempt attempt, boolean congested) {
        long roundTripMillis = attempt.tunnel().getRoundTripMillis();
        long slowRoundTripMillis = roundTripMillis * 3 / 2;
        long availableMillis = attempt.deadlineMillis() - attempt.startMillis() - slowRoundTripMillis;
        // The tunnel's three links take about as long as a query, the pull of its attachment, and one retransmission.
        long minTimeoutMillis = computeMinTimeoutMillis(roundTripMillis);
        long maxTimeoutMillis = congested
                ? CONGESTED_FAN_OUT_TIMEOUT_MILLIS
                : Math.min(Request.MAX_TIMEOUT_MILLIS, Math.max(minTimeoutMillis, slowRoundTripMillis));
        return (int) Math.min(maxTimeoutMillis, Math.max(minTimeoutMillis, availableMillis));
    }

    static long computeMinTimeoutMillis(long roundTripMillis) {
        return Math.max(MIN_FAN_OUT_TIMEOUT_MILLIS, roundTripMillis);
    }
}
