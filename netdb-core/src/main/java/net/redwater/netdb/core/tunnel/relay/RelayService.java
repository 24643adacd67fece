package net.redwater.netdb.core.tunnel.relay;

import java.util.function.BooleanSupplier;
import net.redwater.netdb.core.crypto.AgreementKeyPair;
import net.redwater.netdb.core.exchange.Exchange;
import net.redwater.netdb.core.exchange.SealedRequest;
import net.redwater.netdb.core.overload.Flow;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.overload.TrafficClass;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.DeadlineTimer;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.tunnel.link.BuildRequest;
import net.redwater.netdb.core.tunnel.link.CellSizes;
import net.redwater.netdb.core.tunnel.link.InboundHandshake;
import net.redwater.netdb.core.tunnel.link.LinkTable;
import net.redwater.netdb.core.tunnel.onion.BuildResponder;
import net.redwater.netdb.core.tunnel.onion.HopInstruction;
import net.redwater.netdb.core.tunnel.onion.Reassembler;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** Admits build requests, and holds the tunnels that this router relays until they are closed or expire. */
public final class RelayService {
    /** About 2 KB each. */
    private static final int MAX_TUNNELS = 8192;

    private static final long SWEEP_INTERVAL_MILLIS = 30_000;

    /** A build may be for a publish that is due. Stating that would tell each relay whose tunnel it is. */
    private static final Priority BUILD_PRIORITY = Priority.UPKEEP;

    /** Tunnels compete by the bytes that they have used. With a rank by size too, a surge of lookups would starve the stores. */
    private static final double CELL_RANK = 0;

    /** A full relay serves its tunnels before it takes new ones. */
    private static final double BUILD_RANK = 0.25;

    private final Environment environment;
    private final NetworkParameters parameters;
    private final AgreementKeyPair staticKeys;
    private final LinkTable links;
    private final Exchange exchange;
    private final TunnelTable tunnels;
    private final BuildReplayFilter replayFilter = new BuildReplayFilter();
    private final Reassembler reassembler = new Reassembler(SealedRequest.MAX_REQUEST_BYTES);
    private final DeadlineTimer sweepTimer;
    private final Counter acceptedCounter;
    private final Counter refusedCounter;
    private final Counter refusedCellCounter;
    private BooleanSupplier isRelaying = () -> true;
    private long flowCount;
    private long terminatingTunnelCount;

    public RelayService(
            Environment environment,
            NetworkParameters parameters,
            AgreementKeyPair staticKeys,
            LinkTable links,
            Exchange exchange) {
        this.environment = environment;
        this.parameters = parameters;
        this.staticKeys = staticKeys;
        this.links = links;
        this.exchange = exchange;
        sweepTimer = new DeadlineTimer(environment, this::closeExpiredTunnels);
        tunnels = new TunnelTable(MAX_TUNNELS, parameters.addressPrefixRules());
        acceptedCounter = environment.metrics().getCounter("relay_builds_accepted", "Tunnels accepted for relaying.");
        refusedCounter = environment
                .metrics()
                .getCounter("relay_builds_refused", "Build requests dropped as replayed, mistimed or over capacity.");
        refusedCellCounter =
                environment.metrics().getCounter("relay_cells_refused", "Cells refused for lack of bandwidth or time.");
    }

    /** Handles a request for a link that does not exist yet, or throws {@link MalformedMessageException}. */
    public void handleBuildRequest(BuildRequest request) {
        if (!exchange.getLoadControl()
                .submitHandshake(request.linkId().peer(), BUILD_PRIORITY, () -> admitBuild(request))) {
            refusedCounter.increment();
        }
    }

    private void admitBuild(BuildRequest request) {
        BuildResponder responder = new BuildResponder(environment, parameters, staticKeys, request.records());
        HopInstruction instruction = responder.getInstruction();
        long currentPeriod =
                HopInstruction.computePeriod(parameters, environment.clock().getWallTimeMillis());
        Endpoint nextHop = instruction.nextHop();
        // With the next hop as the spoofed source, both links' datagrams would add up at one address (R13).
        if (request.linkId().peer().equals(nextHop)
                || (nextHop != null && !environment.transport().isPermitted(nextHop))
                || !replayFilter.acceptInstruction(instruction, currentPeriod)) {
            refusedCounter.increment();
            return;
        }
        InboundHandshake inbound = new InboundHandshake(links, request, instruction.inboundSecret());
        if (!isRelaying.getAsBoolean()
                || !tunnels.canAdmit(inbound.getPeer())
                || !createFlow(inbound.getPeer()).admitRequest(BUILD_RANK)
                || !exchange.getLoadControl().admitRelayWork(BUILD_PRIORITY)) {
            refusedCounter.increment();
            inbound.refuseRequest();
            return;
        }
        acceptedCounter.increment();
        if (nextHop == null) {
            addTunnel(new TerminatingTunnel(this, inbound, responder, ++terminatingTunnelCount));
        } else {
            addTunnel(new ExtendingTunnel(this, links, inbound, responder, nextHop));
        }
    }

    public void setRelayCondition(BooleanSupplier isRelaying) {
        this.isRelaying = isRelaying;
    }

    public int getTunnelCount() {
        return tunnels.size();
    }

    void addTunnel(RelayedTunnel tunnel) {
        tunnels.addTunnel(tunnel, getNowMillis());
        scheduleSweep();
    }

    void removeTunnel(RelayedTunnel tunnel) {
        tunnels.removeTunnel(tunnel);
    }

    /** Creates the account of one tunnel. Its source is the previous hop, so many tunnels of one origin gain little. */
    Flow createFlow(Endpoint previousHop) {
        return exchange.getLoadControl().createFlow(TrafficClass.RELAY, ++flowCount, previousHop);
    }

    /** Returns whether a first or middle relay has time and bandwidth for the request that begins with a cell of this size. */
    boolean admitCell(Flow flow, int bodyBytes) {
        return admitWork(exchange.getLoadControl().admitForwarding(), flow, bodyBytes);
    }

    /** Returns whether a last relay has time and bandwidth for the fan-out of {@code request}. */
    boolean admitRequest(Flow flow, byte[] request) {
        boolean hasTime =
                exchange.canRelay() && exchange.getLoadControl().admitRelayWork(SealedRequest.readPriority(request));
        return admitWork(hasTime, flow, request.length);
    }

    private boolean admitWork(boolean hasTime, Flow flow, int bodyBytes) {
        boolean admitted = hasTime && flow.admitRequest(CELL_RANK);
        if (!admitted) {
            refusedCellCounter.increment();
        } else if (bodyBytes <= CellSizes.MAX_LOOKUP_BODY_BYTES) {
            flow.reserveResponse();
        }
        return admitted;
    }

    Scheduler getScheduler() {
        return environment.scheduler();
    }

    Exchange getExchange() {
        return exchange;
    }

    /** Returns the reassembler that all tunnels share, so that its bound holds for the router. */
    Reassembler getReassembler() {
        return reassembler;
    }

    long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }

    private void closeExpiredTunnels() {
        long nowMillis = getNowMillis();
        for (RelayedTunnel tunnel : tunnels.getTunnels()) {
            if (tunnel.getExpiryMillis() <= nowMillis) {
                tunnel.close();
            }
        }
        scheduleSweep();
    }

    private void scheduleSweep() {
        if (tunnels.size() > 0 && !sweepTimer.isSet()) {
            sweepTimer.setDeadline(getNowMillis() + SWEEP_INTERVAL_MILLIS);
        }
    }
}
