package net.redwater.netdb.core.record;

import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.MalformedMessageException;

/**
 * The position of a claim or a record in its key's order (T1). The first three fields are its <b>term</b>.
 *
 * @param generation the issue second of the delegation, or the generation that the master key has chosen
 * @param termNumber 0 in the record of a router, and in one of format 1 or 2
 * @param nonce random for each claim, so that no two claims have the same term
 * @param sequence 0 in a claim. The APIs report it as the version.
 */
public record Rank(long generation, long termNumber, long nonce, long sequence) implements Comparable<Rank> {
    /** Precedes the rank of every valid header. */
    public static final Rank NONE = new Rank(0, 0, 0, 0);

    public static final long MAX_GENERATION = (1L << Integer.SIZE) - 1;
    public static final long MAX_TERM_NUMBER = (1L << 48) - 1;
    public static final long MAX_NONCE = (1L << Integer.SIZE) - 1;

    /** The size of an encoded term. */
    public static final int TERM_BYTES = 14;

    static final int MAX_BYTES = Long.BYTES + TERM_BYTES;

    /** Flags in the highest byte of the sequence, for the fields that follow it. */
    private static final long TERM_FLAG = 1L << 63;

    private static final long GENERATION_FLAG = 1L << 62;

    /** Reads what {@link #write} wrote, which for a rank without a term is the {@code u64} version of earlier releases. */
    public static Rank read(ByteReader reader) {
        long field = reader.readLong();
        if ((field & TERM_FLAG) == 0) {
            return TermRules.convertVersion(field);
        }
        long generation = (field & GENERATION_FLAG) == 0 ? 0 : reader.readU32();
        return readTerm(reader, generation, field & ~(TERM_FLAG | GENERATION_FLAG));
    }

    static Rank readTerm(ByteReader reader, long generation, long sequence) {
        long termNumber = (long) reader.readU16() << Integer.SIZE | reader.readU32();
        if (termNumber == 0) {
            throw new MalformedMessageException("term number is 0, expected 1 to " + MAX_TERM_NUMBER);
        }
        return new Rank(generation, termNumber, reader.readU32(), sequence);
    }

    /** Omits the fields that are 0, because each answer to a lookup has a rank. */
    public ByteWriter write(ByteWriter writer) {
        if (!hasTerm()) {
            return writer.writeLong(sequence);
        }
        return writeTerm(
                generation == 0
                        ? writer.writeLong(sequence | TERM_FLAG)
                        : writer.writeLong(sequence | TERM_FLAG | GENERATION_FLAG)
                                .writeU32(generation));
    }

    ByteWriter writeTerm(ByteWriter writer) {
        return writer.writeU16((int) (termNumber >>> Integer.SIZE))
                .writeInt((int) termNumber)
                .writeU32(nonce);
    }

    public boolean hasTerm() {
        return termNumber > 0;
    }

    public boolean isClaim() {
        return hasTerm() && sequence == 0;
    }

    /** Returns the rank of the claim of this rank's term. */
    public Rank getTerm() {
        return withSequence(0);
    }

    public Rank withSequence(long newSequence) {
        return new Rank(generation, termNumber, nonce, newSequence);
    }

    public boolean isAbove(Rank other) {
        return compareTo(other) > 0;
    }

    public Rank max(Rank other) {
        return other.isAbove(this) ? other : this;
    }

    @Override
    public int compareTo(Rank other) {
        if (generation != other.generation) {
            return Long.compare(generation, other.generation);
        }
        if (termNumber != other.termNumber) {
            return Long.compare(termNumber, other.termNumber);
        }
        return nonce != other.nonce ? Long.compare(nonce, other.nonce) : Long.compare(sequence, other.sequence);
    }

    @Override
    public String toString() {
        return "(" + generation + ", " + termNumber + "." + nonce + ", " + sequence + ")";
    }
}
