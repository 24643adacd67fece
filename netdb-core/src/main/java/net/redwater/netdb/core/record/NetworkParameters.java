package net.redwater.netdb.core.record;

import java.time.Duration;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * The constants that all routers of a network share.
 *
 * @param maxClockSkewMillis the largest tolerated difference between two routers' clocks
 * @param addressPrefixRules whether relays of a tunnel and floodfills are limited per address prefix
 */
public record NetworkParameters(
        long networkId,
        long probationMillis,
        long serviceLifetimeMillis,
        long routerLifetimeMillis,
        long maxClockSkewMillis,
        boolean addressPrefixRules) {
    public NetworkParameters {
        requireAtLeast("probation", probationMillis, 0);
        requireAtLeast("service lifetime", serviceLifetimeMillis, 1000);
        requireAtLeast("router lifetime", routerLifetimeMillis, 1000);
        requireAtLeast("max clock skew", maxClockSkewMillis, 1000);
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

    /** Returns the prologue that binds a Noise handshake to this network. */
    public byte[] createNoisePrologue() {
        return new ByteWriter(Long.BYTES).writeLong(networkId).toByteArray();
    }

    public long getLifetimeMillis(RecordType type) {
        return type == RecordType.SERVICE ? serviceLifetimeMillis : routerLifetimeMillis;
    }

    /**
     * Returns how long after its publication a version of {@code type} is remembered (R2). An older version may come
     * from a clock that is ahead by the skew, and a reader's clock may be behind by as much.
     */
    public long getRetentionMillis(RecordType type) {
        return getLifetimeMillis(type) + 2 * maxClockSkewMillis;
    }

    public long getMaxRetentionMillis() {
        return Math.max(getRetentionMillis(RecordType.SERVICE), getRetentionMillis(RecordType.ROUTER));
    }

    /**
     * Returns whether {@code header} is older than the network's lifetime. It can still be unexpired if it was signed under a longer
     * one, but no reader accepts it then, because a version that has superseded it may have been forgotten (R2).
     */
    public boolean hasExceededLifetime(RecordHeader header, long wallTimeMillis) {
        return wallTimeMillis >= header.publishTimeMillis() + getLifetimeMillis(header.type());
    }

    public boolean isRetained(RecordHeader header, long wallTimeMillis) {
        return wallTimeMillis < header.publishTimeMillis() + getRetentionMillis(header.type());
    }

    /** Returns whether {@code header} has an expired version in the delegations' range, which a lower one may supersede. */
    public boolean isObsoleteDelegatedVersion(RecordHeader header, long wallTimeMillis) {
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
        return first.version() > second.version()
                ? !isResumedAfter(second, first, wallTimeMillis)
                : isResumedAfter(first, second, wallTimeMillis);
    }

    /**
     * Returns the expiry after which a lower version may resume, for a holder that accepts {@code header} now in place of a version
     * with {@code previousMillis}. While most clocks are behind, a version can expire before the predecessors that it supersedes.
     */
    public long computeResumeExpiryMillis(RecordHeader header, long previousMillis, Clock clock) {
        if (!Delegation.isDelegatedVersion(header.version())) {
            return header.expiresAtMillis();
        }
        long rewindMillis = Math.max(0, -clock.getRecentAdjustmentMillis(getRetentionMillis(header.type())));
        return Math.max(previousMillis, header.expiresAtMillis() + Math.max(rewindMillis, header.getRewindMillis()));
    }

    /** Applies {@link VersionTerms#isResumedAfter} with this network's clock skew. */
    public boolean isResumedAfter(VersionTerms later, VersionTerms earlier, long wallTimeMillis) {
        return later.isResumedAfter(earlier, wallTimeMillis, maxClockSkewMillis);
    }

    private static void requireAtLeast(String name, long millis, long minMillis) {
        if (millis < minMillis) {
            throw new IllegalArgumentException(name + " is " + millis + " ms, expected at least " + minMillis + " ms");
        }
    }
}
