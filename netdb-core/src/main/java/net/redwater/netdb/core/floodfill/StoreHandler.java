package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.record.InvalidRecordException;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.RequestType;

/**
 * Serves stores from publishers and floods from other replicas. A query waits until its version is durable, whether the
 * record arrives as this query's upload, as another's, or by reconciliation.
 */
final class StoreHandler implements RequestHandler {
    private static final int MAX_WAITER_COUNT = 4096;
    private static final int RETRY_AFTER_MILLIS = 2000;

    private final Environment environment;
    private final RecordAdmission admission;
    private final Placement placement;
    private final RecordStore store;
    private final Flooder flooder;
    private final Map<RoutingKey, List<Waiter>> waitersByKey = new HashMap<>();
    private final Counter busyCounter;
    private final Counter rejectedCounter;
    private int waiterCount;

    StoreHandler(
            Environment environment,
            RecordAdmission admission,
            Placement placement,
            RecordStore store,
            Flooder flooder) {
        this.environment = environment;
        this.admission = admission;
        this.placement = placement;
        this.store = store;
        this.flooder = flooder;
        busyCounter = environment.metrics().getCounter("floodfill_busy_replies", "Queries refused with BUSY.");
        rejectedCounter = environment.metrics().getCounter("floodfill_rejected_records", "Invalid records refused.");
        store.setCommitListener(this::answerWaiters);
    }

    @Override
    public void handleRequest(IncomingRequest request) {
        StoreQuery query = StoreQuery.decode(request.getPayload());
        if (answerIfDurable(query, request)) {
            return;
        }
        boolean missing = store.isMissing(query.routingKey(), query.stamp());
        if (!placement.isWriteReplica(query.routingKey())) {
            request.refuse(new DirectoryReply.NotReady().encode());
        } else if (waiterCount >= MAX_WAITER_COUNT || (missing && !store.hasCapacity(query.routingKey()))) {
            refuseAsBusy(request);
        } else {
            Waiter waiter = new Waiter(query, request);
            waitersByKey
                    .computeIfAbsent(query.routingKey(), unused -> new ArrayList<>())
                    .add(waiter);
            waiterCount++;
            waiter.timer = environment.scheduler().schedule(StoreQuery.ATTEMPT_MILLIS, () -> removeWaiter(waiter));
            if (missing) {
                request.requestUpload(upload -> handleUpload(waiter, upload));
            }
        }
    }

    private void handleUpload(Waiter waiter, byte[] upload) {
        RoutingKey routingKey = waiter.query.routingKey();
        boolean fromPublisher = RequestType.of(waiter.request.getPayload()) == RequestType.STORE;
        SignedRecord record;
        try {
            record = fromPublisher
                    ? admission.admitPublished(routingKey, waiter.query.stamp(), upload)
                    : admission.admitReplicated(routingKey, waiter.query.stamp(), upload);
        } catch (InvalidRecordException exception) {
            rejectedCounter.increment();
            if (removeWaiter(waiter)) {
                waiter.request.refuse(new DirectoryReply.Rejected(exception.getReason()).encode());
            }
            return;
        }
        if (fromPublisher && store.isMissing(routingKey, record.getStamp())) {
            flooder.floodRecord(routingKey, record);
        }
        store.putRecord(routingKey, record, durable -> {
            if (!durable) {
                refuseWaiters(routingKey);
            }
        });
    }

    private boolean answerIfDurable(StoreQuery query, IncomingRequest request) {
        SignedRecord record = store.findRecord(query.routingKey());
        if (record == null || query.stamp().isNewerThan(record.getStamp())) {
            return false;
        }
        if (record.getStamp().equals(query.stamp())) {
            request.reply(new DirectoryReply.Stored().encode(), null);
        } else {
            request.reply(new DirectoryReply.Rejected(RejectionReason.ROLLED_BACK).encode(), record.getBytes());
        }
        return true;
    }

    private void answerWaiters(RoutingKey routingKey) {
        for (Waiter waiter : copyWaiters(routingKey)) {
            if (answerIfDurable(waiter.query, waiter.request)) {
                removeWaiter(waiter);
            }
        }
    }

    private void refuseWaiters(RoutingKey routingKey) {
        for (Waiter waiter : copyWaiters(routingKey)) {
            removeWaiter(waiter);
            refuseAsBusy(waiter.request);
        }
    }

    private void refuseAsBusy(IncomingRequest request) {
        busyCounter.increment();
        request.refuse(new DirectoryReply.Busy(RETRY_AFTER_MILLIS).encode());
    }

    private List<Waiter> copyWaiters(RoutingKey routingKey) {
        return List.copyOf(waitersByKey.getOrDefault(routingKey, List.of()));
    }

    /** Returns false if {@code waiter} was already answered or timed out. */
    private boolean removeWaiter(Waiter waiter) {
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

    private static final class Waiter {
        final StoreQuery query;
        final IncomingRequest request;
        Cancellable timer = Cancellable.NONE;

        Waiter(StoreQuery query, IncomingRequest request) {
            this.query = query;
            this.request = request;
        }
    }
}
