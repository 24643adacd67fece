package net.redwater.netdb.router.runtime;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Interrupt moderation for one event loop. Waking a thread costs several times more than handling a datagram. So a loop
 * with more than one event per millisecond sleeps until the next millisecond, when its timers are due anyway, instead of
 * waiting on its sockets. A quiet loop, and one that never runs out of work, are not delayed (journal/event-loop.md).
 */
final class WakeUpModerator implements SelectStrategy {
    private static final long TICK_NANOS = SystemClock.NANOS_PER_MILLI;
    private static final int WINDOW_TICK_COUNT = 64;

    private final LongSupplier clockNanos;
    private final LongConsumer sleeper;
    private long windowStartNanos;
    private long eventCount;
    private boolean moderating;

    WakeUpModerator() {
        this(SystemClock.INSTANCE::getMonotonicNanos, LockSupport::parkNanos);
    }

    WakeUpModerator(LongSupplier clockNanos, LongConsumer sleeper) {
        this.clockNanos = clockNanos;
        this.sleeper = sleeper;
    }

    /** Returns the count of ready sockets, or {@link #SELECT} to block until one is ready or a timer is due. */
    @Override
    public int calculateStrategy(IntSupplier poller, boolean hasTasks) throws Exception {
        long nowNanos = clockNanos.getAsLong();
        long elapsedTickCount = (nowNanos - windowStartNanos) / TICK_NANOS;
        if (elapsedTickCount >= WINDOW_TICK_COUNT) {
            moderating = eventCount > elapsedTickCount;
            eventCount = 0;
            windowStartNanos = nowNanos;
        }
        if (!hasTasks && !moderating) {
            eventCount++;
            return SELECT;
        }
        int readyCount = poller.get();
        if (readyCount == 0 && !hasTasks) {
            sleeper.accept(TICK_NANOS - nowNanos % TICK_NANOS);
            readyCount = poller.get();
        }
        eventCount += readyCount;
        return readyCount;
    }
}
