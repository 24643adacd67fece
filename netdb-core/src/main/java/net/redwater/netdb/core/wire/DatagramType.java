package net.redwater.netdb.core.wire;

import org.jspecify.annotations.Nullable;

/** The first byte of every datagram. */
public enum DatagramType {
    QUERY(1),
    REPLY(2),
    PULL(3),
    ATTACHMENT(4),
    UPLOAD_REQUEST(5),
    UPLOAD(6),
    BUSY(7),
    HOT_KEY_PUSH(8),
    BRIDGE_HELLO(11),
    BRIDGE_TOKEN(12),
    BRIDGE_QUERY(13),
    NETWORK_ID_REQUEST(14),
    NETWORK_ID_REPLY(15),

    BUILD_REQUEST(16),
    BUILD_REPLY(17),
    CELL(18),
    LINK_ACK(19),
    BUILD_ACK(20),
    LINK_CLOSE(21),
    BUILD_REFUSAL(22);

    private static final @Nullable DatagramType[] BY_CODE = new DatagramType[256];

    static {
        for (DatagramType type : values()) {
            BY_CODE[type.code] = type;
        }
    }

    private final int code;

    DatagramType(int code) {
        this.code = code;
    }

    /** Returns the type of {@code datagram}, or throws {@link MalformedMessageException}. */
    public static DatagramType of(byte[] datagram) {
        int code = new ByteReader(datagram).readU8();
        DatagramType type = BY_CODE[code];
        if (type == null) {
            throw new MalformedMessageException("unknown datagram type " + code);
        }
        return type;
    }

    /** Returns the type of {@code datagram}, or null if it is empty or its first byte is unknown. */
    public static @Nullable DatagramType find(byte[] datagram) {
        return datagram.length == 0 ? null : BY_CODE[datagram[0] & 0xff];
    }

    /** Returns a reader positioned after the type byte of {@code datagram}. */
    public static ByteReader createReader(byte[] datagram) {
        return new ByteReader(datagram).skip(1);
    }

    /** Returns a writer that holds this type's byte. */
    public ByteWriter createWriter(int initialCapacity) {
        return new ByteWriter(initialCapacity).writeU8(code);
    }

    public int getCode() {
        return code;
    }

    /** Returns whether this type travels on the links of a tunnel. */
    public boolean isTunnelTraffic() {
        return code >= BUILD_REQUEST.code;
    }

    /** Returns whether the sender acts on its own initiative, and so answers no datagram that has reached one of its addresses. */
    public boolean isRequest() {
        return this == QUERY
                || this == PULL
                || this == UPLOAD
                || this == BUILD_REQUEST
                || this == BRIDGE_HELLO
                || this == BRIDGE_QUERY;
    }

    /** Returns whether the target of a query sends this type. */
    public boolean isReply() {
        return this == REPLY || this == BUSY || this == ATTACHMENT || this == UPLOAD_REQUEST;
    }

    public boolean isBridgeTraffic() {
        return this == BRIDGE_HELLO || this == BRIDGE_TOKEN || this == BRIDGE_QUERY;
    }
}
