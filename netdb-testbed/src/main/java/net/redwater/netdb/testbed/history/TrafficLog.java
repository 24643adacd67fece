package net.redwater.netdb.testbed.history;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Sums one router's traffic for the current second, and adds the sums to the host's when the second is over. */
final class TrafficLog {
    private static final class Sum {
        long value;
    }

    private final HostHistory host;
    private final LongSupplier clockMicros;
    private final Map<TrafficCounter, Sum> sums = new EnumMap<>(TrafficCounter.class);

    /** Pairs of the bytes sent in a second and the distance to the next second with traffic, from second 0. */
    private final VarintLog sentBytesLog = new VarintLog();

    private long currentSecond;

    TrafficLog(HostHistory host, LongSupplier clockMicros) {
        this.host = host;
        this.clockMicros = clockMicros;
    }

    /** Reads the clock, so that the following calls of {@link #add} count toward the present second. */
    void updateTime() {
        long second = clockMicros.getAsLong() / 1_000_000;
        if (second != currentSecond) {
            advanceTo(second);
        }
    }

    void add(TrafficCounter counter, int amount) {
        getSum(counter).value += amount;
    }

    void flush() {
        advanceTo(currentSecond);
    }

    long getSentBytes(long fromSecond, long untilSecond) {
        long totalBytes = 0;
        VarintLog.Cursor cursor = sentBytesLog.createCursor();
        for (long second = 0; cursor.hasNext(); second += cursor.read()) {
            long byteCount = cursor.read();
            if (second >= fromSecond && second < untilSecond) {
                totalBytes += byteCount;
            }
        }
        return totalBytes;
    }

    private void advanceTo(long second) {
        sentBytesLog.append(getSum(TrafficCounter.TOTAL_BYTES).value).append(second - currentSecond);
        sums.forEach((counter, sum) -> {
            if (sum.value != 0) {
                host.addTraffic(currentSecond, counter, sum.value);
                sum.value = 0;
            }
        });
        currentSecond = second;
    }

    private Sum getSum(TrafficCounter counter) {
        return sums.computeIfAbsent(counter, unused -> new Sum());
    }
}
