package net.redwater.netdb.router.runtime;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Scheduler;

/** The timers and tasks of one run of one router, which end together when it stops. */
public final class RouterScheduler implements Scheduler, Executor, AutoCloseable {
    private final RouterLoop loop;
    private final TimerQueue timers;
    private volatile boolean closed;

    RouterScheduler(RouterLoop loop, TimerQueue timers) {
        this.loop = loop;
        this.timers = timers;
    }

    /** Must be called, and its result cancelled, on the loop's thread. */
    @Override
    public Cancellable schedule(long delayMillis, Runnable task) {
        return timers.schedule(delayMillis, () -> runUnlessClosed(task));
    }

    @Override
    public long getLagMillis() {
        return timers.getLagMillis();
    }

    @Override
    public long estimateCallDelayMillis() {
        return loop.estimateCallDelayMillis();
    }

    /** Queues {@code task} from any thread. It is discarded if the router or its loop stops first. */
    @Override
    public void execute(Runnable task) {
        try {
            loop.execute(() -> runUnlessClosed(task));
        } catch (RejectedExecutionException loopStopped) {
            close();
        }
    }

    /** Prevents every timer and task that has not started from running. Callable from any thread. */
    @Override
    public void close() {
        closed = true;
    }

    private void runUnlessClosed(Runnable task) {
        if (!closed) {
            task.run();
        }
    }
}
