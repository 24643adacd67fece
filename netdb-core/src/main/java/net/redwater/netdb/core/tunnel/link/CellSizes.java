package net.redwater.netdb.core.tunnel.link;

import net.redwater.netdb.core.runtime.Transport;

/** The fixed sizes of cells (R11). journal/query-sessions.md gives the reason for each. */
public final class CellSizes {
    public static final int MAX_BODY_BYTES = Transport.MAX_DATAGRAM_BYTES - LinkCodec.CELL_OVERHEAD_BYTES;

    private static final int MAX_LOOKUP_DATAGRAM_BYTES = 880;

    /** Larger cells carry stores, whose responses are small. */
    public static final int MAX_LOOKUP_BODY_BYTES = MAX_LOOKUP_DATAGRAM_BYTES - LinkCodec.CELL_OVERHEAD_BYTES;

    private static final int MAX_DUPLICATED_DATAGRAM_BYTES = 432;

    /** Holds the request of a lookup, and a response without a record. */
    static final int MAX_DUPLICATED_BODY_BYTES = MAX_DUPLICATED_DATAGRAM_BYTES - LinkCodec.CELL_OVERHEAD_BYTES;

    private static final int[] DATAGRAM_BYTES = {
        48, 224, MAX_DUPLICATED_DATAGRAM_BYTES, MAX_LOOKUP_DATAGRAM_BYTES, 1056, Transport.MAX_DATAGRAM_BYTES
    };

    public static final int MIN_BODY_BYTES = roundUpBodyBytes(0);

    private CellSizes() {}

    public static int getDatagramBytes(int bodyBytes) {
        return bodyBytes + LinkCodec.CELL_OVERHEAD_BYTES;
    }

    /** Returns the smallest body size that holds {@code byteCount} bytes. */
    public static int roundUpBodyBytes(int byteCount) {
        for (int datagramBytes : DATAGRAM_BYTES) {
            if (byteCount <= datagramBytes - LinkCodec.CELL_OVERHEAD_BYTES) {
                return datagramBytes - LinkCodec.CELL_OVERHEAD_BYTES;
            }
        }
        throw new IllegalArgumentException("byteCount is " + byteCount + ", expected at most " + MAX_BODY_BYTES);
    }

    static boolean isBodySize(int byteCount) {
        return byteCount <= MAX_BODY_BYTES && roundUpBodyBytes(byteCount) == byteCount;
    }
}
