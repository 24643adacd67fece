package net.redwater.netdb.router;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import net.redwater.netdb.core.client.ClientLimits;
import net.redwater.netdb.core.runtime.Cancellable;

/** Carries API calls to the router's loop and their results to callback threads. Every future completes. */
final class CallDispatcher {
    static final int MAX_QUEUED_TASK_COUNT = 4096;

    static final Failure CLOSED = new Failure.Unavailable("the router is closed");
    private static final Failure PUBLICATION_REFUSED =
            new Failure.Rejected("the router's loop has too many calls waiting to start a publication; start it again");

    private final Executor loop;
    private final CallbackPool callbackPool;
    private final int maxPendingCallCount;

    /** Queries end at once, and must still work while other calls are at their limit. */
    private final int maxPendingQueryCount;

    private volatile Consumer<Failure.Busy> publishRefusalListener = refusal -> {};

    /** Calls that the loop has not taken yet. Cancelled ones count too, which bounds the loop's queue. */
    private final AtomicInteger queuedCallCount = new AtomicInteger();

    private final AtomicInteger queuedTaskCount = new AtomicInteger();
    private final Set<Call<?>> pendingCalls = ConcurrentHashMap.newKeySet();
    private final Set<Runnable> closeListeners = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    CallDispatcher(Executor loop) {
        this(loop, ClientLimits.DEFAULT);
    }

    CallDispatcher(Executor loop, ClientLimits limits) {
        this(loop, new CallbackPool(new DefaultThreadFactory("netdb-callback", true)), limits);
    }

    CallDispatcher(Executor loop, CallbackPool callbackPool, ClientLimits limits) {
        maxPendingCallCount = limits.maxCallCount();
        maxPendingQueryCount = 2 * maxPendingCallCount;
        this.loop = loop;
        this.callbackPool = callbackPool;
    }

    /**
     * Runs {@code operation} on the loop, passing it the callback for its result. Only the first result counts.
     *
     * @param failureMapper gives the result if the router is closed or overloaded
     */
    <T> CompletableFuture<T> submitOperation(Consumer<Consumer<T>> operation, Function<Failure, T> failureMapper) {
        return submitOperation(operation, failureMapper, maxPendingCallCount);
    }

    private <T> CompletableFuture<T> submitOperation(
            Consumer<Consumer<T>> operation, Function<Failure, T> failureMapper, int maxCallCount) {
        return submitCall(
                callback -> {
                    operation.accept(callback);
                    return Cancellable.NONE;
                },
                new Call<>(failureMapper, false),
                maxCallCount);
    }

    /** Like {@link #submitOperation}, and cancels the operation if the caller cancels the future or completes it itself. */
    <T> CompletableFuture<T> submitCancellable(
            Function<Consumer<T>, Cancellable> operation, Function<Failure, T> failureMapper) {
        return submitCall(operation, new Call<>(failureMapper, true), maxPendingCallCount);
    }

    private <T> CompletableFuture<T> submitCall(
            Function<Consumer<T>, Cancellable> operation, Call<T> call, int maxCallCount) {
        // Registered before the flag is read, so that either this method or close() sees the call.
        pendingCalls.add(call);
        if (closed) {
            call.fail(CLOSED);
        } else if (pendingCalls.size() > maxCallCount || queuedCallCount.get() >= maxCallCount) {
            call.fail(new Failure.Busy(
                    Duration.ofSeconds(1), "the router has " + maxPendingCallCount + " calls in progress"));
        } else {
            queuedCallCount.incrementAndGet();
            loop.execute(() -> call.start(operation));
            var unused = call.future.whenComplete((result, error) -> call.cancel());
        }
        return call.future;
    }

    /** {@code listener} learns of each publish that exceeds the limit on calls, on a callback thread. */
    void setPublishRefusalListener(Consumer<Failure.Busy> listener) {
        publishRefusalListener = listener;
    }

    CompletableFuture<PublishResult> submitPublish(Consumer<Consumer<PublishResult>> operation) {
        return submitOperation(operation, failure -> {
            if (failure instanceof Failure.Busy refusal) {
                publishRefusalListener.accept(refusal);
            }
            return failure;
        });
    }

    /**
     * Submits the first publish of a publication. The limit on calls does not apply, because only the loop retries it; the limit on
     * services refuses it at once instead. If even the limit on queries is reached, {@code observer} also gets the result.
     */
    CompletableFuture<PublishResult> submitFirstPublish(
            Consumer<Consumer<PublishResult>> operation, PublicationObserver observer) {
        return submitOperation(
                operation,
                failure -> {
                    if (!(failure instanceof Failure.Busy)) {
                        return failure;
                    }
                    observer.handleResult(PUBLICATION_REFUSED);
                    return PUBLICATION_REFUSED;
                },
                maxPendingQueryCount);
    }

    /** The timeout ends only the wait. A store that has been sent cannot be recalled, so the publish continues, and counts toward the limit on calls. */
    CompletableFuture<PublishResult> submitPublish(Consumer<Consumer<PublishResult>> operation, CallTimeout timeout) {
        return applyTimeout(submitPublish(operation).copy(), timeout, timeout::createPublishFailure);
    }

    /**
     * Completes {@code call} with {@code timeoutResult} unless it ends within {@code timeout}. That cancels an operation of
     * {@link #submitCancellable}. The timer is not the loop's, so it also fires while the loop has a backlog.
     */
    <T> CompletableFuture<T> applyTimeout(CompletableFuture<T> call, CallTimeout timeout, Supplier<T> timeoutResult) {
        Future<?> expiry =
                callbackPool.scheduleCallback(() -> call.complete(timeoutResult.get()), timeout.getTimerDelay());
        // Cancelling expiry removes its timer.
        var unusedCancellation = call.whenComplete((result, error) -> expiry.cancel(false));
        return call;
    }

    /** Evaluates {@code query} on the loop. The future fails with {@link IllegalStateException} if that cannot be done. */
    <T> CompletableFuture<T> submitQuery(Supplier<T> query) {
        return submitOperation(
                callback -> callback.accept(query.get()),
                failure -> {
                    throw new IllegalStateException(failure.message());
                },
                maxPendingQueryCount);
    }

    /** Queues a task of an open client or publication. It is never refused, since it may release resources. */
    void runOnLoop(Runnable task) {
        queuedTaskCount.incrementAndGet();
        loop.execute(() -> {
            queuedTaskCount.decrementAndGet();
            task.run();
        });
    }

    /** Must precede the opening of a client or publication, which bounds the tasks of {@link #runOnLoop}. */
    void requireTaskCapacity() {
        if (!closed && queuedTaskCount.get() >= MAX_QUEUED_TASK_COUNT) {
            throw new IllegalStateException("the router has a backlog of " + MAX_QUEUED_TASK_COUNT
                    + " openings and closings of clients and publications; keep them open for longer");
        }
    }

    void runCallback(Runnable callback) {
        callbackPool.execute(callback);
    }

    Executor getCallbackExecutor() {
        return callbackPool;
    }

    /** Runs {@code listener} once when the router closes, or now if it is closed, unless the result is cancelled first. */
    Cancellable addCloseListener(Runnable listener) {
        // Registered before the flag is read, so that either this method or close() sees the listener.
        closeListeners.add(listener);
        if (closed) {
            runCloseListener(listener);
        }
        return () -> closeListeners.remove(listener);
    }

    private void runCloseListener(Runnable listener) {
        if (closeListeners.remove(listener)) {
            listener.run();
        }
    }

    /** Fails the calls in progress and all later ones, and runs the close listeners. The loop must have stopped. */
    void close() {
        closed = true;
        pendingCalls.forEach(call -> call.fail(CLOSED));
        closeListeners.forEach(this::runCloseListener);
        callbackPool.close();
    }

    private final class Call<T> {
        private final CompletableFuture<T> future = new CompletableFuture<>();
        private final Function<Failure, T> failureMapper;
        private final boolean cancellable;
        private volatile boolean dequeued;

        /** Used only on the loop. */
        private Cancellable work = Cancellable.NONE;

        Call(Function<Failure, T> failureMapper, boolean cancellable) {
            this.cancellable = cancellable;
            this.failureMapper = failureMapper;
        }

        void start(Function<Consumer<T>, Cancellable> operation) {
            queuedCallCount.decrementAndGet();
            // Set before the future is read, so that either this method or cancel() ends a cancelled call.
            dequeued = true;
            if (cancellable && future.isDone()) {
                return;
            }
            try {
                work = operation.apply(result -> completeFuture(() -> result));
            } catch (RuntimeException exception) {
                completeFuture(() -> {
                    throw exception;
                });
            }
        }

        /** Has no effect once the operation has delivered its result. */
        void cancel() {
            if (pendingCalls.remove(this) && dequeued) {
                loop.execute(() -> work.cancel());
            }
        }

        void fail(Failure failure) {
            completeFuture(() -> failureMapper.apply(failure));
        }

        private void completeFuture(Supplier<T> resultSupplier) {
            if (pendingCalls.remove(this)) {
                var unused = future.completeAsync(resultSupplier, CallDispatcher.this::runCallback);
            }
        }
    }
}
