package net.redwater.netdb.core.client;

import java.util.function.Consumer;
import java.util.function.Function;
import net.redwater.netdb.core.runtime.Cancellable;

/** Bounds the number of one identity's calls in progress, and closes its tunnels after the last of them. */
public final class OperationTracker {
    private final ClientContext context;
    private final int maxCallCount;
    private int callCount;
    private boolean closed;

    public OperationTracker(ClientContext context) {
        this(context, ClientLimits.DEFAULT);
    }

    OperationTracker(ClientContext context, ClientLimits limits) {
        this.context = context;
        maxCallCount = limits.getMaxIdentityCallCount();
    }

    /** Runs {@code starter} now with the callback to use, unless the identity is closed or has too many calls. */
    public Cancellable startCall(
            Consumer<OperationResult> callback, Function<Consumer<OperationResult>, Cancellable> starter) {
        if (closed || callCount >= maxCallCount) {
            OperationResult failure =
                    closed ? new OperationResult.Unavailable("the identity is closed") : OperationResult.Busy.DEFAULT;
            return context.schedule(0, () -> callback.accept(failure));
        }
        TrackedCall call = new TrackedCall();
        Cancellable work = starter.apply(result -> {
            if (call.end()) {
                callback.accept(result);
            }
        });
        return () -> {
            work.cancel();
            call.end();
        };
    }

    boolean isClosed() {
        return closed;
    }

    public void close() {
        if (!closed) {
            closed = true;
            closeTunnelsIfIdle();
        }
    }

    private void closeTunnelsIfIdle() {
        if (closed && callCount == 0) {
            context.tunnels().close();
        }
    }

    private final class TrackedCall {
        private boolean ended;

        TrackedCall() {
            callCount++;
        }

        /** Returns false if the call has ended before. */
        boolean end() {
            if (ended) {
                return false;
            }
            ended = true;
            callCount--;
            closeTunnelsIfIdle();
            return true;
        }
    }
}
