package net.redwater.netdb.core.floodfill;

import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.catchup.DiskVerifier;
import net.redwater.netdb.core.catchup.Placement;
import net.redwater.netdb.core.catchup.ReadinessTracker;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteWriter;

/**
 * Serves listings and records to other floodfills, also while this one is catching up (R7). Clients are refused,
 * so that they cannot enumerate the directory.
 */
final class ReconciliationHandler {
    /** Leaves room for 16 versions in the first page. */
    private static final int MAX_COVERAGE_BYTES = Request.MAX_BLOB_BYTES - Short.BYTES - 16 * StampedKey.MAX_BYTES;

    /** A scan costs far more than its query and its reply, so each peer has a budget, in scans of a full store. A session takes at most two. */
    private static final double MAX_SCANS_PER_SECOND = 2;

    private static final int MAX_SCAN_BURST = 16;
    private static final int MAX_PEER_COUNT = 4096;
    private static final int RETRY_AFTER_MILLIS = 1000;

    private final Environment environment;
    private final NetworkParameters parameters;
    private final Placement placement;
    private final RecordStore store;
    private final RetirementStore retirements;
    private final DiskVerifier diskVerifier;
    private final ReadinessTracker readinessTracker;
    private final long logId;
    private final Map<Long, LeakyBucket> recentScansByPosition = new BoundedMap<>(MAX_PEER_COUNT);

    ReconciliationHandler(
            Environment environment,
            NetworkParameters parameters,
            Placement placement,
            RecordStore store,
            RetirementStore retirements,
            DiskVerifier diskVerifier,
            ReadinessTracker readinessTracker) {
        this.environment = environment;
        this.parameters = parameters;
        this.placement = placement;
        this.store = store;
        this.retirements = retirements;
        this.diskVerifier = diskVerifier;
        this.readinessTracker = readinessTracker;
        logId = environment.random().nextLong();
    }

    void handleReconcile(IncomingRequest request) {
        ReconcileQuery query = ReconcileQuery.decode(request.getPayload());
        // The token is authentic whoever sends it, and a restored table lacks the members that were admitted since.
        diskVerifier.handleOwnToken(query.requesterPosition(), query.tokens().receiver());
        if (!admitRequester(request, query.requesterPosition())) {
            return;
        }
        diskVerifier.handleTokens(query.requesterPosition(), query.tokens());
        long nowMillis = environment.clock().getMonotonicMillis();
        LeakyBucket recentScans = recentScansByPosition.computeIfAbsent(
                query.requesterPosition(), unused -> new LeakyBucket(MAX_SCANS_PER_SECOND / 1000, nowMillis));
        if (recentScans.getLevel(nowMillis) > MAX_SCAN_BURST) {
            request.refuse(new DirectoryReply.Busy(RETRY_AFTER_MILLIS).encode());
            return;
        }
        ByteWriter page = new ByteWriter();
        ReconcileQuery.Comparison comparison = query.comparison();
        long cursor = 0;
        int retirementOffset = 0;
        long retirementCursor = query.retirements() == null
                ? Long.MAX_VALUE
                : query.retirements().cursor();
        if (!query.isOutdated(logId)) {
            if (query.isCoverageRequested()) {
                readinessTracker.recordServedCatchUp();
                placement.checkExpectedRange(query.window().peerRange());
                page.writeSizedBytes(
                        readinessTracker.getCoverage().encode(query.window().range(), MAX_COVERAGE_BYTES));
            }
            if (query.digests() != null) {
                recentScans.addAmount(store.getOccupancy(), nowMillis);
                BucketDigests digests = query.window().computeDigests(store);
                comparison = new ReconcileQuery.Comparison(
                        store.getLastSequence(), digests.findDifferences(query.digests()));
            }
            cursor = listVersions(query, comparison, page, recentScans);
            retirementOffset = page.getLength();
            if (query.retirements() != null && cursor == store.getLastSequence()) {
                recentScans.addAmount((double) retirements.getCount() / RetirementStore.MAX_ENTRY_COUNT, nowMillis);
                retirementCursor = listRetirements(query.window(), query.retirements(), page);
            }
        }
        ReconcileReply reply = new ReconcileReply(
                diskVerifier.createTokens(query.requesterPosition()),
                logId,
                cursor,
                retirementCursor,
                retirementOffset,
                comparison,
                cursor == store.getLastSequence() && retirementCursor == Long.MAX_VALUE,
                page.getLength() > 0);
        request.reply(reply.encode(), reply.attached() ? page.toByteArray() : null);
    }

    void handleFetch(IncomingRequest request) {
        FetchQuery query = FetchQuery.decode(request.getPayload());
        if (!admitRequester(request, query.requesterPosition())) {
            return;
        }
        ByteWriter attachment = new ByteWriter();
        for (RoutingKey routingKey : query.routingKeys()) {
            SignedRecord record = store.findRecord(routingKey);
            long leftSeconds = Math.min(
                    FetchQuery.RETIREMENT_SECONDS - 1, (store.getRetentionLeftMillis(routingKey) + 999) / 1000);
            RetirementStore.Entry retirement = retirements.findEntry(routingKey);
            if (record == null && retirement != null) {
                record = retirement.record;
                leftSeconds = FetchQuery.RETIREMENT_SECONDS;
            }
            byte[] bytes = record == null ? new byte[0] : record.getBytes();
            if (attachment.getLength() + Short.BYTES + bytes.length + Integer.BYTES > Request.MAX_BLOB_BYTES) {
                break;
            }
            attachment.writeSizedBytes(bytes).writeU32(leftSeconds);
        }
        request.reply(
                new ByteWriter().writeLong(logId).toByteArray(),
                attachment.getLength() == 0 ? null : attachment.toByteArray());
    }

    /** Fills {@code page}, and returns the sequence number up to which it is complete. */
    private long listVersions(
            ReconcileQuery query, ReconcileQuery.Comparison comparison, ByteWriter page, LeakyBucket recentScans) {
        ReconcileQuery.Window window = query.window();
        // A requester whose clock is too far ahead must see the live versions that it would leave out. Both clocks may
        // be, so a catch-up leaves out nothing (R7).
        long wallTimeMillis = Math.min(
                window.wallTimeMillis(), environment.clock().getWallTimeMillis() + parameters.maxClockSkewMillis());
        long nowMillis = environment.clock().getMonotonicMillis();
        double scansPerEntry = store.getOccupancy() / Math.max(1, store.getEntryCount());
        for (RecordStore.Entry entry : store.getEntriesAfter(query.cursor())) {
            recentScans.addAmount(scansPerEntry, nowMillis);
            RoutingKey routingKey = entry.getRoutingKey();
            boolean isMatched = entry.sequence() <= comparison.sequence()
                    && !BucketDigests.isInBuckets(routingKey, comparison.bucketMask())
                    && window.contains(entry);
            if (!isMatched
                    && !query.copied().contains(entry, window.wallTimeMillis() + parameters.maxClockSkewMillis())
                    && (query.catchUp() || entry.retentionEndMillis() > wallTimeMillis)
                    && window.range().contains(routingKey)) {
                if (page.getLength() + StampedKey.MAX_BYTES > Request.MAX_BLOB_BYTES) {
                    return entry.sequence() - 1;
                }
                new StampedKey(routingKey, entry.stamp()).write(page);
            }
        }
        return store.getLastSequence();
    }

    /** Fills {@code page}, and returns the sequence number up to which it is complete, or the highest long if it is the last. */
    private long listRetirements(
            ReconcileQuery.Window window, ReconcileQuery.RetirementListing listing, ByteWriter page) {
        int bucketMask = window.computeDigests(retirements, store).findDifferences(listing.digests());
        for (RetirementStore.Entry entry : retirements.getEntriesAfter(listing.cursor())) {
            List<StampedKey> versions = retirements.listLapsedVersions(entry, store).stream()
                    .filter(version -> window.range().contains(version.routingKey()))
                    .filter(version -> !window.peerRange().contains(version.routingKey())
                            || BucketDigests.isInBuckets(version.routingKey(), bucketMask))
                    .toList();
            if (page.getLength() + versions.size() * StampedKey.MAX_BYTES > Request.MAX_BLOB_BYTES) {
                return entry.getSequence() - 1;
            }
            versions.forEach(version -> version.write(page));
        }
        return Long.MAX_VALUE;
    }

    /** Returns false if the request has been refused. */
    private boolean admitRequester(IncomingRequest request, long requesterPosition) {
        boolean isPeer =
                requesterPosition != placement.getPosition() && placement.isSentByFloodfill(request, requesterPosition);
        if (!isPeer) {
            request.refuse(new DirectoryReply.NotReady().encode());
        }
        return isPeer;
    }
}
