package net.redwater.netdb.core.quota;

/**
 * A snapshot of a router's monthly traffic quota.
 *
 * @param usedBytes the bytes of the current period; a restart can add up to a thousandth of {@code limitBytes}, or 64 KB
 * @param resetAtMillis the wall time at which the next period begins
 * @param resumeAtMillis the wall time from which a suspended router serves others again, or 0 if it is not suspended
 */
public record QuotaStatus(long limitBytes, long usedBytes, long resetAtMillis, long resumeAtMillis) {
    /** Returns whether the quota keeps the router from serving others. */
    public boolean isSuspended() {
        return resumeAtMillis != 0;
    }
}
