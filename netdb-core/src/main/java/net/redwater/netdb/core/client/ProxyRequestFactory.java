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
    /** The last relay cannot tell a lie from an answer, so in a retry it fetches this many. */
    private static final int RETRY_ANSWER_COUNT = 2;

    /** Further failures are more likely due to overload than to hostile proxies. */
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

    ProxyRequestFactory(ClientContext context, RecordKey key, RoutingKey routingKey, ProxySelector selector) {
        this.context = context;
        this.key = key;
        this.routingKey = routingKey;
        this.selector = selector;
    }

    /** Returns null if no floodfill is left to ask. */
    @Nullable
    ProxyRequest createRequest(Attempt attempt, List<Contact> replicas, boolean invalidAnswerReceived) {
        HotKeys hotKeys = context.hotKeys();
        Referral referral = hotKeys.getReferral(key);
        int proxyCount = (referral.isHot() ? referral : HotKeys.ASSUMED_REFERRAL).proxyCount();
        HotKeys.Route route = hotKeys.getRoute(key, attempt.tunnel());
        if (ProxySelector.isRouteOutdated(route, proxyCount)) {
            route = route.withoutProxies();
        }
        boolean congested = hotKeys.isCongested(key);
        // For a key that may be cold, a surplus proxy would cost the replicas a whole batch.
        boolean surplus = referral.isHot()
                && !congested
                && attempt.index() < SURPLUS_ATTEMPT_COUNT
                && selector.allowsSurplus(proxyCount);
        boolean redundant = route.proxies().isEmpty() && (invalidAnswerReceived || (surplus && attempt.index() > 0));
        int requiredCount = hotKeys.getAnswerCount(key);
        int answerCount = redundant ? RETRY_ANSWER_COUNT : requiredCount;
        ProxySelector.Selection selection =
                selector.selectProxies(attempt, replicas, proxyCount, route.proxies(), answerCount, surplus);
        if (selection.primaries().isEmpty()) {
            return null;
        }
        int attachmentLimit = Math.min(answerCount, selection.primaries().size());
        ProxyQuery query = new ProxyQuery(
                routingKey,
                context.environment().generateRandomBytes(ProxyQuery.NONCE_BYTES),
                route.getKnownStamp(),
                100 * attachmentLimit / selection.primaries().size());
        List<Request.Target> targets = selection.createTargets(query.encode());
        Request.CompletionRule rule =
                new Request.CompletionRule((1 << targets.size()) - 1, Math.min(attachmentLimit, requiredCount));
        return new ProxyRequest(
                new Request(targets, List.of(rule), attachmentLimit, null, false, Request.MAX_TIMEOUT_MILLIS),
                query,
                proxyCount,
                route,
                estimateWindowMillis(selection, route, congested));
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
