package net.redwater.netdb.router;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import net.redwater.netdb.core.hosting.PublishWindow;
import net.redwater.netdb.core.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/** Starts one call for each element of a list, in their order and as a {@link PublishWindow} permits. */
final class BatchCall<E, R> {
    /**
     * The call for one element.
     *
     * @param starter runs on the loop, and reports one result
     * @param failureMapper gives the result if the router is closed or overloaded
     * @param isFailure whether a result is busy or unavailable
     */
    record Operation<E, R>(
            BiConsumer<E, Consumer<R>> starter, Function<Failure, R> failureMapper, Predicate<R> isFailure) {}

    private final PublishWindow window;
    private final Operation<E, R> operation;
    private final List<E> elements;
    private final BatchObserver<R> observer;
    private final EventQueue events;
    private final CompletableFuture<List<R>> future = new CompletableFuture<>();

    // Guarded by this.
    private final List<@Nullable R> results;
    private int resultCount;

    // Used only on the loop.
    private int startedCount;
    private boolean isStarting;
    private boolean isWaiting;

    private BatchCall(
            CallDispatcher dispatcher,
            PublishWindow window,
            Operation<E, R> operation,
            List<E> elements,
            BatchObserver<R> observer) {
        this.window = window;
        this.operation = operation;
        this.elements = List.copyOf(elements);
        this.observer = Objects.requireNonNull(observer, "observer");
        events = new EventQueue(dispatcher.getCallbackExecutor(), this.elements.size() + 1);
        results = new ArrayList<>(Collections.nCopies(this.elements.size(), null));
    }

    /** Returns the results in the order of {@code elements}. Once the future is cancelled, no further call starts. */
    static <E, R> CompletableFuture<List<R>> start(
            CallDispatcher dispatcher,
            PublishWindow window,
            Operation<E, R> operation,
            List<E> elements,
            BatchObserver<R> observer) {
        if (elements.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        BatchCall<E, R> batch = new BatchCall<>(dispatcher, window, operation, elements, observer);
        // The dispatcher's call ends only with a failure, or by its cancellation when the batch has ended.
        CompletableFuture<Failure> failure = dispatcher.submitCancellable(
                callback -> {
                    batch.submitNextElement();
                    return Cancellable.NONE;
                },
                Function.identity());
        var unused = failure.thenAccept(batch::failRemainingElements);
        return Futures.propagateCancellation(batch.future, failure);
    }

    /** At most one element waits. Those that the window admits at once start in this loop, which keeps the stack flat. */
    private void submitNextElement() {
        if (isStarting) {
            return;
        }
        isStarting = true;
        while (!isWaiting && startedCount < elements.size() && !future.isDone()) {
            isWaiting = true;
            window.submitOperation(Long.MAX_VALUE, this::startNextElement);
        }
        isStarting = false;
    }

    private void startNextElement(PublishWindow.Ticket ticket) {
        isWaiting = false;
        if (future.isDone()) {
            ticket.cancel();
            return;
        }
        int index = startedCount++;
        operation.starter.accept(elements.get(index), result -> {
            ticket.finishOperation(operation.isFailure.test(result));
            recordResult(index, result);
        });
        submitNextElement();
    }

    private synchronized void failRemainingElements(Failure failure) {
        for (int index = 0; index < results.size(); index++) {
            recordResult(index, operation.failureMapper.apply(failure));
        }
    }

    private synchronized void recordResult(int index, R result) {
        if (results.get(index) != null) {
            return;
        }
        results.set(index, result);
        events.enqueueEvent(() -> observer.handleResult(index, result));
        if (++resultCount == results.size()) {
            List<R> allResults =
                    results.stream().<R>map(Objects::requireNonNull).toList();
            events.enqueueEvent(() -> future.complete(allResults));
        }
    }
}
