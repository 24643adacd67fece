package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import net.redwater.netdb.core.attestation.ProxyAnswer;
import net.redwater.netdb.core.attestation.ProxyQuery;
import net.redwater.netdb.core.attestation.ProxyRanking;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Quorum;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** The attempts of one lookup that go to proxies instead of replicas: when to make one, and to whom. */
final class ProxyAttempts {
    private static final int MIN_RANK_LIMIT = 64;

    /** One batch a second from each of this many proxies takes about half of a replica's 128 KB/s. */
    private static final int MAX_RANK_LIMIT = 448;

    private static final int FIRST_PROXY_COUNT = 2;
    private static final int RETRY_PROXY_COUNT = 3;

    /** The factor on the range of ranks to draw from, for each BUSY. More proxies lengthen everyone's batch window. */
    private static final double WIDENING_PER_BUSY = 1.4;

    /** The factor after each series of attempts, which escapes Sybils that have taken the first ranks. */
    private static final double WIDENING_PER_SERIES = 4;

    /** After this many attempts in a row the replicas get one, so that proxies alone cannot fail a lookup. */
    private static final int MAX_CONSECUTIVE_COUNT = 3;

    private static final int ASSUMED_WINDOW_MILLIS = 500;
    private static final int CROWDED_WINDOW_MILLIS = 1200;
    private static final long MIN_TRANSFER_MILLIS = 550;

    private final ClientContext context;
    private final RecordKey key;
    private final RoutingKey routingKey;
    private final ReplicaStates states;
    private final ReadTally tally;
    private final BitSet attemptIndexes = new BitSet();
    private final List<Contact> askedProxies = new ArrayList<>();
    private HotKeys.@Nullable KnownProxy answeringProxy;
    private double rankLimit = MIN_RANK_LIMIT;
    private int windowMillis = ASSUMED_WINDOW_MILLIS;
    private int consecutiveCount;
    private boolean enabled;
    private boolean referred;

    /** Whether no floodfill was left to ask, as in a small network. */
    private boolean exhausted;

    private boolean firstReplyDistrusted;
    private @Nullable Attempt pendingAttempt;

    ProxyAttempts(ClientContext context, RecordKey key, RoutingKey routingKey, ReplicaStates states, ReadTally tally) {
        this.context = context;
        this.key = key;
        this.routingKey = routingKey;
        this.states = states;
        this.tally = tally;
        enabled = context.hotKeys().isHot(key);
    }

    /** Returns the request to proxies, or null if {@code attempt} is to go to the replicas. */
    @Nullable
    Request createRequest(Attempt attempt, ReplicaGroups groups) {
        List<Contact> proxies = enabled && consecutiveCount < MAX_CONSECUTIVE_COUNT
                ? selectProxies(attempt, groups.getMembers())
                : List.of();
        if (proxies.isEmpty()) {
            exhausted |= enabled && consecutiveCount < MAX_CONSECUTIVE_COUNT;
            pendingAttempt = null;
            consecutiveCount = 0;
            return null;
        }
        consecutiveCount++;
        attemptIndexes.set(attempt.index());
        pendingAttempt = attempt;
        askedProxies.addAll(proxies);
        if (attemptIndexes.cardinality() % MAX_CONSECUTIVE_COUNT == 0) {
            rankLimit *= WIDENING_PER_SERIES;
        }
        byte[] payload =
                new ProxyQuery(routingKey, context.environment().generateRandomBytes(ProxyQuery.NONCE_BYTES)).encode();
        // A liar needs no attestations, so it replies first, and the last relay cannot tell.
        int replyCount = firstReplyDistrusted ? Math.min(RETRY_PROXY_COUNT, proxies.size()) : 1;
        return new Request(
                Request.Target.createAll(proxies, payload),
                List.of(new Request.CompletionRule((1 << proxies.size()) - 1, replyCount)),
                replyCount,
                null,
                false,
                Request.MAX_TIMEOUT_MILLIS);
    }

    boolean containsAttempt(Attempt attempt) {
        return attemptIndexes.get(attempt.index());
    }

    /** Returns whether the lookup has yet to make the attempts that cost no retry budget. */
    boolean hasFreeAttempts() {
        return enabled
                && !exhausted
                && (attemptIndexes.cardinality() < MAX_CONSECUTIVE_COUNT || pendingAttempt != null);
    }

    /** Allows for the batch window, the pacing of replies, and the round trips of query, attestation and pull. */
    long getHedgeDelayMillis(Attempt attempt) {
        return windowMillis * 7L / 4
                + Math.max(MIN_TRANSFER_MILLIS, attempt.tunnel().getRoundTripMillis() * 5 / 4);
    }

    /** Returns the time until the latest attempt is late, so that the response to an earlier one starts no other. */
    long getRetryDelayMillis() {
        return pendingAttempt == null
                ? 0
                : pendingAttempt.startMillis()
                        + pendingAttempt.tunnel().getRoundTripMillis()
                        + getHedgeDelayMillis(pendingAttempt)
                        - context.getMonotonicMillis();
    }

    /** Decides, after a response of the replicas, whether to turn to proxies. */
    void observeDirectResponse(Attempt attempt, Response response, ReplicaGroups groups) {
        if (context.membership().getTable().size() <= groups.getMembers().size()) {
            return; // Every floodfill is a replica.
        }
        referred |= states.areReferring(groups);
        // Overloaded replicas omit most refusals, so weaker evidence counts once asking them has failed. It must come
        // from a senior, or Sybils could add three attempts to every lookup.
        boolean failed = response.timedOut()
                || attempt.index() > 0
                || (!response.refusals().isEmpty() && !haveQuorumsReplied(response, groups));
        enabled |= referred
                || (failed && states.isAnyReferring(groups.senior()))
                || (response.timedOut() && !states.hasAnyReply());
        if (enabled && !context.hotKeys().isHot(key)) {
            // The identity's other lookups need not wait for this one's result to spare the replicas.
            context.hotKeys().putKey(key, null);
        }
    }

    /** Adds the valid attestations in {@code response} to the tally. */
    void recordResponse(Attempt attempt, Request request, Response response, ReplicaGroups groups) {
        if (attempt.equals(pendingAttempt)) {
            pendingAttempt = null;
        }
        ProxyQuery query = ProxyQuery.decode(request.targets().get(0).payload());
        rankLimit *= Math.pow(WIDENING_PER_BUSY, response.refusals().size());
        for (Response.Reply reply : response.replies()) {
            if (reply.attachment() == null) {
                rankLimit *=
                        DirectoryReply.decode(reply.payload()) instanceof DirectoryReply.Busy ? WIDENING_PER_BUSY : 1;
            } else if (recordAnswer(attempt, query, reply.floodfill(), reply.attachment(), groups)) {
                // If these attestations do not suffice, only the missing replicas or their silence can help (R6).
                consecutiveCount = MAX_CONSECUTIVE_COUNT;
                if (tally.getVerdict(groups, false) == ReadTally.Verdict.CONFIRMED) {
                    return;
                }
            } else {
                firstReplyDistrusted = true;
            }
        }
        // The last relay responded early, so it took one of these replies for an answer.
        firstReplyDistrusted |= !response.timedOut()
                && response.replies().size() + response.refusals().size()
                        < request.targets().size();
    }

    /** Lets the identity's next lookup of the key start where this one succeeded. */
    void recordResult(boolean confirmed) {
        if (confirmed && (referred || answeringProxy != null)) {
            context.hotKeys().putKey(key, answeringProxy);
        } else if (enabled && !referred) {
            context.hotKeys().removeKey(key);
        }
    }

    private static boolean haveQuorumsReplied(Response response, ReplicaGroups groups) {
        return Quorum.areMet(
                groups.getReadQuorums(),
                response.replies().stream().map(Response.Reply::floodfill).toList()::contains);
    }

    private List<Contact> selectProxies(Attempt attempt, List<Contact> replicas) {
        ProxyRanking ranking = new ProxyRanking(context.membership().getTable(), routingKey);
        Predicate<Contact> isEligible =
                proxy -> !replicas.contains(proxy) && !askedProxies.contains(proxy) && attempt.canReach(proxy);
        HotKeys.KnownProxy known = context.hotKeys().findProxy(key);
        if (known != null && askedProxies.isEmpty()) {
            rankLimit = Math.max(rankLimit, ranking.getRank(known.contact()));
            windowMillis = known.windowMillis();
            if (known.tunnel().equals(attempt.tunnel()) && isEligible.test(known.contact())) {
                return List.of(known.contact());
            }
        }
        if (!askedProxies.isEmpty() && rankLimit > MIN_RANK_LIMIT) {
            // The crowd is spreading and windows are growing. An early hedge would take a second proxy's capacity.
            windowMillis = CROWDED_WINDOW_MILLIS;
        }
        int count = askedProxies.size() < FIRST_PROXY_COUNT ? FIRST_PROXY_COUNT : RETRY_PROXY_COUNT;
        return ranking.drawProxies(
                context.environment().random(),
                firstReplyDistrusted ? RETRY_PROXY_COUNT + 1 : count,
                Math.min(rankLimit, MAX_RANK_LIMIT),
                isEligible);
    }

    private boolean recordAnswer(
            Attempt attempt, ProxyQuery query, Contact proxy, byte[] attachment, ReplicaGroups groups) {
        ProxyAnswer answer;
        try {
            answer = ProxyAnswer.decode(attachment);
        } catch (MalformedMessageException exception) {
            return false;
        }
        Map<Contact, DirectoryReply.Answer> answers = answer.verifyAnswers(
                context.environment().crypto(), context.network().parameters().networkId(), query, groups.getMembers());
        if (!tally.recordAttestedAnswers(attempt, answers, answer.record())) {
            return false;
        }
        answeringProxy = new HotKeys.KnownProxy(proxy, attempt.tunnel(), answer.windowMillis());
        return true;
    }
}
