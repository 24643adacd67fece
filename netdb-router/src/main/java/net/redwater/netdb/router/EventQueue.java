package net.redwater.netdb.router;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import net.redwater.netdb.router.runtime.AsyncLogger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Runs one observer's events on callback threads, in order and one at a time. */
final class EventQueue {
    static final int MAX_QUEUED_EVENT_COUNT = 64;

    private static final Logger LOG = AsyncLogger.getLogger(EventQueue.class);

    private final Executor callbackExecutor;
    private final int maxEventCount;

    // Guarded by this.
    private final Queue<Runnable> events = new ArrayDeque<>(1);
    private boolean delivering;

    EventQueue(Executor callbackExecutor) {
        this(callbackExecutor, MAX_QUEUED_EVENT_COUNT);
    }

    EventQueue(Executor callbackExecutor, int maxEventCount) {
        this.maxEventCount = maxEventCount;
        this.callbackExecutor = callbackExecutor;
    }

    /** An observer that falls behind loses the oldest events, since the newest describe the present state. */
    synchronized void enqueueEvent(Runnable event) {
        if (events.size() == maxEventCount) {
            events.remove();
        }
        events.add(event);
        if (!delivering) {
            delivering = true;
            callbackExecutor.execute(this::deliverEvents);
        }
    }

    private synchronized @Nullable Runnable pollEvent() {
        delivering = !events.isEmpty();
        return events.poll();
    }

    private void deliverEvents() {
        for (Runnable event = pollEvent(); event != null; event = pollEvent()) {
            try {
                event.run();
            } catch (Throwable error) {
                LOG.warn("An observer threw an exception", error);
            }
        }
    }
}
