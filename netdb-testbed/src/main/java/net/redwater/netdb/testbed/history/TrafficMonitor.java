package net.redwater.netdb.testbed.history;

import java.util.Map;
import java.util.function.Function;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.MeteredCryptoSuite;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;

/**
 * Attributes one router's datagrams to traffic counters.
 *
 * <p>Totals and tunnel traffic are counted by the sender. The type of a request is encrypted to its target, so the
 * target counts both directions of an exchange, and recognizes the later datagrams by their query ID.
 */
final class TrafficMonitor {
    private static final int MAX_TRACKED_QUERIES = 512;

    private final TrafficLog log;

    /** Recent queries other than lookups. Lookups are the most frequent by far, so they are the default. */
    private final Map<Integer, RequestType> typesByQueryId = new BoundedMap<>(MAX_TRACKED_QUERIES);

    private int lastQueryId;
    private int lastQueryBytes;

    TrafficMonitor(TrafficLog log) {
        this.log = log;
    }

    void handleSent(Endpoint destination, byte[] datagram) {
        int wireBytes = destination.getWireBytes(datagram.length);
        DatagramType type = DatagramType.find(datagram);
        log.updateTime();
        log.addAmount(TrafficCounter.DATAGRAMS, 1);
        log.addAmount(TrafficCounter.TOTAL_BYTES, wireBytes);
        if (type != null) {
            log.incrementCount(WorkCounter.DATAGRAMS.apply(type));
        }
        if (Datagrams.isTunnelTraffic(datagram)) {
            log.addAmount(TrafficCounter.TUNNEL_BYTES, wireBytes);
        } else if (type == DatagramType.REPLY
                || type == DatagramType.ATTACHMENT
                || type == DatagramType.UPLOAD_REQUEST) {
            addExchangeDatagram(
                    type == DatagramType.REPLY ? WorkCounter.REPLIES : WorkCounter.TRANSFERS,
                    Datagrams.getQueryId(datagram),
                    wireBytes);
        }
    }

    void handleReceived(Endpoint source, byte[] datagram) {
        DatagramType type = DatagramType.find(datagram);
        if (type == DatagramType.QUERY) {
            lastQueryId = Datagrams.getQueryId(datagram);
            lastQueryBytes = source.getWireBytes(datagram.length);
        } else if (type == DatagramType.PULL || type == DatagramType.UPLOAD) {
            log.updateTime();
            addExchangeDatagram(
                    WorkCounter.TRANSFERS, Datagrams.getQueryId(datagram), source.getWireBytes(datagram.length));
        }
    }

    /**
     * Receives the type of a QUERY that the router has decrypted, and attributes it to the most recent one. That is exact
     * unless key agreements are queueing.
     */
    void handleRequest(RequestType type) {
        if (type != RequestType.LOOKUP) {
            typesByQueryId.put(lastQueryId, type);
        }
        log.updateTime();
        addExchangeDatagram(WorkCounter.QUERIES.apply(type), type, lastQueryBytes);
    }

    /** Returns {@code crypto} with its public-key operations counted. */
    CryptoSuite observeCrypto(CryptoSuite crypto) {
        return new MeteredCryptoSuite(crypto, operation -> {
            log.updateTime();
            log.incrementCount(WorkCounter.CRYPTO.apply(operation));
        });
    }

    private void addExchangeDatagram(Function<RequestType, WorkCounter> counters, int queryId, int wireBytes) {
        RequestType type = typesByQueryId.getOrDefault(queryId, RequestType.LOOKUP);
        addExchangeDatagram(counters.apply(type), type, wireBytes);
    }

    private void addExchangeDatagram(WorkCounter counter, RequestType type, int wireBytes) {
        log.incrementCount(counter);
        switch (type) {
            case LOOKUP, ATTEST, PROXY -> log.addAmount(TrafficCounter.LOOKUP_BYTES, wireBytes);
            case STORE -> log.addAmount(TrafficCounter.STORE_BYTES, wireBytes);
            case FLOOD -> log.addAmount(TrafficCounter.FLOOD_BYTES, wireBytes);
            case RECONCILE, FETCH, RETIREMENT, WRITE_COUNT, PROOF, MIGRATION ->
                log.addAmount(TrafficCounter.RECONCILIATION_BYTES, wireBytes);
            default -> {}
        }
    }
}
