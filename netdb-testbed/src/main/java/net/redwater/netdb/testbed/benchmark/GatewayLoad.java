package net.redwater.netdb.testbed.benchmark;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Starts lookups of a {@link ServiceCatalog} on a schedule that no result affects, and checks each answer. Latency counts from that schedule. */
public final class GatewayLoad {
    /** The outcome of a lookup that gave no answer. */
    public static final long FAILED = -1;

    /** The outcome of a lookup that denied the record. */
    public static final long NOT_FOUND = 0;

    /** The rate rises over this share of the warm-up. */
    private static final double RAMP_FRACTION = 0.75;

    private static final long DRAIN_TIMEOUT_SECONDS = 30;

    /** One interface of a gateway. */
    public interface Driver {
        /** {@code callback} gets the first tunnel ID of the record, {@link #FAILED} or {@link #NOT_FOUND}, on any thread. */
        void startLookup(int serviceIndex, LongConsumer callback);
    }

    private final Driver driver;
    private final IntSupplier serviceIndexes;
    private final Histogram latencyMicros = new ConcurrentHistogram(2);
    private final LongAdder foundCount = new LongAdder();
    private final LongAdder wrongCount = new LongAdder();
    private final Semaphore endedLookups = new Semaphore(0);
    private int startedCount;

    public GatewayLoad(Driver driver, IntSupplier serviceIndexes) {
        this.driver = driver;
        this.serviceIndexes = serviceIndexes;
    }

    /** Returns how many lookups {@link #measureLoad} starts at most. */
    public static long countLookups(int rate, Duration warmup, Duration duration) {
        return (long) Math.ceil(rate
                        * ((double) warmup.toMillis() * (1 - RAMP_FRACTION / 2) + (double) duration.toMillis())
                        / 1000)
                + 2;
    }

    public GatewayResult measureLoad(
            String name, ProcessHandle gateway, ProcessHandle network, int rate, Duration warmup, Duration duration)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        double rampNanos = RAMP_FRACTION * (double) warmup.toNanos();
        long dueNanos = 0;
        while (dueNanos < warmup.toNanos()) {
            startLookup(startNanos + dueNanos, false);
            double steadyNanos = 1e9 * startedCount / rate;
            dueNanos = (long)
                    (steadyNanos < rampNanos / 2
                            ? Math.sqrt(2 * rampNanos * steadyNanos)
                            : steadyNanos + rampNanos / 2);
        }
        ProcessTimes earlierTimes = ProcessTimes.read(gateway);
        ProcessTimes earlierNetworkTimes = ProcessTimes.read(network);
        long earlierFoundCount = foundCount.sum();
        long measuredCount = rate * duration.toMillis() / 1000;
        for (long index = 0; index < measuredCount; index++) {
            startLookup(startNanos + dueNanos + index * 1_000_000_000 / rate, true);
        }
        long measuredFoundCount = foundCount.sum() - earlierFoundCount;
        ProcessTimes times = ProcessTimes.read(gateway).subtract(earlierTimes);
        ProcessTimes networkTimes = ProcessTimes.read(network).subtract(earlierNetworkTimes);
        if (!endedLookups.tryAcquire(startedCount, DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
            throw new IOException(
                    "some lookups had no result " + DRAIN_TIMEOUT_SECONDS + " s after the last one began");
        }
        return new GatewayResult(
                name,
                Math.round(1e9 * (double) measuredFoundCount / (double) times.atNanos()),
                measuredCount - latencyMicros.getTotalCount(),
                wrongCount.sum(),
                (double) latencyMicros.getValueAtPercentile(50) / 1000,
                (double) latencyMicros.getValueAtPercentile(99) / 1000,
                (double) times.processNanos() / 1000 / (double) Math.max(1, measuredFoundCount),
                (double) times.loopNanos() / (double) times.atNanos(),
                (double) networkTimes.processNanos() / (double) networkTimes.atNanos());
    }

    private void startLookup(long dueNanos, boolean isMeasured) {
        // Waking once per lookup would cost more than starting it.
        while (dueNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
        int serviceIndex = serviceIndexes.getAsInt();
        startedCount++;
        driver.startLookup(serviceIndex, tunnelId -> {
            if (tunnelId == serviceIndex + 1L) {
                foundCount.increment();
                if (isMeasured) {
                    latencyMicros.recordValue((System.nanoTime() - dueNanos) / 1000);
                }
            } else if (tunnelId != FAILED) {
                wrongCount.increment();
            }
            endedLookups.release();
        });
    }
}
