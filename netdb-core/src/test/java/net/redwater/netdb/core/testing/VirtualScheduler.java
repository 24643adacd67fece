package net.redwater.netdb.core.testing;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Clock;
import net.redwater.netdb.core.runtime.Scheduler;

/** A clock and scheduler that advance only when a test says so. Tasks of equal time run in call order. */
public final class VirtualScheduler implements Scheduler, Clock {
    /** The wall time at monotonic time 0. */
    public static final long START_WALL_TIME_MILLIS = 1_800_000_000_000L;

    private record Timer(long timeMillis, long sequenceNumber) {}

    private final TreeMap<Timer, Runnable> tasks =
            new TreeMap<>(Comparator.comparingLong(Timer::timeMillis).thenComparingLong(Timer::sequenceNumber));
    private long lagMillis;
    private long callDelayMillis;
    private long nowMillis;
    private long nextSequenceNumber;

    @Override
    public long getWallTimeMillis() {
        return START_WALL_TIME_MILLIS + nowMillis;
    }

    @Override
    public long getMonotonicMillis() {
        return nowMillis;
    }

    @Override
    public Cancellable schedule(long delayMillis, Runnable task) {
        Timer timer = new Timer(nowMillis + Math.max(0, delayMillis), nextSequenceNumber++);
        tasks.put(timer, task);
        return () -> tasks.remove(timer);
    }

    @Override
    public long getLagMillis() {
        return lagMillis;
    }

    /** Sets the lag that is reported. Timers still run on time. */
    public void setLagMillis(long lagMillis) {
        this.lagMillis = lagMillis;
    }

    @Override
    public long estimateCallDelayMillis() {
        return callDelayMillis;
    }

    /** Sets the call delay that is reported. Timers still run on time. */
    public void setCallDelayMillis(long callDelayMillis) {
        this.callDelayMillis = callDelayMillis;
    }

    /** Returns how many tasks have neither run nor been cancelled. */
    public int getPendingTaskCount() {
        return tasks.size();
    }

    /** Runs every task that is due within {@code durationMillis}, inclusive. */
    public void advanceTime(long durationMillis) {
        runTasks(() -> false, durationMillis);
    }

    /** Runs tasks until {@code condition} holds, and throws {@link AssertionError} after {@code timeoutMillis}. */
    public void runUntil(BooleanSupplier condition, long timeoutMillis) {
        if (!runTasks(condition, timeoutMillis)) {
            throw new AssertionError("condition did not hold within timeoutMillis=" + timeoutMillis);
        }
    }

    private boolean runTasks(BooleanSupplier stopCondition, long durationMillis) {
        long endMillis = nowMillis + durationMillis;
        while (!stopCondition.getAsBoolean()) {
            if (tasks.isEmpty() || tasks.firstKey().timeMillis() > endMillis) {
                nowMillis = endMillis;
                return stopCondition.getAsBoolean();
            }
            Map.Entry<Timer, Runnable> entry = tasks.pollFirstEntry();
            nowMillis = entry.getKey().timeMillis();
            entry.getValue().run();
        }
        return true;
    }
}
