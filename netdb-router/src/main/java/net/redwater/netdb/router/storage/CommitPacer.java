package net.redwater.netdb.router.storage;

import net.redwater.netdb.core.overload.LeakyBucket;

/**
 * Limits the sustained rate of commits, so that more writes share each. A commit costs far more CPU time than a row, and on a fast
 * disk nearly every write would get its own. Bursts and lower rates are not delayed (journal/cpu-flat-profile.md).
 */
final class CommitPacer {
    static final long INTERVAL_MILLIS = 8;
    static final int BURST_COUNT = 128;

    private final LeakyBucket recentCommits;

    CommitPacer(long nowMillis) {
        recentCommits = new LeakyBucket(1.0 / INTERVAL_MILLIS, nowMillis);
    }

    /** Counts a commit that has ended at {@code nowMillis}, and returns how long the next one must wait. */
    long recordCommit(long nowMillis) {
        recentCommits.addAmount(1, nowMillis);
        return Math.max(0, Math.round((recentCommits.getLevel(nowMillis) - BURST_COUNT) * INTERVAL_MILLIS));
    }
}
