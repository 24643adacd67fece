package net.redwater.netdb.testbed.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import net.redwater.netdb.testbed.telemetry.EchoSample;

/** The round trips of bare echoes, and their excess over the link delays of their own paths. */
final class EchoStatistics {
    private final LatencyHistogram roundTrips = new LatencyHistogram(3);
    private final LatencyHistogram excesses = new LatencyHistogram(2);
    private long returnedCount;
    private long lostCount;
    private long excessSumMicros;

    void addEcho(EchoSample echo) {
        if (echo.isLost()) {
            lostCount++;
            return;
        }
        // Batching sends a datagram early as often as late, so an excess can be negative.
        long excessMicros = echo.roundTripMicros() - echo.linkDelayMicros();
        roundTrips.addLatency(echo.roundTripMicros());
        excesses.addLatency(Math.max(0, excessMicros));
        excessSumMicros += excessMicros;
        returnedCount++;
    }

    void addAll(EchoStatistics other) {
        roundTrips.addAll(other.roundTrips);
        excesses.addAll(other.excesses);
        returnedCount += other.returnedCount;
        lostCount += other.lostCount;
        excessSumMicros += other.excessSumMicros;
    }

    /** Adds {@code measured_baseline_latency_ms} to {@code parent}. */
    void writeTo(ObjectNode parent) {
        parent.putObject("measured_baseline_latency_ms")
                .put("p50", roundTrips.getPercentileMillis(50))
                .put("p99", roundTrips.getPercentileMillis(99))
                .put("echo_count", returnedCount + lostCount)
                .put("lost_count", lostCount)
                .putObject("excess")
                .put("mean", CostFigures.divide(excessSumMicros, 1000 * returnedCount))
                .put("p50", excesses.getPercentileMillis(50))
                .put("p99", excesses.getPercentileMillis(99));
    }
}
