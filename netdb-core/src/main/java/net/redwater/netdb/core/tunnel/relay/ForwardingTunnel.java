package net.redwater.netdb.core.tunnel.relay;

import java.util.Arrays;
import net.redwater.netdb.core.tunnel.link.Cell;
import net.redwater.netdb.core.tunnel.link.CellSizes;
import net.redwater.netdb.core.tunnel.link.InboundHandshake;
import net.redwater.netdb.core.tunnel.link.Link;
import net.redwater.netdb.core.tunnel.link.OutboundHandshake;
import net.redwater.netdb.core.tunnel.onion.BuildResponder;

/** A tunnel on its first or middle relay, which applies one onion layer to each cell and forwards it at once. */
final class ForwardingTunnel extends EstablishedTunnel {
    /** The cells of a request or a response that carries the largest record. */
    private static final int CELLS_PER_MESSAGE = 5;

    private static final int MAX_OWED_CELL_COUNT = 32;

    private final Link outboundLink;

    /** How many backward cells the forward cells so far may still cause. */
    private int owedCellCount;

    /** How many further cells share the latest admission decision. */
    private int followingCellCount;

    private boolean requestAdmitted;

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
    public void handleCell(Link link, Cell cell) {
        byte[] body = cell.body();
        boolean forward = link == inboundLink;
        if (forward) {
            resetIdleTimeout();
        }
        // Dropping a request or its response would look like a loss to the origin, which would send more.
        boolean expected = forward ? body.length > CellSizes.MIN_BODY_BYTES : owedCellCount > 0;
        if (expected ? flow.isOverdrawn() : flow.isExhausted()) {
            return;
        }
        // Only the last relay can address the origin. It answers a cell that was truncated here with a refusal.
        boolean refused = forward && body.length > CellSizes.MIN_BODY_BYTES && !admitCell(cell);
        owedCellCount = Math.max(
                0, Math.min(MAX_OWED_CELL_COUNT, owedCellCount + (!forward ? -1 : refused ? 1 : CELLS_PER_MESSAGE)));
        byte[] nextBody = refused ? Arrays.copyOf(body, CellSizes.MIN_BODY_BYTES) : body;
        cipher.applyLayer(forward, cell.sequence(), nextBody);
        sendCell(forward ? outboundLink : inboundLink, cell.withBody(nextBody));
    }

    @Override
    public void handleStall() {
        inboundLink.sendStallNotice();
    }

    @Override
    public void close() {
        super.close();
        outboundLink.close();
    }

    /** The first cell decides for its whole request, whose own burst would otherwise get its later cells refused (O2). */
    private boolean admitCell(Cell cell) {
        if (followingCellCount == 0) {
            requestAdmitted = service.admitCell(flow, cell.body().length);
            followingCellCount = CELLS_PER_MESSAGE;
        }
        followingCellCount = cell.role() == Cell.Role.FRAGMENT ? followingCellCount - 1 : 0;
        return requestAdmitted;
    }
}
