package net.redwater.netdb.core.record;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.VersionRange;
import org.jspecify.annotations.Nullable;

/**
 * A router's public contact record.
 *
 * @param endpoint where the router receives unsolicited datagrams, or null if it is firewalled and so is no relay
 * @param floodfill whether the router has opted in as a floodfill
 * @param extensions the protocol's own fields, such as the router's versions
 */
public record RouterRecord(
        byte[] encryptionKey,
        @Nullable Endpoint endpoint,
        boolean floodfill,
        Map<String, String> options,
        Extensions extensions)
        implements RecordBody {
    private static final int FLOODFILL_FLAG = 1;
    private static final int EXTENSIONS_FLAG = 2;

    /** Throws {@link IllegalArgumentException} if the signed record would exceed {@link SignedRecord#MAX_BYTES}. */
    public RouterRecord {
        extensions.requireStorable();
        RecordOptions.requireWithinRecordSize(
                options,
                SignedRecord.OVERHEAD_BYTES
                        + writeFixedFields(encryptionKey, endpoint, floodfill, extensions)
                                .getLength());
        options = RecordOptions.copySorted(options);
    }

    public RouterRecord(
            byte[] encryptionKey, @Nullable Endpoint endpoint, boolean floodfill, Map<String, String> options) {
        this(encryptionKey, endpoint, floodfill, options, Extensions.NONE);
    }

    /** Returns the protocol versions that the router speaks. */
    public VersionRange getVersions() {
        return VersionRange.of(extensions);
    }

    /** Parses the body of a validated record, or throws {@code MalformedMessageException}. */
    public static RouterRecord decode(byte[] body) {
        ByteReader reader = new ByteReader(body);
        byte[] encryptionKey = reader.readBytes(CryptoSuite.KEY_BYTES);
        Endpoint endpoint = reader.readBoolean() ? Endpoint.read(reader) : null;
        int flags = reader.readBoundedU8("router flags", FLOODFILL_FLAG | EXTENSIONS_FLAG);
        Extensions extensions = Extensions.read(
                reader, (flags & EXTENSIONS_FLAG) == 0 ? 0 : reader.readU8(), Extensions.MAX_STORED_BYTES);
        return new RouterRecord(
                encryptionKey, endpoint, (flags & FLOODFILL_FLAG) != 0, RecordOptions.read(reader), extensions);
    }

    @Override
    public byte[] encode() {
        ByteWriter writer = writeFixedFields(encryptionKey, endpoint, floodfill, extensions);
        RecordOptions.write(options, writer);
        return writer.toByteArray();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RouterRecord record
                && Arrays.equals(encryptionKey, record.encryptionKey)
                && Objects.equals(endpoint, record.endpoint)
                && floodfill == record.floodfill
                && options.equals(record.options)
                && extensions.equals(record.extensions);
    }

    @Override
    public int hashCode() {
        return Objects.hash(Arrays.hashCode(encryptionKey), endpoint, floodfill, options, extensions);
    }

    private static ByteWriter writeFixedFields(
            byte[] encryptionKey, @Nullable Endpoint endpoint, boolean floodfill, Extensions extensions) {
        ByteWriter writer = new ByteWriter().writeBytes(encryptionKey).writeBoolean(endpoint != null);
        if (endpoint != null) {
            endpoint.write(writer);
        }
        writer.writeU8((floodfill ? FLOODFILL_FLAG : 0) | (extensions.isEmpty() ? 0 : EXTENSIONS_FLAG));
        return extensions.isEmpty() ? writer : extensions.write(writer.writeU8(extensions.getByteCount()));
    }
}
