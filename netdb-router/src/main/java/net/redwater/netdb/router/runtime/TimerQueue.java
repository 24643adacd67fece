package net.redwater.netdb.router.runtime;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import net.redwater.netdb.core.runtime.Cancellable;

/**
 * The timers of one loop, used only on its thread.
 *
 * <p>Timers that are due in the same millisecond share a bucket, a doubly linked list behind one Netty timer. On a
 * busy loop the bucket usually exists, so scheduling and cancelling only link and unlink a node, and the thread wakes
 * at most once a millisecond. On an idle loop there is no periodic tick, as a timing wheel would have.
 */
final class TimerQueue {
    /** Keeps deadlines representable in nanoseconds. */
    private static final long MAX_DELAY_MILLIS = TimeUnit.DAYS.toMillis(36_500);

    private final EventLoop eventLoop;
    private final Consumer<Runnable> taskRunner;
    private final LoopDelayEstimator delayEstimator;
    private final Map<Long, Bucket> bucketsByDeadline = new HashMap<>();
    private long lagMillis;

    /** {@code taskRunner} runs a task and handles its exceptions, so that one cannot drop the rest of a bucket. */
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
        Bucket bucket = bucketsByDeadline.computeIfAbsent(deadlineMillis, Bucket::new);
        Timer timer = new Timer(bucket, task);
        timer.linkBefore(bucket.sentinel);
        return timer;
    }

    private final class Bucket {
        private final long deadlineMillis;
        private final Timer sentinel = new Timer(this, () -> {});
        private final Future<?> wakeUp;

        Bucket(long deadlineMillis) {
            this.deadlineMillis = deadlineMillis;
            long delayNanos = deadlineMillis * SystemClock.NANOS_PER_MILLI - SystemClock.INSTANCE.getMonotonicNanos();
            this.wakeUp = eventLoop.schedule(this::runTimers, delayNanos, TimeUnit.NANOSECONDS);
        }

        private void runTimers() {
            // Removed first: a task that reschedules itself without delay must not starve the sockets.
            bucketsByDeadline.remove(deadlineMillis);
            long nowMillis = SystemClock.INSTANCE.getMonotonicMillis();
            lagMillis = nowMillis - deadlineMillis;
            delayEstimator.recordTaskStart(deadlineMillis, nowMillis);
            while (sentinel.isLinked()) {
                Timer timer = sentinel.next;
                timer.unlink();
                taskRunner.accept(timer.task);
            }
        }

        void removeIfEmpty() {
            if (!sentinel.isLinked() && bucketsByDeadline.remove(deadlineMillis, this)) {
                wakeUp.cancel(false);
            }
        }
    }

    private static final class Timer implements Cancellable {
        private final Bucket bucket;
        private final Runnable task;
        private Timer previous = this;
        private Timer next = this;

        Timer(Bucket bucket, Runnable task) {
            this.bucket = bucket;
            this.task = task;
        }

        @Override
        public void cancel() {
            if (isLinked()) {
                unlink();
                bucket.removeIfEmpty();
            }
        }

        boolean isLinked() {
            return next != this;
        }

        void linkBefore(Timer successor) {
            previous = successor.previous;
            next = successor;
            previous.next = this;
            successor.previous = this;
        }

        void unlink() {
            previous.next = next;
            next.previous = previous;
            previous = this;
            next = this;
        }
    }
}
