package net.redwater.netdb.core.client;

import java.util.List;
import net.redwater.netdb.core.attestation.ProxyQuery;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.RoutingKey;
import org.jspecify.annotations.Nullable;

/** Creates the requests of one lookup to proxies, with as much redundancy as its crowd can afford. */
final class ProxyRequestFactory {
    /** The last relay cannot tell a lie from an answer, so after one it fetches this many. */
    private static final int RETRY_ANSWER_COUNT = 2;

    /** Further failures are more likely due to overload than to hostile proxies. Only a late lookup adds a surplus again. */
    private static final int SURPLUS_ATTEMPT_COUNT = 3;

    /** About the window that replicas with 128 KB/s impose. */
    private static final int ASSUMED_WINDOW_MILLIS_PER_PROXY = 3;

    private static final int MAX_ASSUMED_WINDOW_MILLIS = 1200;

    /**
     * A request, and what is needed to evaluate its response.
     *
     * @param route the proxies and the record that the request reuses
     * @param windowMillis how long its proxies are expected to hold the query
     */
    record ProxyRequest(Request request, ProxyQuery query, int proxyCount, HotKeys.Route route, int windowMillis) {}

    private final ClientContext context;
    private final RecordKey key;
    private final RoutingKey routingKey;
    private final ProxySelector selector;
    private final ReadTally tally;
    private boolean duplicateDue;

    ProxyRequestFactory(
            ClientContext context, RecordKey key, RoutingKey routingKey, ProxySelector selector, ReadTally tally) {
        this.context = context;
        this.key = key;
        this.routingKey = routingKey;
        this.selector = selector;
        this.tally = tally;
    }

    /** Returns null if no floodfill is left to ask. */
    @Nullable
    ProxyRequest createRequest(Attempt attempt, List<Contact> replicas, ProxyAnswers answers) {
        HotKeys hotKeys = context.hotKeys();
        Referral referral = hotKeys.getReferral(key);
        int proxyCount = (referral.isHot() ? referral : HotKeys.ASSUMED_REFERRAL).proxyCount();
        HotKeys.Route route = getRoute(attempt);
        if (ProxySelector.isRouteOutdated(route, proxyCount)) {
            route = route.withoutProxies();
        }
        boolean congested = hotKeys.isCongested(key);
        // For a key that may be cold, a surplus proxy would cost the replicas a whole batch.
        boolean surplus = referral.isHot()
                && !congested
                && (attempt.index() < SURPLUS_ATTEMPT_COUNT || selector.isLate(attempt))
                && selector.allowsSurplus(proxyCount);
        int requiredCount = answers.getMissingCount();
        // After an honest answer that did not suffice, the replicas are the cause, and more proxies would add to it.
        boolean proxiesSuspect = requiredCount == 1 && answers.getFailedBatchCount() == 0;
        duplicateDue = !duplicateDue
                && surplus
                && proxiesSuspect
                && attempt.index() > 0
                && route.proxies().isEmpty();
        int answerCount = answers.hasInvalidAnswer() && route.proxies().isEmpty() ? RETRY_ANSWER_COUNT : requiredCount;
        ProxySelector.Selection selection =
                selector.selectProxies(attempt, replicas, proxyCount, route.proxies(), answerCount, surplus);
        if (selection.primaries().isEmpty()) {
            return null;
        }
        int attachmentLimit = Math.min(answerCount, selection.primaries().size());
        ProxyQuery query =
                createQuery(route, 100 * attachmentLimit / selection.primaries().size());
        List<Request.Target> targets = selection.createTargets(query.encode());
        int targetMask = (1 << targets.size()) - 1;
        Request.CompletionRule rule = new Request.CompletionRule(targetMask, Math.min(attachmentLimit, requiredCount));
        // A liar needs no batch, so it could complete the request before an honest proxy has accepted it.
        List<Request.CompletionRule> rules = answers.hasInvalidAnswer() && selector.allowsSurplus(proxyCount)
                ? List.of(rule, new Request.CompletionRule(targetMask, attachmentLimit))
                : List.of(rule);
        return new ProxyRequest(
                new Request(targets, rules, attachmentLimit, null, false, Request.MAX_TIMEOUT_MILLIS),
                query,
                proxyCount,
                route,
                estimateWindowMillis(selection, route, congested));
    }

    /**
     * Returns whether the latest request is a retry that another should accompany. One request for two answers would wait
     * for the slower, whereas two requests end with the faster.
     */
    boolean isDuplicateDue() {
        return duplicateDue;
    }

    /** Returns a request that awaits the answers of all {@code replicas}, so that none can displace another's. */
    ProxyRequest createFallbackRequest(Attempt attempt, List<Contact> replicas) {
        HotKeys.Route route = getRoute(attempt).withoutProxies();
        ProxyQuery query = createQuery(route, 100);
        List<Request.Target> targets = Request.Target.createAll(replicas, query.encode());
        return new ProxyRequest(
                new Request(targets, List.of(), targets.size(), null, false, ProxyFallback.TIMEOUT_MILLIS),
                query,
                0,
                route,
                0);
    }

    /** Like a retry to the replicas, one to proxies names the record that this lookup has already received. */
    private HotKeys.Route getRoute(Attempt attempt) {
        HotKeys.Route route = context.hotKeys().getRoute(key, attempt.tunnel());
        return tally.getNewestStamp().isNewerThan(route.getKnownStamp())
                ? new HotKeys.Route(route.proxies(), route.proxyCount(), route.windowMillis(), tally.getNewestRecord())
                : route;
    }

    private ProxyQuery createQuery(HotKeys.Route route, int pullPercent) {
        return new ProxyQuery(
                routingKey,
                context.environment().generateRandomBytes(ProxyQuery.NONCE_BYTES),
                route.getKnownStamp(),
                pullPercent);
    }

    private static int estimateWindowMillis(ProxySelector.Selection selection, HotKeys.Route route, boolean congested) {
        if (selection.primaries().equals(route.proxies())) {
            return route.windowMillis();
        }
        return congested
                ? MAX_ASSUMED_WINDOW_MILLIS
                : Math.min(MAX_ASSUMED_WINDOW_MILLIS, selection.range() * ASSUMED_WINDOW_MILLIS_PER_PROXY);
    }
}
