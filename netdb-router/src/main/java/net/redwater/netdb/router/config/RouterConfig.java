package net.redwater.netdb.router.config;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import net.redwater.netdb.core.client.ClientLimits;
import net.redwater.netdb.core.floodfill.StoreLimits;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.node.ConnectionOptions;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.quota.QuotaSettings;
import net.redwater.netdb.core.routing.DestinationPolicy;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.tunnel.TunnelManager;
import net.redwater.netdb.core.wire.AddressScope;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.runtime.HostAddresses;

/**
 * One router's settings, as in {@code router.toml}.
 *
 * @param udpListen the socket's address; a wildcard of either family stands for all addresses of the network's family
 * @param udpAdvertise the address that other routers send to, if it differs from {@code udpListen}
 * @param reachability {@link Reachability#UNKNOWN} has the router test it
 * @param apiListen the address of the HTTP API, which only the {@code netdb} command starts
 * @param bandwidthKbytesPerSecond the limit on all that the router sends, in units of 1,000 bytes
 * @param maxRecordCount how many records the router holds as a floodfill
 * @param firstHopCount how many relays carry this router's tunnels and see its address; more than 2 cost anonymity
 * @param apiHosts the host names other than {@code localhost} under which the HTTP API may be reached
 * @param udpAdvertiseIpv6 where this router of an IPv4 network serves routers that have only IPv6
 * @param quota the monthly traffic after which the router stops serving others
 */
public record RouterConfig(
        Endpoint udpListen,
        Optional<Endpoint> udpAdvertise,
        Reachability reachability,
        Endpoint apiListen,
        FloodfillMode floodfill,
        int bandwidthKbytesPerSecond,
        int maxRecordCount,
        int firstHopCount,
        List<String> apiHosts,
        Optional<Endpoint> udpAdvertiseIpv6,
        Optional<QuotaSettings> quota) {
    public static final int MIN_BANDWIDTH_KBYTES_PER_SECOND = 16;
    public static final int MIN_RECORD_COUNT = 1;

    private static final long BYTES_PER_KBYTE = 1000;

    public RouterConfig {
        requireAtLeast("bandwidthKbytesPerSecond", bandwidthKbytesPerSecond, MIN_BANDWIDTH_KBYTES_PER_SECOND);
        requireAtLeast("maxRecordCount", maxRecordCount, MIN_RECORD_COUNT);
        if (firstHopCount < TunnelManager.MIN_FIRST_HOP_COUNT || firstHopCount > TunnelManager.MAX_FIRST_HOP_COUNT) {
            throw new IllegalArgumentException("firstHopCount is " + firstHopCount + ", expected "
                    + TunnelManager.MIN_FIRST_HOP_COUNT + " to " + TunnelManager.MAX_FIRST_HOP_COUNT);
        }
        apiHosts = apiHosts.stream().map(RouterConfig::parseHostName).toList();
    }

    /** Returns {@code text} in lower case, or throws {@link IllegalArgumentException} if it is not a host name. */
    public static String parseHostName(String text) {
        if (!text.matches("[A-Za-z0-9._-]+")) {
            throw new IllegalArgumentException("expected a host name without scheme and port, got \"" + text + "\"");
        }
        return text.toLowerCase(Locale.ROOT);
    }

    /** Returns a builder that starts from the defaults. */
    public static Builder builder() {
        return new Builder();
    }

    /**
     * Returns the address to bind in {@code network}, whose IP version is that of its founders.
     *
     * @throws IllegalArgumentException if a configured UDP address has the other IP version, or if no router of {@code network} would send to {@code udpAdvertise}
     */
    public Endpoint resolveUdpListen(NetworkDefinition network) {
        DestinationPolicy policy = DestinationPolicy.of(network);
        boolean ipv4 = policy.ipv4();
        udpAdvertise.ifPresent(endpoint -> {
            requireIpVersion("udp_advertise", endpoint, ipv4);
            if (!policy.isPermitted(endpoint)) {
                throw new IllegalArgumentException(
                        "udp_advertise is " + endpoint + " with scope " + AddressScope.of(endpoint)
                                + ", but the network's routers send only to scope " + policy.minScope() + " or wider");
            }
        });
        udpAdvertiseIpv6
                .filter(endpoint -> !policy.isPermittedIpv6Peer(endpoint))
                .ifPresent(endpoint -> {
                    throw new IllegalArgumentException("udp_advertise_ipv6 is " + endpoint
                            + (ipv4
                                    ? ", expected an IPv6 address of scope " + policy.minScope() + " or wider"
                                    : ", but the network itself uses IPv6; set udp_advertise instead"));
                });
        if (udpListen.isWildcard()) {
            // Routers with different addresses of one host may share a port.
            if (udpAdvertise.filter(HostAddresses::isAssigned).isPresent()) {
                return udpAdvertise.get().withPort(udpListen.port());
            }
            return Endpoint.ofWildcard(ipv4, udpListen.port());
        }
        requireIpVersion("udp_listen", udpListen, ipv4);
        return udpListen;
    }

    /**
     * Returns the core's options for these settings. Deployed routers, scenarios and the simulator all get theirs here, so
     * they have the same defaults.
     *
     * @param localEndpoint the address of the bound socket
     * @param membershipCache shared by all routers of one process
     */
    public NodeOptions createNodeOptions(Endpoint localEndpoint, MembershipCache membershipCache) {
        return new NodeOptions(
                udpAdvertise.orElse(localEndpoint),
                udpAdvertise.isPresent(),
                reachability,
                floodfill,
                bandwidthKbytesPerSecond * BYTES_PER_KBYTE,
                maxRecordCount,
                StoreLimits.DEFAULT_HEAP_BYTES,
                firstHopCount,
                new ConnectionOptions(udpAdvertiseIpv6.orElse(null), quota.orElse(null)),
                membershipCache);
    }

    /** Returns the limits that follow from {@code firstHopCount} and this JVM's heap. */
    public ClientLimits getClientLimits() {
        return ClientLimits.derive(firstHopCount, Runtime.getRuntime().maxMemory());
    }

    private static void requireIpVersion(String name, Endpoint endpoint, boolean ipv4) {
        if (endpoint.isIpv4() != ipv4) {
            throw new IllegalArgumentException(
                    name + " is " + endpoint + ", but the network uses " + (ipv4 ? "IPv4" : "IPv6"));
        }
    }

    private static void requireAtLeast(String name, int value, int min) {
        if (value < min) {
            throw new IllegalArgumentException(name + " is " + value + ", expected at least " + min);
        }
    }

    /** Sets the components of {@link RouterConfig} by name. */
    public static final class Builder {
        private Endpoint udpListen = EndpointText.parse("0.0.0.0:7650");
        private Optional<Endpoint> udpAdvertise = Optional.empty();
        private Reachability reachability = Reachability.UNKNOWN;
        private Endpoint apiListen = EndpointText.parse("127.0.0.1:7651");
        private FloodfillMode floodfill = FloodfillMode.AUTO;
        private int bandwidthKbytesPerSecond = 2048;
        private int maxRecordCount = NodeOptions.DEFAULT_MAX_RECORD_COUNT;
        private int firstHopCount = TunnelManager.MIN_FIRST_HOP_COUNT;
        private List<String> apiHosts = List.of();
        private Optional<Endpoint> udpAdvertiseIpv6 = Optional.empty();
        private Optional<QuotaSettings> quota = Optional.empty();

        private Builder() {}

        public Builder udpListen(Endpoint endpoint) {
            udpListen = endpoint;
            return this;
        }

        public Builder udpAdvertise(Endpoint endpoint) {
            udpAdvertise = Optional.of(endpoint);
            return this;
        }

        public Builder reachability(Reachability reachability) {
            this.reachability = reachability;
            return this;
        }

        public Builder apiListen(Endpoint endpoint) {
            apiListen = endpoint;
            return this;
        }

        public Builder floodfill(FloodfillMode mode) {
            floodfill = mode;
            return this;
        }

        public Builder bandwidthKbytesPerSecond(int limit) {
            bandwidthKbytesPerSecond = limit;
            return this;
        }

        public Builder maxRecordCount(int limit) {
            maxRecordCount = limit;
            return this;
        }

        public Builder firstHopCount(int count) {
            firstHopCount = count;
            return this;
        }

        public Builder apiHosts(List<String> hostNames) {
            apiHosts = hostNames;
            return this;
        }

        public Builder udpAdvertiseIpv6(Endpoint endpoint) {
            udpAdvertiseIpv6 = Optional.of(endpoint);
            return this;
        }

        public Builder quota(QuotaSettings settings) {
            quota = Optional.of(settings);
            return this;
        }

        public RouterConfig build() {
            return new RouterConfig(
                    udpListen,
                    udpAdvertise,
                    reachability,
                    apiListen,
                    floodfill,
                    bandwidthKbytesPerSecond,
                    maxRecordCount,
                    firstHopCount,
                    apiHosts,
                    udpAdvertiseIpv6,
                    quota);
        }
    }
}
