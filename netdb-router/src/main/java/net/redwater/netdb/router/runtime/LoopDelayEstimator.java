package net.redwater.netdb.router.runtime;

/**
 * Estimates how much one loop adds to the duration of a call: the wait of the task that starts the call, and the lateness of the timer
 * that ends it. See journal/late-calls.md.
 */
final class LoopDelayEstimator {
    /** A full garbage collection takes up to about 100 ms of CPU time, and a loop that is always behind may have a tenth of a core. */
    static final long SATURATED_PAUSE_MILLIS = 1000;

    /** Leaves most of its time to a call that starts after the process was stopped. */
    static final long MAX_DELAY_MILLIS = 3000;

    private static final double DECAY_MILLIS = 2000;
    private static final long TIMER_RESOLUTION_MILLIS = 1;

    private long latestStartMillis;
    private long latestWaitMillis;

    /** The share of the recent time in which a task was overdue. */
    private double overdueShare;

    LoopDelayEstimator(long nowMillis) {
        latestStartMillis = nowMillis;
    }

    void recordTaskStart(long dueMillis, long nowMillis) {
        latestWaitMillis = nowMillis - dueMillis;
        long elapsedMillis = nowMillis - latestStartMillis;
        if (elapsedMillis > 0) {
            long overdueMillis = Math.max(0, Math.min(elapsedMillis, latestWaitMillis - TIMER_RESOLUTION_MILLIS));
            overdueShare = overdueShare * computeDecay(elapsedMillis) + 1 - computeDecay(overdueMillis);
            latestStartMillis = nowMillis;
        }
    }

    long estimateCallDelayMillis() {
        return Math.min(MAX_DELAY_MILLIS, latestWaitMillis + Math.round(overdueShare * SATURATED_PAUSE_MILLIS));
    }

    private static double computeDecay(long elapsedMillis) {
        return Math.exp((double) -elapsedMillis / DECAY_MILLIS);
    }
}
