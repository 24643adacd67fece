package net.redwater.netdb.testbed.history;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.wire.MalformedMessageException;

/**
 * An append-only sequence of zigzag varints. It grows by chunks, so that a history of tens of millions of operations
 * is never copied and gives the garbage collector few objects to trace during a latency measurement.
 */
final class VarintLog {
    private static final int MIN_CHUNK_BYTES = 64;
    private static final int MAX_CHUNK_BYTES = 4096;

    private final List<byte[]> chunks = new ArrayList<>();
    private final Cursor exportCursor = new Cursor();
    private byte[] lastChunk = new byte[0];
    private int lastChunkLength;
    private long byteCount;

    VarintLog append(long value) {
        long bits = (value << 1) ^ (value >> 63);
        for (; (bits & ~0x7fL) != 0; bits >>>= 7) {
            appendByte((byte) (bits | 0x80));
        }
        appendByte((byte) bits);
        return this;
    }

    private void appendByte(byte value) {
        if (lastChunkLength == lastChunk.length) {
            lastChunk = new byte[Math.max(MIN_CHUNK_BYTES, Math.min(2 * lastChunk.length, MAX_CHUNK_BYTES))];
            lastChunkLength = 0;
            chunks.add(lastChunk);
        }
        lastChunk[lastChunkLength++] = value;
        byteCount++;
    }

    /** Returns the encoding of the values that were appended since the previous call. */
    byte[] exportBytes() {
        byte[] bytes = new byte[Math.toIntExact(byteCount - exportCursor.position)];
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = exportCursor.readByte();
        }
        return bytes;
    }

    void importBytes(byte[] bytes) {
        for (byte value : bytes) {
            appendByte(value);
        }
    }

    Cursor createCursor() {
        return new Cursor();
    }

    /** Reads the values in the order in which they were appended. */
    final class Cursor {
        private int chunkIndex;
        private int chunkOffset;
        private long position;

        boolean hasNext() {
            return position < byteCount;
        }

        /** Throws {@link MalformedMessageException} if the log ends before the value does. */
        long read() {
            long bits = 0;
            for (int shift = 0; ; shift += 7) {
                byte next = readByte();
                bits |= (next & 0x7fL) << shift;
                if (next >= 0) {
                    return (bits >>> 1) ^ -(bits & 1);
                }
            }
        }

        private byte readByte() {
            if (!hasNext()) {
                throw new MalformedMessageException("varint log ends after " + byteCount + " bytes, expected more");
            }
            if (chunkOffset == chunks.get(chunkIndex).length) {
                chunkIndex++;
                chunkOffset = 0;
            }
            position++;
            return chunks.get(chunkIndex)[chunkOffset++];
        }
    }
}
