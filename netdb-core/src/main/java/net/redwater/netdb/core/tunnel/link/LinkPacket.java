package net.redwater.netdb.core.tunnel.link;

import net.redwater.netdb.core.wire.DatagramType;

/** A datagram of an established link. Only a {@code CELL} has a {@code sequence} and a {@code body}. */
record LinkPacket(DatagramType type, Acknowledgment acknowledgment, int sequence, byte[] body) {
    private static final byte[] NO_BODY = {};

    static LinkPacket createControl(DatagramType type, Acknowledgment acknowledgment) {
        return new LinkPacket(type, acknowledgment, 0, NO_BODY);
    }
}
