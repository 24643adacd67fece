package net.redwater.netdb.core.record;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The values that all routers of a network share. Those of a network file are constants. Within a running router, the probation and the
 * lifetimes follow the {@linkplain #withChanges operators' changes}, so they must be read at each use. Compared by the file's values.
 */
public final class NetworkParameters {
    private record Values(
            long networkId,
            long probationMillis,
            long serviceLifetimeMillis,
            long routerLifetimeMillis,
            long maxClockSkewMillis,
            boolean addressPrefixRules) {
        long getLifetimeMillis(RecordType type) {
            return type == RecordType.SERVICE ? serviceLifetimeMillis : routerLifetimeMillis;
        }
    }

    private final Values initial;
    private final Supplier<List<ParameterChange>> changes;
    private final LongSupplier wallClock;

    /**
     * Creates constant parameters.
     *
     * @param maxClockSkewMillis the largest tolerated difference between two routers' clocks
     * @param addressPrefixRules whether relays of a tunnel and floodfills are limited per address prefix
     */
    public NetworkParameters(
            long networkId,
            long probationMillis,
            long serviceLifetimeMillis,
            long routerLifetimeMillis,
            long maxClockSkewMillis,
            boolean addressPrefixRules) {
        this(
                new Values(
                        networkId,
                        probationMillis,
                        serviceLifetimeMillis,
                        routerLifetimeMillis,
                        maxClockSkewMillis,
                        addressPrefixRules),
                List::of,
                () -> 0);
        requireAtLeast("probation", probationMillis, 0);
        requireAtLeast("service lifetime", serviceLifetimeMillis, 1000);
        requireAtLeast("router lifetime", routerLifetimeMillis, 1000);
        requireAtLeast("max clock skew", maxClockSkewMillis, 1000);
    }

    private NetworkParameters(Values initial, Supplier<List<ParameterChange>> changes, LongSupplier wallClock) {
        this.initial = initial;
        this.changes = changes;
        this.wallClock = wallClock;
    }

    public static NetworkParameters createDefault(long networkId) {
        return new NetworkParameters(
                networkId,
                Duration.ofDays(1).toMillis(),
                Duration.ofMinutes(11).toMillis(),
                Duration.ofMinutes(66).toMillis(),
                Duration.ofMinutes(1).toMillis(),
                true);
    }

    /** Returns a view of these parameters with {@code newChanges}, oldest first, at the time of {@code newWallClock}. */
    public NetworkParameters withChanges(Supplier<List<ParameterChange>> newChanges, LongSupplier newWallClock) {
        return new NetworkParameters(initial, newChanges, newWallClock);
    }

    /** Returns the constants of the network file. */
    public NetworkParameters getInitial() {
        return withChanges(List::of, () -> 0);
    }

    public long networkId() {
        return initial.networkId();
    }

    public long probationMillis() {
        long probationMillis = initial.probationMillis();
        for (ParameterChange change : changes.get()) {
            if (change.effectiveAtMillis() <= wallClock.getAsLong()) {
                probationMillis = change.probationMillis();
            }
        }
        return probationMillis;
    }

    public long serviceLifetimeMillis() {
        return getLifetimeMillis(RecordType.SERVICE);
    }

    public long routerLifetimeMillis() {
        return getLifetimeMillis(RecordType.ROUTER);
    }

    public long maxClockSkewMillis() {
        return initial.maxClockSkewMillis();
    }

    public boolean addressPrefixRules() {
        return initial.addressPrefixRules();
    }

    /** Returns the prologue that binds a Noise handshake to this network. */
    public byte[] createNoisePrologue() {
        return new ByteWriter(Long.BYTES).writeLong(networkId()).toByteArray();
    }

    /** Returns the longest lifetime of a record that any router may sign or retain now. Near a change, that is the longer of both values. */
    public long getLifetimeMillis(RecordType type) {
        List<ParameterChange> currentChanges = changes.get();
        return currentChanges.isEmpty()
                ? initial.getLifetimeMillis(type)
                : getLongestLifetimeMillis(currentChanges, type, wallClock.getAsLong());
    }

    /**
     * Returns when a record expires that is dated {@code publishTimeMillis}. That never decreases with the date, so no version expires before
     * its predecessor (R2): after a lifetime is shortened, records expire no earlier than the last ones of the former lifetime.
     */
    public long getExpiryMillis(RecordType type, long publishTimeMillis) {
        long lifetimeMillis = initial.getLifetimeMillis(type);
        long formerExpiryMillis = Long.MIN_VALUE;
        List<ParameterChange> currentChanges = changes.get();
        for (int index = 0; index < currentChanges.size(); index++) {
            ParameterChange change = currentChanges.get(index);
            if (change.effectiveAtMillis() <= publishTimeMillis) {
                formerExpiryMillis = Math.max(formerExpiryMillis, change.effectiveAtMillis() + lifetimeMillis);
                lifetimeMillis = change.getLifetimeMillis(type);
            }
        }
        return Math.max(formerExpiryMillis, publishTimeMillis + lifetimeMillis);
    }

    /** Returns the expiry for which {@code header} is placed and retained. An older version may be dated a skew later, with a longer lifetime. */
    public long getLatestExpiryMillis(RecordHeader header) {
        long skewMillis = maxClockSkewMillis();
        return Math.max(
                getExpiryMillis(header.type(), header.publishTimeMillis()),
                getExpiryMillis(header.type(), header.publishTimeMillis() + skewMillis) - skewMillis);
    }

    /**
     * Returns how long after its publication a version of {@code type} is remembered (R2). An older version may come
     * from a clock that is ahead by the skew, and a reader's clock may be behind by as much.
     */
    public long getRetentionMillis(RecordType type) {
        return getLifetimeMillis(type) + 2 * maxClockSkewMillis();
    }

    public long getMaxRetentionMillis() {
        return Math.max(getRetentionMillis(RecordType.SERVICE), getRetentionMillis(RecordType.ROUTER));
    }

    /** Returns the least {@link #getRetentionMillis} of the last {@code durationMillis}, so that no change revives an expired lease (R15). */
    public long getShortestRetentionMillis(RecordType type, long durationMillis) {
        long nowMillis = wallClock.getAsLong();
        // The retention rises only just before a change, so it is least at such a time or now.
        return changes.get().stream()
                .mapToLong(change -> change.effectiveAtMillis() - getChangeMarginMillis() - 1)
                .filter(timeMillis -> timeMillis < nowMillis && nowMillis - timeMillis <= durationMillis)
                .map(timeMillis -> withChanges(changes, () -> timeMillis).getRetentionMillis(type))
                .reduce(getRetentionMillis(type), Math::min);
    }

    /** Returns the greatest {@link #getRetentionMillis} of the last {@code durationMillis}, so that no change ends a wait for a lease early (R15). */
    public long getLongestRetentionMillis(RecordType type, long durationMillis) {
        long nowMillis = wallClock.getAsLong();
        // The retention falls only after a change, so it is greatest at such a time or at an end of the interval.
        return changes.get().stream()
                .mapToLong(
                        change -> Math.max(nowMillis - durationMillis, Math.min(nowMillis, change.effectiveAtMillis())))
                .map(timeMillis -> withChanges(changes, () -> timeMillis).getRetentionMillis(type))
                .reduce(getRetentionMillis(type), Math::max);
    }

    /**
     * Returns whether {@code header} is older than the network's lifetime. It can still be unexpired if it was signed under a longer
     * one, but no reader accepts it then, because a version that has superseded it may have been forgotten (R2).
     */
    public boolean hasExceededLifetime(RecordHeader header, long wallTimeMillis) {
        return wallTimeMillis >= getExpiryMillis(header.type(), header.publishTimeMillis());
    }

    /** Returns how long a replica keeps a header with a term, which is the fence of that term (T7). */
    public long getFenceRetentionMillis() {
        return computeFenceRetentionMillis(getLifetimeMillis(RecordType.SERVICE));
    }

    public long computeFenceRetentionMillis(long lifetimeMillis) {
        return TermRules.computeFenceRetention(
                lifetimeMillis + maxClockSkewMillis(), lifetimeMillis + 2 * maxClockSkewMillis());
    }

    public boolean isRetained(RecordHeader header, long wallTimeMillis) {
        long fenceExcessMillis =
                header.rank().hasTerm() ? getFenceRetentionMillis() - getRetentionMillis(RecordType.SERVICE) : 0;
        return wallTimeMillis < getLatestExpiryMillis(header) + 2 * maxClockSkewMillis() + fenceExcessMillis;
    }

    /** Returns whether {@code header} has expired, and a record of a lower rank may supersede it. */
    public boolean isObsolete(RecordHeader header, long wallTimeMillis) {
        return VersionTerms.of(header).isObsolete(wallTimeMillis);
    }

    /**
     * Returns whether {@code record} supersedes {@code other}: by its stamp (R1), unless the lower one has resumed after the higher
     * (R2). That acts as an early deletion of the higher one, and is not transitive, so this is no order to sort by.
     */
    public boolean isNewer(SignedRecord record, SignedRecord other, long wallTimeMillis) {
        VersionTerms terms = VersionTerms.of(record.getHeader());
        VersionTerms otherTerms = VersionTerms.of(other.getHeader());
        return isNewer(terms, otherTerms, wallTimeMillis)
                || (!isNewer(otherTerms, terms, wallTimeMillis)
                        && record.getStamp().isNewerThan(other.getStamp()));
    }

    /** Like {@link #isNewer(SignedRecord, SignedRecord, long)}, but false where only the header hashes could decide. */
    public boolean isNewer(VersionTerms first, VersionTerms second, long wallTimeMillis) {
        return first.rank().isAbove(second.rank())
                ? !isResumedAfter(second, first, wallTimeMillis)
                : isResumedAfter(first, second, wallTimeMillis);
    }

    /**
     * Returns the expiry after which a lower version may resume, for a holder that accepts {@code header} now in place of a version
     * with {@code previousMillis}. While most clocks are behind, a version can expire before the predecessors that it supersedes.
     */
    public long computeResumeExpiryMillis(RecordHeader header, long previousMillis, Clock clock) {
        if (!TermRules.mayYield(header.rank())) {
            return header.expiresAtMillis();
        }
        long rewindMillis = Math.max(0, -clock.getRecentAdjustmentMillis(getRetentionMillis(header.type())));
        return Math.max(previousMillis, header.expiresAtMillis() + Math.max(rewindMillis, header.getRewindMillis()));
    }

    /** Applies {@link VersionTerms#isResumedAfter} with this network's clock skew. */
    public boolean isResumedAfter(VersionTerms later, VersionTerms earlier, long wallTimeMillis) {
        return later.isResumedAfter(earlier, wallTimeMillis, maxClockSkewMillis());
    }

    @Override
    public boolean equals(@Nullable Object object) {
        return object instanceof NetworkParameters other && initial.equals(other.initial);
    }

    @Override
    public int hashCode() {
        return initial.hashCode();
    }

    @Override
    public String toString() {
        return initial.toString();
    }

    private long getLongestLifetimeMillis(List<ParameterChange> currentChanges, RecordType type, long nowMillis) {
        long lifetimeMillis = initial.getLifetimeMillis(type);
        long formerLifetimeMillis = 0;
        for (ParameterChange change : currentChanges) {
            if (nowMillis < change.effectiveAtMillis() - getChangeMarginMillis()) {
                break;
            }
            if (nowMillis < change.effectiveAtMillis() + lifetimeMillis + getChangeMarginMillis()) {
                formerLifetimeMillis = Math.max(formerLifetimeMillis, lifetimeMillis);
            }
            lifetimeMillis = change.getLifetimeMillis(type);
        }
        return Math.max(formerLifetimeMillis, lifetimeMillis);
    }

    /** A record may be dated a skew ahead, is placed for a version that is dated another skew later, and is retained for two. */
    private long getChangeMarginMillis() {
        return 3 * maxClockSkewMillis();
    }

    private static void requireAtLeast(String name, long millis, long minMillis) {
        if (millis < minMillis) {
            throw new IllegalArgumentException(name + " is " + millis + " ms, expected at least " + minMillis + " ms");
        }
    }
}
