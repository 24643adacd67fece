package net.redwater.netdb.core.record;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * A router's public contact record.
 *
 * @param endpoint where the router receives unsolicited datagrams, or null if it is firewalled and so is no relay
 * @param floodfill whether the router has opted in as a floodfill
 */
public record RouterRecord(
        byte[] encryptionKey, @Nullable Endpoint endpoint, boolean floodfill, Map<String, String> options)
        implements RecordBody {
    /** Throws {@link IllegalArgumentException} if the signed record would exceed 4 KiB. */
    public RouterRecord {
        RecordOptions.requireWithinRecordSize(
                options,
                SignedRecord.OVERHEAD_BYTES
                        + writeFixedFields(encryptionKey, endpoint, floodfill).getLength());
        options = RecordOptions.copySorted(options);
    }

    /** Parses the body of a validated record, or throws {@link MalformedMessageException}. */
    public static RouterRecord decode(byte[] body) {
        ByteReader reader = new ByteReader(body);
        return new RouterRecord(
                reader.readBytes(CryptoSuite.KEY_BYTES),
                reader.readBoolean() ? Endpoint.read(reader) : null,
                reader.readBoolean(),
                RecordOptions.read(reader));
    }

    @Override
    public byte[] encode() {
        ByteWriter writer = writeFixedFields(encryptionKey, endpoint, floodfill);
        RecordOptions.write(options, writer);
        return writer.toByteArray();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RouterRecord record
                && Arrays.equals(encryptionKey, record.encryptionKey)
                && Objects.equals(endpoint, record.endpoint)
                && floodfill == record.floodfill
                && options.equals(record.options);
    }

    @Override
    public int hashCode() {
        return Objects.hash(Arrays.hashCode(encryptionKey), endpoint, floodfill, options);
    }

    private static ByteWriter writeFixedFields(byte[] encryptionKey, @Nullable Endpoint endpoint, boolean floodfill) {
        ByteWriter writer = new ByteWriter().writeBytes(encryptionKey).writeBoolean(endpoint != null);
        if (endpoint != null) {
            endpoint.write(writer);
        }
        return writer.writeBoolean(floodfill);
    }
}
