package net.redwater.netdb.core.floodfill;

import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import net.redwater.netdb.core.catchup.Placement;
import net.redwater.netdb.core.catchup.ReadinessTracker;
import net.redwater.netdb.core.catchup.ReadinessTracker.Acknowledgment;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.directory.ProofOfWork;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.floodfill.StoreWaiters.Waiter;
import net.redwater.netdb.core.overload.Flow;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.overload.TrafficClass;
import net.redwater.netdb.core.record.InvalidRecordException;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Metrics;
import net.redwater.netdb.core.runtime.Wait;
import org.jspecify.annotations.Nullable;

/**
 * Serves stores and claims from publishers, and floods from other replicas. A query waits until its version is durable, whether the
 * record arrives as this query's upload, as another's, or by reconciliation.
 */
final class StoreHandler implements RequestHandler {
    private static final int RETRY_AFTER_MILLIS = 2000;

    /** The fraction of the limits on waiters and on unfinished writes from which the price rises. */
    private static final double MAX_FREE_BACKLOG = 0.5;

    /** Enough for a request or an upload over the slowest usual link to come first. */
    private static final long UPLOAD_DEFERRAL_MILLIS = 200;

    /** The time that an upload and its flood take on links with a round trip of 200 ms. */
    private static final long FLOOD_TIMEOUT_MILLIS = 500;

    /** The uplink's queue delay from which this replica leaves the flood to others if it can. */
    private static final long CONGESTED_DELAY_MILLIS = 20;

    /** Bounds the burst of overpaid stores. */
    private static final int MAX_SURPLUS_BITS = 3;

    private final Environment environment;
    private final LoadControl loadControl;
    private final RecordAdmission admission;
    private final Placement placement;
    private final RecordStore store;
    private final RetirementStore retirements;
    private final ReadinessTracker readinessTracker;
    private final Flooder flooder;
    private final CounterAnnouncer announcer;
    private final StoreWaiters waiters;
    private final StorePricing pricing;
    private final Counter busyCounter;
    private final Counter unpaidCounter;
    private final Counter rejectedCounter;

    StoreHandler(
            Environment environment,
            LoadControl loadControl,
            RecordAdmission admission,
            Placement placement,
            RecordStore store,
            RetirementStore retirements,
            ReadinessTracker readinessTracker,
            Flooder flooder,
            CounterAnnouncer announcer) {
        this.environment = environment;
        this.loadControl = loadControl;
        this.admission = admission;
        this.placement = placement;
        this.store = store;
        this.retirements = retirements;
        this.readinessTracker = readinessTracker;
        this.flooder = flooder;
        this.announcer = announcer;
        waiters = new StoreWaiters(environment.scheduler());
        pricing = new StorePricing(environment.clock(), store);
        Metrics metrics = environment.metrics();
        busyCounter = metrics.getCounter("floodfill_busy_replies", "Queries refused with BUSY.");
        unpaidCounter = metrics.getCounter("floodfill_unpaid_stores", "Stores refused for too little proof of work.");
        rejectedCounter = metrics.getCounter("floodfill_rejected_records", "Invalid records refused.");
        store.addCommitListener(this::answerWaiters);
    }

    @Override
    public void handleRequest(IncomingRequest request) {
        Waiter waiter = new Waiter(request, environment.tracer());
        StoreQuery query = waiter.query;
        if (waiter.fromPublisher && (placement.isLeaving() || placement.isHandoverUnsafe(query.routingKey()))) {
            request.refuse(new DirectoryReply.NotReady().encode());
            return;
        }
        if (answerIfDurable(waiter)) {
            return;
        }
        if (!placement.isWriteReplica(query.routingKey())
                || !(waiter.fromPublisher || placement.isSentByFloodfill(request))) {
            request.refuse(new DirectoryReply.NotReady().encode());
        } else if (admitQuery(waiter)) {
            long deferralMillis = getDeferralMillis(waiter);
            waiters.addWaiter(waiter);
            if (deferralMillis > 0) {
                environment.scheduler().schedule(deferralMillis, () -> acquireRecordIfMissing(waiter));
            } else {
                acquireRecordIfMissing(waiter);
            }
        }
    }

    /** Returns how long to wait for the record from another sender, before asking that of {@code waiter} for it. */
    private long getDeferralMillis(Waiter waiter) {
        return switch (waiter.query.delivery()) {
            case UPLOAD_AND_FLOOD -> {
                if (pricing.getLoadPriceBits() > 0
                        || loadControl.getShare(TrafficClass.FLOOD).isFull()) {
                    // It may have to refuse the store, which must not precede another candidate's flood.
                    yield FLOOD_TIMEOUT_MILLIS;
                }
                yield isCongested() ? UPLOAD_DEFERRAL_MILLIS : 0;
            }
            case AWAIT_FLOOD -> FLOOD_TIMEOUT_MILLIS;
            case UPLOAD_ONLY -> waiters.hasFlood(waiter.query) ? UPLOAD_DEFERRAL_MILLIS : 0;
        };
    }

    /** Returns false if the query has been refused. */
    private boolean admitQuery(Waiter waiter) {
        StoreQuery query = waiter.query;
        boolean missing = store.isMissing(query.routingKey(), query.stamp());
        if (missing && !store.hasCapacity(query.routingKey())) {
            refuseAsBusy(waiter, 0);
            return false;
        }
        int priceBits = missing ? pricing.getPriceBits(query.routingKey(), isQueryCostly(waiter)) : 0;
        if (!isPaid(query, priceBits)) {
            refuseAsBusy(waiter, priceBits);
            return false;
        }
        if (!waiters.hasCapacity(query)) {
            refuseAsBusy(waiter, priceBits);
            return false;
        }
        // The version is the unit of fairness, because anyone can name a victim's routing key.
        boolean admitted = waiter.request.requestAdmission(query.stamp().headerHashPrefix());
        if (isBacklogged() || (!admitted && waiter.fromPublisher)) {
            pricing.recordOverload();
        }
        return admitted;
    }

    /** Returns whether even a query whose record arrives from another replica must pay the load price. */
    private boolean isQueryCostly(Waiter waiter) {
        return isBacklogged()
                || (waiter.fromPublisher
                        && loadControl.getShare(TrafficClass.STORE).isFull());
    }

    private boolean isPaid(StoreQuery query, int priceBits) {
        boolean paid = priceBits == 0 || ProofOfWork.countBits(environment.crypto(), query) >= priceBits;
        if (!paid) {
            unpaidCounter.increment();
        }
        return paid;
    }

    /** Returns whether this replica can pass on the record of a store, or need not. Otherwise it refuses the store. */
    private boolean admitFlood(Waiter waiter) {
        if (flooder.isFree(waiter.query)) {
            return true;
        }
        if (isPaid(waiter.query, pricing.getLoadPriceBits())) {
            if (loadControl.getShare(TrafficClass.FLOOD).getPressure(computeBurstFactor(waiter.query)) < 1) {
                return true;
            }
            pricing.recordOverload();
        }
        if (waiters.removeWaiter(waiter)) {
            refuseAsBusy(waiter, pricing.getPriceBits(waiter.query.routingKey(), true));
        }
        return false;
    }

    /**
     * Stores that pay just the load price keep the flood share full, and a save needs room on most replicas at once. So each bit above
     * that price admits a store at a higher level of the share.
     */
    private int computeBurstFactor(StoreQuery query) {
        int priceBits = pricing.getLoadPriceBits();
        int surplusBits = priceBits == 0 ? 0 : ProofOfWork.countBits(environment.crypto(), query) - priceBits;
        return 1 + Math.max(0, Math.min(MAX_SURPLUS_BITS, surplusBits));
    }

    private boolean isBacklogged() {
        return Math.max(waiters.getOccupancy(), store.getWriteBacklog()) >= MAX_FREE_BACKLOG;
    }

    private boolean isCongested() {
        return loadControl.getQueueDelayMillis() >= CONGESTED_DELAY_MILLIS;
    }

    private void acquireRecordIfMissing(Waiter waiter) {
        if (!store.isMissing(waiter.query.routingKey(), waiter.query.stamp())
                || (waiter.fromPublisher && !admitFlood(waiter))) {
            return;
        }
        waiter.request.requestUpload(upload -> handleUpload(waiter, upload));
    }

    private void handleUpload(Waiter waiter, byte[] upload) {
        RoutingKey routingKey = waiter.query.routingKey();
        VersionStamp stamp = waiter.query.stamp();
        // Queries are cheap, so more of them may have been admitted than there is bandwidth to flood.
        if (waiter.fromPublisher && store.isMissing(routingKey, stamp) && !admitFlood(waiter)) {
            return;
        }
        SignedRecord record;
        try {
            record = waiter.fromPublisher
                    ? admission.admitPublished(routingKey, stamp, upload)
                    : admission.admitReplicated(routingKey, stamp, upload);
        } catch (InvalidRecordException exception) {
            rejectedCounter.increment();
            if (waiters.removeWaiter(waiter)) {
                waiter.request.refuse(new DirectoryReply.Rejected(exception.getReason()).encode());
            }
            return;
        }
        boolean missing = store.isMissing(routingKey, record.getStamp());
        if (missing && !admitGrowth(waiter, record)) {
            return;
        }
        if (waiter.fromPublisher && missing) {
            Flow flow =
                    loadControl.createFlow(TrafficClass.FLOOD, stamp.headerHashPrefix(), waiter.request.getSource());
            flooder.floodRecord(waiter.query, record, flow);
        }
        if (missing) {
            waiters.copyWaiters(routingKey).forEach(other -> other.span.endWait(Wait.RECORD_TRANSFER));
        }
        store.deferRecord(routingKey, record, durable -> {
            if (!durable) {
                refuseWaiters(routingKey);
            }
        });
        if (missing) {
            announcer.announceRecord(new StampedKey(routingKey, record.getStamp()));
        } else {
            store.flushWrites();
        }
    }

    /** Returns false if the query has been refused, because {@code record} does not fit or has not paid for its size. */
    private boolean admitGrowth(Waiter waiter, SignedRecord record) {
        RoutingKey routingKey = waiter.query.routingKey();
        boolean hasRoom = store.hasRoom(routingKey, record);
        int priceBits = hasRoom ? pricing.getGrowthPriceBits(routingKey, record) : 0;
        if (hasRoom && isPaid(waiter.query, priceBits)) {
            return true;
        }
        if (waiters.removeWaiter(waiter)) {
            refuseAsBusy(waiter, priceBits, priceBits > 0);
        }
        return false;
    }

    private boolean answerIfDurable(Waiter waiter) {
        StoreQuery query = waiter.query;
        SignedRecord record = store.findRecord(query.routingKey());
        SignedRecord conflict = waiter.fromPublisher
                ? findConflict(query, record)
                : record != null && record.getStamp().isNewerThan(query.stamp()) ? record : null;
        if (conflict == null && (record == null || !record.getStamp().equals(query.stamp()))) {
            return false;
        }
        waiter.span.endWait(Wait.RECORD_FSYNC);
        if (conflict != null) {
            waiter.span.resume(
                    Wait.COUNTER_ANNOUNCEMENT,
                    () -> waiter.request.reply(
                            new DirectoryReply.Rejected(RejectionReason.ROLLED_BACK).encode(), conflict.getBytes()));
        } else if (!waiter.fromPublisher) {
            sendAcknowledgment(waiter, false);
        } else {
            answerPublisher(waiter, Objects.requireNonNull(record));
        }
        return true;
    }

    private void answerPublisher(Waiter waiter, SignedRecord record) {
        StoreQuery query = waiter.query;
        Acknowledgment acknowledgment = readinessTracker.admitAcknowledgment(query.routingKey(), record);
        if (acknowledgment == Acknowledgment.REFUSED) {
            waiter.request.refuse(new DirectoryReply.NotReady().encode());
            return;
        }
        announcer.runAfterAnnouncement(
                new StampedKey(query.routingKey(), query.stamp()),
                () -> waiter.span.resume(
                        Wait.COUNTER_ANNOUNCEMENT,
                        () -> sendAcknowledgment(waiter, acknowledgment == Acknowledgment.REPAIRED)));
    }

    /**
     * Returns the header that forbids acknowledging {@code query}: a newer one under its key, or the fence of a higher term (T3). A record
     * also shows its readers, so a claim is preferred only if it has a higher generation.
     */
    private @Nullable SignedRecord findConflict(StoreQuery query, @Nullable SignedRecord heldRecord) {
        RoutingKey recordKey = query.getRecordKey();
        Rank rank = query.stamp().rank();
        SignedRecord fence = Stream.of(
                        store.findRecord(recordKey),
                        retirements.findRetiringHeader(recordKey, rank),
                        store.findRecord(recordKey.toggleClaimBit()),
                        retirements.findRetiringHeader(recordKey.toggleClaimBit(), rank))
                .filter(header -> header != null
                        && !TermRules.passesFence(rank, header.getHeader().rank()))
                .max(Comparator.comparingLong(
                        header -> header.getHeader().rank().generation()))
                .orElse(null);
        if (fence != null || heldRecord == null || query.stamp().isNewerThan(heldRecord.getStamp())) {
            return fence;
        }
        // Any two saves share a replica, so confirming one record per rank lets only one be saved (R1).
        return heldRecord.getStamp().equals(query.stamp())
                ? store.findTiedRecord(query.routingKey(), rank)
                : heldRecord;
    }

    /** A grant shows the record. Any record that this replica has acknowledged was durable before the claim. */
    private void sendAcknowledgment(Waiter waiter, boolean isRepaired) {
        StoreQuery query = waiter.query;
        boolean afterCatchUp = readinessTracker.mayHaveServedCatchUp();
        if (!waiter.fromPublisher || !query.isClaim()) {
            waiter.request.reply(
                    new DirectoryReply.Stored(afterCatchUp, VersionStamp.NONE, false, isRepaired).encode(), null);
            return;
        }
        RoutingKey recordKey = query.getRecordKey();
        SignedRecord record =
                retirements.selectRecord(recordKey, store.getRecords().get(recordKey));
        VersionStamp stamp = record == null ? VersionStamp.NONE : record.getStamp();
        waiter.request.reply(
                new DirectoryReply.Stored(afterCatchUp, stamp, readinessTracker.isProvisional(recordKey), isRepaired)
                        .encode(),
                record != null && stamp.isNewerThan(query.knownStamp()) ? record.getBytes() : null);
    }

    private void answerWaiters(RoutingKey routingKey) {
        for (Waiter waiter : waiters.copyWaiters(routingKey)) {
            if (answerIfDurable(waiter)) {
                waiters.removeWaiter(waiter);
            }
        }
    }

    private void refuseWaiters(RoutingKey routingKey) {
        for (Waiter waiter : waiters.copyWaiters(routingKey)) {
            waiters.removeWaiter(waiter);
            refuseAsBusy(waiter, 0);
        }
    }

    private void refuseAsBusy(Waiter waiter, int priceBits) {
        refuseAsBusy(
                waiter, priceBits, priceBits > 0 && priceBits == pricing.getSpacePriceBits(waiter.query.routingKey()));
    }

    private void refuseAsBusy(Waiter waiter, int priceBits, boolean isSpacePrice) {
        busyCounter.increment();
        waiter.request.refuse(new DirectoryReply.Busy(RETRY_AFTER_MILLIS, priceBits, isSpacePrice).encode());
    }
}
