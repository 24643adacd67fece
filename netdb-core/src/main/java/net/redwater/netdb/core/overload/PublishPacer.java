package net.redwater.netdb.core.overload;

import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Environment;

/**
 * Defers a router's first and early publishes while it has a standing queue (O2). Each costs about four lookups, and all of that is
 * lost if one stage refuses it, so even the smallest window of them would sustain an overload. See journal/deferred-publishes.md.
 */
final class PublishPacer {
    /** Publishes that are this rare cannot be the cause of a queue, and waiting would not end it. */
    private static final long MAX_START_INTERVAL_MILLIS = 60_000;

    private static final long INITIAL_DELAY_MILLIS = 200;
    private static final long MAX_DELAY_MILLIS = 3200;

    private final Admission admission;

    /** Routers that share a processor see a gap in its queue at the same time, and must not all use it. */
    private final Backoff backoff;

    private long startMillis = Long.MIN_VALUE;
    private long retryMillis = Long.MIN_VALUE;

    PublishPacer(Environment environment, Admission admission) {
        this.admission = admission;
        backoff = new Backoff(environment.random(), INITIAL_DELAY_MILLIS, MAX_DELAY_MILLIS);
    }

    /** Returns {@code nowMillis} if a publish may start, and otherwise the time at which to ask again. */
    long getStartMillis(long nowMillis) {
        if (nowMillis >= retryMillis + MAX_DELAY_MILLIS) {
            backoff.reset();
        }
        if (nowMillis >= retryMillis
                && nowMillis < startMillis + MAX_START_INTERVAL_MILLIS
                && admission.hasStandingQueue()) {
            retryMillis = nowMillis + backoff.generateDelayMillis();
        }
        return Math.max(nowMillis, retryMillis);
    }

    boolean wasDeferringSince(long monotonicMillis) {
        return retryMillis > monotonicMillis;
    }

    void recordStart(long nowMillis) {
        startMillis = nowMillis;
    }
}
