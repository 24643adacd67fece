package net.redwater.netdb.core.client;

import java.util.Map;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.directory.ProofOfWork;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Clock;

/**
 * How much proof of work one publisher is willing to do. If all paid any price, a surge of honest updates would raise
 * it to the maximum without admitting one store more. So an update of a record that is far from expiry starts low and
 * offers more after each refusal, while a first or a due publish pays whatever is asked.
 */
public final class WorkBudget {
    private static final int EARLY_UPDATE_BITS = 14;
    private static final int BITS_PER_REFUSAL = 2;

    /** The fraction of a saved record's lifetime after which its next version is due. */
    private static final double DUE_FRACTION = 0.75;

    /** A record has two routing keys near a rotation (R3). */
    private static final int MAX_ROUTING_KEY_COUNT = 4;

    private final Clock clock;

    /** The routing keys that have been saved. A save under one does not postpone the lapse under another. */
    private final Map<RoutingKey, Offer> offers = new BoundedMap<>(MAX_ROUTING_KEY_COUNT);

    private long dueAtMillis = Long.MIN_VALUE;
    private long lapseAtMillis = Long.MIN_VALUE;

    /** Until {@code dueAtMillis}, a store pays at most {@code earlyUpdateBits}. */
    private record Offer(long dueAtMillis, int earlyUpdateBits) {}

    WorkBudget(Clock clock) {
        this.clock = clock;
    }

    /** Returns whether the record would lapse without the next publish. */
    boolean isPublishDue() {
        return clock.getMonotonicMillis() >= dueAtMillis;
    }

    /** Returns whether, in addition, it is still live. Such publishes are spread over time, whereas first ones can come all at once. */
    boolean isRenewalDue() {
        return isPublishDue() && clock.getMonotonicMillis() < lapseAtMillis;
    }

    boolean isFirstPublish() {
        return offers.isEmpty();
    }

    int getMaxBits(RoutingKey routingKey) {
        Offer offer = offers.get(routingKey);
        return offer == null || clock.getMonotonicMillis() >= offer.dueAtMillis
                ? ProofOfWork.MAX_BITS
                : offer.earlyUpdateBits;
    }

    /** {@code saveMillis} is a monotonic time, which may precede this process. */
    public void recordSave(RoutingKey routingKey, RecordHeader header, long saveMillis) {
        dueAtMillis = saveMillis + (long) (DUE_FRACTION * (double) header.getLifetimeMillis());
        lapseAtMillis = saveMillis + header.getLifetimeMillis();
        offers.put(routingKey, new Offer(dueAtMillis, EARLY_UPDATE_BITS));
    }

    void recordResult(RoutingKey routingKey, OperationResult result) {
        if (result instanceof OperationResult.Saved saved) {
            recordSave(routingKey, saved.record().getHeader(), clock.getMonotonicMillis());
        } else if (result instanceof OperationResult.Busy) {
            offers.computeIfPresent(
                    routingKey,
                    (unused, offer) -> new Offer(
                            offer.dueAtMillis,
                            Math.min(ProofOfWork.MAX_BITS, offer.earlyUpdateBits + BITS_PER_REFUSAL)));
        }
    }
}
