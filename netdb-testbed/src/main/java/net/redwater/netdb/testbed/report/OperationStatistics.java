package net.redwater.netdb.testbed.report;

import java.util.EnumMap;
import java.util.Map;
import net.redwater.netdb.core.client.OperationResult.Status;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.Outcome;

/** The counts and latencies of a set of lookups or publishes. */
public final class OperationStatistics {
    private static final long FAILURE_LATENCY_MICROS = 10_000_000;

    private final Map<Status, Long> countsByStatus = new EnumMap<>(Status.class);
    private final LatencyHistogram latency;
    private long unconfirmedCount;

    OperationStatistics() {
        this(3);
    }

    OperationStatistics(int significantDigits) {
        latency = new LatencyHistogram(significantDigits);
    }

    /** Adds {@code operation}. A refusal counts as at least 10 s, so that failing fast improves no percentile. */
    public void addOperation(Operation operation) {
        Outcome outcome = operation.outcome();
        Status status = outcome.getStatus();
        countsByStatus.merge(status, 1L, Long::sum);
        if (!outcome.isFailure() && !outcome.isConfirmed()) {
            unconfirmedCount++;
        }
        latency.addLatency(getCountedMicros(operation));
    }

    /** Returns the latency with which {@code operation} counts. */
    static long getCountedMicros(Operation operation) {
        Status status = operation.outcome().getStatus();
        long minMicros = status == Status.BUSY || status == Status.UNAVAILABLE ? FAILURE_LATENCY_MICROS : 0;
        return Math.max(minMicros, operation.endMicros() - operation.scheduledMicros());
    }

    void addAll(OperationStatistics other) {
        other.countsByStatus.forEach((status, count) -> countsByStatus.merge(status, count, Long::sum));
        unconfirmedCount += other.unconfirmedCount;
        latency.addAll(other.latency);
    }

    public long getCount() {
        return countsByStatus.values().stream().mapToLong(Long::longValue).sum();
    }

    public long getCount(Status status) {
        return countsByStatus.getOrDefault(status, 0L);
    }

    /** Returns the number of operations that gave neither an answer nor a save. */
    public long getFailedCount() {
        return getCount(Status.BUSY) + getCount(Status.UNAVAILABLE) + getCount(Status.REJECTED);
    }

    public long getUnconfirmedCount() {
        return unconfirmedCount;
    }

    /** Returns the latency at {@code percentile} (0 to 100), or 0 without operations. */
    public double getLatencyMillis(double percentile) {
        return latency.getPercentileMillis(percentile);
    }
}
