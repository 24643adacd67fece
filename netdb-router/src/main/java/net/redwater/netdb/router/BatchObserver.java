package net.redwater.netdb.router;

/** Receives the progress of a batch of the {@link ServiceRegistry}, on callback threads, one call at a time, and before the batch's future completes. */
@FunctionalInterface
public interface BatchObserver<R> {
    /** Reports the result of the element at {@code index}. Results arrive as they end, not in the order of the batch. */
    void handleResult(int index, R result);
}
