package net.redwater.netdb.core.record;

/** The fields that decide whether a record supersedes one of a higher rank (R2). */
public record VersionTerms(Rank rank, long publishTimeMillis, long expiresAtMillis, boolean isMasterKey) {
    public static VersionTerms of(RecordHeader header) {
        return new VersionTerms(
                header.rank(), header.publishTimeMillis(), header.getLatestExpiryMillis(), header.delegation() == null);
    }

    public VersionTerms withExpiry(long newExpiresAtMillis) {
        return new VersionTerms(rank, publishTimeMillis, newExpiresAtMillis, isMasterKey);
    }

    /** Returns whether this record has expired, and a lower one may follow it. */
    public boolean isObsolete(long wallTimeMillis) {
        return TermRules.mayYield(rank) && expiresAtMillis <= wallTimeMillis;
    }

    /**
     * Returns whether this record supersedes {@code earlier} even with a lower rank. Ranks can fall once the network has deleted a record,
     * which a reader or a replica that was away may still hold. This record must be dated after {@code earlier} has expired on every clock.
     */
    public boolean isResumedAfter(VersionTerms earlier, long wallTimeMillis, long maxClockSkewMillis) {
        return earlier.isObsolete(wallTimeMillis)
                && TermRules.isResumedAfter(
                        rank,
                        publishTimeMillis,
                        isMasterKey,
                        earlier.rank,
                        earlier.expiresAtMillis + maxClockSkewMillis);
    }
}
