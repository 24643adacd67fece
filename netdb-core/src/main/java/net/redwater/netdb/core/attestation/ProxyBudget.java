package net.redwater.netdb.core.attestation;

import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.overload.TrafficClass;
import net.redwater.netdb.core.runtime.Clock;

/**
 * Limits one proxy's work over all keys. A bandwidth share alone would not do: it is charged when a batch is answered,
 * which is too late to refuse the batch's queries, and all at once.
 */
final class ProxyBudget {
    /** From this size on, a batch's queries to a read quorum are less than 3 times the bytes of its clients' (R13). */
    static final int MIN_FULL_BATCH_SIZE = 3;

    static final int SMALL_BATCH_INTERVAL_MILLIS = 200;
    static final int SMALL_BATCH_BURST_COUNT = 10;

    private static final double ADMITTED_BANDWIDTH_FRACTION = 0.6;
    private static final double PACED_BANDWIDTH_FRACTION = 0.8;
    private static final int ADMISSION_BURST_MILLIS = 400;
    private static final int PACING_BURST_MILLIS = 30;
    private static final int MAX_PENDING_QUERY_COUNT = 8192;

    private final Clock clock;
    private final LoadControl loadControl;

    // Each level is the time in milliseconds that earlier work still takes at its rate.
    private final LeakyBucket admittedWork;
    private final LeakyBucket pacedWork;
    private final LeakyBucket smallBatches;
    private int pendingQueryCount;

    ProxyBudget(Clock clock, LoadControl loadControl) {
        this.clock = clock;
        this.loadControl = loadControl;
        admittedWork = new LeakyBucket(1, clock.getMonotonicMillis());
        pacedWork = new LeakyBucket(1, clock.getMonotonicMillis());
        smallBatches = new LeakyBucket(1, clock.getMonotonicMillis());
    }

    /** Returns whether there is room for a query whose answer will have about {@code answerBytes}. */
    boolean acquireQuery(int answerBytes) {
        long nowMillis = clock.getMonotonicMillis();
        if (pendingQueryCount == MAX_PENDING_QUERY_COUNT || admittedWork.getLevel(nowMillis) > ADMISSION_BURST_MILLIS) {
            return false;
        }
        pendingQueryCount++;
        admittedWork.addAmount(getUplinkMillis(answerBytes) / ADMITTED_BANDWIDTH_FRACTION, nowMillis);
        return true;
    }

    void releaseQuery() {
        pendingQueryCount--;
    }

    /** Returns whether a batch of {@code queryCount} may be sent now. Small ones amplify, so their rate is fixed. */
    boolean acquireBatch(int queryCount) {
        if (queryCount >= MIN_FULL_BATCH_SIZE) {
            return true;
        }
        return smallBatches.addWithinCapacity(
                SMALL_BATCH_INTERVAL_MILLIS,
                SMALL_BATCH_BURST_COUNT * SMALL_BATCH_INTERVAL_MILLIS,
                clock.getMonotonicMillis());
    }

    /** Returns the delay after which to offer an answer, so that a batch does not queue ahead of other traffic. */
    long reserveReplyDelayMillis(int answerBytes) {
        long nowMillis = clock.getMonotonicMillis();
        pacedWork.addAmount(getUplinkMillis(answerBytes) / PACED_BANDWIDTH_FRACTION, nowMillis);
        return Math.max(0, (long) pacedWork.getLevel(nowMillis) - PACING_BURST_MILLIS);
    }

    private double getUplinkMillis(int answerBytes) {
        return answerBytes
                * loadControl.getShare(TrafficClass.PROXY).getPullsPerOffer()
                / loadControl.getBytesPerMilli();
    }
}
