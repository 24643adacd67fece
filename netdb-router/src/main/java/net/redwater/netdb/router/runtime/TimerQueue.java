package net.redwater.netdb.router.runtime;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import net.redwater.netdb.core.collection.IntrusiveList;
import net.redwater.netdb.core.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/**
 * The timers of one loop, used only on its thread.
 *
 * <p>They are behind one Netty timer, which is set to the earliest deadline. So the thread wakes at most once a millisecond, and an idle
 * loop has no periodic tick.
 */
final class TimerQueue {
    /** Keeps deadlines representable in nanoseconds. */
    private static final long MAX_DELAY_MILLIS = TimeUnit.DAYS.toMillis(36_500);

    private final EventLoop eventLoop;
    private final Consumer<Runnable> taskRunner;
    private final LoopDelayEstimator delayEstimator;
    private final TimerWheel<Timer> wheel = new TimerWheel<>(SystemClock.INSTANCE.getMonotonicMillis());
    private final IntrusiveList<Timer> dueTimers = new IntrusiveList<>();
    private final Runnable wakeUpTask = this::runTimers;
    private @Nullable Future<?> wakeUp;
    private long wakeUpMillis = TimerWheel.NO_DEADLINE;
    private long lagMillis;

    /** {@code taskRunner} runs a task and handles its exceptions, so that one cannot drop the other due timers. */
    TimerQueue(EventLoop eventLoop, Consumer<Runnable> taskRunner, LoopDelayEstimator delayEstimator) {
        this.eventLoop = eventLoop;
        this.taskRunner = taskRunner;
        this.delayEstimator = delayEstimator;
    }

    /** Returns how late the most recent timers ran. */
    long getLagMillis() {
        return lagMillis;
    }

    Cancellable schedule(long delayMillis, Runnable task) {
        if (!eventLoop.inEventLoop()) {
            throw new IllegalStateException("schedule must be called on the router's loop, not on "
                    + Thread.currentThread().getName());
        }
        long deadlineMillis =
                SystemClock.INSTANCE.getMonotonicMillis() + Math.min(Math.max(delayMillis, 0), MAX_DELAY_MILLIS);
        Timer timer = new Timer(deadlineMillis, task);
        wheel.addEntry(timer);
        if (deadlineMillis < wakeUpMillis) {
            scheduleWakeUp(deadlineMillis);
        }
        return timer;
    }

    private void runTimers() {
        // Collected first: a task that reschedules itself without delay must not starve the sockets.
        long startMillis = SystemClock.INSTANCE.getMonotonicMillis();
        for (Timer timer = wheel.pollDueEntry(startMillis); timer != null; timer = wheel.pollDueEntry(startMillis)) {
            dueTimers.addLast(timer);
        }
        wakeUp = null;
        scheduleWakeUp(wheel.getNextDeadlineMillis());
        long measuredDeadlineMillis = TimerWheel.NO_DEADLINE;
        for (Timer timer = dueTimers.pollFirst(); timer != null; timer = dueTimers.pollFirst()) {
            if (timer.deadlineMillis != measuredDeadlineMillis) {
                measuredDeadlineMillis = timer.deadlineMillis;
                long nowMillis = SystemClock.INSTANCE.getMonotonicMillis();
                lagMillis = nowMillis - timer.deadlineMillis;
                delayEstimator.recordTaskStart(timer.deadlineMillis, nowMillis);
            }
            taskRunner.accept(timer.task);
        }
    }

    private void scheduleWakeUp(long deadlineMillis) {
        if (wakeUp != null) {
            wakeUp.cancel(false);
            wakeUp = null;
        }
        wakeUpMillis = deadlineMillis;
        if (deadlineMillis != TimerWheel.NO_DEADLINE) {
            long delayNanos = deadlineMillis * SystemClock.NANOS_PER_MILLI - SystemClock.INSTANCE.getMonotonicNanos();
            wakeUp = eventLoop.schedule(wakeUpTask, delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private final class Timer extends TimerWheel.Entry<Timer> implements Cancellable {
        private final Runnable task;

        Timer(long deadlineMillis, Runnable task) {
            super(deadlineMillis);
            this.task = task;
        }

        @Override
        public void cancel() {
            if (!dueTimers.remove(this) && wheel.removeEntry(this) && deadlineMillis == wakeUpMillis) {
                long nextDeadlineMillis = wheel.getNextDeadlineMillis();
                if (nextDeadlineMillis != wakeUpMillis) {
                    scheduleWakeUp(nextDeadlineMillis);
                }
            }
        }
    }
}
