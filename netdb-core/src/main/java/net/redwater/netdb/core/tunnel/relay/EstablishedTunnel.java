package net.redwater.netdb.core.tunnel.relay;

import net.redwater.netdb.core.overload.Flow;
import net.redwater.netdb.core.tunnel.link.Cell;
import net.redwater.netdb.core.tunnel.link.CellSizes;
import net.redwater.netdb.core.tunnel.link.InboundHandshake;
import net.redwater.netdb.core.tunnel.link.Link;
import net.redwater.netdb.core.tunnel.onion.BuildResponder;
import net.redwater.netdb.core.tunnel.onion.RelayCipher;
import net.redwater.netdb.core.tunnel.onion.TunnelLimits;
import net.redwater.netdb.core.wire.Endpoint;

/** A relayed tunnel whose build reply has been sent: its link toward the origin, its cipher and its lifetime. */
abstract class EstablishedTunnel implements RelayedTunnel, Link.Listener {
    final RelayService service;
    final Link inboundLink;
    final RelayCipher cipher;
    final Flow flow;

    private final Endpoint previousHop;
    private final long startMillis;
    private long lastForwardCellMillis;

    /** Sends the build reply. */
    EstablishedTunnel(
            RelayService service, InboundHandshake inbound, BuildResponder responder, byte[] nextReplyRecords) {
        this.service = service;
        inboundLink = inbound.establishLink(responder.createReply(nextReplyRecords), this);
        cipher = responder.createCipher();
        previousHop = inbound.getPeer();
        flow = service.createFlow(previousHop);
        startMillis = service.getNowMillis();
        lastForwardCellMillis = startMillis;
    }

    @Override
    public final Endpoint getPreviousHop() {
        return previousHop;
    }

    @Override
    public final boolean isPreviousHopValidated() {
        return inboundLink.isPeerValidated();
    }

    @Override
    public final long getExpiryMillis() {
        if (!isPreviousHopValidated()) {
            return startMillis + TunnelLimits.VALIDATION_TIMEOUT_MILLIS;
        }
        return Math.min(
                startMillis + TunnelLimits.MAX_LIFETIME_MILLIS,
                lastForwardCellMillis + TunnelLimits.IDLE_TIMEOUT_MILLIS);
    }

    @Override
    public final void handleClose() {
        close();
    }

    @Override
    public void close() {
        inboundLink.close();
        service.removeTunnel(this);
    }

    final void resetIdleTimeout() {
        lastForwardCellMillis = service.getNowMillis();
    }

    /** Sends a cell at this tunnel's expense. */
    final void sendCell(Link link, Cell cell) {
        int datagramBytes = CellSizes.getDatagramBytes(cell.body().length);
        flow.chargeDatagram(datagramBytes);
        if (link.sendCell(cell)) {
            flow.chargeDatagram(datagramBytes);
        }
        if (link == inboundLink && cell.body().length > CellSizes.MIN_BODY_BYTES) {
            flow.releaseResponse(datagramBytes);
        }
    }
}
