package net.redwater.netdb.core.record;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** Encodes the options map that ends both kinds of body: sized UTF-8 names and values, up to the last byte. */
public final class RecordOptions {
    private RecordOptions() {}

    public static Map<String, String> copySorted(Map<String, String> options) {
        return options.isEmpty() ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(options));
    }

    /** Throws {@link IllegalArgumentException} if {@code options} and {@code otherByteCount} overflow a record. */
    static void requireWithinRecordSize(Map<String, String> options, int otherByteCount) {
        long byteCount = otherByteCount + countBytes(options);
        if (byteCount > SignedRecord.MAX_BYTES) {
            throw new IllegalArgumentException(
                    "record would have " + byteCount + " bytes, expected at most " + SignedRecord.MAX_BYTES);
        }
    }

    /** Returns the size of the encoded {@code options}, or throws {@link IllegalArgumentException} if UTF-8 cannot encode them. */
    public static long countBytes(Map<String, String> options) {
        long byteCount = 0;
        for (Map.Entry<String, String> option : options.entrySet()) {
            byteCount += 2L * Short.BYTES + encodeText(option.getKey()).length + encodeText(option.getValue()).length;
        }
        return byteCount;
    }

    public static void write(Map<String, String> options, ByteWriter writer) {
        options.forEach(
                (name, value) -> writer.writeSizedBytes(encodeText(name)).writeSizedBytes(encodeText(value)));
    }

    public static Map<String, String> read(ByteReader reader) {
        Map<String, String> options = new TreeMap<>();
        while (reader.getRemaining() > 0) {
            if (options.put(readText(reader), readText(reader)) != null) {
                throw new MalformedMessageException("an option name is repeated");
            }
        }
        return options;
    }

    /** Like {@link #read}, but a repeated name has its last value. Earlier releases stored each unpaired surrogate as "?". */
    public static Map<String, String> readStored(ByteReader reader) {
        Map<String, String> options = new TreeMap<>();
        while (reader.getRemaining() > 0) {
            options.put(readText(reader), readText(reader));
        }
        return options;
    }

    private static byte[] encodeText(String text) {
        if (hasSurrogate(text) && !StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
            throw new IllegalArgumentException(
                    "an option's name or value has an unpaired surrogate, expected valid Unicode text");
        }
        return text.getBytes(StandardCharsets.UTF_8);
    }

    private static boolean hasSurrogate(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (Character.isSurrogate(text.charAt(index))) {
                return true;
            }
        }
        return false;
    }

    private static String readText(ByteReader reader) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(reader.readSizedBytes()))
                    .toString();
        } catch (CharacterCodingException exception) {
            throw new MalformedMessageException("an option is not UTF-8");
        }
    }
}
