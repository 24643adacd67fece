package net.redwater.netdb.router.runtime;

import net.redwater.netdb.core.runtime.Clock;

/** The operating system's clocks. */
public enum SystemClock implements Clock {
    INSTANCE;

    static final long NANOS_PER_MILLI = 1_000_000;

    private static final long ORIGIN_NANOS = System.nanoTime();

    @Override
    public long getWallTimeMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long getMonotonicMillis() {
        return getMonotonicNanos() / NANOS_PER_MILLI;
    }

    /** Returns {@link #getMonotonicMillis} at full resolution. */
    public long getMonotonicNanos() {
        return System.nanoTime() - ORIGIN_NANOS;
    }
}
