package net.redwater.netdb.router;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.router.monitoring.OperationMetrics;
import org.jspecify.annotations.Nullable;

/** A client identity. It has its own tunnels and version memory, so its lookups cannot be linked to another's. */
public final class Client implements AutoCloseable {
    private final CallDispatcher dispatcher;
    private final OperationMetrics metrics;
    private final Supplier<DirectoryClient> clientFactory;
    private final Runnable closeListener;
    private final AtomicBoolean closed = new AtomicBoolean();

    /** Used only on the loop. */
    private @Nullable DirectoryClient directoryClient;

    private Client(
            CallDispatcher dispatcher,
            OperationMetrics metrics,
            Supplier<DirectoryClient> clientFactory,
            Runnable closeListener) {
        this.dispatcher = dispatcher;
        this.metrics = metrics;
        this.clientFactory = clientFactory;
        this.closeListener = closeListener;
    }

    /** Creates a client and has it build its tunnels ahead of the first lookup. */
    static Client open(
            CallDispatcher dispatcher,
            OperationMetrics metrics,
            Supplier<DirectoryClient> clientFactory,
            Runnable closeListener) {
        Client client = new Client(dispatcher, metrics, clientFactory, closeListener);
        dispatcher.runOnLoop(client::getOrCreateClient);
        return client;
    }

    /**
     * Looks up a service address or a router key. The result arrives within 10 s, and never from a cache. A lookup may
     * be started before the client is ready.
     */
    public CompletableFuture<LookupResult> lookup(LookupTarget target) {
        Objects.requireNonNull(target, "target");
        return dispatcher.submitOperation(
                callback -> getOrCreateClient()
                        .lookup(
                                target,
                                metrics.startLookup()
                                        .andThen(result -> callback.accept(ResultMapper.toLookupResult(result)))),
                failure -> failure);
    }

    /** Tells whether a lookup would be sent at once, rather than wait for the floodfill table and a tunnel. */
    public CompletableFuture<Boolean> isReady() {
        return dispatcher.submitQuery(() -> getOrCreateClient().isReady());
    }

    /** Releases the tunnels once the lookups in progress have ended. Later lookups are {@link Failure.Unavailable}. */
    @Override
    public void close() {
        if (!closed.getAndSet(true)) {
            dispatcher.runOnLoop(() -> getOrCreateClient().close());
            closeListener.run();
        }
    }

    private DirectoryClient getOrCreateClient() {
        if (directoryClient == null) {
            directoryClient = clientFactory.get();
        }
        return directoryClient;
    }
}
