package net.redwater.netdb.core.tunnel;

import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Metrics;
import net.redwater.netdb.core.tunnel.link.RoundTripEstimator;

/** Counts and build times of the tunnels that a router originates. */
final class TunnelStatistics {
    private static final long INITIAL_BUILD_MILLIS = 600;
    private static final long RACE_MARGIN_MILLIS = 200;
    private static final long MAX_RACE_DELAY_MILLIS = 2_500;

    private final RoundTripEstimator buildTime = new RoundTripEstimator(INITIAL_BUILD_MILLIS);
    private final Counter startedBuildCounter;
    private final Counter completedBuildCounter;
    private final Counter failedTunnelCounter;
    private int openTunnelCount;

    TunnelStatistics(Metrics metrics) {
        startedBuildCounter = metrics.getCounter("tunnel_builds_started", "Tunnel builds that this router started.");
        completedBuildCounter = metrics.getCounter("tunnel_builds_completed", "Tunnel builds that succeeded.");
        failedTunnelCounter = metrics.getCounter("tunnel_failures", "Tunnels closed because their probes failed.");
    }

    void recordBuildStart() {
        startedBuildCounter.increment();
    }

    void recordBuildCompletion(long durationMillis) {
        completedBuildCounter.increment();
        buildTime.addSample(durationMillis);
        openTunnelCount++;
    }

    void recordTunnelFailure() {
        failedTunnelCounter.increment();
    }

    void recordTunnelClose() {
        openTunnelCount--;
    }

    long getMeanBuildMillis() {
        return buildTime.getMeanMillis();
    }

    int getOpenTunnelCount() {
        return openTunnelCount;
    }

    /** Returns the age at which a build is late. It grows with queueing delay, so a saturated host races less. */
    long getRaceDelayMillis() {
        long slowBuildMillis = Math.max(2 * buildTime.getMeanMillis(), buildTime.getUpperBoundMillis());
        return Math.min(MAX_RACE_DELAY_MILLIS, slowBuildMillis + RACE_MARGIN_MILLIS);
    }
}
