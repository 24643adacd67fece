package net.redwater.netdb.testbed.socket;

import java.time.Instant;
import net.redwater.netdb.router.runtime.SystemClock;
import net.redwater.netdb.testbed.plan.Plan;

/** True time on real sockets: the monotonic clock, shifted so that the run starts at {@link Plan#START_MICROS}. */
final class HostClock {
    /** Whole milliseconds, so that this clock's milliseconds coincide with those of the event loops' timers. */
    private volatile long offsetMillis;

    private volatile long wallOffsetMillis;
    private volatile int timerResolutionMillis = 1;

    /** Must be called before the clock is read. */
    void setStartTime(Instant startTime) {
        wallOffsetMillis = Plan.START_MILLIS - startTime.toEpochMilli();
        offsetMillis = getWallTimeMillis() - SystemClock.INSTANCE.getMonotonicMillis();
    }

    void setTimerResolutionMillis(int resolutionMillis) {
        timerResolutionMillis = resolutionMillis;
    }

    /** Rounds {@code dueMicros} to the nearest millisecond and then, unless that has passed, up to the timer resolution. */
    long computeTimerDelayMillis(long nowMicros, long dueMicros) {
        long dueMillis = (dueMicros + 500) / 1000;
        long delayMillis = dueMillis - nowMicros / 1000;
        return delayMillis <= 0 ? delayMillis : delayMillis + Math.floorMod(-dueMillis, timerResolutionMillis);
    }

    /** Returns what the rounding adds on average. Link delays are shortened by it, to keep their modelled mean. */
    long getMeanTimerErrorMicros() {
        return (timerResolutionMillis - 1) * 500L;
    }

    long getTimeMicros() {
        return SystemClock.INSTANCE.getMonotonicNanos() / 1000 + offsetMillis * 1000;
    }

    /** Returns the same time, except that it follows any later step of the operating system's clock. */
    long getWallTimeMillis() {
        return SystemClock.INSTANCE.getWallTimeMillis() + wallOffsetMillis;
    }
}
