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

    /** While the saved record is live, a retry waits for at most this fraction of its remaining lifetime. */
    private static final double MAX_RETRY_DELAY_FRACTION = 1.0 / 8;

    private final ClientContext context;
    private final PublishBackoff backoff;
    private final long lifetimeMillis;
    private long lapseAtMillis = Long.MIN_VALUE;
    private @Nullable PublishCycle publication;
    private Cancellable publishTimer = Cancellable.NONE;
    private Cancellable warningTimer = Cancellable.NONE;

    Republisher(ClientContext context, PublishBackoff backoff, long lifetimeMillis) {
        this.context = context;
        this.backoff = backoff;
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
            long nowMillis = context.getMonotonicMillis();
            long delayMillis;
            if (result instanceof OperationResult.Saved saved) {
                lapseAtMillis = nowMillis - elapsedMillis + lifetimeMillis;
                delayMillis = (long) (lifetimeMillis * random.nextDouble(MIN_INTERVAL_FRACTION, MAX_INTERVAL_FRACTION))
                        - elapsedMillis;
                warningTimer.cancel();
                warningTimer = context.schedule(
                        (long) (lifetimeMillis * WARNING_FRACTION) - elapsedMillis,
                        () -> warnOfLapse(saved.record().getHeader().expiresAtMillis()));
            } else {
                delayMillis = backoff.generateRetryDelayMillis(
                        nowMillis < lapseAtMillis
                                ? (long) ((lapseAtMillis - nowMillis) * MAX_RETRY_DELAY_FRACTION)
                                : Long.MAX_VALUE);
            }
            publishTimer = context.schedule(delayMillis, this::publishRecord);
        }
    }
}
