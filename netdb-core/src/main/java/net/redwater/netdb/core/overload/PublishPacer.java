package net.redwater.netdb.core.overload;

import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Scheduler;

/**
 * Defers a router's first and early publishes while it has a standing queue (O2). Each costs about four lookups, and all of that is
 * lost if one stage refuses it, so even the smallest window of them would sustain an overload. See journal/deferred-publishes.md.
 */
final class PublishPacer {
    /** Publishes that are this rare cannot be the cause of a queue, and waiting would not end it. */
    private static final long MAX_START_INTERVAL_MILLIS = 60_000;

    private static final long INITIAL_DELAY_MILLIS = 200;
    private static final long MAX_DELAY_MILLIS = 3200;

    /** The lag that would be a standing queue if it persisted. */
    private static final long MAX_FIRST_PUBLISH_LAG_MILLIS = 7;

    /**
     * A queue that follows this many starts may be their own, and is gone long before a grown delay ends. So the backoff begins again
     * (journal/large-hosts.md).
     */
    private static final int MIN_BURST_START_COUNT = 8;

    private final Scheduler scheduler;
    private final Admission admission;

    /** Routers that share a processor see a gap in its queue at the same time, and must not all use it. */
    private final Backoff backoff;

    private long startMillis = Long.MIN_VALUE;
    private long retryMillis = Long.MIN_VALUE;
    private long startsSinceDeferralCount;

    PublishPacer(Environment environment, Admission admission) {
        this.admission = admission;
        scheduler = environment.scheduler();
        backoff = new Backoff(environment.random(), INITIAL_DELAY_MILLIS, MAX_DELAY_MILLIS);
    }

    /**
     * Returns {@code nowMillis} if a publish may start, and otherwise the time at which to ask again. First publishes all come at
     * once after a restart and would fill every gap in the queue, so one late timer defers them (journal/cold-start.md).
     */
    long getStartMillis(long nowMillis, boolean isFirstPublish) {
        if (nowMillis >= retryMillis + MAX_DELAY_MILLIS || startsSinceDeferralCount >= MIN_BURST_START_COUNT) {
            backoff.reset();
        }
        if (nowMillis >= retryMillis
                && nowMillis < startMillis + MAX_START_INTERVAL_MILLIS
                && (admission.hasStandingQueue()
                        || (isFirstPublish && scheduler.getLagMillis() >= MAX_FIRST_PUBLISH_LAG_MILLIS))) {
            retryMillis = nowMillis + backoff.generateDelayMillis();
            startsSinceDeferralCount = 0;
        }
        return Math.max(nowMillis, retryMillis);
    }

    boolean wasDeferringSince(long monotonicMillis) {
        return retryMillis > monotonicMillis;
    }

    void recordStart(long nowMillis) {
        startMillis = nowMillis;
        startsSinceDeferralCount++;
    }
}
