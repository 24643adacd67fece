package net.redwater.netdb.core.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The first byte of every request payload, which selects the handler on the floodfill. Codes are below 128. */
public enum RequestType {
    // Directory: 1 to 15.
    LOOKUP(1),
    STORE(2),
    FLOOD(3),
    RECONCILE(4),
    FETCH(5),
    ATTEST(6),
    PROXY(7),
    RETIREMENT(8),
    WRITE_COUNT(9),
    PROOF(10),

    MIGRATION(15),
    // Membership: 16 to 31.
    MEMBERSHIP(16),
    DOCUMENT(17),

    // Presence: 32 to 47.
    RELAY_SAMPLE(32),
    RELAY_PING(33),
    ADDRESS_QUERY(34),
    DIAL_BACK_REQUEST(35),
    DIAL_BACK_FORWARD(36),
    DIAL_BACK(37),
    ENDPOINT_CHECK(38);

    private static final List<RequestType> VALUES = List.of(values());

    private final int code;

    RequestType(int code) {
        this.code = code;
    }

    /** Returns the type of {@code payload}, or throws {@link UnsupportedMessageException}. */
    public static RequestType of(byte[] payload) {
        RequestType type = find(payload);
        if (type == null) {
            throw new UnsupportedMessageException("unknown request type " + Byte.toUnsignedInt(payload[0]));
        }
        return type;
    }

    /** Returns the type of {@code payload}, which must not be empty, or null if this release does not know it. */
    public static @Nullable RequestType find(byte[] payload) {
        int code = new ByteReader(payload).readU8();
        for (RequestType type : VALUES) {
            if (type.code == code) {
                return type;
            }
        }
        return null;
    }

    /** Returns a reader positioned after the type byte of {@code payload}. */
    public static ByteReader createReader(byte[] payload) {
        return new ByteReader(payload).skip(1);
    }

    /** Returns a writer that holds this type's byte. */
    public ByteWriter createWriter() {
        return new ByteWriter().writeU8(code);
    }

    /** Returns whether the type may come through a tunnel. The handlers of all others rely on the sender's own address. */
    public boolean isRelayable() {
        return this == LOOKUP
                || this == STORE
                || this == PROXY
                || this == PROOF
                || this == RELAY_SAMPLE
                || this == RELAY_PING;
    }

    /** Returns whether the type may come through a bridge: what a router needs that serves no one. */
    public boolean isBridgeable() {
        return isRelayable() || this == MEMBERSHIP || this == DOCUMENT;
    }

    /** Returns whether the type is served only to floodfills, so that its sender must authenticate itself. */
    public boolean isForFloodfillsOnly() {
        return this == FLOOD
                || this == RECONCILE
                || this == FETCH
                || this == ATTEST
                || this == WRITE_COUNT
                || this == MIGRATION
                || this == RETIREMENT
                || this == DIAL_BACK_FORWARD;
    }

    public int getCode() {
        return code;
    }
}
