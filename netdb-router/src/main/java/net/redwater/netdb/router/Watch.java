package net.redwater.netdb.router;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import net.redwater.netdb.core.record.LookupTarget;

/** Follows one record until it is closed; see {@link Client#watch}. */
public final class Watch implements AutoCloseable {
    private final Client client;
    private final LookupTarget target;
    private final Consumer<LookupResult> observer;
    private final EventQueue events;
    private final CompletableFuture<Void> closed = new CompletableFuture<>();

    Watch(Client client, LookupTarget target, Consumer<LookupResult> observer, Executor callbackExecutor) {
        this.client = client;
        this.target = target;
        this.observer = observer;
        events = new EventQueue(callbackExecutor);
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

    void deliverResult(LookupResult result) {
        events.enqueueEvent(() -> {
            if (!closed.isDone()) {
                observer.accept(result);
            }
        });
    }
}
