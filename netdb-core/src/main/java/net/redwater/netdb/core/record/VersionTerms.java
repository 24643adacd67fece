package net.redwater.netdb.core.record;

/**
 * The fields that decide whether a record supersedes one of a higher version (R2).
 *
 * @param signerMaxVersion the highest version that the record's key may sign
 */
public record VersionTerms(long version, long publishTimeMillis, long expiresAtMillis, long signerMaxVersion) {
    public static VersionTerms of(RecordHeader header) {
        Delegation delegation = header.delegation();
        return new VersionTerms(
                header.version(),
                header.publishTimeMillis(),
                header.getLatestExpiryMillis(),
                delegation == null ? RecordHeader.MAX_INTEGER : delegation.getMaxVersion());
    }

    public VersionTerms withExpiry(long newExpiresAtMillis) {
        return new VersionTerms(version, publishTimeMillis, newExpiresAtMillis, signerMaxVersion);
    }

    /** Returns whether this version is in the delegations' range and has expired, so that a lower one may follow it. */
    public boolean isObsolete(long wallTimeMillis) {
        return Delegation.isDelegatedVersion(version) && expiresAtMillis <= wallTimeMillis;
    }

    /**
     * Returns whether this record supersedes {@code earlier} even with a lower version. Versions in the delegations' range run ahead
     * of the clock, so they fall once the network has deleted a record, which a reader or a replica that was away may still hold.
     * This record must be dated after {@code earlier} has expired on every clock. No date helps a key that {@code earlier} retires.
     */
    public boolean isResumedAfter(VersionTerms earlier, long wallTimeMillis, long maxClockSkewMillis) {
        return earlier.isObsolete(wallTimeMillis)
                && publishTimeMillis >= earlier.expiresAtMillis + maxClockSkewMillis
                && signerMaxVersion >= earlier.version;
    }
}
