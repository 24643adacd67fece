package net.redwater.netdb.core.routing;

import java.util.Comparator;
import java.util.List;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.OperatorKey;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** The keys of which {@code threshold} must sign a network's next document. Their order has no meaning. */
public record Operators(List<OperatorKey> keys, int threshold) {
    public static final int MAX_KEY_COUNT = 16;

    /** Throws {@link IllegalArgumentException} for a repeated key, or a count that is out of range. */
    public Operators {
        keys = keys.stream().sorted(Comparator.comparing(OperatorKey::text)).toList();
        if (keys.isEmpty() || keys.size() > MAX_KEY_COUNT) {
            throw new IllegalArgumentException(
                    "there are " + keys.size() + " operator keys, expected 1 to " + MAX_KEY_COUNT);
        }
        if (keys.stream().distinct().count() < keys.size()) {
            throw new IllegalArgumentException("an operator key is listed twice");
        }
        if (threshold < 1 || threshold > keys.size()) {
            throw new IllegalArgumentException(
                    "threshold is " + threshold + ", expected 1 to the " + keys.size() + " operator keys");
        }
    }

    public static Operators read(ByteReader reader) {
        return new Operators(
                reader.readList(() -> OperatorKey.of(reader.readBytes(CryptoSuite.KEY_BYTES))), reader.readU8());
    }

    public ByteWriter write(ByteWriter writer) {
        return writer.writeList(keys, key -> writer.writeBytes(key.toByteArray()))
                .writeU8(threshold);
    }
}
