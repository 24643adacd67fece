package net.redwater.netdb.core.bridge;

import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;

/**
 * A BRIDGE_QUERY: names the floodfill to which a bridge forwards the datagrams of {@code queryId}.
 *
 * @param token the bridge's address token for the sender
 * @param query the QUERY, or no bytes if that does not fit and follows as a datagram of its own
 */
record BridgeQuery(long token, int queryId, Endpoint target, byte[] query) {
    static BridgeQuery decode(byte[] datagram) {
        ByteReader reader = DatagramType.createReader(datagram);
        return new BridgeQuery(reader.readLong(), reader.readInt(), Endpoint.read(reader), reader.readRemainingBytes());
    }

    static boolean canCarry(Endpoint target, byte[] query) {
        return countBytes(target, query) <= Transport.MAX_DATAGRAM_BYTES;
    }

    byte[] encode() {
        ByteWriter writer = DatagramType.BRIDGE_QUERY
                .createWriter(countBytes(target, query))
                .writeLong(token)
                .writeInt(queryId);
        target.write(writer);
        return writer.writeBytes(query).toByteArray();
    }

    private static int countBytes(Endpoint target, byte[] query) {
        return 1 + Long.BYTES + Integer.BYTES + target.getByteCount() + query.length;
    }
}
