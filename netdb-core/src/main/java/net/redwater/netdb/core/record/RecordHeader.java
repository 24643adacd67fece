package net.redwater.netdb.core.record;

import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;

/** The signed part of a record. Times are Unix milliseconds by the publisher's clock. */
public record RecordHeader(
        long networkId,
        RecordType type,
        byte[] publicKey,
        long version,
        long publishTimeMillis,
        long expiresAtMillis,
        byte[] bodyHash) {
    public static final int BYTES = 98;

    /** The bound of versions and times: the largest integer that every JSON parser reads exactly. */
    public static final long MAX_INTEGER = (1L << 53) - 1;

    private static final int FORMAT_VERSION = 1;

    static RecordHeader read(ByteReader reader) {
        int formatVersion = reader.readU8();
        if (formatVersion != FORMAT_VERSION) {
            throw new MalformedMessageException(
                    "record format version is " + formatVersion + ", expected " + FORMAT_VERSION);
        }
        return new RecordHeader(
                reader.readLong(),
                RecordType.read(reader),
                reader.readBytes(CryptoSuite.KEY_BYTES),
                readInteger(reader, "version", 1),
                readInteger(reader, "publish time", 0),
                readInteger(reader, "expiry", 0),
                reader.readBytes(CryptoSuite.HASH_BYTES));
    }

    public byte[] encode() {
        return new ByteWriter(BYTES)
                .writeU8(FORMAT_VERSION)
                .writeLong(networkId)
                .writeU8(type.getCode())
                .writeBytes(publicKey)
                .writeLong(version)
                .writeLong(publishTimeMillis)
                .writeLong(expiresAtMillis)
                .writeBytes(bodyHash)
                .toByteArray();
    }

    public boolean isExpired(long nowMillis) {
        return nowMillis >= expiresAtMillis;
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
