package net.redwater.netdb.core.overload;

import org.jspecify.annotations.Nullable;

/**
 * Estimates the delay that all of a router's round trips share, such as a queue in its uplink. Timeouts add it (O4).
 *
 * <p>It is the shortest round trip of the latest direct queries, late replies included. Any faster reply lowers it at once, so slow
 * or hostile floodfills cannot raise it while another answers promptly. Lookups send no direct query, and do not affect it (R12).
 */
public final class PathDelay {
    /** The longest delay that timeouts add. No call fits into a longer one. */
    public static final int MAX_MILLIS = 10_000;

    /** The fixed timeouts allow for round trips up to this. */
    private static final long USUAL_MILLIS = 500;

    private static final int MIN_SLOWER_REPLY_COUNT = 4;

    /** Replies that have waited out a pause of this router are processed within this time. */
    private static final long MIN_ARRIVAL_SPREAD_MILLIS = 250;

    /** Polls are more frequent, so a router without a reply in this time is cut off. */
    private static final long RETENTION_MILLIS = 45_000;

    /** From this delay on, a publish may not fit into a call if the links between other routers have it too. */
    public static final long SIGNIFICANT_MILLIS = 1_000;

    /** With this delay, the relays and floodfills have too little of a call's time left. */
    private static final long UNUSABLE_MILLIS = 8_500;

    private long roundTripMillis;
    private long lastReplyMillis;

    /** When the latest query was sent that has confirmed the estimate. Slower replies to earlier ones are of slower peers. */
    private long confirmedSendMillis = Long.MIN_VALUE;

    private int slowerReplyCount;
    private long slowerRoundTripMillis;
    private long firstSlowerArrivalMillis;

    /** Returns a clause that names {@code delayMillis} as the cause of a timeout, or null if it is too short to be one. */
    public static @Nullable String describeLatency(long delayMillis) {
        return delayMillis < SIGNIFICANT_MILLIS
                ? null
                : "this router's network latency is too high: every round trip takes at least " + delayMillis + " ms";
    }

    /** Returns whether no lookup fits into a call at {@code delayMillis}. */
    public static boolean isUnusable(long delayMillis) {
        return delayMillis >= UNUSABLE_MILLIS;
    }

    /** Returns the estimate, or 0 if it is a usual round trip. */
    long getMillis(long nowMillis) {
        return roundTripMillis > USUAL_MILLIS && nowMillis - lastReplyMillis < RETENTION_MILLIS ? roundTripMillis : 0;
    }

    void recordReply(long sendMillis, long nowMillis) {
        long sampleMillis = nowMillis - sendMillis;
        lastReplyMillis = nowMillis;
        if (sampleMillis <= Math.max(USUAL_MILLIS, roundTripMillis)) {
            setEstimate(sampleMillis, sendMillis);
        } else if (sendMillis > confirmedSendMillis) {
            if (slowerReplyCount++ == 0) {
                firstSlowerArrivalMillis = nowMillis;
                slowerRoundTripMillis = sampleMillis;
            }
            slowerRoundTripMillis = Math.min(slowerRoundTripMillis, sampleMillis);
            if (slowerReplyCount >= MIN_SLOWER_REPLY_COUNT
                    && nowMillis - firstSlowerArrivalMillis >= MIN_ARRIVAL_SPREAD_MILLIS) {
                setEstimate(slowerRoundTripMillis, sendMillis);
            }
        }
    }

    private void setEstimate(long estimateMillis, long sendMillis) {
        roundTripMillis = estimateMillis;
        confirmedSendMillis = Math.max(confirmedSendMillis, sendMillis);
        slowerReplyCount = 0;
    }
}
