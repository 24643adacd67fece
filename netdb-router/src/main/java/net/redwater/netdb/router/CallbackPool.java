package net.redwater.netdb.router;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs an application's callbacks. Its permanent threads start with it, so a host that later refuses new threads stops no
 * call. It adds threads while callbacks block, so they cannot withhold the results of other calls.
 */
final class CallbackPool implements Executor {
    static final int PERMANENT_THREAD_COUNT = 8;

    /** A callback that has run for this long counts as blocked. */
    private static final Duration BLOCKING_THRESHOLD = Duration.ofMillis(10);

    private final ThreadPoolExecutor workers;
    private final ScheduledThreadPoolExecutor timer;
    private final Map<Thread, Long> startNanosByThread = new ConcurrentHashMap<>();
    private final AtomicInteger unfinishedCount = new AtomicInteger();
    private final AtomicBoolean resizeScheduled = new AtomicBoolean();

    // The maximum size is only the limit of setCorePoolSize.
    @SuppressWarnings("ErroneousThreadPoolConstructorChecker")
    CallbackPool(ThreadFactory threadFactory) {
        workers = new ThreadPoolExecutor(
                PERMANENT_THREAD_COUNT,
                Integer.MAX_VALUE,
                1,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                threadFactory,
                // Only a closed pool rejects. The loop stops before that, so the caller is never the loop.
                (task, executor) -> task.run());
        timer = new ScheduledThreadPoolExecutor(1, threadFactory, new ThreadPoolExecutor.DiscardPolicy());
        timer.setRemoveOnCancelPolicy(true);
        workers.prestartAllCoreThreads();
        timer.prestartAllCoreThreads();
    }

    @Override
    public void execute(Runnable callback) {
        unfinishedCount.incrementAndGet();
        Runnable task = () -> runCallback(callback);
        try {
            workers.execute(task);
        } catch (OutOfMemoryError threadRefused) {
            workers.getQueue().add(task);
        }
        scheduleResize();
    }

    /** Executes {@code callback} after {@code delay}, unless the result is cancelled or the pool is closed first. */
    Future<?> scheduleCallback(Runnable callback, Duration delay) {
        return timer.schedule(() -> execute(callback), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Lets the queued callbacks finish. Later ones run on their caller's thread. */
    void close() {
        workers.shutdown();
        timer.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        scheduleResize();
    }

    private void runCallback(Runnable callback) {
        startNanosByThread.put(Thread.currentThread(), System.nanoTime());
        try {
            callback.run();
        } finally {
            startNanosByThread.remove(Thread.currentThread());
            unfinishedCount.decrementAndGet();
        }
    }

    private void scheduleResize() {
        if (unfinishedCount.get() > PERMANENT_THREAD_COUNT) {
            if (resizeScheduled.compareAndSet(false, true)) {
                var unused = timer.schedule(this::resizePool, BLOCKING_THRESHOLD.toNanos(), TimeUnit.NANOSECONDS);
            }
        } else if (workers.isShutdown()) {
            timer.shutdown();
        }
    }

    /** Two threads per blocked callback double the pool in each step, so a long queue of blocking callbacks passes quickly. */
    private void resizePool() {
        long nowNanos = System.nanoTime();
        int blockedCount = (int) startNanosByThread.values().stream()
                .filter(startNanos -> nowNanos - startNanos >= BLOCKING_THRESHOLD.toNanos())
                .count();
        try {
            workers.setCorePoolSize(PERMANENT_THREAD_COUNT + 2 * blockedCount);
        } catch (OutOfMemoryError threadRefused) {
            // The executor starts threads only when its size rises, so this makes the next step try again.
            workers.setCorePoolSize(PERMANENT_THREAD_COUNT);
        }
        resizeScheduled.set(false);
        scheduleResize();
    }
}
