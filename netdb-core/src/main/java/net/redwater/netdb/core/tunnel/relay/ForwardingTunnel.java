package net.redwater.netdb.core.tunnel.relay;

import net.redwater.netdb.core.tunnel.link.InboundHandshake;
import net.redwater.netdb.core.tunnel.link.Link;
import net.redwater.netdb.core.tunnel.link.OutboundHandshake;
import net.redwater.netdb.core.tunnel.onion.BuildResponder;

/** A tunnel on its first or middle relay, which applies one onion layer to each cell and forwards it at once. */
final class ForwardingTunnel extends EstablishedTunnel {
    private final Link outboundLink;

    ForwardingTunnel(
            RelayService service,
            InboundHandshake inbound,
            BuildResponder responder,
            OutboundHandshake outbound,
            byte[] nextReplyRecords) {
        super(service, inbound, responder, nextReplyRecords);
        outboundLink = outbound.establishLink(nextReplyRecords, this);
    }

    @Override
    public void handleCell(Link link, int sequence, byte[] body) {
        boolean forward = link == inboundLink;
        if (forward) {
            resetIdleTimeout();
        }
        cipher.applyLayer(forward, sequence, body);
        (forward ? outboundLink : inboundLink).sendCell(sequence, body);
    }

    @Override
    public void close() {
        super.close();
        outboundLink.close(true);
    }
}
