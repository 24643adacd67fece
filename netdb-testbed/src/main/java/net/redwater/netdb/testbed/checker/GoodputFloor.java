package net.redwater.netdb.testbed.checker;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import net.redwater.netdb.testbed.history.Operation;

/**
 * The successes that an overloaded host must still complete, of one type of operation: half of its goodput at the run's
 * lowest load. Overload explains why load beyond the capacity is refused, but not why the capacity is lost.
 */
final class GoodputFloor {
    private static final double MIN_GOODPUT_SHARE = 0.5;

    /** The least share of the lowest load that counts as its goodput, so that a run without any success has a floor too. */
    private static final double MIN_BASE_SHARE = 0.1;

    /** The window of a call that failed sooner is extended to this length, which averages over bursts of completions. */
    private static final int MIN_WINDOW_SECONDS = 3;

    private static final long SECOND_MICROS = 1_000_000;

    private final Set<Long> baseSeconds;
    private final Map<Long, Long> startCountsBySecond = new HashMap<>();
    private final Map<Long, Long> successCountsBySecond = new HashMap<>();
    private long baseStartCount;
    private long baseSuccessCount;

    /** {@code baseSeconds} are the Unix seconds in which the offered load is lowest. */
    GoodputFloor(Set<Long> baseSeconds) {
        this.baseSeconds = baseSeconds;
    }

    void addOperation(Operation operation) {
        long startSecond = operation.startMicros() / SECOND_MICROS;
        startCountsBySecond.merge(startSecond, 1L, Long::sum);
        baseStartCount += baseSeconds.contains(startSecond) ? 1 : 0;
        if (!operation.outcome().isFailure()) {
            long endSecond = operation.endMicros() / SECOND_MICROS;
            successCountsBySecond.merge(endSecond, 1L, Long::sum);
            baseSuccessCount += baseSeconds.contains(endSecond) ? 1 : 0;
        }
    }

    /** Returns whether enough successes completed while {@code operation} was pending. Requires that all operations are added. */
    boolean isMetDuring(Operation operation) {
        long firstSecond = operation.startMicros() / SECOND_MICROS;
        long secondCount = Math.max(MIN_WINDOW_SECONDS, operation.endMicros() / SECOND_MICROS - firstSecond + 1);
        double baseRate =
                Math.max((double) baseSuccessCount, MIN_BASE_SHARE * baseStartCount) / Math.max(1, baseSeconds.size());
        double expectedCount =
                Math.min(baseRate * secondCount, (double) sumCounts(startCountsBySecond, firstSecond, secondCount));
        return sumCounts(successCountsBySecond, firstSecond, secondCount)
                >= Math.floor(MIN_GOODPUT_SHARE * expectedCount);
    }

    private static long sumCounts(Map<Long, Long> countsBySecond, long firstSecond, long secondCount) {
        return LongStream.range(firstSecond, firstSecond + secondCount)
                .map(second -> countsBySecond.getOrDefault(second, 0L))
                .sum();
    }
}
