package net.redwater.netdb.testbed.report;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import net.redwater.netdb.core.client.OperationResult.Status;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.WorkCounter;
import net.redwater.netdb.testbed.trace.LatencyBreakdown;
import net.redwater.netdb.testbed.trace.LatencyPart;

/** The work done between two consecutive event times, and the operations that were scheduled to start between them. */
public final class SegmentStatistics {
    /** One digit fewer than the totals have, which keeps a host's partial report small. */
    private static final int SIGNIFICANT_DIGITS = 2;

    private final Map<Status, Long> lookupCounts = new EnumMap<>(Status.class);
    private final Map<Status, Long> publishCounts = new EnumMap<>(Status.class);
    private final LatencyHistogram successLatency = new LatencyHistogram(SIGNIFICANT_DIGITS);
    private final LatencyHistogram busyLatency = new LatencyHistogram(SIGNIFICANT_DIGITS);
    private final LatencyBreakdown breakdown = new LatencyBreakdown();
    private final EchoStatistics echoes = new EchoStatistics();
    private final long[] workCounts = new long[WorkCounter.ALL.size()];
    private long datagramCount;
    private long lapseCount;
    private long completedLookupCount;

    SegmentStatistics() {}

    public void addLookup(Operation lookup) {
        Status status = lookup.outcome().getStatus();
        lookupCounts.merge(status, 1L, Long::sum);
        long latencyMicros = lookup.endMicros() - lookup.scheduledMicros();
        if (!lookup.outcome().isFailure()) {
            successLatency.addLatency(latencyMicros);
        } else if (status == Status.BUSY) {
            busyLatency.addLatency(latencyMicros);
        }
    }

    /** Adds the publish of a service. */
    public void addPublish(Operation publish) {
        publishCounts.merge(publish.outcome().getStatus(), 1L, Long::sum);
    }

    public void addLatencyParts(LatencyBreakdown.Kind kind, Operation operation) {
        long countedMicros = OperationStatistics.getCountedMicros(operation);
        long penaltyMicros = countedMicros - (operation.endMicros() - operation.scheduledMicros());
        breakdown
                .getHistogram(kind)
                .addOperation(
                        countedMicros, operation.latencyParts().addMicros(LatencyPart.FAILURE_PENALTY, penaltyMicros));
    }

    public void addDatagrams(long count) {
        datagramCount += count;
    }

    public void addWork(WorkCounter counter, long count) {
        workCounts[counter.index()] += count;
    }

    /** Counts a service whose last saved record expired although it tried to publish a new one. */
    public void addLapse() {
        lapseCount++;
    }

    /** Counts a successful lookup that ended in this segment, whenever it began. */
    public void addCompletedLookup() {
        completedLookupCount++;
    }

    long getCompletedLookupCount() {
        return completedLookupCount;
    }

    void addAll(SegmentStatistics other) {
        other.lookupCounts.forEach((status, count) -> lookupCounts.merge(status, count, Long::sum));
        other.publishCounts.forEach((status, count) -> publishCounts.merge(status, count, Long::sum));
        successLatency.addAll(other.successLatency);
        busyLatency.addAll(other.busyLatency);
        breakdown.addAll(other.breakdown);
        echoes.addAll(other.echoes);
        Arrays.setAll(workCounts, index -> workCounts[index] + other.workCounts[index]);
        datagramCount += other.datagramCount;
        lapseCount += other.lapseCount;
        completedLookupCount += other.completedLookupCount;
    }

    long getLookupCount() {
        return lookupCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    long getLookupCount(Status status) {
        return lookupCounts.getOrDefault(status, 0L);
    }

    long getPublishCount(Status status) {
        return publishCounts.getOrDefault(status, 0L);
    }

    long getAnsweredLookupCount() {
        return getLookupCount(Status.FOUND) + getLookupCount(Status.NOT_FOUND);
    }

    /** Returns the number of answered lookups and saved publishes. */
    long getSuccessCount() {
        return getAnsweredLookupCount() + getPublishCount(Status.SAVED);
    }

    LatencyHistogram getSuccessLatency() {
        return successLatency;
    }

    LatencyHistogram getBusyLatency() {
        return busyLatency;
    }

    LatencyBreakdown getBreakdown() {
        return breakdown;
    }

    EchoStatistics getEchoes() {
        return echoes;
    }

    long getWorkCount(WorkCounter counter) {
        return workCounts[counter.index()];
    }

    long getDatagramCount() {
        return datagramCount;
    }

    long getLapseCount() {
        return lapseCount;
    }
}
