package net.redwater.netdb.core.tunnel.link;

import net.redwater.netdb.core.wire.DatagramType;

/**
 * One end of an established link. Delivers each authentic cell at most once, in order of arrival, so that a lost cell
 * delays no other. A loss is repaired within the round trip of this link instead of the whole tunnel's.
 */
public final class Link {
    /** Cells are numbered from 1 to this value in each direction. */
    public static final int MAX_SEQUENCE = (1 << 24) - 1;

    /** Also the amplification limit of R13. */
    static final int MAX_TRANSMISSIONS = 3;

    /** The round-trip time assumed before the first sample. */
    static final int INITIAL_ROUND_TRIP_MILLIS = 450;

    /** Half the bitmap, so that under load two acknowledgments cover each cell. */
    private static final int MAX_UNACKNOWLEDGED_CELLS = Acknowledgment.BITMAP_BITS / 2;

    private final LinkTable table;
    private final LinkId id;
    private final LinkCodec codec;
    private final RoundTripEstimator roundTrip;
    private final Listener listener;
    private final RetransmissionQueue sendQueue;
    private final ReceiveWindow window = new ReceiveWindow();
    private final DeadlineTimer acknowledgmentTimer;
    private long highestSequenceArrivalMillis;
    private int unacknowledgedCellCount;
    private boolean peerValidated;

    /** Receives the events of a link. */
    public interface Listener {
        /** The listener owns {@code body} and may modify it. */
        void handleCell(Link link, int sequence, byte[] body);

        /** The peer has closed its end. */
        void handleClose(Link link);
    }

    Link(LinkTable table, LinkId id, LinkCodec codec, RoundTripEstimator roundTrip, Listener listener) {
        this.table = table;
        this.id = id;
        this.codec = codec;
        this.roundTrip = roundTrip;
        this.listener = listener;
        sendQueue = new RetransmissionQueue(table, id.peer(), roundTrip);
        acknowledgmentTimer = new DeadlineTimer(table.getEnvironment(), this::sendAcknowledgment);
        highestSequenceArrivalMillis = getNowMillis();
        table.setReceiver(id, this::handleDatagram);
    }

    /** Returns whether the peer has proved that it receives datagrams at its address. */
    public boolean isPeerValidated() {
        return peerValidated;
    }

    /** Sends a cell whose body has one of the {@link CellSizes}. Drops it if the peer is not validated (R13). */
    public void sendCell(int sequence, byte[] body) {
        if (!peerValidated) {
            return;
        }
        if (table.shouldSendUnreliably()) {
            sendOnce(new LinkPacket(DatagramType.CELL, takeAcknowledgment().markUnreliable(), sequence, body));
        } else {
            sendQueue.sendDatagram(
                    sequence, codec.encode(new LinkPacket(DatagramType.CELL, takeAcknowledgment(), sequence, body)));
        }
    }

    /** Releases the link. The notification is sent once; if it is lost, the peer's idle timeout applies. */
    public void close(boolean notifyPeer) {
        if (notifyPeer && peerValidated) {
            sendControl(DatagramType.LINK_CLOSE, takeAcknowledgment());
        }
        table.removeReceiver(id);
        sendQueue.close();
        acknowledgmentTimer.cancel();
    }

    /** Sends the build reply, which is acknowledged and retransmitted as cell 0. */
    void sendBuildReply(byte[] datagram) {
        sendQueue.sendDatagram(0, datagram);
    }

    /** Called for the authentic build reply that established this link. */
    void acceptBuildReply() {
        peerValidated = true;
        scheduleAcknowledgment(getNowMillis());
    }

    private void handleDatagram(DatagramType type, byte[] datagram) {
        switch (type) {
            case CELL, LINK_ACK, LINK_CLOSE -> handlePacket(codec.decode(type, datagram));
            default -> {
                // A duplicate of a handshake datagram. Its sender stops after MAX_TRANSMISSIONS.
            }
        }
    }

    private void handlePacket(LinkPacket packet) {
        long nowMillis = getNowMillis();
        peerValidated = true;
        sendQueue.handleAcknowledgment(packet.acknowledgment(), nowMillis);
        if (packet.type() == DatagramType.CELL) {
            handleCell(packet, nowMillis);
        } else if (packet.type() == DatagramType.LINK_CLOSE) {
            listener.handleClose(this);
        }
    }

    private void handleCell(LinkPacket cell, long nowMillis) {
        int sequence = cell.sequence();
        if (sequence > window.getHighestSequence()) {
            highestSequenceArrivalMillis = nowMillis;
        }
        boolean accepted = window.acceptSequence(sequence);
        // Duplicates are acknowledged too, because the first acknowledgment may have been lost.
        if (!cell.acknowledgment().unreliable()) {
            acknowledgeCell(sequence, nowMillis);
        }
        if (accepted) {
            listener.handleCell(this, sequence, cell.body());
        }
    }

    private void acknowledgeCell(int sequence, long nowMillis) {
        if (window.getHighestSequence() - sequence > MAX_UNACKNOWLEDGED_CELLS) {
            sendControl(DatagramType.LINK_ACK, window.createAcknowledgment(sequence, 0));
        } else {
            scheduleAcknowledgment(nowMillis);
        }
    }

    private void scheduleAcknowledgment(long nowMillis) {
        if (++unacknowledgedCellCount == MAX_UNACKNOWLEDGED_CELLS) {
            sendAcknowledgment();
        } else if (!acknowledgmentTimer.isSet()) {
            acknowledgmentTimer.setDeadline(nowMillis + AcknowledgmentDelay.getLocalMillis(roundTrip.getMeanMillis()));
        }
    }

    private void sendAcknowledgment() {
        sendControl(DatagramType.LINK_ACK, takeAcknowledgment());
    }

    private Acknowledgment takeAcknowledgment() {
        unacknowledgedCellCount = 0;
        acknowledgmentTimer.clearDeadline();
        int delayMillis = (int) Math.min(AcknowledgmentDelay.MAX_MILLIS, getNowMillis() - highestSequenceArrivalMillis);
        return window.createAcknowledgment(window.getHighestSequence(), delayMillis);
    }

    private void sendControl(DatagramType type, Acknowledgment acknowledgment) {
        sendOnce(LinkPacket.createControl(type, acknowledgment));
    }

    private void sendOnce(LinkPacket packet) {
        table.getEnvironment().transport().send(id.peer(), codec.encode(packet));
    }

    private long getNowMillis() {
        return table.getEnvironment().clock().getMonotonicMillis();
    }
}
