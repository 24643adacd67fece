package net.redwater.netdb.testbed.trace;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The sums of operations' parts, by latency. It merges without loss, and its size does not depend on the number of operations. */
public final class BreakdownHistogram {
    /** A bucket spans 4.4% of its latency. */
    private static final int BUCKETS_PER_DOUBLING = 16;

    private static final int COUNT_INDEX = LatencyPart.ALL.size();

    /** Each value has the microseconds of each part, and then the number of operations. */
    private final NavigableMap<Integer, long[]> sumsByBucket = new TreeMap<>();

    /** Adds an operation. Whatever {@code parts} lacks of {@code latencyMicros} is {@link LatencyPart#UNEXPLAINED}. */
    public void addOperation(long latencyMicros, LatencyParts parts) {
        double doublingCount = StrictMath.log(Math.max(1, latencyMicros / 1000.0)) / StrictMath.log(2);
        long[] sums = getSums((int) (doublingCount * BUCKETS_PER_DOUBLING));
        LatencyParts allParts = parts.addMicros(LatencyPart.UNEXPLAINED, latencyMicros - parts.getTotalMicros());
        for (int index = 0; index < COUNT_INDEX; index++) {
            sums[index] += allParts.getMicros(LatencyPart.ALL.get(index));
        }
        sums[COUNT_INDEX]++;
    }

    public void addAll(BreakdownHistogram other) {
        other.sumsByBucket.forEach((bucket, otherSums) -> {
            long[] sums = getSums(bucket);
            Arrays.setAll(sums, index -> sums[index] + otherSums[index]);
        });
    }

    public long getCount() {
        return sumsByBucket.values().stream()
                .mapToLong(sums -> sums[COUNT_INDEX])
                .sum();
    }

    /**
     * Returns the mean microseconds of every part over the operations between two percentiles. A bucket that a percentile divides
     * contributes its means, weighted by its operations within the band.
     */
    Map<LatencyPart, Long> computeMeanMicros(double fromPercentile, double toPercentile) {
        double fromRank = getCount() * fromPercentile / 100;
        double toRank = getCount() * toPercentile / 100;
        double[] meanMicros = new double[COUNT_INDEX];
        double rank = 0;
        for (long[] sums : sumsByBucket.values()) {
            double bucketCount = (double) sums[COUNT_INDEX];
            double includedCount = Math.min(toRank, rank + bucketCount) - Math.max(fromRank, rank);
            if (includedCount > 0) {
                double weight = includedCount / bucketCount / (toRank - fromRank);
                Arrays.setAll(meanMicros, index -> meanMicros[index] + weight * sums[index]);
            }
            rank += bucketCount;
        }
        Map<LatencyPart, Long> partsMicros = new EnumMap<>(LatencyPart.class);
        for (int index = 0; index < COUNT_INDEX; index++) {
            partsMicros.put(LatencyPart.ALL.get(index), Math.round(meanMicros[index]));
        }
        return partsMicros;
    }

    private long[] getSums(int bucket) {
        return sumsByBucket.computeIfAbsent(bucket, unused -> new long[COUNT_INDEX + 1]);
    }
}
