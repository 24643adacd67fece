package net.redwater.netdb.core.record;

import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * The signed part of a record. Times are Unix milliseconds by the publisher's clock.
 *
 * @param delegation names the key that signs this header, or is null if {@code publicKey} does
 */
public record RecordHeader(
        long networkId,
        RecordType type,
        byte[] publicKey,
        long version,
        long publishTimeMillis,
        long expiresAtMillis,
        byte[] bodyHash,
        @Nullable Delegation delegation) {
    /** The size without a delegation. */
    public static final int BYTES = 98;

    /** The bound of versions and times: the largest integer that every JSON parser reads exactly. */
    public static final long MAX_INTEGER = (1L << 53) - 1;

    private static final int DIRECT_FORMAT = 1;
    private static final int DELEGATED_FORMAT = 2;

    static RecordHeader read(ByteReader reader) {
        int formatVersion = reader.readU8();
        if (formatVersion != DIRECT_FORMAT && formatVersion != DELEGATED_FORMAT) {
            throw new MalformedMessageException("record format version is " + formatVersion + ", expected "
                    + DIRECT_FORMAT + " or " + DELEGATED_FORMAT);
        }
        long networkId = reader.readLong();
        RecordType type = RecordType.read(reader);
        byte[] publicKey = reader.readBytes(CryptoSuite.KEY_BYTES);
        if (formatVersion == DELEGATED_FORMAT && type != RecordType.SERVICE) {
            throw new MalformedMessageException("a record of type " + type + " has a delegation");
        }
        return new RecordHeader(
                networkId,
                type,
                publicKey,
                readInteger(reader, "version", 1),
                readInteger(reader, "publish time", 0),
                readInteger(reader, "expiry", 0),
                reader.readBytes(CryptoSuite.HASH_BYTES),
                formatVersion == DELEGATED_FORMAT ? Delegation.read(reader, publicKey) : null);
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter(getByteCount())
                .writeU8(delegation == null ? DIRECT_FORMAT : DELEGATED_FORMAT)
                .writeLong(networkId)
                .writeU8(type.getCode())
                .writeBytes(publicKey)
                .writeLong(version)
                .writeLong(publishTimeMillis)
                .writeLong(expiresAtMillis)
                .writeBytes(bodyHash);
        return (delegation == null ? writer : delegation.write(writer)).toByteArray();
    }

    public int getByteCount() {
        return delegation == null ? BYTES : BYTES + Delegation.BYTES;
    }

    public long getLifetimeMillis() {
        return expiresAtMillis - publishTimeMillis;
    }

    public boolean isExpired(long nowMillis) {
        return nowMillis >= expiresAtMillis;
    }

    /** Returns whether a delegated key has signed this header, and a record of {@code otherVersion} is above that key's range. */
    public boolean isRetiredBy(long otherVersion) {
        return delegation != null && delegation.getMaxVersion() < otherVersion;
    }

    private static long readInteger(ByteReader reader, String fieldName, long minValue) {
        long value = reader.readLong();
        if (value < minValue || value > MAX_INTEGER) {
            throw new MalformedMessageException(
                    fieldName + " is " + value + ", expected " + minValue + " to " + MAX_INTEGER);
        }
        return value;
    }
}
