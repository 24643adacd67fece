package net.redwater.netdb.core.record;

import org.jspecify.annotations.Nullable;

/** The rules of claimed terms as pure functions, which {@code TermModelTest} enumerates. Times have any one unit, unless their names have one. */
public final class TermRules {
    /** A sequence counts 2^-21 s, as the versions of delegations did in format 2. */
    private static final int SEQUENCE_FRACTION_BITS = 21;

    /** The lowest version of formats 1 and 2 that has a generation. Lower ones count milliseconds. */
    private static final long MIN_GENERATION_VERSION = 1L << 48;

    private TermRules() {}

    /** T1: returns whether a record of {@code rank} yields to a later one once it has expired. Versions that count milliseconds never do, nor do claims. */
    public static boolean mayYield(Rank rank) {
        return (rank.generation() > 0 || rank.hasTerm()) && !rank.isClaim();
    }

    /** T1: returns whether a record is current although its rank is below that of the expired {@code earlierRank}. */
    public static boolean isResumedAfter(
            Rank rank, long publishTime, boolean isMasterKey, Rank earlierRank, long earlierExpiryWithSkew) {
        return mayYield(earlierRank)
                && publishTime >= earlierExpiryWithSkew
                && (isMasterKey || !isRetired(rank.generation(), earlierRank));
    }

    /** T1: returns whether a signed claim or record of {@code shownRank} retires the delegation of {@code generation}. */
    public static boolean isRetired(long generation, Rank shownRank) {
        return generation < shownRank.generation();
    }

    /**
     * T2: returns the term to claim above {@code shownRank}, or null if the key has none.
     *
     * @param minGeneration that of the delegation; for the master key 0, or the generation that its withdrawal must reach
     */
    public static @Nullable Rank chooseTerm(
            boolean isMasterKey, long minGeneration, Rank shownRank, long clockTerm, long maxTerm, long nonce) {
        if (minGeneration > shownRank.generation()) {
            return new Rank(minGeneration, clockTerm, nonce, 0);
        }
        if (!isMasterKey && isRetired(minGeneration, shownRank)) {
            return null;
        }
        if (shownRank.termNumber() < maxTerm) {
            return new Rank(shownRank.generation(), Math.max(shownRank.termNumber() + 1, clockTerm), nonce, 0);
        }
        return isMasterKey ? new Rank(shownRank.generation() + 1, clockTerm, nonce, 0) : null;
    }

    /** T2: returns whether {@code claim} retires the key of the newest record, so that a call which may be rejected looks up first. */
    public static boolean raisesGeneration(Rank claim, Rank newestRecordRank) {
        return claim.generation() > newestRecordRank.generation();
    }

    /** T3: returns whether a replica with {@code fence} may acknowledge a claim or a record of {@code rank}. */
    public static boolean passesFence(Rank rank, Rank fence) {
        return rank.compareTo(fence.getTerm()) >= 0;
    }

    /** T5: returns whether a host may still sign in its term. {@code leaseStart} dates its claim or its last saved record. */
    public static boolean isLeaseValid(long leaseStart, long now, long lifetime) {
        return now < leaseStart + lifetime;
    }

    /**
     * T5: returns the term of the holder's next record, or null if that needs a claim. All records of a term have the same readers, so
     * a change takes the next nonce. That fences a copy of the host, which therefore may resume the term but not change it.
     *
     * @param isChange whether the readers differ from those of the term's last record, or one of the two is a withdrawal
     * @param isResumed whether the term was read from the disk
     */
    public static @Nullable Rank continueTerm(Rank term, boolean isChange, boolean isResumed) {
        if (!isChange) {
            return term;
        }
        return isResumed ? null : new Rank(term.generation(), term.termNumber(), term.nonce() + 1, 0);
    }

    /** T6: returns whether the holder of a term needs a lookup before it signs a record that is no withdrawal. */
    public static boolean needsLookup(boolean staysPublic, boolean isPlaintextUnchanged, boolean addsReaders) {
        return !staysPublic && (!isPlaintextUnchanged || addsReaders);
    }

    /** T7: a fence outlasts the lease that it starts, and the record that is signed last in that lease. */
    public static long computeFenceRetention(long lastSigningDelay, long recordRetention) {
        return lastSigningDelay + recordRetention;
    }

    /** T7: returns whether replicas keep a service's last record as its retirement. */
    public static boolean isRetained(Rank rank, boolean isRestricted) {
        return rank.generation() > 0 || isRestricted;
    }

    /** T9: returns whether {@code rank} is of a term that was claimed after a gap opened. */
    public static boolean isClaimedAfterGap(Rank rank, long maxClockTermAtGap) {
        return rank.termNumber() > maxClockTermAtGap;
    }

    /** T10: returns whether a record is saved only by a wide save. {@code isSettled} tells whether its term has had one under the routing key. */
    public static boolean needsWideSave(Rank rank, boolean isRestricted, boolean isSettled) {
        return isRetained(rank, isRestricted) && !isSettled;
    }

    /** T11: returns whether a header repairs a gap. A term number above its {@code date} is from no clock, and may precede the gap. */
    public static boolean isRepairTerm(Rank rank, long date, long maxClockTermAtGap) {
        return isClaimedAfterGap(rank, maxClockTermAtGap) && rank.termNumber() <= date;
    }

    /** T12: returns the rank of a record of format 1 or 2, or of a stored version. */
    public static Rank convertVersion(long version) {
        return new Rank(version >= MIN_GENERATION_VERSION ? version >> SEQUENCE_FRACTION_BITS : 0, 0, 0, version);
    }

    /** T12: returns the lowest version that {@link #convertVersion} gives {@code generation}. */
    public static long computeFirstVersion(long generation) {
        return generation << SEQUENCE_FRACTION_BITS;
    }

    /** T12: returns the sequence that the clock gives at {@code timeMillis}. */
    public static long computeClockSequence(long timeMillis) {
        return computeFirstVersion(timeMillis / 1000) + ((timeMillis % 1000) << SEQUENCE_FRACTION_BITS) / 1000;
    }

    /**
     * T12: returns the next sequence, which the API reports as the version.
     *
     * @param previousSequence of the newest known record. In another term it counts only if a tolerated clock could have given it.
     */
    public static long chooseSequence(long previousSequence, boolean isSameTerm, long nowMillis, long skewMillis) {
        boolean isPlausible = previousSequence < computeClockSequence(nowMillis + 2 * skewMillis + 1000);
        long clockSequence = computeClockSequence(nowMillis);
        return isSameTerm || isPlausible ? Math.max(previousSequence + 1, clockSequence) : clockSequence;
    }
}
