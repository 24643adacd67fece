package net.redwater.netdb.testbed.history;

import java.util.LinkedHashMap;
import java.util.Map;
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
    private static final int IPV4_UDP_HEADER_BYTES = 28;
    private static final int IPV6_UDP_HEADER_BYTES = 48;
    private static final int MAX_TRACKED_QUERIES = 512;

    private final TrafficLog log;

    /** Recent queries other than lookups. Lookups are the most frequent by far, so they are the default. */
    private final Map<Integer, RequestType> typesByQueryId = new LinkedHashMap<>();

    private int lastQueryId;
    private int lastQueryBytes;

    TrafficMonitor(TrafficLog log) {
        this.log = log;
    }

    void handleSent(Endpoint destination, byte[] datagram) {
        int wireBytes = getWireBytes(destination, datagram);
        DatagramType type = Datagrams.findType(datagram);
        log.updateTime();
        log.add(TrafficCounter.DATAGRAMS, 1);
        log.add(TrafficCounter.TOTAL_BYTES, wireBytes);
        if (Datagrams.isTunnelTraffic(datagram)) {
            log.add(TrafficCounter.TUNNEL_BYTES, wireBytes);
        } else if (type == DatagramType.REPLY
                || type == DatagramType.ATTACHMENT
                || type == DatagramType.UPLOAD_REQUEST) {
            addExchangeBytes(Datagrams.getQueryId(datagram), wireBytes);
        }
    }

    void handleReceived(Endpoint source, byte[] datagram) {
        DatagramType type = Datagrams.findType(datagram);
        if (type == DatagramType.QUERY) {
            lastQueryId = Datagrams.getQueryId(datagram);
            lastQueryBytes = getWireBytes(source, datagram);
        } else if (type == DatagramType.PULL || type == DatagramType.UPLOAD) {
            log.updateTime();
            addExchangeBytes(Datagrams.getQueryId(datagram), getWireBytes(source, datagram));
        }
    }

    /** Receives the type of the most recent QUERY, which the router has now decrypted. */
    void handleRequest(RequestType type) {
        if (type != RequestType.LOOKUP) {
            typesByQueryId.put(lastQueryId, type);
            if (typesByQueryId.size() > MAX_TRACKED_QUERIES) {
                typesByQueryId.remove(typesByQueryId.keySet().iterator().next());
            }
        }
        log.updateTime();
        addExchangeBytes(lastQueryId, lastQueryBytes);
    }

    private void addExchangeBytes(int queryId, int wireBytes) {
        switch (typesByQueryId.getOrDefault(queryId, RequestType.LOOKUP)) {
            case LOOKUP, ATTEST, PROXY -> log.add(TrafficCounter.LOOKUP_BYTES, wireBytes);
            case STORE -> log.add(TrafficCounter.STORE_BYTES, wireBytes);
            case FLOOD -> log.add(TrafficCounter.FLOOD_BYTES, wireBytes);
            case RECONCILE, FETCH -> log.add(TrafficCounter.RECONCILIATION_BYTES, wireBytes);
            default -> {}
        }
    }

    private static int getWireBytes(Endpoint peer, byte[] datagram) {
        return datagram.length + (peer.isIpv4() ? IPV4_UDP_HEADER_BYTES : IPV6_UDP_HEADER_BYTES);
    }
}
