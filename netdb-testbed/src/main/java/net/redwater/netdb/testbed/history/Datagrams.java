package net.redwater.netdb.testbed.history;

import java.nio.ByteBuffer;
import net.redwater.netdb.core.wire.DatagramType;

/** Classifies datagrams without parsing them, since a hostile router may send any bytes. */
final class Datagrams {

    private Datagrams() {}

    /** Returns the ID that follows the type byte in every datagram of an exchange, or 0 if there is none. */
    static int getQueryId(byte[] datagram) {
        return datagram.length > Integer.BYTES ? ByteBuffer.wrap(datagram).getInt(1) : 0;
    }

    static boolean isTunnelTraffic(byte[] datagram) {
        DatagramType type = DatagramType.find(datagram);
        return type != null && type.isTunnelTraffic();
    }
}
