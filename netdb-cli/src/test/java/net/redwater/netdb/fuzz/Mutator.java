package net.redwater.netdb.fuzz;

import java.util.Arrays;
import java.util.List;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** Interprets a fuzz input as a sequence of edits, one per message. Past the end of the input it changes nothing. */
final class Mutator {
    private static final int MAX_INSERTED_BYTES = 16;
    private static final long[] BOUNDARY_VALUES = {0, -1, Long.MAX_VALUE, Long.MIN_VALUE};

    private enum Edit {
        OVERWRITE_BYTE,
        INCREMENT_BYTE,
        WRITE_BOUNDARY_VALUE,
        TRUNCATE,
        INSERT,
        REPLACE_SUFFIX
    }

    private final ByteReader input;

    Mutator(byte[] input) {
        this.input = new ByteReader(input);
    }

    boolean hasInput() {
        return input.getRemaining() > 0;
    }

    /** Returns a value below {@code bound}, which is at most 65,536. */
    int readInt(int bound) {
        return (bound > 256 ? readByte() << Byte.SIZE | readByte() : readByte()) % bound;
    }

    byte[] readBytes(int maxLength) {
        int length = readInt(maxLength + 1);
        return input.readBytes(Math.min(length, input.getRemaining()));
    }

    <T> T selectElement(List<T> elements) {
        return elements.get(readInt(elements.size()));
    }

    /** Returns an edited copy of {@code message}. */
    byte[] mutateMessage(byte[] message) {
        if (!hasInput() || message.length == 0) {
            return message;
        }
        Edit edit = selectElement(List.of(Edit.values()));
        int offset = readInt(message.length);
        byte[] replacement = switch (edit) {
            case OVERWRITE_BYTE -> new byte[] {(byte) readByte()};
            case INCREMENT_BYTE -> new byte[] {(byte) (message[offset] + 1)};
            case WRITE_BOUNDARY_VALUE ->
                Arrays.copyOf(
                        new ByteWriter()
                                .writeLong(BOUNDARY_VALUES[readInt(BOUNDARY_VALUES.length)])
                                .toByteArray(),
                        Math.min(Long.BYTES, message.length - offset));
            case TRUNCATE -> new byte[0];
            case INSERT, REPLACE_SUFFIX -> readBytes(MAX_INSERTED_BYTES);
        };
        int suffixOffset = switch (edit) {
            case TRUNCATE, REPLACE_SUFFIX -> message.length;
            case INSERT -> offset;
            default -> offset + replacement.length;
        };
        return new ByteWriter()
                .writeBytes(Arrays.copyOf(message, offset))
                .writeBytes(replacement)
                .writeBytes(Arrays.copyOfRange(message, suffixOffset, message.length))
                .toByteArray();
    }

    private int readByte() {
        return hasInput() ? input.readU8() : 0;
    }
}
