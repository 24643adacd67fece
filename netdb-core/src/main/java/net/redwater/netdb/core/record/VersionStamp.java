package net.redwater.netdb.core.record;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** A header's position in the total order of its key's headers (R1): by rank, then by header hash. */
public record VersionStamp(Rank rank, long headerHashPrefix) implements Comparable<VersionStamp> {
    /** The size without a term. */
    public static final int MIN_BYTES = 2 * Long.BYTES;

    public static final int MAX_BYTES = Rank.MAX_BYTES + Long.BYTES;

    /** Stands for "no record"; it precedes the stamp of every valid record. */
    public static final VersionStamp NONE = new VersionStamp(Rank.NONE, 0);

    /** Creates a stamp without a term. */
    public VersionStamp(long version, long headerHashPrefix) {
        this(TermRules.convertVersion(version), headerHashPrefix);
    }

    public static VersionStamp read(ByteReader reader) {
        return new VersionStamp(Rank.read(reader), reader.readLong());
    }

    public void write(ByteWriter writer) {
        rank.write(writer).writeLong(headerHashPrefix);
    }

    /** Returns the sequence, which orders only the records of one term. */
    public long version() {
        return rank.sequence();
    }

    public boolean isNewerThan(VersionStamp other) {
        return compareTo(other) > 0;
    }

    /** Returns whether the publisher of {@code other} must sign a higher rank once it is shown this one (R1). */
    public boolean isNewerOrTied(VersionStamp other) {
        return !other.rank.isAbove(rank) && !equals(other);
    }

    @Override
    public int compareTo(VersionStamp other) {
        int order = rank.compareTo(other.rank);
        return order != 0 ? order : Long.compareUnsigned(headerHashPrefix, other.headerHashPrefix);
    }
}
