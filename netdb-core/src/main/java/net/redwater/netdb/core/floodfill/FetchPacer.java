package net.redwater.netdb.core.floodfill;

import net.redwater.netdb.core.overload.Admission;
import net.redwater.netdb.core.runtime.Environment;

/**
 * Spaces the starts and the fetches of all sessions while the router has a standing queue (O2). Peers serve them as upkeep, so a repair at full speed
 * would displace lookups. See journal/repair-pacing.md.
 */
final class FetchPacer {
    /** At {@link FetchQuery#MAX_KEY_COUNT} records each, this copies 3,000 records within the 60 s of promise 3. */
    private static final long INTERVAL_MILLIS = 300;

    /** A restarted floodfill answers nothing before it has had sessions with most peers, so those do not wait. */
    private static final long STARTUP_MILLIS = 120_000;

    private final Environment environment;
    private final Admission admission;
    private final long startupEndMillis;
    private long nextFetchMillis = Long.MIN_VALUE;

    FetchPacer(Environment environment, Admission admission) {
        this.environment = environment;
        this.admission = admission;
        startupEndMillis = environment.clock().getMonotonicMillis() + STARTUP_MILLIS;
    }

    /** A session begins with a scan of the store on both sides. */
    boolean tryStartSession() {
        return environment.clock().getMonotonicMillis() < startupEndMillis || tryStartFetch();
    }

    boolean tryStartFetch() {
        long nowMillis = environment.clock().getMonotonicMillis();
        if (nowMillis < nextFetchMillis && admission.getPressure() > 0) {
            return false;
        }
        nextFetchMillis = nowMillis + INTERVAL_MILLIS;
        return true;
    }

    /** Lets the next fetch start at once, because an unfinished catch-up has made a lookup retry. Such retries may be the queue's cause. */
    void expediteFetch() {
        nextFetchMillis = Long.MIN_VALUE;
    }

    /** The delay is random, so that every waiting session has the same chance. */
    void scheduleRetry(Runnable task) {
        environment.scheduler().schedule(environment.random().nextLong(INTERVAL_MILLIS, 2 * INTERVAL_MILLIS), task);
    }
}
