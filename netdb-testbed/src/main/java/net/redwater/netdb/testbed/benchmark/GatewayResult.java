package net.redwater.netdb.testbed.benchmark;

import java.util.Locale;

/**
 * The measured part of one load on a gateway.
 *
 * @param foundPerSecond the right answers that arrived in that time
 * @param failedCount the lookups that began in that time and gave no answer
 * @param wrongCount the wrong answers, also those of the warm-up
 * @param cpuMicros the CPU time of the gateway's process per right answer
 * @param loopUtilization the share of the time in which its event loop ran
 * @param networkCoreCount the cores that the network kept busy, which shows whether it was the limit
 */
public record GatewayResult(
        String name,
        long foundPerSecond,
        long failedCount,
        long wrongCount,
        double p50Millis,
        double p99Millis,
        double cpuMicros,
        double loopUtilization,
        double networkCoreCount) {
    public String formatLine() {
        return String.format(
                Locale.ROOT,
                "%-16s %6d found/s, %d failed, %d wrong, p50 %.0f ms, p99 %.0f ms, CPU %.0f us per lookup, loop %.0f%% busy; network %.1f cores",
                name,
                foundPerSecond,
                failedCount,
                wrongCount,
                p50Millis,
                p99Millis,
                cpuMicros,
                100 * loopUtilization,
                networkCoreCount);
    }
}
