package net.redwater.netdb.core.record;

import java.util.Objects;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * A way into a service, as the embedding overlay defines it. {@code tunnelId} is an unsigned 32-bit number.
 *
 * @param lifetimeMillis if not 0, each publish sets the expiry this far ahead. It is 0 in a lookup's result
 */
public record EntryPoint(RecordKey gateway, long tunnelId, long expiresAtMillis, long lifetimeMillis) {
    /** The expiry of an entry point that lasts as long as its record. Clients see the record's expiry instead. */
    public static final long RECORD_EXPIRY = Long.MAX_VALUE;

    static final int BYTES = RecordKey.BYTES + Integer.BYTES + Long.BYTES;

    public EntryPoint {
        Objects.requireNonNull(gateway, "gateway");
        if (tunnelId >>> Integer.SIZE != 0) {
            throw new IllegalArgumentException("tunnel ID is " + tunnelId + ", expected 0 to 4294967295");
        }
        if (lifetimeMillis < 0 || lifetimeMillis > RecordHeader.MAX_INTEGER) {
            throw new IllegalArgumentException(
                    "lifetime is " + lifetimeMillis + " ms, expected 0 to " + RecordHeader.MAX_INTEGER);
        }
        if (lifetimeMillis != 0 && expiresAtMillis != RECORD_EXPIRY) {
            throw new IllegalArgumentException("entry point has both a lifetime and an expiry, expected at most one");
        }
    }

    public EntryPoint(RecordKey gateway, long tunnelId, long expiresAtMillis) {
        this(gateway, tunnelId, expiresAtMillis, 0);
    }

    public boolean hasLifetime() {
        return lifetimeMillis != 0;
    }

    EntryPoint resolveLifetime(long wallTimeMillis) {
        return hasLifetime() ? new EntryPoint(gateway, tunnelId, wallTimeMillis + lifetimeMillis) : this;
    }

    static EntryPoint read(ByteReader reader) {
        return new EntryPoint(RecordKey.read(reader), reader.readU32(), reader.readLong());
    }

    void write(ByteWriter writer) {
        gateway.write(writer);
        writer.writeU32(tunnelId).writeLong(expiresAtMillis);
    }
}
