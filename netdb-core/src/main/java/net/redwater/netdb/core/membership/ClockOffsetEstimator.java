package net.redwater.netdb.core.membership;

import java.util.Arrays;
import java.util.OptionalLong;

/** Measures the local clock against the peers', for the operator's information only: nothing is adjusted by it. */
final class ClockOffsetEstimator {
    private static final int MAX_SAMPLE_COUNT = 15;

    private final long[] offsets = new long[MAX_SAMPLE_COUNT];
    private int sampleCount;
    private int nextIndex;

    void addSample(long offsetMillis) {
        offsets[nextIndex] = offsetMillis;
        nextIndex = (nextIndex + 1) % MAX_SAMPLE_COUNT;
        sampleCount = Math.min(sampleCount + 1, MAX_SAMPLE_COUNT);
    }

    OptionalLong getMedianMillis() {
        return Arrays.stream(offsets, 0, sampleCount)
                .sorted()
                .skip(sampleCount / 2)
                .findFirst();
    }
}
