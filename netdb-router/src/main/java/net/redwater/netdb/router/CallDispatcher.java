package net.redwater.netdb.router;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import net.redwater.netdb.core.runtime.Cancellable;

/** Carries API calls to the router's loop and their results to callback threads. Every future completes. */
final class CallDispatcher {
    static final int MAX_PENDING_CALL_COUNT = 16_384;

    private static final int CALLBACK_THREAD_COUNT = 8;
    private static final Failure CLOSED = new Failure.Unavailable("the router is closed");
    private static final Failure OVERLOADED =
            new Failure.Busy(Duration.ofSeconds(1), "the router has " + MAX_PENDING_CALL_COUNT + " calls in progress");

    private final Executor loop;

    /** Starts threads on demand, and adds one while a callback joins another future, so that cannot deadlock. */
    private final ForkJoinPool callbackPool =
            new ForkJoinPool(CALLBACK_THREAD_COUNT, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);

    private final Set<Call<?>> pendingCalls = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    CallDispatcher(Executor loop) {
        this.loop = loop;
    }

    /**
     * Runs {@code operation} on the loop, passing it the callback for its result. Only the first result counts.
     *
     * @param failureMapper gives the result if the router is closed or overloaded
     */
    <T> CompletableFuture<T> submitOperation(Consumer<Consumer<T>> operation, Function<Failure, T> failureMapper) {
        return submitCancellable(
                callback -> {
                    operation.accept(callback);
                    return Cancellable.NONE;
                },
                failureMapper);
    }

    /** Like {@link #submitOperation}, and cancels the operation if the caller cancels the future or completes it itself. */
    <T> CompletableFuture<T> submitCancellable(
            Function<Consumer<T>, Cancellable> operation, Function<Failure, T> failureMapper) {
        Call<T> call = new Call<>(failureMapper);
        // Registered before the flag is read, so that either this method or close() sees the call.
        pendingCalls.add(call);
        if (closed) {
            call.fail(CLOSED);
        } else if (pendingCalls.size() > MAX_PENDING_CALL_COUNT) {
            call.fail(OVERLOADED);
        } else {
            loop.execute(() -> call.start(operation));
            var unused = call.future.whenComplete((result, error) -> call.cancel());
        }
        return call.future;
    }

    CompletableFuture<PublishResult> submitPublish(Consumer<Consumer<PublishResult>> operation) {
        return submitOperation(operation, failure -> failure);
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
        if (timeout.isShorterThanDefault()) {
            CompletableFuture<Boolean> expiry = new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, timeout.getDuration().toNanos(), TimeUnit.NANOSECONDS);
            var unusedCompletion = expiry.thenRun(() -> runCallback(() -> call.complete(timeoutResult.get())));
            // Cancelling expiry removes its timer.
            var unusedCancellation = call.whenComplete((result, error) -> expiry.cancel(false));
        }
        return call;
    }

    /** Evaluates {@code query} on the loop. The future fails with {@link IllegalStateException} if that cannot be done. */
    <T> CompletableFuture<T> submitQuery(Supplier<T> query) {
        return submitOperation(callback -> callback.accept(query.get()), failure -> {
            throw new IllegalStateException(failure.message());
        });
    }

    void runOnLoop(Runnable task) {
        loop.execute(task);
    }

    void runCallback(Runnable callback) {
        try {
            callbackPool.execute(callback);
        } catch (RejectedExecutionException poolClosed) {
            // The loop stops before the pool does, so this is an application's thread.
            callback.run();
        }
    }

    /** Fails the calls in progress and all later ones. The loop must have stopped. */
    void close() {
        closed = true;
        pendingCalls.forEach(call -> call.fail(CLOSED));
        callbackPool.shutdown();
    }

    private final class Call<T> {
        private final CompletableFuture<T> future = new CompletableFuture<>();
        private final Function<Failure, T> failureMapper;

        /** Used only on the loop. */
        private Cancellable work = Cancellable.NONE;

        Call(Function<Failure, T> failureMapper) {
            this.failureMapper = failureMapper;
        }

        void start(Function<Consumer<T>, Cancellable> operation) {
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
            if (pendingCalls.remove(this)) {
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
