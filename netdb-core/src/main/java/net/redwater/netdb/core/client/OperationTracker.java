package net.redwater.netdb.core.client;

import java.util.function.Consumer;

/** Bounds the operations that one identity has in progress, and closes its tunnels after the last of them. */
final class OperationTracker {
    private static final int MAX_OPERATION_COUNT = 4096;
    private static final long RETRY_AFTER_MILLIS = 1000;

    private final ClientContext context;
    private int operationCount;
    private boolean closed;

    OperationTracker(ClientContext context) {
        this.context = context;
    }

    /** Passes {@code starter} the callback that its operation must call once, or else fails {@code callback}. */
    void startOperation(Consumer<OperationResult> callback, Consumer<Consumer<OperationResult>> starter) {
        if (closed || operationCount >= MAX_OPERATION_COUNT) {
            OperationResult failure = closed
                    ? new OperationResult.Unavailable("the identity is closed")
                    : new OperationResult.Busy(RETRY_AFTER_MILLIS);
            context.schedule(0, () -> callback.accept(failure));
            return;
        }
        operationCount++;
        starter.accept(result -> {
            operationCount--;
            closeTunnelsIfIdle();
            callback.accept(result);
        });
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        if (!closed) {
            closed = true;
            closeTunnelsIfIdle();
        }
    }

    private void closeTunnelsIfIdle() {
        if (closed && operationCount == 0) {
            context.tunnels().close();
        }
    }
}
