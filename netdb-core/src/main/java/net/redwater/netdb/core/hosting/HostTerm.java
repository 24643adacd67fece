package net.redwater.netdb.core.hosting;

import java.util.Map;
import java.util.Objects;
import net.redwater.netdb.core.client.ClientContext;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.record.VersionStamp;
import org.jspecify.annotations.Nullable;

/** The term in which one key of a service signs on this router, with its lease, and the ranks above which it must claim the next (T2, T5). */
final class HostTerm {
    private static final int MAX_OWN_TERM_COUNT = 4096;

    /**
     * Every record shows the time of its term's claim, which the services of a host may share (R12). So a term ends at a random age of
     * at least this many lifetimes, with a mean of {@link #MEAN_EXTRA_AGE_LIFETIMES} more.
     */
    private static final int MIN_AGE_LIFETIMES = 6;

    private static final int MEAN_EXTRA_AGE_LIFETIMES = 60;

    private final ClientContext context;
    private final RecordSigner signer;
    private final @Nullable Delegation delegation;

    /** For each term in which this publisher has signed, the last sequence. */
    private final Map<Rank, Long> sequencesByOwnTerm = new BoundedMap<>(MAX_OWN_TERM_COUNT);

    /** The last record that an earlier publisher of the same key signed on this router. */
    private final VersionStamp inheritedStamp;

    /** The highest term that was claimed here or shown, and the version that a withdrawal of format 1 has announced. */
    private Rank highestClaim = Rank.NONE;

    /** The highest generation that this publisher has claimed. */
    private long claimedGeneration;

    private @Nullable Lease lease;

    /**
     * @param firstTerm that of the claim. Changes have continued it up to {@code term}.
     * @param startMillis the date of the claim, or of its last saved record
     * @param startMonotonicMillis bounds the lease if the time is set back
     * @param endMillis the date from which the term is replaced, although it is still held
     */
    private record Lease(
            Rank firstTerm,
            Rank term,
            long startMillis,
            long startMonotonicMillis,
            long endMillis,
            boolean isResumed) {}

    HostTerm(ClientContext context, RecordSigner signer, @Nullable Delegation delegation) {
        this.context = context;
        this.signer = signer;
        this.delegation = delegation;
        inheritedStamp = signer.getLastStamp();
    }

    /** Returns the term in which the next record may be signed without a claim, or null. {@code isChange} is as in {@link TermRules#continueTerm}. */
    @Nullable
    Rank findNextTerm(boolean isChange) {
        long lifetimeMillis = context.network().parameters().serviceLifetimeMillis();
        long dateMillis = signer.choosePublishTimeMillis();
        if (lease == null
                || !TermRules.isLeaseValid(lease.startMillis, dateMillis, lifetimeMillis)
                || !TermRules.isLeaseValid(lease.startMonotonicMillis, context.getMonotonicMillis(), lifetimeMillis)
                || dateMillis >= lease.endMillis
                || lease.term.nonce() == Rank.MAX_NONCE
                || signer.getLastStamp().rank().getTerm().isAbove(lease.term)) {
            return null;
        }
        // Only the clock orders the record above those that the disk has lost.
        boolean isClockBehind =
                TermRules.computeClockSequence(signer.getPublishTimeMillis()) <= inheritedStamp.version();
        return lease.isResumed && isClockBehind ? null : TermRules.continueTerm(lease.term, isChange, lease.isResumed);
    }

    /** Returns the term to claim in {@code minGeneration} or a later one, or null if the key has none. */
    @Nullable
    Rank chooseTerm(long minGeneration) {
        Rank term = TermRules.chooseTerm(
                delegation == null,
                delegation == null ? minGeneration : delegation.getGeneration(),
                highestClaim.max(signer.getKnownRank()),
                Math.max(1, Math.min(Rank.MAX_TERM_NUMBER, signer.getPublishTimeMillis())),
                Rank.MAX_TERM_NUMBER,
                // The upper half is left to changes.
                context.environment().random().nextLong(Rank.MAX_NONCE / 2));
        return term == null || term.generation() > Rank.MAX_GENERATION ? null : term;
    }

    /** Returns whether {@code term} may retire the key of a record, and this publisher has not claimed its generation before. */
    boolean raisesGeneration(Rank term, long knownGeneration) {
        long generation = Math.max(
                Math.max(knownGeneration, claimedGeneration),
                signer.getKnownRank().generation());
        return TermRules.raisesGeneration(term, new Rank(generation, 0, 0, 0));
    }

    SignedRecord signClaim(Rank term) {
        lease = null;
        highestClaim = highestClaim.max(term);
        claimedGeneration = Math.max(claimedGeneration, term.generation());
        return signer.signClaim(term);
    }

    /** Starts the lease of {@code claim}, unless a higher term has been shown (T4). Returns whether it has. */
    boolean handleGrant(SignedRecord claim) {
        Rank term = claim.getHeader().rank();
        boolean isHighest = TermRules.passesFence(term, highestClaim.max(signer.getKnownRank()));
        if (isHighest) {
            startLease(claim.getHeader(), false);
        }
        return isHighest;
    }

    /** Continues the term of {@code record}, which an earlier process has saved. A new claim would show the restart in the record (R12). */
    void resumeTerm(SignedRecord record) {
        if (record.getHeader().rank().hasTerm()) {
            startLease(record.getHeader(), true);
        }
    }

    void handleSignedRecord(SignedRecord record) {
        Rank rank = record.getHeader().rank();
        sequencesByOwnTerm.put(rank.getTerm(), rank.sequence());
        Lease held = Objects.requireNonNull(lease);
        lease = new Lease(
                held.firstTerm,
                rank.getTerm(),
                held.startMillis,
                held.startMonotonicMillis,
                held.endMillis,
                held.isResumed);
    }

    /** Only a save extends the lease: its replicas keep the fence for as long as the records of that lease can last (T5). */
    void handleSavedRecord(SignedRecord record, long signMonotonicMillis) {
        RecordHeader header = record.getHeader();
        if (lease != null
                && isOwnStamp(record.getStamp())
                && TermRules.passesFence(header.rank(), lease.firstTerm)
                && signMonotonicMillis >= lease.startMonotonicMillis) {
            lease = new Lease(
                    lease.firstTerm,
                    lease.term,
                    header.publishTimeMillis(),
                    signMonotonicMillis,
                    lease.endMillis,
                    lease.isResumed);
        }
    }

    /** {@code rank} is that of a record or claim with a valid signature. Another host's higher one ends the term. */
    void handleShownRank(Rank rank) {
        handleShownClaim(rank.getTerm());
        if (lease != null && rank.isAbove(lease.term.withSequence(getLastSequence(lease.term)))) {
            lease = null;
        }
    }

    /** Makes the next call claim, unless another term than {@code term} is held by now. */
    void endTerm(Rank term) {
        if (lease != null && lease.term.equals(term)) {
            lease = null;
        }
    }

    /** Makes the next claim exceed {@code term}. */
    void handleShownClaim(Rank term) {
        highestClaim = highestClaim.max(term);
    }

    /** Returns whether this key has signed {@code stamp} on this router, as far as it remembers. */
    boolean isOwnStamp(VersionStamp stamp) {
        Rank rank = stamp.rank();
        return stamp.equals(inheritedStamp)
                || (rank.hasTerm() && !rank.isClaim() && rank.sequence() <= getLastSequence(rank.getTerm()));
    }

    /** An older delegation does not count. A record that this host has signed but not saved may be higher, and must not hide the other host. */
    boolean isOtherHostsStamp(VersionStamp stamp) {
        return !stamp.equals(VersionStamp.NONE)
                && (delegation == null || stamp.rank().generation() >= delegation.getGeneration())
                && !isOwnStamp(stamp);
    }

    private long getLastSequence(Rank term) {
        return sequencesByOwnTerm.getOrDefault(
                term, inheritedStamp.rank().getTerm().equals(term) ? inheritedStamp.version() : 0);
    }

    private void startLease(RecordHeader header, boolean isResumed) {
        Rank term = header.rank().getTerm();
        long lifetimeMillis = context.network().parameters().serviceLifetimeMillis();
        // The exponential distribution has no memory, so a restart leaves the age of a term unchanged.
        long minEndMillis =
                Math.min(term.termNumber(), header.publishTimeMillis()) + MIN_AGE_LIFETIMES * lifetimeMillis;
        double extraLifetimeCount = -MEAN_EXTRA_AGE_LIFETIMES
                * StrictMath.log(1 - context.environment().random().nextDouble());
        long endMillis = Math.max(minEndMillis, header.publishTimeMillis())
                + (long) (extraLifetimeCount * (double) lifetimeMillis);
        lease = new Lease(term, term, header.publishTimeMillis(), context.getMonotonicMillis(), endMillis, isResumed);
    }
}
