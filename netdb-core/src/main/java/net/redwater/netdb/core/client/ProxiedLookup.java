package net.redwater.netdb.core.client;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import net.redwater.netdb.core.attestation.ProxyAnswer;
import net.redwater.netdb.core.attestation.ProxyQuery;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** The requests of a lookup that asks proxies for the replicas' attestations, and the verification of their answers. */
final class ProxiedLookup {
    /** The last relay cannot tell a lie from an answer, so after one it fetches this many. */
    private static final int RETRY_ANSWER_COUNT = 2;

    private static final long LATE_ORDER_DELAY_MILLIS = 3000;
    private static final long REPLICAS_DELAY_MILLIS = 4000;
    private static final int REPLICAS_TIMEOUT_MILLIS = 2500;
    private static final long MIN_TRANSFER_MILLIS = 550;

    /** Through the slower half of the tunnels, a client asks a redundant proxy even if it knows a working one. */
    private static final double MIN_REDUNDANT_PROXY_QUANTILE = 0.5;

    /** About the batch window that replicas with 128 KB/s impose. */
    private static final int ASSUMED_WINDOW_MILLIS_PER_PROXY = 3;

    /** The replicas of a large crowd may have a queue, and a hedge by each of its clients would double the proxies' load. */
    private static final int LARGE_CROWD_WINDOW_MILLIS = 1200;

    /** What is needed to evaluate a response. {@code route} has the proxies and the record that the request reuses. */
    private record SentRequest(ProxyQuery query, HotKeys.Route route, int proxyCount) {}

    private final ClientContext context;
    private final RecordKey key;
    private final RoutingKey routingKey;
    private final ReadTally tally;
    private final ProxySelector selector;
    private final long startMillis;
    private final Map<Attempt, SentRequest> sentRequests = new LinkedHashMap<>();

    /** The proxies whose answers were valid, in order of arrival. */
    private final Set<Contact> attestingProxies = new LinkedHashSet<>();

    private int windowMillis;
    private boolean invalidAnswerReceived;
    private boolean refused;

    /** Whether the latest request drew its proxies from the late order. */
    private boolean usesLateOrder;

    /** Whether a proxy has answered without attestations since the latest request. */
    private boolean batchFailed;

    ProxiedLookup(ClientContext context, RecordKey key, RoutingKey routingKey, ReadTally tally, long startMillis) {
        this.context = context;
        this.key = key;
        this.routingKey = routingKey;
        this.tally = tally;
        this.startMillis = startMillis;
        selector = new ProxySelector(context, routingKey);
    }

    /** Returns null if no floodfill is left to ask, as in a small network. */
    @Nullable
    Request createRequest(Attempt attempt, ReplicaGroups groups, Referral referral) {
        sentRequests.forEach((failed, sent) -> context.hotKeys().removeProxies(key, failed.tunnel(), sent.route()));
        long ageMillis = attempt.startMillis() - startMillis;
        List<Contact> replicas = ageMillis >= REPLICAS_DELAY_MILLIS
                        && !sentRequests.isEmpty()
                        && context.hotKeys().tryAcquireFallback(key)
                ? selector.selectReplicas(attempt, groups)
                : List.of();
        HotKeys.Route route = getRoute(attempt, referral);
        if (!replicas.isEmpty()) {
            // They are more of each group than may be faulty, so one is honest if either group has few faults.
            // Without rules, no replica's answer can displace another's.
            byte[] payload = addQuery(attempt, route.withoutProxies(), 0, 100);
            return new Request(
                    Request.Target.createAll(replicas, payload),
                    List.of(),
                    replicas.size(),
                    null,
                    false,
                    REPLICAS_TIMEOUT_MILLIS);
        }
        return createProxyRequest(attempt, groups, referral, route);
    }

    boolean hasSent(Attempt attempt) {
        return sentRequests.containsKey(attempt);
    }

    /** Allows for the batch window, the pacing of answers, and the round trips of query, spare and attestation. */
    long getFanOutMillis(Attempt attempt) {
        long usualMillis = windowMillis * 7L / 4
                + Math.max(MIN_TRANSFER_MILLIS, attempt.tunnel().getRoundTripMillis() * 5 / 4);
        long fallbackDelayMillis = startMillis + REPLICAS_DELAY_MILLIS - attempt.startMillis();
        return fallbackDelayMillis > 0
                ? Math.min(usualMillis, Math.max(MIN_TRANSFER_MILLIS, fallbackDelayMillis))
                : usualMillis;
    }

    /** Adds the valid attestations in {@code response} to the tally, until they suffice. */
    void handleResponse(Attempt attempt, Response response, ReplicaGroups groups) {
        SentRequest sent = Objects.requireNonNull(sentRequests.get(attempt));
        refused = selector.recordResponse(response, groups.getMembers());
        for (Response.Reply reply : response.replies()) {
            if (reply.attachment() != null && recordAnswer(attempt, sent, reply.attachment(), groups)) {
                attestingProxies.add(reply.floodfill());
                ReadTally.Strength strength = tally.getStrength(groups);
                if (strength.compareTo(ReadTally.Strength.BOTH_GROUPS_READ) >= 0) {
                    saveRoute(attempt, sent, List.of(reply.floodfill()));
                    return;
                }
                if (strength == ReadTally.Strength.SENIOR_READ && hasSecondProxyAttested()) {
                    saveRoute(
                            attempt,
                            sent,
                            List.copyOf(attestingProxies)
                                    .subList(attestingProxies.size() - 2, attestingProxies.size()));
                    return;
                }
            }
        }
        if (attestingProxies.isEmpty()) {
            context.hotKeys().recordFailedResponse(key, attempt.tunnel());
        }
    }

    /** Returns whether a replica has refused to be a proxy in {@code response}, but has the capacity for a direct lookup. */
    static boolean isDirectLookupOffered(Response response, ReplicaGroups groups) {
        return response.replies().stream()
                .anyMatch(reply -> reply.attachment() == null
                        && groups.getMembers().contains(reply.floodfill())
                        && DirectoryReply.decode(reply.payload()) instanceof DirectoryReply.NotReady);
    }

    /** Returns whether two proxies have delivered attestations, so that no single one has chosen the answers (R6). */
    boolean hasSecondProxyAttested() {
        return attestingProxies.size() >= 2;
    }

    /** Returns whether proxies refused the latest request. That never ends a lookup early, since they may be lying. */
    boolean isRefused() {
        return refused;
    }

    private @Nullable Request createProxyRequest(
            Attempt attempt, ReplicaGroups groups, Referral referral, HotKeys.Route route) {
        // The key's other clients fill the batches of the first-ranked proxies, but those may be hostile.
        // After a failed batch, a proxy with few clients postpones its next ones, so only the first ranks may be asking
        // the replicas.
        usesLateOrder =
                attempt.startMillis() - startMillis >= LATE_ORDER_DELAY_MILLIS && !(usesLateOrder && batchFailed);
        batchFailed = false;
        int requiredCount = Math.max(1, context.hotKeys().getAnswerCount(key) - attestingProxies.size());
        int answerCount = invalidAnswerReceived ? RETRY_ANSWER_COUNT : requiredCount;
        List<Contact> candidates = sentRequests.isEmpty()
                        && context.hotKeys().mayLastRelayChoose(key, attempt.tunnel())
                        && !usesLateOrder
                        && context.lane().hasSlack()
                ? selector.selectCandidates(attempt, groups.getMembers(), referral.proxyCount())
                : List.of();
        if (!candidates.isEmpty()) {
            return createSelectiveRequest(
                    attempt, route.withoutProxies(), candidates, referral.proxyCount(), answerCount);
        }
        // With a redundant proxy, a silent, stalling or distant one causes no delay.
        boolean redundant = (route.proxies().size() < answerCount
                        || attempt.tunnel().getRoundTripQuantiles().min() >= MIN_REDUNDANT_PROXY_QUANTILE)
                && selector.allowsRedundantProxy(referral.proxyCount())
                && context.lane().hasSlack();
        ProxySelector.Selection selection = selector.selectProxies(
                attempt,
                groups.getMembers(),
                referral.proxyCount(),
                usesLateOrder,
                route.proxies(),
                answerCount + (redundant ? 1 : 0));
        if (selection.primaries().isEmpty()) {
            return null;
        }
        windowMillis = route.windowMillis() > 0 && !usesLateOrder
                ? route.windowMillis()
                : assumeWindowMillis(usesLateOrder ? Referral.MAX_PROXY_COUNT : selection.range());
        int awaitedCount = Math.min(answerCount, selection.primaries().size());
        List<Request.Target> targets = selection.createTargets(addQuery(
                attempt,
                route,
                referral.proxyCount(),
                100 * awaitedCount / selection.primaries().size()));
        // A liar needs no batch, so with a lower count it could complete the request before an honest proxy accepts it.
        Request.CompletionRule rule = new Request.CompletionRule((1 << targets.size()) - 1, awaitedCount);
        return new Request(
                targets, List.of(rule), selection.primaries().size(), null, false, Request.MAX_TIMEOUT_MILLIS);
    }

    /** Lists all {@code candidates} as spares, which leaves the choice among them to the last relay. */
    private Request createSelectiveRequest(
            Attempt attempt, HotKeys.Route route, List<Contact> candidates, int proxyCount, int answerCount) {
        windowMillis = route.windowMillis() > 0 ? route.windowMillis() : assumeWindowMillis(proxyCount);
        byte[] payload = addQuery(attempt, route, proxyCount, 100 * answerCount / (answerCount + 1));
        return new Request(
                candidates.stream()
                        .map(proxy -> new Request.Target(proxy, payload, true))
                        .toList(),
                List.of(new Request.CompletionRule((1 << candidates.size()) - 1, answerCount)),
                answerCount + 1,
                null,
                false,
                Request.MAX_TIMEOUT_MILLIS);
    }

    private static int assumeWindowMillis(int proxyCount) {
        return proxyCount > ProxySelector.MAX_SMALL_CROWD_PROXY_COUNT
                ? LARGE_CROWD_WINDOW_MILLIS
                : proxyCount * ASSUMED_WINDOW_MILLIS_PER_PROXY;
    }

    /** Like a retry to the replicas, one to proxies names the record that this lookup has already received. */
    private HotKeys.Route getRoute(Attempt attempt, Referral referral) {
        HotKeys.Route route = context.hotKeys().getRoute(key, attempt.tunnel());
        if (ProxySelector.isRouteOutdated(route, referral.proxyCount())) {
            route = route.withoutProxies();
        }
        // A proxy leaves out a record below the known one, and a service may resume below an obsolete version (R2).
        SignedRecord record = route.record();
        long nowMillis = context.environment().clock().getWallTimeMillis();
        if (record != null && context.network().parameters().isObsolete(record.getHeader(), nowMillis)) {
            route = new HotKeys.Route(route.proxies(), route.proxyCount(), route.windowMillis(), null);
        }
        return tally.getNewestStamp().isNewerThan(route.getKnownStamp())
                ? new HotKeys.Route(route.proxies(), route.proxyCount(), route.windowMillis(), tally.getNewestRecord())
                : route;
    }

    private byte[] addQuery(Attempt attempt, HotKeys.Route route, int proxyCount, int pullPercent) {
        byte[] nonce = context.environment().generateRandomBytes(ProxyQuery.NONCE_BYTES);
        ProxyQuery query = new ProxyQuery(routingKey, nonce, route.getKnownStamp(), pullPercent);
        sentRequests.put(attempt, new SentRequest(query, route, proxyCount));
        return query.encode();
    }

    /** Returns whether {@code attachment} has valid attestations. */
    private boolean recordAnswer(Attempt attempt, SentRequest sent, byte[] attachment, ReplicaGroups groups) {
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
                groups.getMembers(),
                context.environment().clock().getWallTimeMillis());
        SignedRecord knownRecord = sent.route().record();
        byte[] record = answer.record().length == 0 && knownRecord != null ? knownRecord.getBytes() : answer.record();
        if (!tally.recordAttestedAnswers(attempt, answers, record)) {
            // An honest proxy whose batch failed sends no attestations. Asking more proxies would add to the cause.
            invalidAnswerReceived |= !answer.attestations().isEmpty();
            batchFailed |= answer.attestations().isEmpty();
            return false;
        }
        windowMillis = answer.windowMillis();
        ReferralVote.findReferral(groups, tally.getReplies())
                .ifPresent(referral -> context.hotKeys().putReferral(key, referral));
        return true;
    }

    /** Lets the identity's next lookup of the key start where this one succeeded. */
    private void saveRoute(Attempt attempt, SentRequest sent, List<Contact> proxies) {
        int proxyCount = proxies.equals(sent.route().proxies()) ? sent.route().proxyCount() : sent.proxyCount();
        HotKeys.Route route = new HotKeys.Route(proxies, proxyCount, windowMillis, tally.getNewestRecord());
        context.hotKeys().putRoute(key, attempt.tunnel(), route);
    }
}
