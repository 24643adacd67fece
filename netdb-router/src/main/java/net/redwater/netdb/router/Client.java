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
        watches = watchTableFactory.apply((target, callback) ->
                getOrCreateClient().lookup(target, createResultHandler(metrics.startLookup(), callback)));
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
        return lookup(target, LookupOptions.DEFAULT.withTimeout(timeout));
    }

    /**
     * Like {@link #lookup(LookupTarget, CallTimeout)}, but does not wait for missing replicas to return. If no tunnel has delivered a
     * quorum and some replica a live record, it ends with {@link Failure.Unavailable}, whose {@code lastKnown} has that record.
     * That record may be outdated.
     */
    public CompletableFuture<LookupResult> lookupOrLastKnown(LookupTarget target, CallTimeout timeout) {
        return lookup(target, LookupOptions.DEFAULT.withTimeout(timeout).withEarlyLastKnown(true));
    }

    /** Like {@link #lookup(LookupTarget)}, with {@code options}, which may accept an earlier answer. */
    public CompletableFuture<LookupResult> lookup(LookupTarget target, LookupOptions options) {
        LookupRequest request = new LookupRequest(Objects.requireNonNull(target, "target"), options.earlyLastKnown());
        CallTimeout timeout = options.timeout();
        Consumer<OperationResult> recorder = metrics.startLookup();
        return dispatcher.applyTimeout(
                dispatcher.<LookupResult>submitCancellable(
                        callback -> startCall(request, options.maxAge().toMillis(), recorder, callback), failure -> {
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
     * Checks a record of {@code target} that a peer has passed on, without any traffic. The result is {@link LookupResult.Found}, never
     * confirmed, if the record is authentic, unexpired, readable and no older than any version that this identity has seen. From then on
     * the identity refuses older versions. Any other record is {@link Failure.Rejected}. A newer version may exist.
     */
    public CompletableFuture<LookupResult> verifyRecord(LookupTarget target, EncodedRecord record) {
        Objects.requireNonNull(target, "target");
        byte[] recordBytes = record.toByteArray();
        return dispatcher.applyTimeout(
                dispatcher.<LookupResult>submitCancellable(
                        callback -> getOrCreateClient()
                                .verifyRecord(
                                        target,
                                        recordBytes,
                                        result -> callback.accept(ResultMapper.toLookupResult(result))),
                        failure -> failure),
                CallTimeout.DEFAULT,
                () -> new Failure.Unavailable("the verification had no result within " + CallTimeout.DEFAULT));
    }

    /**
     * Looks {@code target} up now, and again before the record or one of its entry points expires. {@code observer} gets the
     * first result and then each change, in order: a newer version, {@code NotFound}, or a {@link Failure} while no usable
     * record is known. Failures are retried. Any other lookup of {@code target} by this client also updates the watch.
     *
     * @throws IllegalStateException if this client or its router is closed, or the client has 1,024 open watches
     */
    public Watch watch(LookupTarget target, Consumer<LookupResult> observer) {
        return openWatch(target, Long.MAX_VALUE, observer);
    }

    /**
     * Like {@link #watch(LookupTarget, Consumer)}, but each lookup also starts at most {@code interval} after the previous result, so that
     * an early update arrives within about that time. Only a {@link Failure.Busy} can lengthen the wait.
     *
     * @throws IllegalArgumentException unless {@code interval} is 1 second to 1 day
     */
    public Watch watch(LookupTarget target, Duration interval, Consumer<LookupResult> observer) {
        Watch.requireValidInterval(interval);
        return openWatch(target, interval.toMillis(), observer);
    }

    private synchronized Watch openWatch(LookupTarget target, long intervalMillis, Consumer<LookupResult> observer) {
        Objects.requireNonNull(target, "target");
        Objects.requireNonNull(observer, "observer");
        if (closed || openWatches.size() == MAX_WATCH_COUNT) {
            throw new IllegalStateException(
                    closed
                            ? "the client is closed"
                            : "the client has reached the limit of " + MAX_WATCH_COUNT
                                    + " open watches; close one first");
        }
        Watch watch = new Watch(this, target, intervalMillis, observer, dispatcher.getCallbackExecutor());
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

    /** An earlier answer is no lookup, so neither the metrics nor the watches get it. */
    private Cancellable startCall(
            LookupRequest request,
            long maxAgeMillis,
            Consumer<OperationResult> recorder,
            Consumer<LookupResult> callback) {
        DirectoryClient client = getOrCreateClient();
        Consumer<OperationResult> handler = createResultHandler(recorder, result -> {
            watches.handleResult(request.target(), result);
            callback.accept(result);
        });
        if (maxAgeMillis == 0) {
            return client.lookup(request, handler);
        }
        OperationResult recentAnswer = client.findRecentAnswer(request.target(), maxAgeMillis);
        if (recentAnswer == null) {
            return client.lookupAndKeepAnswer(request, handler);
        }
        callback.accept(ResultMapper.toLookupResult(recentAnswer));
        return Cancellable.NONE;
    }

    private Consumer<OperationResult> createResultHandler(
            Consumer<OperationResult> recorder, Consumer<LookupResult> callback) {
        return recorder.andThen(metrics::recordLookupHealth)
                .andThen(result -> callback.accept(ResultMapper.toLookupResult(result)));
    }

    private DirectoryClient getOrCreateClient() {
        if (directoryClient == null) {
            directoryClient = clientFactory.get();
        }
        return directoryClient;
    }
}
