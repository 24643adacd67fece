package net.redwater.netdb.testbed.history;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/** One router's traffic: for each second with any, the second, a bit mask of the nonzero counters, and their values. */
public final class TrafficLog {
    /** Receives the nonzero sums of a log. */
    @FunctionalInterface
    public interface Visitor {
        void handleTraffic(long unixSecond, TrafficCounter counter, long amount);
    }

    private static final List<TrafficCounter> COUNTERS = List.of(TrafficCounter.values());

    private final LongSupplier clockMicros;
    private final VarintLog log = new VarintLog();
    private final long[] sums = new long[COUNTERS.size()];
    private int counterMask;
    private long currentSecond;

    TrafficLog(LongSupplier clockMicros) {
        this.clockMicros = clockMicros;
    }

    /** Reads the clock, so that the following calls of {@link #addAmount} count toward the present second. */
    void updateTime() {
        long second = clockMicros.getAsLong() / 1_000_000;
        if (second != currentSecond) {
            flush();
            currentSecond = second;
        }
    }

    void addAmount(TrafficCounter counter, int amount) {
        int index = COUNTERS.indexOf(counter);
        sums[index] += amount;
        counterMask |= 1 << index;
    }

    void flush() {
        if (counterMask != 0) {
            log.append(currentSecond).append(counterMask);
        }
        for (; counterMask != 0; counterMask &= counterMask - 1) {
            log.append(sums[Integer.numberOfTrailingZeros(counterMask)]);
        }
        Arrays.fill(sums, 0);
    }

    VarintLog getEntries() {
        return log;
    }

    public void replay(Visitor visitor) {
        for (VarintLog.Cursor cursor = log.createCursor(); cursor.hasNext(); ) {
            long second = cursor.read();
            for (long mask = cursor.read(); mask != 0; mask &= mask - 1) {
                visitor.handleTraffic(second, COUNTERS.get(Long.numberOfTrailingZeros(mask)), cursor.read());
            }
        }
    }
}
