package net.redwater.netdb.core.tunnel.link;

import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Metrics;

/**
 * Router-wide limits on retransmission. When a host is saturated, the timers of all its links expire although nothing
 * was lost; the budget keeps the additional load at a fraction of the useful load.
 */
final class RetransmissionBudget {
    static final int TRANSMISSIONS_PER_RETRANSMISSION = 8;
    static final int BURST_RETRANSMISSIONS = 64;

    private static final int MAX_CREDIT = BURST_RETRANSMISSIONS * TRANSMISSIONS_PER_RETRANSMISSION;
    private static final int MAX_BUFFERED_DATAGRAMS = 4096;

    private final Counter retransmissionCounter;
    private final Counter suppressionCounter;
    private int credit = MAX_CREDIT;
    private int bufferedDatagramCount;

    RetransmissionBudget(Metrics metrics) {
        retransmissionCounter = metrics.getCounter("tunnel_retransmissions", "Cells retransmitted on tunnel links.");
        suppressionCounter = metrics.getCounter(
                "tunnel_retransmissions_suppressed", "Cells not buffered or not retransmitted because of a limit.");
    }

    /** Accounts for a first transmission, and returns whether the datagram may be buffered. */
    boolean acquireBuffer() {
        credit = Math.min(MAX_CREDIT, credit + 1);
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
        if (credit < TRANSMISSIONS_PER_RETRANSMISSION) {
            suppressionCounter.increment();
            return false;
        }
        credit -= TRANSMISSIONS_PER_RETRANSMISSION;
        retransmissionCounter.increment();
        return true;
    }
}
