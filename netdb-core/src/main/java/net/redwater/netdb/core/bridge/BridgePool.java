package net.redwater.netdb.core.bridge;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.collection.RandomSelection;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * The bridges that an IPv6 router uses: a few random ones for a few minutes each, so that none sees or can withhold most of its queries, and
 * the seeds carry only new routers. It is maintained only while it is used.
 */
final class BridgePool {
    static final int SIZE = 4;

    /** A bridge gets a successor after this time, and is no longer used after half as much again. Its token lasts twice as long. */
    private static final long ROTATION_MILLIS = 5 * 60_000;

    private static final long MIN_HELLO_INTERVAL_MILLIS = 1000;
    private static final long MAX_HELLO_INTERVAL_MILLIS = 15_000;
    private static final int MAX_UNANSWERED_COUNT = 3;
    private static final long SILENCE_TIMEOUT_MILLIS = 1500;
    private static final long SILENT_BRIDGE_RETRY_MILLIS = 60_000;

    /** A bridge that has issued {@code token}. */
    static final class Bridge {
        final Endpoint endpoint;
        final Silence silence = new Silence();
        long token;
        private long issuedAtMillis;

        private Bridge(Endpoint endpoint) {
            this.endpoint = endpoint;
        }
    }

    private final Environment environment;
    private final DualStackDirectory directory;
    private final boolean addressPrefixRules;
    private final Backoff helloBackoff;

    /** Oldest token first. */
    private final List<Bridge> bridges = new ArrayList<>();

    private final Map<Endpoint, Long> noncesByCandidate = new BoundedMap<>(4 * SIZE);

    /** A bridge that issues tokens but forwards nothing must not return at once, unless there is no other. */
    private final Map<Endpoint, Long> retryMillisBySilentBridge = new BoundedMap<>(4 * SIZE);

    private long nextHelloMillis = Long.MIN_VALUE;

    BridgePool(Environment environment, DualStackDirectory directory, boolean addressPrefixRules) {
        this.environment = environment;
        this.directory = directory;
        this.addressPrefixRules = addressPrefixRules;
        helloBackoff = new Backoff(environment.random(), MIN_HELLO_INTERVAL_MILLIS, MAX_HELLO_INTERVAL_MILLIS);
    }

    int size() {
        return bridges.size();
    }

    void clear() {
        bridges.clear();
        helloBackoff.reset();
    }

    boolean contains(Bridge bridge) {
        return bridges.contains(bridge);
    }

    /** Returns a random bridge, other than {@code avoidedBridge} if there is another, or null. */
    @Nullable
    Bridge drawBridge(@Nullable Bridge avoidedBridge) {
        List<Bridge> selection = RandomSelection.selectElements(
                environment.random(), bridges, 1, bridge -> bridges.size() == 1 || !bridge.equals(avoidedBridge));
        return selection.isEmpty() ? null : selection.get(0);
    }

    /** Removes the bridges that are silent or too old, and greets candidates for the free slots. */
    void replenishBridges() {
        long nowMillis = getNowMillis();
        for (Bridge bridge : List.copyOf(bridges)) {
            boolean silent = bridge.silence.exceeds(MAX_UNANSWERED_COUNT, SILENCE_TIMEOUT_MILLIS, nowMillis);
            if (silent) {
                retryMillisBySilentBridge.put(bridge.endpoint, nowMillis + SILENT_BRIDGE_RETRY_MILLIS);
            }
            if (silent || nowMillis - bridge.issuedAtMillis >= ROTATION_MILLIS * 3 / 2) {
                bridges.remove(bridge);
                helloBackoff.reset();
                nextHelloMillis = nowMillis;
            }
        }
        List<Endpoint> keptEndpoints = bridges.stream()
                .filter(bridge -> !isRotationDue(bridge))
                .map(bridge -> bridge.endpoint)
                .toList();
        if (keptEndpoints.size() == SIZE || nowMillis < nextHelloMillis) {
            return;
        }
        nextHelloMillis = nowMillis + helloBackoff.generateDelayMillis();
        List<Endpoint> candidates = new ArrayList<>(RandomSelection.selectElements(
                environment.random(),
                directory.getBridgeEndpoints(),
                SIZE - keptEndpoints.size(),
                endpoint -> keptEndpoints.stream().noneMatch(kept -> conflicts(kept, endpoint))
                        && (bridges.isEmpty()
                                || nowMillis >= retryMillisBySilentBridge.getOrDefault(endpoint, nowMillis))));
        if (keptEndpoints.isEmpty() && (bridges.isEmpty() || candidates.isEmpty())) {
            candidates.addAll(RandomSelection.selectElements(
                    environment.random(), directory.getSeedEndpoints(), SIZE, seed -> !candidates.contains(seed)));
        }
        for (Endpoint candidate : candidates) {
            long nonce = noncesByCandidate.computeIfAbsent(
                    candidate, unused -> environment.random().nextLong());
            environment.transport().send(candidate, new BridgeHandshake(nonce, 0).encode(DatagramType.BRIDGE_HELLO));
        }
    }

    /** Returns whether {@code reply} answers a greeting. */
    boolean handleToken(Endpoint source, BridgeHandshake reply) {
        if (!noncesByCandidate.remove(source, reply.nonce())) {
            return false;
        }
        Bridge rival = bridges.stream()
                .filter(bridge -> conflicts(bridge.endpoint, source))
                .findFirst()
                .orElse(bridges.size() == SIZE ? bridges.get(0) : null);
        if (rival == null || isRotationDue(rival)) {
            // A bridge that is selected again keeps its routes.
            Bridge bridge = rival != null && rival.endpoint.equals(source) ? rival : new Bridge(source);
            bridge.token = reply.token();
            bridge.issuedAtMillis = getNowMillis();
            bridges.remove(rival);
            bridges.add(bridge);
        }
        return true;
    }

    private boolean conflicts(Endpoint first, Endpoint second) {
        return addressPrefixRules ? first.getAddressPrefix() == second.getAddressPrefix() : first.equals(second);
    }

    private boolean isRotationDue(Bridge bridge) {
        return getNowMillis() - bridge.issuedAtMillis >= ROTATION_MILLIS;
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}
