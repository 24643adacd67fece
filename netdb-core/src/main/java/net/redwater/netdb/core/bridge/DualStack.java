package net.redwater.netdb.core.bridge;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.redwater.netdb.core.membership.FloodfillState;
import net.redwater.netdb.core.membership.Membership;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.DestinationPolicy;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** One router's use of IPv6 in an IPv4 network: as a client of bridges and first hops, or as one of them. */
public final class DualStack {
    private final DestinationPolicy policy;
    private final DualStackDirectory directory;
    private final BridgeClient client;
    private final @Nullable BridgeServer server;

    /**
     * {@code ipv6Endpoint} is null unless this router serves IPv6 routers. {@code listener} is scheduled whenever {@link #isBridged} changes.
     * The router must send through {@link #getTransport}, which decorates that of {@code loadControl}.
     */
    public DualStack(
            Environment environment,
            NetworkDefinition network,
            @Nullable Endpoint ipv6Endpoint,
            LoadControl loadControl,
            Supplier<Membership> membership,
            Runnable listener) {
        policy = DestinationPolicy.of(network);
        directory = new DualStackDirectory(environment.storage(), policy, membership);
        directory.load();
        // A floodfill must notice that it is unreachable, and leave the table.
        client = new BridgeClient(
                environment.withTransport(loadControl.getTransport()),
                directory,
                network.parameters().addressPrefixRules(),
                () -> policy.ipv4() && membership.get().getState() == FloodfillState.NONE,
                listener);
        server = ipv6Endpoint == null
                ? null
                : new BridgeServer(
                        environment,
                        loadControl,
                        () -> membership.get().getState() == FloodfillState.ESTABLISHED,
                        target -> policy.isPermitted(target) && membership.get().hasFloodfillAt(target));
    }

    public Transport getTransport() {
        return client;
    }

    public DualStackDirectory getDirectory() {
        return directory;
    }

    /** Returns whether this router uses IPv6, because IPv4 does not work. */
    public boolean isBridged() {
        return client.isBridged();
    }

    public int getBridgeCount() {
        return client.getBridgeCount();
    }

    /** Returns whether this router can send cells to {@code relay}. */
    public boolean isReachable(Contact relay) {
        return !isBridged() || directory.findEndpoint(relay) != null;
    }

    /** Returns the relays of {@code sample} that can be first hops. Without IPv4 there may be none, so floodfills follow them. */
    public List<Contact> selectFirstHopCandidates(List<Contact> sample) {
        return isBridged()
                ? Stream.concat(sample.stream().filter(this::isReachable), directory.getFloodfills().stream())
                        .distinct()
                        .toList()
                : sample;
    }

    /** Returns the endpoint for a new link to {@code firstHop}. */
    public Endpoint selectLinkEndpoint(Contact firstHop) {
        Endpoint ipv6Endpoint = directory.retainFirstHop(firstHop);
        return isBridged() && ipv6Endpoint != null ? ipv6Endpoint : firstHop.endpoint();
    }

    /**
     * Returns the router that has sent {@code datagram}, which a bridge may have forwarded, or null if the datagram needs no further
     * handling. Throws {@link MalformedMessageException}.
     */
    public @Nullable Endpoint resolveSender(Endpoint source, DatagramType type, byte[] datagram) {
        if (source.isIpv4() == policy.ipv4()) {
            if (type.isReply()) {
                client.recordIpv4Reply();
            }
            return type.isBridgeTraffic() || (type.isReply() && server != null && server.forwardReply(source, datagram))
                    ? null
                    : source;
        }
        if (type.isTunnelTraffic()) {
            return type != DatagramType.BUILD_REQUEST || server != null ? source : null;
        }
        if (type.isReply()) {
            return client.resolveReply(source, datagram);
        }
        if (type == DatagramType.BRIDGE_TOKEN) {
            client.handleToken(source, datagram);
        } else if (type.isRequest() && server != null) {
            server.handleRequest(source, type, datagram);
        }
        return null;
    }
}
