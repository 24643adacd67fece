package net.redwater.netdb.core.tunnel.link;

import net.redwater.netdb.core.runtime.DeadlineTimer;
import net.redwater.netdb.core.wire.DatagramType;
import org.jspecify.annotations.Nullable;

/**
 * One end of an established link. Delivers each authentic cell at most once, in order of arrival, so that a lost cell
 * delays no other. A loss is repaired within the round trip of this link instead of the whole tunnel's.
 */
public final class Link {
    /** Cells are numbered from 1 to this value in each direction. */
    public static final int MAX_SEQUENCE = (1 << 24) - 1;

    /** The round-trip time assumed before the first sample. */
    static final int INITIAL_ROUND_TRIP_MILLIS = 450;

    /** How long an acknowledgment waits for further cells, or for a cell to carry it. */
    static final int ACKNOWLEDGMENT_DELAY_MILLIS = 3;

    /** The essential work that a response completes on one link: two cells, each sent and received. */
    private static final int RESPONSE_DATAGRAM_COUNT = 4;

    private final LinkTable table;
    private final LinkId id;
    private final LinkCodec codec;
    private final Listener listener;
    private final RetransmissionQueue sendQueue;
    private final ReceiveWindow window = new ReceiveWindow();
    private final LossEstimator loss = new LossEstimator();
    private final DeadlineTimer acknowledgmentTimer;

    /** Null at the end that sends backward. */
    private @Nullable ResponseTimer responseTimer;

    /** The highest forward cell for which a stall notice was sent or accepted, so that a replay changes nothing (R13). */
    private int stallSequence;

    private boolean peerValidated;

    /** The one redundant datagram that a link may spend on a cell before any sign of its loss. */
    private enum Protection {
        NONE,
        /** A loss costs the link's round trip. */
        ACKNOWLEDGMENT,
        /** A loss costs almost no time, but the cell's bytes double. */
        DUPLICATE
    }

    /** Receives the events of a link. */
    public interface Listener {
        /** The listener owns the body of {@code cell} and may modify it. */
        void handleCell(Link link, Cell cell);

        /** This link, or one further from the origin, has got no acknowledgment for a forward cell. */
        default void handleStall() {}

        /** The end nearer to the origin has closed the link. */
        default void handleClose() {}
    }

    Link(LinkTable table, LinkId id, LinkCodec codec, RoundTripEstimator roundTrip, Listener listener) {
        this.table = table;
        this.id = id;
        this.codec = codec;
        this.listener = listener;
        sendQueue = new RetransmissionQueue(table, id.peer(), roundTrip, this::recordLoss, this::reportStall);
        acknowledgmentTimer = new DeadlineTimer(table.environment, this::sendAcknowledgment);
        table.setReceiver(id, this::handleDatagram);
    }

    /** Returns whether the peer has proved that it receives datagrams at its address. */
    public boolean isPeerValidated() {
        return peerValidated;
    }

    /** Sends {@code cell}, or drops it if the peer is not validated (R13). Returns whether a duplicate will follow. */
    public boolean sendCell(Cell cell) {
        if (!peerValidated) {
            return false;
        }
        Protection protection = acquireProtection(cell);
        if (protection != Protection.NONE && responseTimer != null && cell.role() == Cell.Role.LAST) {
            responseTimer.recordRequest();
        }
        boolean monitored = protection == Protection.ACKNOWLEDGMENT;
        byte[] datagram = encodePacket(DatagramType.CELL, monitored, cell);
        sendQueue.sendCell(cell.sequence(), monitored, datagram);
        if (protection == Protection.DUPLICATE) {
            table.scheduleDuplicate(id.peer(), datagram);
        }
        return protection == Protection.DUPLICATE;
    }

    /** Sends a {@code LINK_ACK}, which also refreshes a NAT mapping. */
    public void sendAcknowledgment() {
        sendControl(DatagramType.LINK_ACK, false);
    }

    /** Causes {@link Listener#handleStall} at the end nearer to the origin. */
    public void sendStallNotice() {
        if (window.getHighestSequence() > stallSequence && table.hasSlack() && table.acquireOptionalDatagram()) {
            stallSequence = window.getHighestSequence();
            sendControl(DatagramType.LINK_ACK, true);
        }
    }

    /** Releases the link. The forward notification is sent once; if it is lost, the peer's idle timeout applies. */
    public void close() {
        if (responseTimer != null) {
            sendControl(DatagramType.LINK_CLOSE, false);
            responseTimer.close();
        }
        table.removeReceiver(id);
        sendQueue.close();
        acknowledgmentTimer.cancel();
    }

    /** Sends the build reply, which is acknowledged and retransmitted as cell 0. */
    void sendBuildReply(byte[] datagram) {
        sendQueue.sendCell(0, true, datagram);
    }

    /** Called for the authentic build reply that established this link, at the end that sends forward. */
    void acceptBuildReply() {
        peerValidated = true;
        responseTimer = new ResponseTimer(table, this::reportOverdueResponse);
        scheduleAcknowledgment();
    }

    private Protection acquireProtection(Cell cell) {
        Protection protection = selectProtection(cell);
        // Most links carry too few cells to measure their loss rate, so the router's other links count too.
        return protection != Protection.NONE
                        && !loss.isNegligible()
                        && !table.loss.isNegligible()
                        && table.hasSlack()
                        && table.acquireOptionalDatagram()
                ? protection
                : Protection.NONE;
    }

    private Protection selectProtection(Cell cell) {
        if (cell.role() == Cell.Role.BACKGROUND) {
            return Protection.NONE;
        }
        if (cell.redundancy() == Cell.Redundancy.HIGH && cell.body().length <= CellSizes.MAX_DUPLICATED_BODY_BYTES) {
            return Protection.DUPLICATE;
        }
        return responseTimer != null ? Protection.ACKNOWLEDGMENT : Protection.NONE;
    }

    private void handleDatagram(DatagramType type, byte[] datagram) {
        if (type != DatagramType.CELL && type != DatagramType.LINK_ACK && type != DatagramType.LINK_CLOSE) {
            // A duplicate of a handshake datagram.
            return;
        }
        LinkPacket packet = codec.decode(type, datagram);
        peerValidated = true;
        sendQueue.handleAcknowledgment(packet.acknowledgment(), type == DatagramType.LINK_ACK);
        if (packet.cell() != null) {
            handleCell(packet.cell(), packet.flag());
        } else if (type == DatagramType.LINK_CLOSE) {
            listener.handleClose();
        } else if (packet.flag()
                && responseTimer != null
                && packet.acknowledgment().sequence() > stallSequence) {
            stallSequence = packet.acknowledgment().sequence();
            listener.handleStall();
        }
    }

    private void handleCell(Cell cell, boolean acknowledgmentRequested) {
        boolean afterGap = cell.sequence() > window.getHighestSequence() + 1;
        // Duplicates are acknowledged too, because the first acknowledgment may have been lost.
        if (acknowledgmentRequested) {
            scheduleAcknowledgment();
        }
        if (!window.acceptSequence(cell.sequence())) {
            return;
        }
        loss.recordCell();
        table.loss.recordCell();
        if (afterGap) {
            recordLoss();
            reportMissingCell();
        }
        if (responseTimer != null && cell.role() == Cell.Role.LAST) {
            responseTimer.recordResponse();
            table.loadControl.getRedundancyBudget().recordSuccess(RESPONSE_DATAGRAM_COUNT);
        }
        listener.handleCell(this, cell);
    }

    private void reportStall() {
        if (responseTimer != null) {
            listener.handleStall();
        }
    }

    private void reportOverdueResponse() {
        if (table.hasSlack()) {
            reportMissingCell();
        }
    }

    private void reportMissingCell() {
        if (!acknowledgmentTimer.isSet() && table.acquireOptionalDatagram()) {
            scheduleAcknowledgment();
        }
    }

    private void scheduleAcknowledgment() {
        if (!acknowledgmentTimer.isSet()) {
            acknowledgmentTimer.setDeadline(table.getNowMillis() + ACKNOWLEDGMENT_DELAY_MILLIS);
        }
    }

    private void recordLoss() {
        loss.recordLoss();
        table.loss.recordLoss();
    }

    private void sendControl(DatagramType type, boolean stalled) {
        table.environment.transport().send(id.peer(), encodePacket(type, stalled, null));
    }

    private byte[] encodePacket(DatagramType type, boolean flag, @Nullable Cell cell) {
        acknowledgmentTimer.clearDeadline();
        return codec.encode(new LinkPacket(type, window.createAcknowledgment(), flag, cell));
    }
}
