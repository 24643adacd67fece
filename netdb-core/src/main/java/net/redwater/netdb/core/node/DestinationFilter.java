package net.redwater.netdb.core.node;

import net.redwater.netdb.core.routing.DestinationPolicy;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Metrics;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;

/** The transport through which a router sends everything. It drops datagrams to addresses that the policy forbids. */
final class DestinationFilter implements Transport {
    private final Transport transport;
    private final DestinationPolicy policy;
    private final Counter droppedCounter;

    DestinationFilter(Transport transport, DestinationPolicy policy, Metrics metrics) {
        this.transport = transport;
        this.policy = policy;
        droppedCounter = metrics.getCounter(
                "forbidden_destination_datagrams",
                "Datagrams not sent because the network does not permit their address.");
    }

    @Override
    public void send(Endpoint destination, byte[] datagram) {
        if (isPermitted(destination)
                || (policy.isPermittedIpv6Peer(destination)
                        && DatagramType.of(datagram).isTunnelTraffic())) {
            transport.send(destination, datagram);
        } else {
            droppedCounter.increment();
        }
    }

    @Override
    public boolean isPermitted(Endpoint destination) {
        return policy.isPermitted(destination);
    }
}
