package net.redwater.netdb.core.tunnel;

import java.util.function.BooleanSupplier;
import net.redwater.netdb.core.exchange.Exchange;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.overload.SerialLimit;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.link.BuildRequest;
import net.redwater.netdb.core.tunnel.link.LinkTable;
import net.redwater.netdb.core.tunnel.relay.RelayService;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** One router's entry to onion tunnels: it creates the pools of local identities, and relays for other routers. */
public final class TunnelManager {
    /** The default. One tunnel cannot ask its own first hop (R11), so there must be another. */
    public static final int MIN_FIRST_HOP_COUNT = 2;

    /** With default bandwidths, more would carry more lookups than the event loop can make. */
    public static final int MAX_FIRST_HOP_COUNT = 16;

    private final OriginContext context;
    private final FloodfillSurvey survey;
    private final RelayService relayService;

    public TunnelManager(
            Environment environment,
            NetworkParameters parameters,
            RouterIdentity identity,
            RelaySource relaySource,
            Exchange exchange,
            MembershipView membership,
            int firstHopCount) {
        LoadControl loadControl = exchange.getLoadControl();
        LinkTable links = new LinkTable(environment, loadControl);
        RelaySelector selector = new RelaySelector(environment.random(), parameters, relaySource, membership);
        FirstHopSet firstHops = new FirstHopSet(environment, selector, membership, firstHopCount);
        survey = new FloodfillSurvey(environment, identity.key(), membership, exchange.getDirectChannel(), loadControl);
        context = new OriginContext(
                environment,
                parameters,
                exchange,
                links,
                selector,
                firstHops,
                new FloodfillFallback(environment.clock(), loadControl, selector, firstHops, survey),
                new SerialLimit(loadControl),
                new TunnelStatistics(environment.metrics()));
        relayService = new RelayService(environment, parameters, identity.encryptionKeyPair(), links, exchange);
    }

    /** Loads the persisted first hops, and starts to ping floodfills. */
    public void start() {
        context.firstHops().load();
        survey.start();
    }

    /** Handles a datagram of a tunnel traffic {@code type}, or throws {@link MalformedMessageException}. */
    public void handleDatagram(Endpoint source, DatagramType type, byte[] datagram) {
        if (!context.links().dispatchDatagram(source, type, datagram) && type == DatagramType.BUILD_REQUEST) {
            relayService.handleBuildRequest(BuildRequest.decode(source, datagram));
        }
    }

    /** While {@code isRelaying} is false, this router refuses new tunnels of others. */
    public void setRelayCondition(BooleanSupplier isRelaying) {
        relayService.setRelayCondition(isRelaying);
    }

    /** Creates the pool of one client identity or service. */
    public TunnelPool createPool(PoolKind kind) {
        return new ManagedPool(context, kind);
    }

    public TunnelStatus getStatus() {
        return new TunnelStatus(
                context.statistics().getOpenTunnelCount(),
                relayService.getTunnelCount(),
                context.firstHops().countWorkingStickyHops());
    }
}
