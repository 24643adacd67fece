package net.redwater.netdb.core.tunnel.relay;

import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.tunnel.link.Cell;
import net.redwater.netdb.core.tunnel.link.CellSizes;
import net.redwater.netdb.core.tunnel.link.InboundHandshake;
import net.redwater.netdb.core.tunnel.link.Link;
import net.redwater.netdb.core.tunnel.onion.BuildResponder;
import net.redwater.netdb.core.tunnel.onion.Frame;
import net.redwater.netdb.core.tunnel.onion.FrameType;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** A tunnel on its last relay, which echoes probes and runs the fan-out of each request. */
final class TerminatingTunnel extends EstablishedTunnel {
    private final long tunnelNumber;
    private @Nullable Cancellable receiptTimer;
    private int lastSequence;

    /** That of the latest request. */
    private Cell.Redundancy redundancy = Cell.Redundancy.STANDARD;

    private boolean closed;

    /** {@code tunnelNumber} is unique within this router. */
    TerminatingTunnel(RelayService service, InboundHandshake inbound, BuildResponder responder, long tunnelNumber) {
        super(service, inbound, responder, new byte[0]);
        this.tunnelNumber = tunnelNumber;
    }

    @Override
    public void handleCell(Link link, Cell cell) {
        int sequence = cell.sequence();
        byte[] body = cell.body();
        boolean minimumSize = body.length == CellSizes.MIN_BODY_BYTES;
        Frame frame;
        try {
            frame = cipher.openFrame(sequence, body);
        } catch (MalformedMessageException exception) {
            if (!minimumSize) {
                throw exception;
            }
            // An earlier relay has truncated the cell.
            sendFrame(Frame.createRefusal(sequence));
            return;
        }
        resetIdleTimeout();
        if (frame.type() == FrameType.PROBE) {
            sendFrame(frame);
        } else if (frame.type() == FrameType.UNSUPPORTED) {
            sendFrame(Frame.createUnsupported(frame.messageId()));
        } else if (frame.type() == FrameType.MESSAGE) {
            redundancy = cell.redundancy();
            byte[] request = service.getReassembler().addFragment(tunnelNumber, frame);
            if (request != null && service.admitRequest(flow, request)) {
                executeRequest(frame.messageId(), frame.delayMillis(), request);
            } else if (request != null) {
                sendFrame(Frame.createRefusal(sequence));
            }
        }
    }

    @Override
    public void close() {
        super.close();
        closed = true;
    }

    private void executeRequest(int messageId, int receiptDelayMillis, byte[] request) {
        long startMillis = service.getNowMillis();
        if (receiptTimer == null) {
            receiptTimer = service.getScheduler()
                    .schedule(receiptDelayMillis, () -> sendFrame(Frame.createReceipt(messageId, receiptDelayMillis)));
        }
        service.getExchange()
                .relayRequest(
                        request,
                        flow,
                        response -> Frame.splitMessage(messageId, service.getNowMillis() - startMillis, response)
                                .forEach(this::sendFrame));
    }

    private void sendFrame(Frame frame) {
        // Any frame shows the origin that the tunnel works, so it replaces the receipts of all earlier requests.
        if (receiptTimer != null) {
            receiptTimer.cancel();
            receiptTimer = null;
        }
        boolean isEcho = frame.type() == FrameType.PROBE || frame.type() == FrameType.UNSUPPORTED;
        boolean dropped = isEcho ? flow.isExhausted() : flow.isOverdrawn();
        if (!closed && lastSequence < Link.MAX_SEQUENCE && !dropped) {
            lastSequence++;
            Cell.Redundancy cellRedundancy = frame.type() == FrameType.MESSAGE ? redundancy : Cell.Redundancy.STANDARD;
            sendCell(
                    inboundLink,
                    new Cell(lastSequence, frame.getRole(), cellRedundancy, cipher.sealFrame(lastSequence, frame)));
        }
    }
}
