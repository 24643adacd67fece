package net.redwater.netdb.testbed.report;

import java.util.List;

/**
 * What all partial reports of one run have in common.
 *
 * @param startMicros the Unix time at which the measured part began
 * @param clockAllowanceMicros how far two hosts' clocks may differ; events closer than this count as concurrent
 */
public record Measurement(long startMicros, int durationSeconds, long clockAllowanceMicros, List<Target> targets) {
    public Measurement {
        if (durationSeconds < 1) {
            throw new IllegalArgumentException("durationSeconds is " + durationSeconds + ", expected at least 1");
        }
        if (clockAllowanceMicros < 0) {
            throw new IllegalArgumentException(
                    "clockAllowanceMicros is " + clockAllowanceMicros + ", expected at least 0");
        }
        targets = List.copyOf(targets);
    }

    /** Converts Unix time to seconds from the start of the measured part. */
    public double toSeconds(long timeMicros) {
        return (timeMicros - startMicros) / 1e6;
    }

    public boolean contains(long timeMicros) {
        return timeMicros >= startMicros && toSeconds(timeMicros) < durationSeconds;
    }
}
