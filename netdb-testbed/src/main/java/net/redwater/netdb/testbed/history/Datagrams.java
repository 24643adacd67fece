package net.redwater.netdb.testbed.history;

import java.nio.ByteBuffer;
import net.redwater.netdb.core.wire.DatagramType;
import org.jspecify.annotations.Nullable;

/** Classifies datagrams without parsing them, since a hostile router may send any bytes. */
final class Datagrams {
    private static final @Nullable DatagramType[] TYPES_BY_CODE = new DatagramType[256];

    static {
        for (DatagramType type : DatagramType.values()) {
            TYPES_BY_CODE[type.getCode()] = type;
        }
    }

    private Datagrams() {}

    static @Nullable DatagramType findType(byte[] datagram) {
        return datagram.length == 0 ? null : TYPES_BY_CODE[datagram[0] & 0xff];
    }

    /** Returns the ID that follows the type byte in every datagram of an exchange, or 0 if there is none. */
    static int getQueryId(byte[] datagram) {
        return datagram.length > Integer.BYTES ? ByteBuffer.wrap(datagram).getInt(1) : 0;
    }

    static boolean isTunnelTraffic(byte[] datagram) {
        DatagramType type = findType(datagram);
        return type != null && type.isTunnelTraffic();
    }
}
