package net.redwater.netdb.testbed.benchmark;

import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** The distribution of one operation's durations. Percentiles use the nearest rank. */
public record TimingResult(String name, int sampleCount, double p50Millis, double p90Millis, double maxMillis) {
    /** Summarizes {@code durations}, which must not be empty. */
    public static TimingResult of(String name, List<Duration> durations) {
        List<Duration> sorted = durations.stream().sorted().toList();
        return new TimingResult(
                name,
                sorted.size(),
                getPercentileMillis(sorted, 50),
                getPercentileMillis(sorted, 90),
                getPercentileMillis(sorted, 100));
    }

    public String formatLine() {
        return String.format(
                Locale.ROOT,
                "%-32s %4d samples, p50 %7.1f ms, p90 %7.1f ms, max %7.1f ms",
                name,
                sampleCount,
                p50Millis,
                p90Millis,
                maxMillis);
    }

    private static double getPercentileMillis(List<Duration> sorted, int percent) {
        return sorted.get((sorted.size() * percent - 1) / 100).toNanos() / 1e6;
    }
}
