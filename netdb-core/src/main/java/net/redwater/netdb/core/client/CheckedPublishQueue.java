package net.redwater.netdb.core.client;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import net.redwater.netdb.core.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/**
 * Looks a service's record up before each of one host's publishes, so that the host knows its current readers. The publishes start
 * in the order of their calls. A lookup's timeout ends when that of its publish does, so the queue needs none.
 */
final class CheckedPublishQueue {
    /** A publish that can do without the lookup waits for it this long, and at most a third of the time left at a renewal. */
    private static final long MAX_OPTIONAL_CHECK_MILLIS = 3000;

    private static final int LIFETIME_PER_OPTIONAL_CHECK = 33;

    private final ClientContext context;
    private final RecordProbe probe;
    private final Queue<Call> calls = new ArrayDeque<>();

    CheckedPublishQueue(ClientContext context, RecordProbe probe) {
        this.context = context;
        this.probe = probe;
    }

    /**
     * Runs {@code starter} after a lookup, with its version. It gets null if the lookup is slow and {@code mayStopWaiting} holds, or if
     * the lookup fails and {@code mayIgnoreFailure} holds. Otherwise {@code callback} gets the lookup's failure.
     */
    Cancellable submitChecked(
            BooleanSupplier mayStopWaiting,
            BooleanSupplier mayIgnoreFailure,
            Consumer<RecordProbe.@Nullable Version> starter,
            Consumer<OperationResult> callback) {
        Call call = new Call(callback);
        call.check = probe.findNewestVersion(
                version -> call.setStarter(() -> starter.accept(version)),
                failure -> call.setStarter(() -> {
                    if (mayIgnoreFailure.getAsBoolean()) {
                        starter.accept(null);
                    } else {
                        // The last known record of a lookup has no meaning in the result of a publish.
                        callback.accept(
                                failure instanceof OperationResult.Unavailable unavailable
                                        ? new OperationResult.Unavailable(unavailable.message())
                                        : failure);
                    }
                }));
        long lifetimeMillis = context.network().parameters().serviceLifetimeMillis();
        call.checkTimer = context.schedule(
                Math.min(MAX_OPTIONAL_CHECK_MILLIS, lifetimeMillis / LIFETIME_PER_OPTIONAL_CHECK), () -> {
                    if (mayStopWaiting.getAsBoolean()) {
                        call.setStarter(() -> starter.accept(null));
                    }
                });
        return call;
    }

    /** Runs {@code starter} without a lookup, once the earlier calls have started. */
    Cancellable submitUnchecked(Runnable starter) {
        Call call = new Call(null);
        call.setStarter(starter);
        return call;
    }

    /** Fails the calls that wait for a lookup, which could otherwise supersede a later publisher's record, and starts the rest. */
    void close() {
        for (Call call : calls) {
            Consumer<OperationResult> callback = call.closeCallback;
            if (callback != null) {
                call.cancelCheck();
                call.starter = () -> callback.accept(new OperationResult.Unavailable("the publication was closed"));
            }
        }
        startReadyCalls();
    }

    private void startReadyCalls() {
        while (!calls.isEmpty() && calls.element().starter != null) {
            Objects.requireNonNull(calls.remove().starter).run();
        }
    }

    private final class Call implements Cancellable {
        /** Null if the call needs no lookup. */
        private final @Nullable Consumer<OperationResult> closeCallback;

        private Cancellable check = Cancellable.NONE;
        private Cancellable checkTimer = Cancellable.NONE;
        private @Nullable Runnable starter;

        Call(@Nullable Consumer<OperationResult> closeCallback) {
            this.closeCallback = closeCallback;
            calls.add(this);
        }

        void setStarter(Runnable newStarter) {
            if (starter == null) {
                starter = newStarter;
                startReadyCalls();
                // Cancelled last, so that the demand for the service's tunnels is never interrupted.
                cancelCheck();
            }
        }

        @Override
        public void cancel() {
            if (calls.remove(this)) {
                cancelCheck();
                startReadyCalls();
            }
        }

        void cancelCheck() {
            checkTimer.cancel();
            check.cancel();
        }
    }
}
