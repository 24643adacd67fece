package net.redwater.netdb.core.record;

import java.util.Objects;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** A way into a service, as the embedding overlay defines it. {@code tunnelId} is an unsigned 32-bit number. */
public record EntryPoint(RecordKey gateway, long tunnelId, long expiresAtMillis) {
    /** The expiry of an entry point that lasts as long as its record. Clients see the record's expiry instead. */
    public static final long RECORD_EXPIRY = Long.MAX_VALUE;

    static final int BYTES = RecordKey.BYTES + Integer.BYTES + Long.BYTES;

    public EntryPoint {
        Objects.requireNonNull(gateway, "gateway");
        if (tunnelId >>> Integer.SIZE != 0) {
            throw new IllegalArgumentException("tunnel ID is " + tunnelId + ", expected 0 to 4294967295");
        }
    }

    static EntryPoint read(ByteReader reader) {
        return new EntryPoint(RecordKey.read(reader), reader.readU32(), reader.readLong());
    }

    void write(ByteWriter writer) {
        gateway.write(writer);
        writer.writeU32(tunnelId).writeLong(expiresAtMillis);
    }
}
