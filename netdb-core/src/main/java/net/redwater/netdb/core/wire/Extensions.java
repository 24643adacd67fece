package net.redwater.netdb.core.wire;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Immutable optional fields, which a release that does not know them ignores. Each is {@code u8 tag, u8 length, value}, by increasing
 * tag. The encoding is canonical and is kept as received, so a signed or digested structure is stored and forwarded intact.
 */
public final class Extensions {
    public static final Extensions NONE = new Extensions(new byte[0]);

    /** The limit of all fields together, so that one byte holds their length. */
    public static final int MAX_BYTES = 255;

    /** The limit in a roster entry or a router record, of which every router holds many. */
    public static final int MAX_STORED_BYTES = 64;

    /** The sender's {@link VersionRange}. A tag has one meaning in all structures, and is never reused. */
    static final int VERSIONS_TAG = 1;

    /** The IPv6 endpoint of a router of an IPv4 network. */
    public static final int IPV6_ENDPOINT_TAG = 6;

    /** The voter's network document. */
    public static final int DOCUMENT_TAG = 8;

    /** In a service's record, the other hosts whose entry points it carries. */
    public static final int HOSTS_TAG = 16;

    private static final int FIELD_HEADER_BYTES = 2;

    private final byte[] encoding;

    private Extensions(byte[] encoding) {
        this.encoding = encoding;
    }

    /** Reads fields of {@code byteCount} bytes in all, or throws {@link MalformedMessageException}. */
    public static Extensions read(ByteReader reader, int byteCount, int maxByteCount) {
        if (byteCount == 0) {
            return NONE;
        }
        if (byteCount > maxByteCount) {
            throw new MalformedMessageException(
                    "extensions have " + byteCount + " bytes, expected at most " + maxByteCount);
        }
        byte[] encoding = reader.readBytes(byteCount);
        ByteReader fields = new ByteReader(encoding);
        int previousTag = 0;
        while (fields.getRemaining() > 0) {
            int tag = fields.readU8();
            if (tag <= previousTag) {
                throw new MalformedMessageException("extension tag is " + tag + ", expected above " + previousTag);
            }
            previousTag = tag;
            fields.skip(fields.readU8());
        }
        return new Extensions(encoding);
    }

    /** Reads the fields that end a message, or throws {@link MalformedMessageException}. */
    public static Extensions readRemaining(ByteReader reader) {
        return read(reader, reader.getRemaining(), MAX_BYTES);
    }

    /** Writes the fields without their total length. */
    public ByteWriter write(ByteWriter writer) {
        return writer.writeBytes(encoding);
    }

    public int getByteCount() {
        return encoding.length;
    }

    public boolean isEmpty() {
        return encoding.length == 0;
    }

    /** Returns the value of the field with {@code tag}, or null if there is none. */
    public byte @Nullable [] findField(int tag) {
        int offset = findOffset(tag);
        int endOffset = findOffset(tag + 1);
        return offset == endOffset ? null : Arrays.copyOfRange(encoding, offset + FIELD_HEADER_BYTES, endOffset);
    }

    /** Returns these fields with that of {@code tag}, from 1 to 255, added or replaced. */
    public Extensions withField(int tag, byte[] value) {
        int offset = findOffset(tag);
        int endOffset = findOffset(tag + 1);
        int byteCount = encoding.length - (endOffset - offset) + FIELD_HEADER_BYTES + value.length;
        if (tag == 0 || byteCount > MAX_BYTES) {
            throw new IllegalArgumentException("tag " + tag + " gives extensions of " + byteCount
                    + " bytes, expected a positive tag and at most " + MAX_BYTES + " bytes");
        }
        return new Extensions(new ByteWriter(byteCount)
                .writeBytes(encoding, 0, offset)
                .writeU8(tag)
                .writeU8(value.length)
                .writeBytes(value)
                .writeBytes(encoding, endOffset, encoding.length - endOffset)
                .toByteArray());
    }

    /** Returns these fields without that of {@code tag}. */
    public Extensions withoutField(int tag) {
        int offset = findOffset(tag);
        int endOffset = findOffset(tag + 1);
        return new Extensions(new ByteWriter(encoding.length)
                .writeBytes(encoding, 0, offset)
                .writeBytes(encoding, endOffset, encoding.length - endOffset)
                .toByteArray());
    }

    /** Throws {@link IllegalArgumentException} if these fields exceed {@link #MAX_STORED_BYTES}. */
    public void requireStorable() {
        if (encoding.length > MAX_STORED_BYTES) {
            throw new IllegalArgumentException(
                    "extensions have " + encoding.length + " bytes, expected at most " + MAX_STORED_BYTES);
        }
    }

    @Override
    public boolean equals(@Nullable Object object) {
        return object instanceof Extensions other && Arrays.equals(encoding, other.encoding);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(encoding);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(encoding);
    }

    /** Returns the offset of the first field whose tag is at least {@code minTag}, or the length. */
    private int findOffset(int minTag) {
        int offset = 0;
        while (offset < encoding.length && Byte.toUnsignedInt(encoding[offset]) < minTag) {
            offset += FIELD_HEADER_BYTES + Byte.toUnsignedInt(encoding[offset + 1]);
        }
        return offset;
    }
}
