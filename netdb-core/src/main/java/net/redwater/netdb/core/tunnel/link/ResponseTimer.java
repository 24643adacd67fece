package net.redwater.netdb.core.tunnel.link;

import java.util.ArrayDeque;
import java.util.Deque;
import net.redwater.netdb.core.runtime.DeadlineTimer;

/**
 * Detects the loss of a backward cell without acknowledging each. Responses are matched to requests in order, because a
 * link cannot read them. An overdue one is reported 3 times and then forgotten.
 */
final class ResponseTimer {
    private static final long INITIAL_RESPONSE_MILLIS = 1000;
    private static final int MAX_REQUEST_COUNT = 128;
    private static final int MAX_REPORT_COUNT = 3;

    /** Times the square of the reports so far. A slow response may be lost after the first report. */
    private static final long REPORT_INTERVAL_MILLIS = 120;

    /** Fewer than for a retransmission, because a needless report costs one small datagram. */
    private static final double DEVIATION_COUNT = 2;

    private final LinkTable table;
    private final Runnable overdueListener;
    private final DeadlineTimer timer;
    private final RoundTripEstimator responseTime = new RoundTripEstimator(INITIAL_RESPONSE_MILLIS);
    private final Deque<Long> requestTimes = new ArrayDeque<>(1);
    private int reportCount;

    ResponseTimer(LinkTable table, Runnable overdueListener) {
        this.table = table;
        this.overdueListener = overdueListener;
        timer = new DeadlineTimer(table.environment, this::handleTimeout);
    }

    void recordRequest() {
        if (requestTimes.size() < MAX_REQUEST_COUNT) {
            requestTimes.add(table.getNowMillis());
            updateTimer();
        }
    }

    void recordResponse() {
        if (!requestTimes.isEmpty()) {
            responseTime.addSample(table.getNowMillis() - requestTimes.remove());
            reportCount = 0;
            updateTimer();
        }
    }

    void close() {
        timer.cancel();
    }

    private void handleTimeout() {
        if (++reportCount == MAX_REPORT_COUNT) {
            requestTimes.remove();
            reportCount = 0;
        }
        updateTimer();
        overdueListener.run();
    }

    private void updateTimer() {
        long timeoutMillis =
                responseTime.getBoundMillis(DEVIATION_COUNT) + REPORT_INTERVAL_MILLIS * reportCount * reportCount;
        timer.setDeadline(requestTimes.isEmpty() ? DeadlineTimer.NEVER : requestTimes.element() + timeoutMillis);
    }
}
