package net.redwater.netdb.core.record;

import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * The signed part of a record. Times are Unix milliseconds by the publisher's clock.
 *
 * @param retained whether replicas keep the record as a retirement although it has no generation, since it is or follows a restricted one (T7)
 * @param delegation names the key that signs this header, or is null if {@code publicKey} does
 * @param rewindExponent 0, or n if the publisher knew that the network's time had just been set back by up to 2^n seconds
 */
public record RecordHeader(
        long networkId,
        RecordType type,
        byte[] publicKey,
        Rank rank,
        boolean retained,
        long publishTimeMillis,
        long expiresAtMillis,
        byte[] bodyHash,
        @Nullable Delegation delegation,
        int rewindExponent) {
    /** The size without a term and a delegation. */
    public static final int BYTES = 98;

    /** The bound of versions and times: the largest integer that every JSON parser reads exactly. */
    public static final long MAX_INTEGER = (1L << 53) - 1;

    private static final int DIRECT_FORMAT = 1;
    private static final int DELEGATED_FORMAT = 2;

    private static final int TERM_FORMAT = 3;
    private static final int FORMAT_BITS = 2;

    /** In the highest byte of the sequence of {@link #TERM_FORMAT}. */
    private static final long DELEGATED_FLAG = 1L << 56;

    private static final long RETAINED_FLAG = 1L << 57;
    private static final int MAX_REWIND_EXPONENT = 40;

    /** Creates a header without a term. */
    public RecordHeader(
            long networkId,
            RecordType type,
            byte[] publicKey,
            long version,
            long publishTimeMillis,
            long expiresAtMillis,
            byte[] bodyHash,
            @Nullable Delegation delegation) {
        this(
                networkId,
                type,
                publicKey,
                TermRules.convertVersion(version),
                false,
                publishTimeMillis,
                expiresAtMillis,
                bodyHash,
                delegation,
                0);
    }

    /** Rounds up, so that the step fits the spare bits of the first byte, and a body of any size still fits its record. */
    static int computeRewindExponent(long rewindMillis) {
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(rewindMillis / 1000);
        return rewindMillis == 0 ? 0 : Math.max(1, Math.min(MAX_REWIND_EXPONENT, bitCount));
    }

    /** Parses the header at the start of an encoded record, or throws {@link MalformedMessageException}. */
    public static RecordHeader decode(byte[] recordBytes) {
        return read(new ByteReader(recordBytes));
    }

    static RecordHeader read(ByteReader reader) {
        int firstByte = reader.readU8();
        int formatVersion = firstByte & ((1 << FORMAT_BITS) - 1);
        int rewindExponent = firstByte >> FORMAT_BITS;
        if (rewindExponent > MAX_REWIND_EXPONENT) {
            throw new MalformedMessageException(
                    "rewind exponent is " + rewindExponent + ", expected at most " + MAX_REWIND_EXPONENT);
        }
        if (formatVersion == 0) {
            throw new MalformedMessageException("record format version is 0, expected 1 to " + TERM_FORMAT);
        }
        long networkId = reader.readLong();
        RecordType type = RecordType.read(reader);
        byte[] publicKey = reader.readBytes(CryptoSuite.KEY_BYTES);
        if (formatVersion != DIRECT_FORMAT && type != RecordType.SERVICE) {
            throw new MalformedMessageException("a record of type " + type + " has a delegation or a term");
        }
        long versionField = reader.readLong();
        long flags = formatVersion == TERM_FORMAT ? versionField & (DELEGATED_FLAG | RETAINED_FLAG) : 0;
        Rank rank = formatVersion == TERM_FORMAT
                ? Rank.readTerm(reader, reader.readU32(), requireInteger(versionField ^ flags, "sequence", 0))
                : TermRules.convertVersion(requireInteger(versionField, "version", 1));
        return new RecordHeader(
                networkId,
                type,
                publicKey,
                rank,
                (flags & RETAINED_FLAG) != 0,
                requireInteger(reader.readLong(), "publish time", 0),
                requireInteger(reader.readLong(), "expiry", 0),
                reader.readBytes(CryptoSuite.HASH_BYTES),
                formatVersion == DELEGATED_FORMAT || (flags & DELEGATED_FLAG) != 0
                        ? Delegation.read(reader, publicKey)
                        : null,
                rewindExponent);
    }

    public byte[] encode() {
        int formatVersion = rank.hasTerm() ? TERM_FORMAT : delegation == null ? DIRECT_FORMAT : DELEGATED_FORMAT;
        ByteWriter writer = new ByteWriter(getByteCount())
                .writeU8(rewindExponent << FORMAT_BITS | formatVersion)
                .writeLong(networkId)
                .writeU8(type.getCode())
                .writeBytes(publicKey);
        if (rank.hasTerm()) {
            long flags = (delegation == null ? 0 : DELEGATED_FLAG) | (retained ? RETAINED_FLAG : 0);
            rank.writeTerm(writer.writeLong(flags | rank.sequence()).writeU32(rank.generation()));
        } else {
            writer.writeLong(rank.sequence());
        }
        writer.writeLong(publishTimeMillis).writeLong(expiresAtMillis).writeBytes(bodyHash);
        return (delegation == null ? writer : delegation.write(writer)).toByteArray();
    }

    public int getByteCount() {
        return BYTES + (rank.hasTerm() ? Rank.TERM_BYTES : 0) + (delegation == null ? 0 : Delegation.BYTES);
    }

    /** Returns the sequence, which the APIs report as the version. */
    public long version() {
        return rank.sequence();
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

    /** Returns whether a delegated key has signed this header, and a header of {@code otherRank} retires that key. */
    public boolean isRetiredBy(Rank otherRank) {
        return delegation != null && TermRules.isRetired(rank.generation(), otherRank);
    }

    private static long requireInteger(long value, String fieldName, long minValue) {
        if (value < minValue || value > MAX_INTEGER) {
            throw new MalformedMessageException(
                    fieldName + " is " + value + ", expected " + minValue + " to " + MAX_INTEGER);
        }
        return value;
    }
}
