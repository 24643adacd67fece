package net.redwater.netdb.core.floodfill;

import net.redwater.netdb.core.overload.Admission;
import net.redwater.netdb.core.runtime.Environment;

/**
 * Spaces the fetches of all sessions while the router has a standing queue (O2). Peers serve them as upkeep, so a repair at full speed
 * would displace lookups. See journal/repair-pacing.md.
 */
final class FetchPacer {
    /** At {@link FetchQuery#MAX_KEY_COUNT} records each, this copies 3,000 records within the 60 s of promise 3. */
    private static final long INTERVAL_MILLIS = 300;

    private final Environment environment;
    private final Admission admission;
    private long nextFetchMillis = Long.MIN_VALUE;

    FetchPacer(Environment environment, Admission admission) {
        this.environment = environment;
        this.admission = admission;
    }

    boolean tryStartFetch() {
        long nowMillis = environment.clock().getMonotonicMillis();
        if (nowMillis < nextFetchMillis && admission.getPressure() > 0) {
            return false;
        }
        nextFetchMillis = nowMillis + INTERVAL_MILLIS;
        return true;
    }

    /** The delay is random, so that every waiting session has the same chance. */
    void scheduleRetry(Runnable task) {
        environment.scheduler().schedule(environment.random().nextLong(INTERVAL_MILLIS, 2 * INTERVAL_MILLIS), task);
    }
}
