package net.redwater.netdb.cli.api;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits a stream's lookups in progress to as many as have ended in the last 2 s. On any network a lookup then waits for about that long
 * at most, far from its deadline, and the limit still grows severalfold per round trip while the network keeps up. Thread-safe.
 */
final class LookupWindow {
    static final int MIN_SIZE = 16;

    /** It leaves a quarter of an identity's calls to other programs. */
    static final int MAX_SIZE = 3072;

    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final LongSupplier nanoClock;
    private final Queue<Long> endNanos = new ArrayDeque<>();
    private int pendingCount;

    LookupWindow(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    synchronized void acquirePermit() throws InterruptedException {
        while (pendingCount >= getSize()) {
            wait();
        }
        pendingCount++;
    }

    /** {@code isAnswer} is false for a result that says nothing about the network's capacity, such as a refusal. */
    synchronized void releasePermit(boolean isAnswer) {
        pendingCount--;
        if (isAnswer) {
            endNanos.add(nanoClock.getAsLong());
        }
        if (endNanos.size() > MAX_SIZE) {
            endNanos.remove();
        }
        notifyAll();
    }

    synchronized int getSize() {
        long nowNanos = nanoClock.getAsLong();
        while (!endNanos.isEmpty() && nowNanos - endNanos.element() > PERIOD_NANOS) {
            endNanos.remove();
        }
        return Math.max(MIN_SIZE, endNanos.size());
    }
}
