package net.redwater.netdb.core.bridge;

import java.util.Map;
import java.util.function.BooleanSupplier;
import net.redwater.netdb.core.bridge.BridgePool.Bridge;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.exchange.BridgedDatagrams;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * A transport that sends a router's direct exchanges through bridges while no reply arrives over IPv4. The router then still draws
 * its voters from all floodfills, and authenticates each itself. Tunnels never use a bridge, which may be a target of their queries (R11).
 */
final class BridgeClient implements Transport {
    private static final long FIRST_REPLY_TIMEOUT_MILLIS = 1000;

    /** Once IPv4 has worked, a few dead floodfills in a row must not end its use. */
    private static final long SILENCE_TIMEOUT_MILLIS = 10_000;

    private static final int MAX_UNANSWERED_COUNT = 8;
    private static final long IPV4_PROBE_INTERVAL_MILLIS = 10_000;
    private static final long ROUTE_TIMEOUT_MILLIS = 1000;
    private static final int MAX_TABLE_SIZE = 4096;

    private enum State {
        /** No query has been sent. */
        NEW,
        /** No reply has arrived since the start. */
        STARTING,
        DIRECT,
        BRIDGED
    }

    /** A floodfill's address token is valid for one bridge, so its queries keep that bridge while they are answered. */
    private record Route(Endpoint target, Bridge bridge, Silence silence) {}

    private final Environment environment;
    private final BridgePool pool;
    private final BooleanSupplier mayBridge;
    private final Runnable listener;
    private final Silence ipv4Silence = new Silence();
    private final Map<Endpoint, Route> routesByTarget = new BoundedMap<>(MAX_TABLE_SIZE);
    private final Map<Integer, Route> routesByQueryId = new BoundedMap<>(MAX_TABLE_SIZE);
    private State state = State.NEW;
    private long nextProbeMillis;

    /** Decorates the transport of {@code environment}. {@code listener} is scheduled whenever {@link #isBridged} changes. */
    BridgeClient(
            Environment environment,
            DualStackDirectory directory,
            boolean addressPrefixRules,
            BooleanSupplier mayBridge,
            Runnable listener) {
        this.environment = environment;
        this.mayBridge = mayBridge;
        this.listener = listener;
        pool = new BridgePool(environment, directory, addressPrefixRules);
    }

    /** Returns whether this router uses IPv6, because IPv4 does not work. */
    boolean isBridged() {
        return state == State.BRIDGED;
    }

    int getBridgeCount() {
        return isBridged() ? pool.size() : 0;
    }

    @Override
    public void send(Endpoint destination, byte[] datagram) {
        DatagramType type = DatagramType.find(datagram);
        if (!isBridged()) {
            environment.transport().send(destination, datagram);
            if (type == DatagramType.QUERY) {
                recordIpv4Query();
            }
        } else if (type == DatagramType.QUERY) {
            sendBridgedQuery(destination, datagram);
        } else {
            Route route = type == DatagramType.PULL || type == DatagramType.UPLOAD ? findRoute(datagram) : null;
            environment.transport().send(route == null ? destination : route.bridge().endpoint, datagram);
        }
    }

    void recordIpv4Reply() {
        ipv4Silence.recordReply();
        if (isBridged()) {
            pool.clear();
            routesByTarget.clear();
        }
        setState(State.DIRECT);
    }

    /** Handles a BRIDGE_TOKEN, or throws {@link MalformedMessageException}. */
    void handleToken(Endpoint source, byte[] datagram) {
        if ((isBridged() || isIpv4Silent()) && pool.handleToken(source, BridgeHandshake.decode(datagram))) {
            setState(State.BRIDGED);
        }
    }

    /** Returns the floodfill whose reply the bridge at {@code source} has forwarded, or null if this router has sent no such query. */
    @Nullable
    Endpoint resolveReply(Endpoint source, byte[] datagram) {
        Route route = findRoute(datagram);
        if (route == null || !route.bridge().endpoint.equals(source)) {
            return null;
        }
        route.silence().recordReply();
        route.bridge().silence.recordReply();
        return route.target();
    }

    private void recordIpv4Query() {
        ipv4Silence.recordQuery(getNowMillis());
        if (state == State.NEW) {
            state = State.STARTING;
            environment.scheduler().schedule(FIRST_REPLY_TIMEOUT_MILLIS, this::searchBridges);
        }
        searchBridges();
    }

    private void searchBridges() {
        if (isIpv4Silent()) {
            pool.replenishBridges();
        }
    }

    private boolean isIpv4Silent() {
        boolean silent = state == State.STARTING
                ? ipv4Silence.exceeds(1, FIRST_REPLY_TIMEOUT_MILLIS, getNowMillis())
                : ipv4Silence.exceeds(MAX_UNANSWERED_COUNT, SILENCE_TIMEOUT_MILLIS, getNowMillis());
        return silent && mayBridge.getAsBoolean();
    }

    private void sendBridgedQuery(Endpoint target, byte[] query) {
        pool.replenishBridges();
        int queryId = BridgedDatagrams.readQueryId(query);
        Route route = selectRoute(target, queryId);
        long nowMillis = getNowMillis();
        if (route != null) {
            Bridge bridge = route.bridge();
            route.silence().recordQuery(nowMillis);
            bridge.silence.recordQuery(nowMillis);
            boolean carried = BridgeQuery.canCarry(target, query);
            BridgeQuery request = new BridgeQuery(bridge.token, queryId, target, carried ? query : new byte[0]);
            environment.transport().send(bridge.endpoint, request.encode());
            if (!carried) {
                environment.transport().send(bridge.endpoint, query);
            }
        }
        // A direct query is idempotent, and a reply to its copy shows that IPv4 works again.
        if (route == null || nowMillis >= nextProbeMillis) {
            nextProbeMillis = nowMillis + IPV4_PROBE_INTERVAL_MILLIS;
            environment.transport().send(target, query);
        }
    }

    private @Nullable Route selectRoute(Endpoint target, int queryId) {
        // A repetition keeps its route, because the first copy's reply may be on its way.
        Route route = routesByQueryId.get(queryId);
        if (route != null && route.target().equals(target) && pool.contains(route.bridge())) {
            return route;
        }
        route = routesByTarget.get(target);
        if (route == null
                || !pool.contains(route.bridge())
                || route.silence().exceeds(1, ROUTE_TIMEOUT_MILLIS, getNowMillis())) {
            Bridge bridge = pool.drawBridge(route == null ? null : route.bridge());
            if (bridge == null) {
                return null;
            }
            route = new Route(target, bridge, new Silence());
            routesByTarget.put(target, route);
        }
        routesByQueryId.put(queryId, route);
        return route;
    }

    private @Nullable Route findRoute(byte[] datagram) {
        return routesByQueryId.get(BridgedDatagrams.readQueryId(datagram));
    }

    private void setState(State newState) {
        if (isBridged() != (newState == State.BRIDGED)) {
            environment.scheduler().schedule(0, listener);
        }
        state = newState;
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}
