package net.redwater.netdb.router;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes events from the loop to an application's observer on callback threads, keeping their order. */
final class AsyncObserver implements PublicationObserver {
    static final int MAX_QUEUED_EVENT_COUNT = 64;

    private static final Logger LOG = LoggerFactory.getLogger(AsyncObserver.class);

    private final PublicationObserver observer;
    private final Executor callbackExecutor;

    // Guarded by this.
    private final Queue<Runnable> events = new ArrayDeque<>();
    private boolean delivering;

    AsyncObserver(PublicationObserver observer, Executor callbackExecutor) {
        this.observer = observer;
        this.callbackExecutor = callbackExecutor;
    }

    @Override
    public void handleResult(PublishResult result) {
        enqueueEvent(() -> observer.handleResult(result));
    }

    @Override
    public void handleLapseWarning(Instant expiresAt) {
        enqueueEvent(() -> observer.handleLapseWarning(expiresAt));
    }

    /** An observer that falls behind loses the oldest events, since the newest describe the present state. */
    private synchronized void enqueueEvent(Runnable event) {
        if (events.size() == MAX_QUEUED_EVENT_COUNT) {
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
                LOG.warn("A PublicationObserver threw an exception", error);
            }
        }
    }
}
