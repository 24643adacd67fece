package net.redwater.netdb.core.document;

import java.util.Comparator;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;

/** Identifies a chain, and orders those that do not conflict. A chain without a document has version 0. */
public record DocumentRank(int keyChangeCount, int version, long digestPrefix) implements Comparable<DocumentRank> {
    static final int BYTES = 1 + Integer.BYTES + Long.BYTES;

    private static final Comparator<DocumentRank> ORDER = Comparator.comparingInt(DocumentRank::keyChangeCount)
            .thenComparingInt(DocumentRank::version)
            .thenComparingLong(DocumentRank::digestPrefix);

    public static DocumentRank read(ByteReader reader) {
        return new DocumentRank(reader.readU8(), reader.readInt(), reader.readLong());
    }

    public ByteWriter write(ByteWriter writer) {
        return writer.writeU8(keyChangeCount).writeInt(version).writeLong(digestPrefix);
    }

    @Override
    public int compareTo(DocumentRank other) {
        return ORDER.compare(this, other);
    }
}
