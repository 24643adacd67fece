package net.redwater.netdb.core.bridge;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.DatagramType;

/** A BRIDGE_HELLO, whose {@code token} is 0, or the BRIDGE_TOKEN that answers it. They have the same size (R13). */
record BridgeHandshake(long nonce, long token) {
    static BridgeHandshake decode(byte[] datagram) {
        ByteReader reader = DatagramType.createReader(datagram);
        BridgeHandshake handshake = new BridgeHandshake(reader.readLong(), reader.readLong());
        reader.requireEnd();
        return handshake;
    }

    byte[] encode(DatagramType type) {
        return type.createWriter(1 + 2 * Long.BYTES)
                .writeLong(nonce)
                .writeLong(token)
                .toByteArray();
    }
}
