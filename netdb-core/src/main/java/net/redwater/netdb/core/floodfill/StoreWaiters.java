package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.runtime.Tracer;
import net.redwater.netdb.core.wire.RequestType;

/** The store and flood queries that wait, for one attempt at most, until their version is durable. */
final class StoreWaiters {
    private static final int MAX_WAITER_COUNT = 4096;

    /** One proof of work pays for any number of copies of its query, so it must not buy the whole table. */
    private static final int MAX_WAITERS_PER_VERSION = 48;

    private final Scheduler scheduler;
    private final Map<RoutingKey, List<Waiter>> waitersByKey = new HashMap<>();
    private int waiterCount;

    /** One waiting query. */
    static final class Waiter {
        final StoreQuery query;
        final IncomingRequest request;
        final boolean fromPublisher;
        final Span span;
        private Cancellable timer = Cancellable.NONE;

        Waiter(IncomingRequest request, Tracer tracer) {
            this.request = request;
            StoreQuery stated = StoreQuery.decode(request.getPayload());
            query = request.isUploadSentToAll() ? stated.withDelivery(StoreQuery.Delivery.UPLOAD_ONLY) : stated;
            fromPublisher = RequestType.of(request.getPayload()) == RequestType.STORE;
            span = fromPublisher ? tracer.openSpan() : Span.NONE;
        }
    }

    StoreWaiters(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    double getOccupancy() {
        return (double) waiterCount / MAX_WAITER_COUNT;
    }

    boolean hasCapacity(StoreQuery query) {
        return waiterCount < MAX_WAITER_COUNT && findWaiters(query).count() < MAX_WAITERS_PER_VERSION;
    }

    boolean hasFlood(StoreQuery query) {
        return findWaiters(query).anyMatch(waiter -> !waiter.fromPublisher);
    }

    void addWaiter(Waiter waiter) {
        waitersByKey
                .computeIfAbsent(waiter.query.routingKey(), unused -> new ArrayList<>())
                .add(waiter);
        waiterCount++;
        waiter.timer = scheduler.schedule(StoreQuery.ATTEMPT_MILLIS, () -> removeWaiter(waiter));
    }

    List<Waiter> copyWaiters(RoutingKey routingKey) {
        return List.copyOf(waitersByKey.getOrDefault(routingKey, List.of()));
    }

    /** Returns false if {@code waiter} was already answered or timed out. */
    boolean removeWaiter(Waiter waiter) {
        List<Waiter> waiters = waitersByKey.get(waiter.query.routingKey());
        if (waiters == null || !waiters.remove(waiter)) {
            return false;
        }
        if (waiters.isEmpty()) {
            waitersByKey.remove(waiter.query.routingKey());
        }
        waiter.timer.cancel();
        waiterCount--;
        return true;
    }

    private Stream<Waiter> findWaiters(StoreQuery query) {
        return waitersByKey.getOrDefault(query.routingKey(), List.of()).stream()
                .filter(waiter -> waiter.query.stamp().equals(query.stamp()));
    }
}
