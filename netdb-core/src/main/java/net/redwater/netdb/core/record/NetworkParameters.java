package net.redwater.netdb.core.record;

import java.time.Duration;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * The constants that all routers of a network share.
 *
 * @param maxClockSkewMillis the largest tolerated difference between two routers' clocks
 * @param addressPrefixRules whether relays of a tunnel and floodfill candidates are limited per address prefix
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

    public boolean isRetained(RecordHeader header, long wallTimeMillis) {
        return wallTimeMillis < header.publishTimeMillis() + getRetentionMillis(header.type());
    }

    /** Returns whether {@code header} has a version in the delegations' range that the network may have deleted. */
    public boolean isObsoleteDelegatedVersion(RecordHeader header, long wallTimeMillis) {
        return Delegation.isDelegatedVersion(header.version()) && !isRetained(header, wallTimeMillis);
    }

    /**
     * Returns whether {@code later} supersedes {@code earlier} even with a lower version (R2). A master key returns to millisecond
     * versions once the network has deleted a higher one, which a replica that was away may still hold.
     */
    public boolean isResumedAfter(RecordHeader later, RecordHeader earlier, long wallTimeMillis) {
        return isObsoleteDelegatedVersion(earlier, wallTimeMillis) && isResumedAfter(later, earlier.expiresAtMillis());
    }

    /** Returns whether the master key published {@code header} after {@code expiryMillis} had passed on every clock. */
    public boolean isResumedAfter(RecordHeader header, long expiryMillis) {
        return header.delegation() == null && header.publishTimeMillis() >= expiryMillis + maxClockSkewMillis;
    }

    private static void requireAtLeast(String name, long millis, long minMillis) {
        if (millis < minMillis) {
            throw new IllegalArgumentException(name + " is " + millis + " ms, expected at least " + minMillis + " ms");
        }
    }
}
