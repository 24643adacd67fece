package net.redwater.netdb.core.routing;

import java.util.Comparator;
import java.util.List;
import net.redwater.netdb.core.wire.AddressScope;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * The addresses to which the routers of a network send: those of the founders' IP version whose scope is no narrower than
 * a founder's. So a network with public founders uses only public addresses, and no peer can direct a datagram at a
 * router's loopback interface or private network.
 */
public record DestinationPolicy(boolean ipv4, AddressScope minScope) {
    public static DestinationPolicy of(NetworkDefinition network) {
        List<Endpoint> endpoints = network.founders().stream()
                .map(founder -> founder.contact().endpoint())
                .toList();
        return new DestinationPolicy(
                endpoints.stream().allMatch(Endpoint::isIpv4),
                endpoints.stream()
                        .map(AddressScope::of)
                        .min(Comparator.naturalOrder())
                        .orElse(AddressScope.PUBLIC));
    }

    public boolean isPermitted(Endpoint destination) {
        return destination.isIpv4() == ipv4 && AddressScope.of(destination).compareTo(minScope) >= 0;
    }

    /** Returns whether {@code endpoint} may be a first hop, a bridge or a client of either, which needs an IPv4 network. */
    public boolean isPermittedIpv6Peer(Endpoint endpoint) {
        return ipv4 && !endpoint.isIpv4() && AddressScope.of(endpoint).compareTo(minScope) >= 0;
    }
}
