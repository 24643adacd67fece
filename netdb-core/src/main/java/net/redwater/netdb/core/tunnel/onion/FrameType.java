package net.redwater.netdb.core.tunnel.onion;

import net.redwater.netdb.core.wire.ByteReader;

/** What a {@link Frame} carries. */
public enum FrameType {
    /** A fragment of a request or of its response. */
    MESSAGE(0),
    /** Returned unchanged by the last relay. */
    PROBE(1),
    /** Tells the origin that a request has arrived, and that its response waits for floodfills. */
    RECEIPT(2),
    /** A relay had no bandwidth for a forward cell. The message ID is the low 16 bits of that cell's sequence number. */
    REFUSAL(3),
    /** The last relay's answer to a frame of a type that it does not serve. Every unknown type is read as this one. */
    UNSUPPORTED(4);

    private static final FrameType[] VALUES = values();

    private final int code;

    FrameType(int code) {
        this.code = code;
    }

    static FrameType read(ByteReader reader) {
        return VALUES[Math.min(reader.readU8(), UNSUPPORTED.code)];
    }

    int getCode() {
        return code;
    }
}
