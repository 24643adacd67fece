package net.redwater.netdb.router.runtime;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;

/**
 * Interrupt moderation for one event loop. Waking a thread costs several times more than handling a datagram, and the
 * sender's core pays part of it. So a loop that would be woken several times per tick sleeps until the next tick instead.
 * A quiet loop, and one that never runs out of work, are not delayed.
 */
final class WakeUpModerator implements SelectStrategy {
    static final long TICK_NANOS = Long.getLong("netdb.variant.tickNanos", 0);

    private static final int WINDOW_TICK_COUNT = 64;

    private final long phaseNanos = Boolean.getBoolean("netdb.variant.stagger") ? hashCode() : 0;
    private long windowEndNanos;
    private int pollCount;
    private boolean moderating;

    @Override
    public int calculateStrategy(IntSupplier poller, boolean hasTasks) throws Exception {
        if (TICK_NANOS == 0) {
            return hasTasks ? poller.get() : SELECT;
        }
        long nowNanos = SystemClock.INSTANCE.getMonotonicNanos();
        if (nowNanos >= windowEndNanos) {
            moderating = pollCount > WINDOW_TICK_COUNT;
            pollCount = 0;
            windowEndNanos = nowNanos + WINDOW_TICK_COUNT * TICK_NANOS;
        }
        if (!hasTasks && !moderating) {
            pollCount++;
            return SELECT;
        }
        int readyCount = poller.get();
        if (readyCount == 0 && !hasTasks) {
            LockSupport.parkNanos(TICK_NANOS - (nowNanos + phaseNanos) % TICK_NANOS);
            readyCount = poller.get();
        }
        pollCount += readyCount;
        return readyCount;
    }
}
