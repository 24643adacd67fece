package net.redwater.netdb.core.attestation;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.overload.Admission;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;

/** A floodfill's proxy role: answers {@link ProxyQuery} for any key with the attestations of that key's replicas. */
public final class ProxyServer implements RequestHandler {
    private static final int MAX_KEY_COUNT = 128;

    private final ProxyContext context;
    private final Admission admission;
    private final CrowdDetector crowdDetector;
    private final Predicate<RoutingKey> shouldShedLookup;

    /** Least recently queried first, so that queries for many cold keys do not displace a hot one. */
    private final Map<RoutingKey, KeyBatcher> batchers = new LinkedHashMap<>(16, 0.75f, true);

    /** {@code shouldShedLookup} counts a direct lookup of a key, and returns whether this floodfill would refuse it. */
    public ProxyServer(
            Environment environment,
            NetworkDefinition network,
            MembershipView membership,
            RecordKey routerKey,
            Channel directChannel,
            KeyCapacity capacity,
            LoadControl loadControl,
            Predicate<RoutingKey> shouldShedLookup) {
        this.shouldShedLookup = shouldShedLookup;
        admission = loadControl;
        crowdDetector = new CrowdDetector(environment, membership, CrowdDetector.PROXY_QUERY_COUNT);
        ProxyBudget budget = new ProxyBudget(environment.clock(), capacity);
        context = new ProxyContext(
                environment,
                network,
                membership,
                routerKey,
                directChannel,
                budget,
                new AnswerQueue(environment, budget, loadControl::getQueueDelayMillis),
                ProxyCounters.registerCounters(environment.metrics()));
    }

    @Override
    public void handleRequest(IncomingRequest request) {
        ProxyQuery query = ProxyQuery.decode(request.getPayload());
        crowdDetector.recordQuery(query.routingKey(), request.getPriority());
        if (!context.membership().isReadable()) {
            request.refuse(new DirectoryReply.NotReady().encode());
        } else if (isLoadedReplica(query.routingKey())) {
            refuseFallback(request, query.routingKey());
        } else if (request.requestAdmission(query.routingKey().suffix())) {
            batchers.computeIfAbsent(query.routingKey(), routingKey -> new KeyBatcher(context, routingKey))
                    .addQuery(request, query);
            if (batchers.size() > MAX_KEY_COUNT) {
                Iterator<KeyBatcher> iterator = batchers.values().iterator();
                iterator.next().refuseOpenBatch();
                iterator.remove();
            }
        }
    }

    /** {@code NOT_READY} makes the client send a direct lookup, which costs one reply. So the limit on those applies, which no proxy affects. */
    private void refuseFallback(IncomingRequest request, RoutingKey routingKey) {
        if (shouldShedLookup.test(routingKey)) {
            request.shedHotKeyQuery();
        } else {
            request.refuse(new DirectoryReply.NotReady().encode());
        }
    }

    /**
     * Late lookups ask the replicas in case all proxies are faulty. If they are late because a replica is slow, serving them would keep
     * it so: one costs it as many datagrams as three attestations, each of which serves a whole batch.
     */
    private boolean isLoadedReplica(RoutingKey routingKey) {
        return admission.hasStandingQueue()
                && context.membership().getTable().getReplicas(routingKey).getMembers().stream()
                        .anyMatch(member -> member.routerKey().equals(context.routerKey()));
    }
}
