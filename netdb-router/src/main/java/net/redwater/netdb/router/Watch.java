package net.redwater.netdb.router;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import net.redwater.netdb.core.record.LookupTarget;

/** Follows one record until it is closed; see {@link Client#watch}. */
public final class Watch implements AutoCloseable {
    private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MAX_INTERVAL = Duration.ofDays(1);

    private final Client client;
    private final LookupTarget target;
    private final long intervalMillis;
    private final Consumer<LookupResult> observer;
    private final EventQueue events;
    private final CompletableFuture<Void> closed = new CompletableFuture<>();

    Watch(
            Client client,
            LookupTarget target,
            long intervalMillis,
            Consumer<LookupResult> observer,
            Executor callbackExecutor) {
        this.client = client;
        this.target = target;
        this.intervalMillis = intervalMillis;
        this.observer = observer;
        events = new EventQueue(callbackExecutor);
    }

    /** Throws {@link IllegalArgumentException} unless {@code interval} is 1 second to 1 day. */
    public static void requireValidInterval(Duration interval) {
        DurationRange.requireWithin("interval", interval, MIN_INTERVAL, MAX_INTERVAL);
    }

    /** Looks the record up now, for example after an entry point has failed. The observer gets the result if it is a change. */
    public CompletableFuture<LookupResult> refresh() {
        return client.lookup(target);
    }

    /** Returns a future that completes when this watch, its client or its router is closed. */
    public CompletableFuture<Void> getCloseFuture() {
        return closed.copy();
    }

    /** Stops the watch and cancels its lookup. No further call of the observer begins. */
    @Override
    public void close() {
        client.removeWatch(this);
        closed.complete(null);
    }

    LookupTarget getTarget() {
        return target;
    }

    /** Returns {@code Long.MAX_VALUE} for a watch without an interval. */
    long getIntervalMillis() {
        return intervalMillis;
    }

    void deliverResult(LookupResult result) {
        events.enqueueEvent(() -> {
            if (!closed.isDone()) {
                observer.accept(result);
            }
        });
    }
}
