package net.redwater.netdb.core.runtime;

/** Runs tasks on the router's thread, by monotonic time. */
@FunctionalInterface
public interface Scheduler {

    /** A longer lag is a pause, and predicts no queueing. */
    long MAX_QUEUEING_LAG_MILLIS = 200;

    /** Runs {@code task} once after {@code delayMillis}, and never before this call returns. */
    Cancellable schedule(long delayMillis, Runnable task);

    /** Returns how late timers have recently run. That is 0 on a host whose computation takes no time. */
    default long getLagMillis() {
        return 0;
    }

    /** Returns how much the host's queues and pauses may add to the duration of a call that starts now. */
    default long estimateCallDelayMillis() {
        return 0;
    }

    /** Returns the queueing delay to expect in a round trip over {@code linkCount} links, if peers lag as this thread does. */
    default long estimateQueueingMillis(int linkCount) {
        return 2L * linkCount * Math.min(getLagMillis(), MAX_QUEUEING_LAG_MILLIS);
    }
}
