package net.redwater.netdb.core.tunnel.link;

import net.redwater.netdb.core.overload.RetransmissionBudget;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Metrics;

/** What the retransmission queues of all of a router's links share. */
final class RetransmissionLimits {
    private static final int MAX_BUFFERED_DATAGRAMS = 4096;
    private static final double MAX_MARGIN_MILLIS = 400;
    private static final double MARGIN_INCREMENT_MILLIS = 4;
    private static final double MARGIN_GROWTH_FACTOR = 1.5;

    /** The margin stays small unless about 5% of the cells are retransmitted needlessly. */
    private static final double MARGIN_DECAY_FACTOR = 0.98;

    private final RetransmissionBudget budget = new RetransmissionBudget();
    private final Counter retransmissionCounter;
    private final Counter suppressionCounter;
    private int bufferedDatagramCount;
    private double marginMillis;

    RetransmissionLimits(Metrics metrics) {
        retransmissionCounter = metrics.getCounter("tunnel_retransmissions", "Cells retransmitted on tunnel links.");
        suppressionCounter = metrics.getCounter(
                "tunnel_retransmissions_suppressed", "Cells not buffered or not retransmitted because of a limit.");
    }

    /** Accounts for a first transmission, and returns whether the datagram may be buffered. */
    boolean acquireBuffer() {
        budget.recordTransmission();
        if (bufferedDatagramCount == MAX_BUFFERED_DATAGRAMS) {
            suppressionCounter.increment();
            return false;
        }
        bufferedDatagramCount++;
        return true;
    }

    void releaseBuffers(int datagramCount) {
        bufferedDatagramCount -= datagramCount;
    }

    boolean acquireRetransmission() {
        boolean acquired = budget.acquireRetransmission();
        (acquired ? retransmissionCounter : suppressionCounter).increment();
        return acquired;
    }

    /** Returns what to add to each timeout for queueing delay, which one link has too few samples to estimate. */
    long getMarginMillis() {
        return (long) marginMillis;
    }

    /** {@code spurious} is whether the cell was retransmitted although an earlier copy had arrived. */
    void recordAcknowledgment(boolean spurious) {
        marginMillis = spurious
                ? Math.min(MAX_MARGIN_MILLIS, marginMillis * MARGIN_GROWTH_FACTOR + MARGIN_INCREMENT_MILLIS)
                : marginMillis * MARGIN_DECAY_FACTOR;
    }
}
