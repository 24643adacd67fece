package net.redwater.netdb.core.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import net.redwater.netdb.core.attestation.ProxyAnswer;
import net.redwater.netdb.core.client.ProxyRequestFactory.ProxyRequest;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Quorum;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** The attempts of one lookup that go to proxies instead of replicas: when to make one, and what its response proves. */
final class ProxyAttempts {
    /** After this time without an answer the replicas may get one attempt. It rescues only a small crowd from its proxies. */
    private static final long FALLBACK_DELAY_MILLIS = 5000;

    /** The replicas can bear the lookups of about this many proxies, so only that share of a crowd falls back. */
    private static final int FALLBACK_PROXY_COUNT = 2;

    /** When this many proxies lack a quorum, the replicas are at fault, and direct queries would add to their load. */
    private static final int MIN_FAILED_BATCH_COUNT = 2;

    /** This many proxies that lack the closest group count as one last relay that reports it silent (R6). */
    private static final int SENIOR_ONLY_ANSWER_COUNT = 2;

    /** A primary and both spares. Senior proxies are drawn at random, so that many are rarely all hostile. */
    private static final int MIN_OVERLOADED_PROXY_COUNT = 3;

    private static final int FREE_ATTEMPT_COUNT = 3;
    private static final int BUSY_RETRY_AFTER_MILLIS = 1000;

    private static final long MIN_TRANSFER_MILLIS = 550;

    private final ClientContext context;
    private final RecordKey key;
    private final ReplicaStates states;
    private final ReadTally tally;
    private final ProxySelector selector;
    private final ProxyRequestFactory requestFactory;
    private final Map<Integer, ProxyRequest> requestsByAttemptIndex = new HashMap<>();
    private final Set<Contact> seniorOnlyProxies = new HashSet<>();
    private int statedWindowMillis;
    private long fallbackAtMillis;
    private long lastResponseMillis;
    private int failedBatchCount;
    private boolean enabled;

    /** Whether no floodfill was left to ask, as in a small network. */
    private boolean exhausted;

    private boolean invalidAnswerReceived;
    private boolean overloaded;
    private @Nullable Attempt pendingAttempt;

    ProxyAttempts(ClientContext context, RecordKey key, RoutingKey routingKey, ReplicaStates states, ReadTally tally) {
        this.context = context;
        this.key = key;
        this.states = states;
        this.tally = tally;
        selector = new ProxySelector(context, routingKey);
        requestFactory = new ProxyRequestFactory(context, key, routingKey, selector);
        fallbackAtMillis = context.getMonotonicMillis() + FALLBACK_DELAY_MILLIS;
        Referral referral = context.hotKeys().getReferral(key);
        enabled = referral.isHot() && context.environment().random().nextInt(100) < referral.proxiedPercent();
    }

    /** Returns the request to proxies, or null if {@code attempt} is to go to the replicas. */
    @Nullable
    Request createRequest(Attempt attempt, ReplicaGroups groups) {
        if (pendingAttempt != null) {
            discardRoute(pendingAttempt);
        }
        enabled |= attempt.index() > 0 && isHot();
        boolean due = enabled && (isHot() ? !acquireFallback(attempt) : requestsByAttemptIndex.isEmpty());
        ProxyRequest sent =
                due ? requestFactory.createRequest(attempt, groups.getMembers(), invalidAnswerReceived) : null;
        if (sent == null) {
            exhausted |= due;
            pendingAttempt = null;
            return null;
        }
        requestsByAttemptIndex.put(attempt.index(), sent);
        pendingAttempt = attempt;
        return sent.request();
    }

    boolean containsAttempt(Attempt attempt) {
        return requestsByAttemptIndex.containsKey(attempt.index());
    }

    /** Returns whether the lookup has yet to make the attempts that cost no retry budget. */
    boolean hasFreeAttempts() {
        return enabled
                && !exhausted
                && (requestsByAttemptIndex.size() < (isHot() ? FREE_ATTEMPT_COUNT : 1) || pendingAttempt != null);
    }

    /** Returns a BUSY result if all proxies of the latest response refused. */
    Optional<OperationResult> findBusyResult() {
        return overloaded ? Optional.of(new OperationResult.Busy(BUSY_RETRY_AFTER_MILLIS)) : Optional.empty();
    }

    /** Allows for the batch window, the pacing of replies, and the round trips of query, spare and attestation. */
    long getHedgeDelayMillis(Attempt attempt) {
        return getSentRequest(attempt).windowMillis() * 7L / 4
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

    /** Returns the time before which no attempt is due: while batches fail, more queries would only enlarge them. */
    long getEarliestAttemptMillis() {
        return failedBatchCount >= MIN_FAILED_BATCH_COUNT && isHot()
                ? lastResponseMillis + BUSY_RETRY_AFTER_MILLIS
                : Long.MIN_VALUE;
    }

    /** Decides, after a response of the replicas, whether this lookup and the identity's next ones turn to proxies. */
    void observeDirectResponse(Attempt attempt, Response response, ReplicaGroups groups) {
        if (context.membership().getTable().size() <= groups.getMembers().size()) {
            return; // Every floodfill is a replica.
        }
        // Overloaded replicas omit most refusals, so weaker evidence counts once asking them has failed. It must
        // involve a senior, or Sybils could add three attempts to every lookup.
        boolean failed = response.timedOut()
                || attempt.index() > 0
                || (!response.refusals().isEmpty() && !haveQuorumsReplied(response, groups));
        boolean seniorsOverloaded = states.isAnyBusy(groups.senior())
                || (response.timedOut()
                        && groups.senior().stream().allMatch(senior -> states.getState(senior).reply == null));
        boolean referred = states.areReferring(groups)
                || (failed && states.isAnyReferring(seniorsOverloaded ? groups.getMembers() : groups.senior()));
        if (referred) {
            context.hotKeys().assumeReferral(key);
        }
        if (isHot()) {
            // Replicas that shed the key do not vote, so the others cannot declare it cold.
            boolean shed = groups.senior().stream().map(states::getState).anyMatch(ReplicaState::isSheddingKey);
            ReferralVote.findReferral(groups, states)
                    .filter(referral -> referral.isHot() || !shed)
                    .ifPresent(this::saveReferral);
        }
        // Replicas whose processors are saturated send nothing at all.
        enabled = isHot() || (response.timedOut() && !states.hasAnyReply() && requestsByAttemptIndex.isEmpty());
    }

    /** Adds the valid attestations in {@code response} to the tally. */
    void recordResponse(Attempt attempt, Response response, ReplicaGroups groups) {
        if (attempt.equals(pendingAttempt)) {
            pendingAttempt = null;
        }
        lastResponseMillis = context.getMonotonicMillis();
        overloaded = selector.recordResponse(response) >= MIN_OVERLOADED_PROXY_COUNT;
        ProxyRequest sent = getSentRequest(attempt);
        List<Contact> honestProxies = new ArrayList<>();
        for (Response.Reply reply : response.replies()) {
            if (reply.attachment() == null
                    || !recordAnswer(attempt, sent, reply.floodfill(), reply.attachment(), groups)) {
                continue;
            }
            honestProxies.add(reply.floodfill());
            if (tally.getVerdict(groups, false) != ReadTally.Verdict.INCOMPLETE) {
                saveRoute(attempt, sent, honestProxies);
                return;
            }
        }
        discardRoute(attempt);
        failedBatchCount += honestProxies.size();
        if (failedBatchCount > 0 && !states.hasAnyReply()) {
            // The replicas are silent to a proxy too. If this key has saturated them, only batching lets them recover.
            context.hotKeys().assumeReferral(key);
        }
    }

    /** Returns whether {@code attempt} is the one that this lookup of a hot key may send to the replicas. */
    private boolean acquireFallback(Attempt attempt) {
        if (attempt.startMillis() < fallbackAtMillis || failedBatchCount >= MIN_FAILED_BATCH_COUNT || overloaded) {
            return false;
        }
        fallbackAtMillis = Long.MAX_VALUE;
        return context.environment().random().nextDouble()
                        * context.hotKeys().getReferral(key).proxyCount()
                < FALLBACK_PROXY_COUNT;
    }

    private boolean isHot() {
        return context.hotKeys().getReferral(key).isHot();
    }

    private static boolean haveQuorumsReplied(Response response, ReplicaGroups groups) {
        return Quorum.areMet(
                groups.getReadQuorums(),
                response.replies().stream().map(Response.Reply::floodfill).toList()::contains);
    }

    /** Returns whether {@code attachment} is a valid answer. */
    private boolean recordAnswer(
            Attempt attempt, ProxyRequest sent, Contact proxy, byte[] attachment, ReplicaGroups groups) {
        ProxyAnswer answer;
        try {
            answer = ProxyAnswer.decode(attachment);
        } catch (MalformedMessageException exception) {
            invalidAnswerReceived = true;
            return false;
        }
        Map<Contact, DirectoryReply.Answer> answers = answer.verifyAnswers(
                context.environment().crypto(),
                context.network().parameters().networkId(),
                sent.query(),
                groups.getMembers());
        SignedRecord knownRecord = sent.route().record();
        byte[] record = answer.record().length == 0 && knownRecord != null ? knownRecord.getBytes() : answer.record();
        if (!tally.recordAttestedAnswers(attempt, answers, record)) {
            // An honest proxy whose batch failed sends no attestations. Asking more proxies would add to the cause.
            invalidAnswerReceived |= !answer.attestations().isEmpty();
            failedBatchCount += answer.attestations().isEmpty() ? 1 : 0;
            return false;
        }
        statedWindowMillis = answer.windowMillis();
        ReferralVote.findReferral(groups, states).ifPresent(this::saveReferral);
        if (ProxyAnswer.hasOnlySeniorQuorum(groups, answers.keySet())
                && seniorOnlyProxies.add(proxy)
                && seniorOnlyProxies.size() == SENIOR_ONLY_ANSWER_COUNT) {
            groups.closest().stream()
                    .map(states::getState)
                    .filter(state -> state.reply == null && state.getMissCount() == 0)
                    .forEach(state -> state.recordMiss(attempt));
        }
        return true;
    }

    private void saveReferral(Referral referral) {
        context.hotKeys().putReferral(key, referral);
    }

    /** Lets the identity's next lookup of the key start where this one succeeded. */
    private void saveRoute(Attempt attempt, ProxyRequest sent, List<Contact> proxies) {
        int proxyCount = proxies.equals(sent.route().proxies()) ? sent.route().proxyCount() : sent.proxyCount();
        context.hotKeys()
                .putRoute(
                        key,
                        attempt.tunnel(),
                        new HotKeys.Route(proxies, proxyCount, statedWindowMillis, tally.getNewestRecord()),
                        seniorOnlyProxies.containsAll(proxies) ? SENIOR_ONLY_ANSWER_COUNT : 1);
    }

    private void discardRoute(Attempt failedAttempt) {
        context.hotKeys()
                .removeProxies(
                        key,
                        failedAttempt.tunnel(),
                        getSentRequest(failedAttempt).route());
    }

    private ProxyRequest getSentRequest(Attempt attempt) {
        return Objects.requireNonNull(requestsByAttemptIndex.get(attempt.index()));
    }
}
