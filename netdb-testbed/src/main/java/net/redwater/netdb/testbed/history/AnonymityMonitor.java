package net.redwater.netdb.testbed.history;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.tunnel.Tunnel;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;

/**
 * Checks R11 and R12 on one router, from its own requests and the datagrams on its own links.
 *
 * <p>Structural checks cover every request and query. Scans of whole datagrams cover only the few that follow a sampled
 * request or cell: a leak in an encoding shows in every sample, and scanning everything would distort CPU per lookup.
 */
final class AnonymityMonitor {
    private static final int RELAY_COUNT = 3;
    private static final int SAMPLE_INTERVAL = 64;
    private static final int SCANS_PER_SAMPLE = 3;

    /** Shorter tunnel datagrams are acknowledgments, which are not forwarded. */
    private static final int MIN_CELL_BYTES = 96;

    private final LongSupplier clockMicros;
    private final Map<Leak.Kind, Leak> leaks = new EnumMap<>(Leak.Kind.class);
    private final PatternCache anonymousEphemeralKeys = new PatternCache();
    private final PatternCache routingKeys = new PatternCache();
    private final PatternCache cellBytes = new PatternCache();
    private final Map<Tunnel, Integer> poolIdsByTunnel = new WeakHashMap<>(2);
    private int poolCount;
    private long tunnelRequestCount;
    private long payloadCount;
    private long cellCount;
    private int pendingScanCount;
    private boolean sendingThroughTunnel;

    AnonymityMonitor(LongSupplier clockMicros) {
        this.clockMicros = clockMicros;
    }

    CryptoSuite observeCrypto(CryptoSuite crypto) {
        return new KeyObservingCryptoSuite(crypto, keyPair -> {
            if (sendingThroughTunnel) {
                anonymousEphemeralKeys.addPattern(keyPair.getPublicKey(), 0);
            }
        });
    }

    TunnelPool observePool(TunnelPool pool) {
        int poolId = poolCount++;
        return new DecoratedTunnelPool(pool, tunnel -> (request, callback) -> {
            checkRequest(poolId, tunnel, request);
            sendingThroughTunnel = true;
            try {
                return tunnel.send(request, callback);
            } finally {
                sendingThroughTunnel = false;
            }
        });
    }

    private void checkRequest(int poolId, Tunnel tunnel, Request request) {
        tunnelRequestCount++;
        List<RecordKey> relays = tunnel.getRelayKeys();
        Integer ownerPoolId = poolIdsByTunnel.putIfAbsent(tunnel, poolId);
        if (ownerPoolId == null && new HashSet<>(relays).size() < RELAY_COUNT) {
            addLeak(Leak.Kind.TOO_FEW_RELAYS, "relays " + relays);
        }
        if (ownerPoolId != null && ownerPoolId != poolId) {
            addLeak(Leak.Kind.SHARED_TUNNEL, "pools " + ownerPoolId + " and " + poolId + ", relays " + relays);
        }
        for (Request.Target target : request.targets()) {
            if (relays.indexOf(target.floodfill().routerKey()) == 0) {
                addLeak(Leak.Kind.FIRST_HOP_TARGETED, RequestType.of(target.payload()) + " to " + target.floodfill());
            }
        }
        handlePayload(request.targets().get(0).payload());
    }

    /** Samples the routing key of a request that this router sends or serves. It follows the type byte. */
    void handlePayload(byte[] payload) {
        boolean hasRoutingKey = payload.length > RoutingKey.BYTES
                && (payload[0] == RequestType.LOOKUP.getCode()
                        || payload[0] == RequestType.STORE.getCode()
                        || payload[0] == RequestType.PROXY.getCode());
        if (hasRoutingKey && payloadCount++ % SAMPLE_INTERVAL == 0) {
            routingKeys.addPattern(payload, 1);
            pendingScanCount = SCANS_PER_SAMPLE;
        }
    }

    void handleReceived(byte[] datagram) {
        if (Datagrams.isTunnelTraffic(datagram)
                && datagram.length >= MIN_CELL_BYTES
                && cellCount++ % SAMPLE_INTERVAL == 0) {
            for (int quarter = 1; quarter <= 4; quarter++) {
                cellBytes.addPattern(datagram, quarter * datagram.length / 4 - Long.BYTES);
            }
            pendingScanCount = SCANS_PER_SAMPLE;
        }
    }

    void handleSent(Endpoint destination, byte[] datagram) {
        DatagramType type = DatagramType.find(datagram);
        if (type == DatagramType.QUERY && anonymousEphemeralKeys.isFoundIn(datagram)) {
            addLeak(Leak.Kind.DIRECT_QUERY, type + " to " + destination);
        }
        if (pendingScanCount > 0) {
            pendingScanCount--;
            if (routingKeys.isFoundIn(datagram)) {
                addLeak(Leak.Kind.CLEARTEXT_KEY, type + " to " + destination);
            }
            if (cellBytes.isFoundIn(datagram)) {
                addLeak(Leak.Kind.REPEATED_CELL_BYTES, type + " of " + datagram.length + " bytes to " + destination);
            }
        }
    }

    /** Returns a callback for the result of an operation that begins now and has to use a tunnel. */
    Consumer<OperationResult> expectTunnelRequest(KeyId key) {
        long initialRequestCount = tunnelRequestCount;
        return result -> {
            if (tunnelRequestCount == initialRequestCount && !Outcome.of(result).isFailure()) {
                addLeak(Leak.Kind.NO_TUNNEL_USED, result.getStatus() + " for " + key);
            }
        };
    }

    List<Leak> getLeaks() {
        return List.copyOf(leaks.values());
    }

    private void addLeak(Leak.Kind kind, String detail) {
        addLeak(new Leak(kind, 1, clockMicros.getAsLong(), detail));
    }

    void addLeak(Leak leak) {
        leaks.merge(
                leak.kind(),
                leak,
                (first, next) ->
                        new Leak(first.kind(), first.count() + next.count(), first.firstTimeMicros(), first.detail()));
    }
}
