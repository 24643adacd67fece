package net.redwater.netdb.core.terms;

/**
 * The position of a claim or a record in its service's order.
 *
 * @param generation the issue time of the delegation, or the generation that the master key has chosen
 * @param nonce random for each claim, so that no two claims have the same term
 * @param sequence 0 in a claim
 */
public record Rank(long generation, long termNumber, long nonce, long sequence) implements Comparable<Rank> {
    static final Rank NONE = new Rank(0, 0, 0, 0);

    /** Returns the rank of the claim of this rank's term. */
    Rank getTerm() {
        return withSequence(0);
    }

    Rank withSequence(long newSequence) {
        return new Rank(generation, termNumber, nonce, newSequence);
    }

    Rank max(Rank other) {
        return compareTo(other) >= 0 ? this : other;
    }

    long computeFingerprint() {
        return Fingerprints.combine(generation, termNumber, nonce, sequence);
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
