package net.redwater.netdb.core.client;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/** Keeps one record alive: republishes it before it expires, retries failures, and warns before it would lapse. */
final class Republisher {
    /** A record lives 1.1 times the longest republish interval; the shortest is a tenth less. */
    private static final double MAX_INTERVAL_FRACTION = 1 / 1.1;

    private static final double MIN_INTERVAL_FRACTION = 0.9 * MAX_INTERVAL_FRACTION;
    private static final double WARNING_FRACTION = 0.95;
    private static final long MIN_RETRY_DELAY_MILLIS = 250;
    private static final int MAX_BACKOFF_EXPONENT = 3;

    private final ClientContext context;
    private final long lifetimeMillis;
    private @Nullable PublishCycle publication;
    private Cancellable publishTimer = Cancellable.NONE;
    private Cancellable warningTimer = Cancellable.NONE;

    Republisher(ClientContext context, long lifetimeMillis) {
        this.context = context;
        this.lifetimeMillis = lifetimeMillis;
    }

    /** Replaces the publication. The warning for the record that is already saved stays scheduled. */
    void start(Consumer<Consumer<OperationResult>> publishAction, PublicationListener listener) {
        publishTimer.cancel();
        publication = new PublishCycle(publishAction, listener);
        publication.publishRecord();
    }

    void stop() {
        publication = null;
        publishTimer.cancel();
        warningTimer.cancel();
    }

    private void warnOfLapse(long expiresAtMillis) {
        if (publication != null) {
            publication.listener.handleLapseWarning(expiresAtMillis);
        }
    }

    private final class PublishCycle {
        private final Consumer<Consumer<OperationResult>> publishAction;
        private final PublicationListener listener;
        private int failureCount;

        PublishCycle(Consumer<Consumer<OperationResult>> publishAction, PublicationListener listener) {
            this.publishAction = publishAction;
            this.listener = listener;
        }

        void publishRecord() {
            long startMillis = context.getMonotonicMillis();
            publishAction.accept(result -> {
                if (this.equals(publication)) {
                    scheduleNextPublish(result, context.getMonotonicMillis() - startMillis);
                }
                listener.handleResult(result);
            });
        }

        private void scheduleNextPublish(OperationResult result, long elapsedMillis) {
            RandomGenerator random = context.environment().random();
            long delayMillis;
            if (result instanceof OperationResult.Saved saved) {
                failureCount = 0;
                delayMillis = (long) (lifetimeMillis * random.nextDouble(MIN_INTERVAL_FRACTION, MAX_INTERVAL_FRACTION))
                        - elapsedMillis;
                warningTimer.cancel();
                warningTimer = context.schedule(
                        (long) (lifetimeMillis * WARNING_FRACTION) - elapsedMillis,
                        () -> warnOfLapse(saved.record().getHeader().expiresAtMillis()));
            } else {
                long backoffMillis = MIN_RETRY_DELAY_MILLIS << Math.min(failureCount++, MAX_BACKOFF_EXPONENT);
                if (result instanceof OperationResult.Busy busy) {
                    backoffMillis = Math.max(
                            backoffMillis,
                            Math.min(busy.retryAfterMillis(), MIN_RETRY_DELAY_MILLIS << MAX_BACKOFF_EXPONENT));
                }
                delayMillis = random.nextLong(backoffMillis, 2 * backoffMillis);
            }
            publishTimer = context.schedule(delayMillis, this::publishRecord);
        }
    }
}
