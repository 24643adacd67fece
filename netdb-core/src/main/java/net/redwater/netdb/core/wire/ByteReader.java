package net.redwater.netdb.core.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Reads big-endian fields from untrusted bytes. Every failure is a {@link MalformedMessageException}. */
public final class ByteReader {
    private final byte[] bytes;
    private int position;

    public ByteReader(byte[] bytes) {
        this.bytes = bytes;
    }

    public int readU8() {
        return (int) readUnsigned(1);
    }

    public int readU16() {
        return (int) readUnsigned(2);
    }

    public long readU32() {
        return readUnsigned(4);
    }

    public int readInt() {
        return (int) readU32();
    }

    public long readLong() {
        return readUnsigned(Long.BYTES);
    }

    public boolean readBoolean() {
        return readBoundedU8("boolean", 1) == 1;
    }

    /** Reads one byte, which must not exceed {@code maxValue}. */
    public int readBoundedU8(String fieldName, int maxValue) {
        int value = readU8();
        if (value > maxValue) {
            throw new MalformedMessageException(fieldName + " is " + value + ", expected at most " + maxValue);
        }
        return value;
    }

    /** Reads the index of one of {@code types}, or throws {@link UnsupportedMessageException} for that of another release. */
    public <T> T readType(String fieldName, List<T> types) {
        int code = readU8();
        if (code >= types.size()) {
            throw new UnsupportedMessageException(
                    fieldName + " is " + code + ", expected at most " + (types.size() - 1));
        }
        return types.get(code);
    }

    public byte[] readBytes(int byteCount) {
        skip(byteCount);
        return Arrays.copyOfRange(bytes, position - byteCount, position);
    }

    /** Reads a 16-bit length and that many bytes. */
    public byte[] readSizedBytes() {
        return readBytes(readU16());
    }

    /** Reads a 16-bit count, and that many elements. {@code elementReader} must read at least one byte. */
    public <T> List<T> readList(Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        for (int count = readU16(); count > 0; count--) {
            elements.add(elementReader.get());
        }
        return elements;
    }

    public byte[] readRemainingBytes() {
        return readBytes(getRemaining());
    }

    public ByteReader skip(int byteCount) {
        if (byteCount < 0 || byteCount > getRemaining()) {
            throw new MalformedMessageException(
                    "expected " + byteCount + " bytes at offset " + position + ", found " + getRemaining());
        }
        position += byteCount;
        return this;
    }

    public int getPosition() {
        return position;
    }

    public int getRemaining() {
        return bytes.length - position;
    }

    public void requireEnd() {
        if (getRemaining() != 0) {
            throw new MalformedMessageException(getRemaining() + " unexpected bytes at offset " + position);
        }
    }

    private long readUnsigned(int byteCount) {
        skip(byteCount);
        long value = 0;
        for (int index = position - byteCount; index < position; index++) {
            value = (value << Byte.SIZE) | (bytes[index] & 0xff);
        }
        return value;
    }
}
