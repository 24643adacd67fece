package net.redwater.netdb.testbed.history;

import net.redwater.netdb.core.wire.Endpoint;

/** Attributes one router's datagrams to traffic counters. */
final class TrafficMonitor {
    private static final int IPV4_UDP_HEADER_BYTES = 28;
    private static final int IPV6_UDP_HEADER_BYTES = 48;

    private final TrafficLog log;

    TrafficMonitor(TrafficLog log) {
        this.log = log;
    }

    void handleSent(Endpoint destination, byte[] datagram) {
        int wireBytes = getWireBytes(destination, datagram);
        log.updateTime();
        log.add(TrafficCounter.DATAGRAMS, 1);
        log.add(TrafficCounter.TOTAL_BYTES, wireBytes);
        if (Datagrams.isTunnelTraffic(datagram)) {
            log.add(TrafficCounter.TUNNEL_BYTES, wireBytes);
        }
    }

    private static int getWireBytes(Endpoint peer, byte[] datagram) {
        return datagram.length + (peer.isIpv4() ? IPV4_UDP_HEADER_BYTES : IPV6_UDP_HEADER_BYTES);
    }
}
