package net.redwater.netdb.router;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.LookupRequest;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.router.monitoring.OperationMetrics;
import org.jspecify.annotations.Nullable;

/** A client identity. It has its own tunnels and version memory, so its lookups cannot be linked to another's. */
public final class Client implements AutoCloseable {
    static final int MAX_WATCH_COUNT = 1024;

    /** A healthy network can miss a shorter timeout, so that does not count toward the router's health. */
    private static final Duration MIN_REPORTED_TIMEOUT = Duration.ofSeconds(2);

    private final CallDispatcher dispatcher;
    private final OperationMetrics metrics;
    private final Supplier<DirectoryClient> clientFactory;
    private final Runnable closeListener;

    // Guarded by this.
    private final Set<Watch> openWatches = new HashSet<>();
    private boolean closed;
    private Cancellable routerCloseListener = Cancellable.NONE;

    /** The changes that the loop has not taken yet. One task takes them all, which bounds the loop's queue. Guarded by this. */
    private final Set<Watch> addedWatches = new LinkedHashSet<>();

    private final List<Watch> removedWatches = new ArrayList<>();
    private boolean watchUpdateQueued;

    // Used only on the loop.
    private final WatchTable watches;
    private @Nullable DirectoryClient directoryClient;

    private Client(
            CallDispatcher dispatcher,
            OperationMetrics metrics,
            Supplier<DirectoryClient> clientFactory,
            Function<WatchTable.LookupStarter, WatchTable> watchTableFactory,
            Runnable closeListener) {
        this.dispatcher = dispatcher;
        this.metrics = metrics;
        this.clientFactory = clientFactory;
        this.closeListener = closeListener;
        watches = watchTableFactory.apply(
                (target, callback) -> startLookup(new LookupRequest(target, false), metrics.startLookup(), callback));
    }

    /** Creates a client and has it build its tunnels ahead of the first lookup. */
    static Client open(
            CallDispatcher dispatcher,
            OperationMetrics metrics,
            Supplier<DirectoryClient> clientFactory,
            Function<WatchTable.LookupStarter, WatchTable> watchTableFactory,
            Runnable closeListener) {
        dispatcher.requireTaskCapacity();
        Client client = new Client(dispatcher, metrics, clientFactory, watchTableFactory, closeListener);
        dispatcher.runOnLoop(client::getOrCreateClient);
        synchronized (client) {
            client.routerCloseListener =
                    dispatcher.addCloseListener(() -> client.close(dispatcher.getCallbackExecutor()));
        }
        return client;
    }

    /**
     * Looks up a service address or a router key. The result arrives within 10 s, and never from a cache. A lookup may
     * be started before the client is ready. Cancelling the returned future, or timing it out, ends the lookup at once.
     */
    public CompletableFuture<LookupResult> lookup(LookupTarget target) {
        return lookup(target, CallTimeout.DEFAULT);
    }

    /** Like {@link #lookup(LookupTarget)}, but after {@code timeout} the lookup is cancelled and is {@link Failure.Unavailable}. */
    public CompletableFuture<LookupResult> lookup(LookupTarget target, CallTimeout timeout) {
        return submitLookup(new LookupRequest(target, false), timeout);
    }

    /**
     * Like {@link #lookup(LookupTarget, CallTimeout)}, but does not wait for missing replicas to return. If no tunnel has delivered a
     * quorum and some replica a live record, it ends with {@link Failure.Unavailable}, whose {@code lastKnown} has that record.
     * That record may be outdated.
     */
    public CompletableFuture<LookupResult> lookupOrLastKnown(LookupTarget target, CallTimeout timeout) {
        return submitLookup(new LookupRequest(target, true), timeout);
    }

    private CompletableFuture<LookupResult> submitLookup(LookupRequest request, CallTimeout timeout) {
        LookupTarget target = Objects.requireNonNull(request.target(), "target");
        Objects.requireNonNull(timeout, "timeout");
        Consumer<OperationResult> recorder = metrics.startLookup();
        return dispatcher.applyTimeout(
                dispatcher.<LookupResult>submitCancellable(
                        callback -> startLookup(request, recorder, result -> {
                            watches.handleResult(target, result);
                            callback.accept(result);
                        }),
                        failure -> {
                            if (failure instanceof Failure.Busy refusal) {
                                recorder.andThen(metrics::recordLookupHealth)
                                        .accept(ResultMapper.toOperationResult(refusal));
                            }
                            return failure;
                        }),
                timeout,
                () -> {
                    // The core reports no result for a cancelled lookup.
                    Failure failure = timeout.createLookupFailure();
                    OperationResult result = new OperationResult.Unavailable(failure.message());
                    recorder.accept(result);
                    if (timeout.getDuration().compareTo(MIN_REPORTED_TIMEOUT) >= 0) {
                        metrics.recordLookupHealth(result);
                    }
                    return failure;
                });
    }

    /**
     * Looks {@code target} up now, and again before the record or one of its entry points expires. {@code observer} gets the
     * first result and then each change, in order: a newer version, {@code NotFound}, or a {@link Failure} while no usable
     * record is known. Failures are retried. Any other lookup of {@code target} by this client also updates the watch.
     *
     * @throws IllegalStateException if this client or its router is closed, or the client has 1,024 open watches
     */
    public synchronized Watch watch(LookupTarget target, Consumer<LookupResult> observer) {
        Objects.requireNonNull(target, "target");
        Objects.requireNonNull(observer, "observer");
        if (closed || openWatches.size() == MAX_WATCH_COUNT) {
            throw new IllegalStateException(
                    closed
                            ? "the client is closed"
                            : "the client has reached the limit of " + MAX_WATCH_COUNT
                                    + " open watches; close one first");
        }
        Watch watch = new Watch(this, target, observer, dispatcher.getCallbackExecutor());
        openWatches.add(watch);
        addedWatches.add(watch);
        queueWatchUpdate();
        return watch;
    }

    /** Tells whether a lookup would be sent at once, rather than wait for the floodfill table and a tunnel. */
    public CompletableFuture<Boolean> isReady() {
        return dispatcher.submitQuery(() -> getOrCreateClient().isReady());
    }

    /** Closes the watches, and releases the tunnels once the lookups in progress have ended. Later lookups are {@link Failure.Unavailable}. */
    @Override
    public void close() {
        close(Runnable::run);
    }

    /** {@code watchCloser} runs the application's callbacks of each watch's close future. */
    private void close(Executor watchCloser) {
        List<Watch> closingWatches;
        synchronized (this) {
            if (closed) {
                return;
            }
            closed = true;
            routerCloseListener.cancel();
            closingWatches = List.copyOf(openWatches);
        }
        closingWatches.forEach(watch -> watchCloser.execute(watch::close));
        dispatcher.runOnLoop(() -> getOrCreateClient().close());
        closeListener.run();
    }

    synchronized void removeWatch(Watch watch) {
        if (openWatches.remove(watch) && !addedWatches.remove(watch)) {
            removedWatches.add(watch);
            queueWatchUpdate();
        }
    }

    private synchronized void queueWatchUpdate() {
        if (!watchUpdateQueued) {
            watchUpdateQueued = true;
            dispatcher.runOnLoop(this::updateWatchTable);
        }
    }

    private void updateWatchTable() {
        List<Watch> removed;
        List<Watch> added;
        synchronized (this) {
            watchUpdateQueued = false;
            removed = List.copyOf(removedWatches);
            added = List.copyOf(addedWatches);
            removedWatches.clear();
            addedWatches.clear();
        }
        removed.forEach(watches::removeWatch);
        added.forEach(watches::addWatch);
    }

    private Cancellable startLookup(
            LookupRequest request, Consumer<OperationResult> recorder, Consumer<LookupResult> callback) {
        return getOrCreateClient()
                .lookup(
                        request,
                        recorder.andThen(metrics::recordLookupHealth)
                                .andThen(result -> callback.accept(ResultMapper.toLookupResult(result))));
    }

    private DirectoryClient getOrCreateClient() {
        if (directoryClient == null) {
            directoryClient = clientFactory.get();
        }
        return directoryClient;
    }
}
