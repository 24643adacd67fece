package net.redwater.netdb.router;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.runtime.Storage;

/**
 * Withholds a service's {@link PublishResult.Saved} until the router's registrations and restrictions of readers are durable. Until
 * then, a restart could undo the publish or make the service public. Used only on the loop.
 */
final class DurabilityGate {
    static final Failure NOT_DURABLE = new Failure.Unavailable(
            "the change could not be completed in the data directory; the router keeps retrying, but until it is healthy a restart may undo the change, and a withdrawn key may remain there");

    /** After the core's timeouts, whose results are more specific. */
    private static final long CALL_TIMEOUT_MILLIS = 9800;

    private static final Failure TIMED_OUT = new Failure.Unavailable(
            "the data directory or the network was too slow for the call; it continues, and may still take effect");

    private final Scheduler scheduler;
    private final Consumer<Storage.WriteCallback> flusher;

    DurabilityGate(Scheduler scheduler, Consumer<Storage.WriteCallback> flusher) {
        this.scheduler = scheduler;
        this.flusher = flusher;
    }

    /** Returns the callback for the publish of a call that starts now. {@code callback} gets one result, within 10 s. */
    Consumer<PublishResult> guardCall(Consumer<PublishResult> callback) {
        Call call = new Call(callback::accept);
        return result -> {
            if (result instanceof PublishResult.Saved) {
                call.finishWhenDurable(() -> callback.accept(result));
            } else {
                call.finish(() -> callback.accept(result));
            }
        };
    }

    /** Starts the deadline of a call that publishes nothing. */
    Call startCall(Consumer<Failure> failureCallback) {
        return new Call(failureCallback);
    }

    /** Guards every result of a publication, and keeps the order of its events. */
    PublicationObserver guardObserver(AsyncObserver observer) {
        return new PublicationObserver() {
            private CompletableFuture<?> lastEvent = CompletableFuture.completedFuture(true);

            @Override
            public void handleResult(PublishResult result) {
                CompletableFuture<PublishResult> guardedResult = new CompletableFuture<>();
                guardCall(guardedResult::complete).accept(result);
                lastEvent = lastEvent.thenCompose(unused -> guardedResult).thenAccept(observer::handleResult);
            }

            @Override
            public void handleLapseWarning(Instant expiresAt) {
                lastEvent = lastEvent.thenRun(() -> observer.handleLapseWarning(expiresAt));
            }
        };
    }

    /** A call that ends once: with its result, with a failed write or at its deadline. */
    final class Call {
        private final Consumer<Failure> failureCallback;
        private final Cancellable deadlineTimer;
        private boolean finished;

        private Call(Consumer<Failure> failureCallback) {
            this.failureCallback = failureCallback;
            deadlineTimer = scheduler.schedule(CALL_TIMEOUT_MILLIS, () -> fail(TIMED_OUT));
        }

        void finishWhenDurable(Runnable resultReporter) {
            flusher.accept(durable -> finishIfDurable(durable, resultReporter));
        }

        void finishIfDurable(boolean durable, Runnable resultReporter) {
            if (durable) {
                finish(resultReporter);
            } else {
                fail(NOT_DURABLE);
            }
        }

        private void fail(Failure failure) {
            finish(() -> failureCallback.accept(failure));
        }

        private void finish(Runnable resultReporter) {
            if (!finished) {
                finished = true;
                deadlineTimer.cancel();
                resultReporter.run();
            }
        }
    }
}
