package net.redwater.netdb.core.attestation;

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
    private int pendingQueryCount;

    // Each is the time until which earlier work has used up a rate.
    private double admittedUntilMillis = Double.NEGATIVE_INFINITY;
    private double pacedUntilMillis = Double.NEGATIVE_INFINITY;
    private double smallBatchesUntilMillis = Double.NEGATIVE_INFINITY;

    ProxyBudget(Clock clock, LoadControl loadControl) {
        this.clock = clock;
        this.loadControl = loadControl;
    }

    /** Returns whether there is room for a query whose answer will have about {@code answerBytes}. */
    boolean acquireQuery(int answerBytes) {
        double nowMillis = (double) clock.getMonotonicMillis();
        if (pendingQueryCount == MAX_PENDING_QUERY_COUNT || admittedUntilMillis > nowMillis + ADMISSION_BURST_MILLIS) {
            return false;
        }
        pendingQueryCount++;
        admittedUntilMillis =
                Math.max(admittedUntilMillis, nowMillis) + getUplinkMillis(answerBytes) / ADMITTED_BANDWIDTH_FRACTION;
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
        double nowMillis = (double) clock.getMonotonicMillis();
        if (smallBatchesUntilMillis > nowMillis + (SMALL_BATCH_BURST_COUNT - 1) * SMALL_BATCH_INTERVAL_MILLIS) {
            return false;
        }
        smallBatchesUntilMillis = Math.max(smallBatchesUntilMillis, nowMillis) + SMALL_BATCH_INTERVAL_MILLIS;
        return true;
    }

    /** Returns the delay after which to offer an answer, so that a batch does not queue ahead of other traffic. */
    long reserveReplyDelayMillis(int answerBytes) {
        double nowMillis = (double) clock.getMonotonicMillis();
        pacedUntilMillis =
                Math.max(pacedUntilMillis, nowMillis) + getUplinkMillis(answerBytes) / PACED_BANDWIDTH_FRACTION;
        return Math.max(0, (long) (pacedUntilMillis - nowMillis) - PACING_BURST_MILLIS);
    }

    private double getUplinkMillis(int answerBytes) {
        return answerBytes
                * loadControl.getShare(TrafficClass.PROXY).getPullsPerOffer()
                / loadControl.getBytesPerMilli();
    }
}
