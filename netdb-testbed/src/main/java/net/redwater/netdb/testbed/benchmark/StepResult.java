package net.redwater.netdb.testbed.benchmark;

/**
 * What one step of a {@link FloodfillBenchmark} measured.
 *
 * @param cpuUtilization the floodfill's processor time divided by the step's duration
 * @param pullSuccessRate the fraction of the requested records that arrived
 * @param correctSampleCount how many sampled lookups were decrypted and equal to the stored record
 */
public record StepResult(
        String name,
        long offeredPerSecond,
        long answersPerSecond,
        long busyPerSecond,
        double cpuUtilization,
        double pullSuccessRate,
        double p50Millis,
        double p99Millis,
        long correctSampleCount,
        long wrongSampleCount,
        long unansweredSampleCount) {}
