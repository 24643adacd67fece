package net.redwater.netdb.core.client;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import net.redwater.netdb.core.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/**
 * Looks a service's record up before each of one host's publishes, so that the host knows its current readers. The publishes start
 * in the order of their calls.
 */
final class CheckedPublishQueue {
    /** Just after the timeout of a lookup or a publish alone, whose result has a more specific message. */
    private static final long CALL_TIMEOUT_MILLIS = 9850;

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
     * Runs {@code starter} after a lookup, with its version, or with null if it failed and the publish must be {@link
     * RecordSigner#signConditionalRecord conditional}. Unless that is allowed, {@code callback} gets the lookup's failure.
     */
    void submitChecked(
            BooleanSupplier conditionalAllowed,
            BiConsumer<RecordProbe.@Nullable Version, Consumer<OperationResult>> starter,
            Consumer<OperationResult> callback) {
        Call call = new Call(true, callback);
        call.check = probe.findNewestVersion(
                version -> call.setStarter(resultCallback -> starter.accept(version, resultCallback)),
                failure -> call.setStarter(resultCallback -> {
                    if (conditionalAllowed.getAsBoolean()) {
                        starter.accept(null, resultCallback);
                    } else {
                        // The last known record of a lookup has no meaning in the result of a publish.
                        resultCallback.accept(
                                failure instanceof OperationResult.Unavailable unavailable
                                        ? new OperationResult.Unavailable(unavailable.message())
                                        : failure);
                    }
                }));
        long lifetimeMillis = context.network().parameters().serviceLifetimeMillis();
        call.checkTimer = context.schedule(
                Math.min(MAX_OPTIONAL_CHECK_MILLIS, lifetimeMillis / LIFETIME_PER_OPTIONAL_CHECK), () -> {
                    if (conditionalAllowed.getAsBoolean()) {
                        call.setStarter(resultCallback -> starter.accept(null, resultCallback));
                    }
                });
    }

    /** Runs {@code starter} without a lookup, once the earlier calls have started. */
    void submitUnchecked(Consumer<Consumer<OperationResult>> starter, Consumer<OperationResult> callback) {
        new Call(false, callback).setStarter(starter);
    }

    /** Fails the calls that wait for a lookup, which could otherwise supersede a later publisher's record, and starts the rest. */
    void close() {
        List.copyOf(calls).stream()
                .filter(call -> call.checked)
                .forEach(call -> call.finish(new OperationResult.Unavailable("the publication was closed")));
    }

    private void startReadyCalls() {
        while (!calls.isEmpty() && calls.element().starter != null) {
            Call call = calls.remove();
            Objects.requireNonNull(call.starter).accept(call::finish);
        }
    }

    private final class Call {
        private final boolean checked;
        private final Consumer<OperationResult> callback;
        private final Cancellable timeoutTimer;
        private Cancellable check = Cancellable.NONE;
        private Cancellable checkTimer = Cancellable.NONE;
        private @Nullable Consumer<Consumer<OperationResult>> starter;
        private boolean finished;

        Call(boolean checked, Consumer<OperationResult> callback) {
            this.checked = checked;
            this.callback = callback;
            // The lookup and the publish have a timeout each, and the caller has one for both.
            timeoutTimer = context.schedule(
                    CALL_TIMEOUT_MILLIS,
                    () -> finish(new OperationResult.Unavailable("too few replicas answered in time")));
            calls.add(this);
        }

        void setStarter(Consumer<Consumer<OperationResult>> newStarter) {
            if (starter == null && !finished) {
                starter = newStarter;
                checkTimer.cancel();
                startReadyCalls();
                // Cancelled last, so that the demand for the service's tunnels is never interrupted.
                check.cancel();
            }
        }

        void finish(OperationResult result) {
            if (!finished) {
                finished = true;
                timeoutTimer.cancel();
                checkTimer.cancel();
                check.cancel();
                calls.remove(this);
                callback.accept(result);
                startReadyCalls();
            }
        }
    }
}
