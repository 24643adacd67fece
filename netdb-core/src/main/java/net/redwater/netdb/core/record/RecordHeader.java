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
 * @param rewindExponent 0, or n if the publisher knew that the network's time had just been set back by up to 2^n seconds
 */
public record RecordHeader(
        long networkId,
        RecordType type,
        byte[] publicKey,
        long version,
        long publishTimeMillis,
        long expiresAtMillis,
        byte[] bodyHash,
        @Nullable Delegation delegation,
        int rewindExponent) {
    /** The size without a delegation. */
    public static final int BYTES = 98;

    /** The bound of versions and times: the largest integer that every JSON parser reads exactly. */
    public static final long MAX_INTEGER = (1L << 53) - 1;

    private static final int DIRECT_FORMAT = 1;
    private static final int DELEGATED_FORMAT = 2;

    private static final int FORMAT_BITS = 2;
    private static final int MAX_REWIND_EXPONENT = 40;

    public RecordHeader(
            long networkId,
            RecordType type,
            byte[] publicKey,
            long version,
            long publishTimeMillis,
            long expiresAtMillis,
            byte[] bodyHash,
            @Nullable Delegation delegation) {
        this(networkId, type, publicKey, version, publishTimeMillis, expiresAtMillis, bodyHash, delegation, 0);
    }

    /** Rounds up, so that the step fits the spare bits of the first byte, and a body of any size still fits its record. */
    static int computeRewindExponent(long rewindMillis) {
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(rewindMillis / 1000);
        return rewindMillis == 0 ? 0 : Math.max(1, Math.min(MAX_REWIND_EXPONENT, bitCount));
    }

    static RecordHeader read(ByteReader reader) {
        int firstByte = reader.readU8();
        int formatVersion = firstByte & ((1 << FORMAT_BITS) - 1);
        int rewindExponent = firstByte >> FORMAT_BITS;
        if (rewindExponent > MAX_REWIND_EXPONENT) {
            throw new MalformedMessageException(
                    "rewind exponent is " + rewindExponent + ", expected at most " + MAX_REWIND_EXPONENT);
        }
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
                formatVersion == DELEGATED_FORMAT ? Delegation.read(reader, publicKey) : null,
                rewindExponent);
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter(getByteCount())
                .writeU8(rewindExponent << FORMAT_BITS | (delegation == null ? DIRECT_FORMAT : DELEGATED_FORMAT))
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

    /**
     * Returns by how much the record's times are too early if the backward step that its publisher knew of is undone. It gives
     * a delegated key no effect beyond its delegation.
     */
    public long getRewindMillis() {
        long maxMillis =
                delegation == null ? Long.MAX_VALUE : Math.max(0, delegation.getExpiresAtMillis() - expiresAtMillis);
        return rewindExponent == 0 ? 0 : Math.min(maxMillis, 1000L << rewindExponent);
    }

    /** Returns the time until which a version that this one supersedes may be live. */
    public long getLatestExpiryMillis() {
        return expiresAtMillis + getRewindMillis();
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
