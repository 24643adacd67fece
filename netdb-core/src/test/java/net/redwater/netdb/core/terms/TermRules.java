package net.redwater.netdb.core.terms;

import java.util.List;
import java.util.function.Predicate;
import net.redwater.netdb.core.record.Delegation;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import org.jspecify.annotations.Nullable;

/** The rules T1 to T12 of journal/claimed-terms.md as pure functions. Times have any one unit; readers are bit sets. */
public final class TermRules {
    /** The bit of all clients that no list names. Only a public record has it. */
    static final int UNLISTED_READERS = 4;

    private TermRules() {}

    /** T1: returns whether a record is current although its rank is below that of the expired {@code earlierRank}. */
    public static boolean isResumedAfter(
            Rank rank, long publishTime, boolean isMasterKey, Rank earlierRank, long earlierExpiryWithSkew) {
        // The versions of routers, and the converted ones of public services, follow the clock and never yield.
        return (earlierRank.generation() > 0 || earlierRank.termNumber() > 0)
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
    static @Nullable Rank chooseTerm(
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

    /** T3: returns whether a replica with {@code fence} may acknowledge a claim or a record of {@code rank}. */
    static boolean passesFence(Rank rank, Rank fence) {
        return rank.compareTo(fence.getTerm()) >= 0;
    }

    /** T2, T10: returns whether {@code claim} needs a lookup before it, and a wide save. */
    static boolean raisesGeneration(Rank claim, Rank newestRecordRank) {
        return claim.generation() > newestRecordRank.generation();
    }

    /** T4: returns whether a call without the permission to widen may sign for {@code readers}. */
    static boolean keepsRestriction(int readers, int newestReaders) {
        return (readers & ~newestReaders) == 0;
    }

    /** T5: returns whether a host may still sign in its term. {@code leaseStart} dates its claim or its last saved record. */
    static boolean isLeaseValid(long leaseStart, long now, long lifetime) {
        return now < leaseStart + lifetime;
    }

    /** T6: returns whether the holder of a term needs a lookup before it signs a record that is no withdrawal. */
    static boolean needsLookup(int readers, int previousReaders, boolean isPlaintextUnchanged) {
        boolean staysPublic = (readers & previousReaders & UNLISTED_READERS) != 0;
        return !staysPublic && !(isPlaintextUnchanged && keepsRestriction(readers, previousReaders));
    }

    /** T7: a fence outlasts the lease that it starts, and the record that is signed last in that lease. */
    static long computeFenceRetention(long lastSigningDelay, long recordRetention) {
        return lastSigningDelay + recordRetention;
    }

    /** T7: returns whether replicas keep a service's last record as its retirement. */
    static boolean isRetained(Rank rank, int readers) {
        return rank.generation() > 0 || (readers & UNLISTED_READERS) == 0;
    }

    /** T10: returns whether a record is saved only by a wide save. {@code settledReaders} is -1 until the term has had one. */
    static boolean needsWideSave(int readers, int settledReaders) {
        return (readers & UNLISTED_READERS) == 0 && readers != settledReaders;
    }

    /** T10: returns whether a save also meets every repair read. It takes 12 of the 16 seats of full groups. */
    static boolean isWideSave(ReplicaGroups groups, Predicate<Contact> acknowledged) {
        return QuorumPolicy.isSave(groups, acknowledged)
                && countSeats(groups, acknowledged) >= computeWideSeatCount(groups);
    }

    /** T11: returns whether the replicas that were not {@code copied} could not make a wide save. It takes 5 of 16 seats. */
    static boolean isRepairRead(ReplicaGroups groups, Predicate<Contact> copied) {
        return countSeats(groups, copied.negate()) < computeWideSeatCount(groups);
    }

    /** T11: returns whether {@code rank} is of a term that was claimed after a gap opened. */
    static boolean isClaimedAfterGap(Rank rank, long maxClockTermAtGap) {
        return rank.termNumber() > maxClockTermAtGap;
    }

    /** T12: returns the rank of a record of format 1 or 2, or of a stored version. */
    public static Rank convertVersion(long version) {
        long generation = Delegation.isDelegatedVersion(version) ? version >> 21 : 0;
        return new Rank(generation, 0, 0, version);
    }

    /**
     * T12: returns the next sequence, which the API reports as the version. It counts 2^-21 s, as the versions of delegations do.
     *
     * @param previousSequence of the newest known record. In another term it counts only if a tolerated clock could have given it.
     */
    public static long chooseSequence(long previousSequence, boolean isSameTerm, long nowMillis, long skewMillis) {
        boolean isPlausible = previousSequence < Delegation.getRevokingVersion(nowMillis + 2 * skewMillis);
        long clockSequence = ((nowMillis / 1000) << 21) + ((nowMillis % 1000) << 21) / 1000;
        return isSameTerm || isPlausible ? Math.max(previousSequence + 1, clockSequence) : clockSequence;
    }

    private static long countSeats(ReplicaGroups groups, Predicate<Contact> isCounted) {
        return groups.closest().stream().filter(isCounted).count()
                + groups.senior().stream().filter(isCounted).count();
    }

    private static int computeWideSeatCount(ReplicaGroups groups) {
        return countCorrectMembers(groups.closest()) + countCorrectMembers(groups.senior());
    }

    private static int countCorrectMembers(List<Contact> group) {
        return group.size() - QuorumPolicy.getMaxFaultCount(group);
    }
}
