package net.redwater.netdb.core.hosting;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import net.redwater.netdb.core.client.ClientContext;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.client.ShownRecords;
import net.redwater.netdb.core.client.StoreOperation;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.tunnel.Tunnel;
import org.jspecify.annotations.Nullable;

/** Saves one signed record or claim under the routing key of every epoch that needs it (R3, T8). */
final class PublishOperation implements StoreOperation.Listener {
    /** The owner of the operation. It may {@link #cancel} the operation in any of these calls. */
    interface Listener {
        /** Reports a record or a claim above the operation's. */
        void handleNewerHeader(SignedRecord newerHeader);

        /** Reports that honest replicas refuse the header as future-dated. */
        void handleFutureDate();

        void handleResult(OperationResult result);

        /** Returns whether {@code header} needs a wide save under {@code routingKey} (T10). */
        default boolean needsWideSave(SignedRecord header, RoutingKey routingKey) {
            return false;
        }
    }

    private final ClientContext context;
    private final Backoff backoff;
    private final SignedRecord record;
    private final Listener listener;
    private final ShownRecords shownRecords;
    private final List<StoreOperation> stores;
    private final List<OperationResult> results = new ArrayList<>();
    private boolean finished;

    PublishOperation(
            ClientContext context, RecordSigner signer, Backoff backoff, SignedRecord record, Listener listener) {
        this.context = context;
        this.backoff = backoff;
        this.record = record;
        this.listener = listener;
        shownRecords = new ShownRecords(
                context.network().parameters(), context.environment().clock().getWallTimeMillis());
        stores = context
                .network()
                .getRoutingKeys(context.environment().crypto(), record, signer.computePlacementEndMillis(record))
                .stream()
                .map(routingKey -> new StoreOperation(
                        context,
                        backoff,
                        routingKey,
                        record,
                        shownRecords,
                        listener.needsWideSave(record, routingKey),
                        this))
                .toList();
    }

    /** After {@code claim}, the stores take a tunnel through which a quorum has replied, and solve for the claim's price at once. */
    void start(long deadlineMillis, @Nullable PublishOperation claim) {
        List<StoreOperation> claimStores = claim == null ? List.of() : claim.stores;
        Tunnel preferredTunnel =
                claimStores.isEmpty() ? null : claimStores.get(0).findProvenTunnel();
        int workBits = claimStores.stream()
                .mapToInt(StoreOperation::getOfferedBits)
                .max()
                .orElse(0);
        for (StoreOperation store : stores) {
            if (!finished) {
                store.start(deadlineMillis, preferredTunnel, workBits);
            }
        }
    }

    /** Stops the stores without a result. */
    void cancel() {
        finished = true;
        stores.forEach(StoreOperation::cancel);
    }

    SignedRecord getRecord() {
        return record;
    }

    boolean isBlockedByGaps() {
        return stores.stream().anyMatch(StoreOperation::isBlockedByGaps);
    }

    /** Returns the records that the grants of a claim have shown. */
    ShownRecords getShownRecords() {
        return shownRecords;
    }

    /**
     * Returns whether the record is saved in spite of {@code newerHeader}. The save intersects every earlier save and claim, so that header
     * followed it. Hosts that each signed again would supersede one another until their deadlines.
     */
    boolean isSavedBefore(SignedRecord newerHeader) {
        return newerHeader.isClaim()
                ? stores.stream().allMatch(StoreOperation::hasSave)
                : stores.stream().allMatch(StoreOperation::hasClosestSave)
                        && newerHeader
                                .getHeader()
                                .rank()
                                .isAbove(record.getHeader().rank())
                        && newerHeader.getHeader().expiresAtMillis()
                                >= record.getHeader().expiresAtMillis();
    }

    @Override
    public boolean handleNewerRecord(SignedRecord newerRecord) {
        listener.handleNewerHeader(newerRecord);
        return finished;
    }

    @Override
    public boolean handleFutureDate() {
        listener.handleFutureDate();
        return finished;
    }

    /** The result is the weakest among those of the stores, and among equals that with the lowest rank. */
    @Override
    public void handleResult(OperationResult result) {
        results.add(result);
        if (results.size() < stores.size() || finished) {
            return;
        }
        finished = true;
        OperationResult weakestResult = Collections.min(
                results,
                Comparator.comparingInt(PublishOperation::rankResult).thenComparing(PublishOperation::getServedRank));
        boolean isSaved = weakestResult instanceof OperationResult.Saved;
        if (isSaved) {
            backoff.reset();
        }
        listener.handleResult(
                isSaved && !record.isClaim() && missesFormerEpoch() ? describeFormerEpoch() : weakestResult);
    }

    /**
     * A jump of most clocks may be undone. Readers then find an older version in each epoch that the record would span by the former
     * time, unless it is stored there too (R3). Within the skew, the signer does not let a backward jump change the record's date.
     */
    boolean missesFormerEpoch() {
        NetworkDefinition network = context.network();
        RecordHeader header = record.getHeader();
        long adjustmentMillis = getAdjustmentMillis();
        boolean hasAdvanced = adjustmentMillis > 0;
        long formerTimeMillis =
                (hasAdvanced ? header.publishTimeMillis() : header.expiresAtMillis()) - adjustmentMillis;
        CryptoSuite crypto = context.environment().crypto();
        return (hasAdvanced || -adjustmentMillis > network.parameters().maxClockSkewMillis())
                && !network.getRoutingKeys(crypto, record)
                        .contains(network.getRoutingKey(
                                crypto, record, network.epochSchedule().getEpoch(record.getKey(), formerTimeMillis)));
    }

    private long getAdjustmentMillis() {
        return context.environment()
                .clock()
                .getRecentAdjustmentMillis(context.network()
                        .parameters()
                        .getRetentionMillis(record.getHeader().type()));
    }

    private OperationResult describeFormerEpoch() {
        long adjustmentMillis = getAdjustmentMillis();
        return new OperationResult.Unavailable(
                "the record is stored, but the network's time has "
                        + (adjustmentMillis > 0 ? "advanced by " : "been set back by ")
                        + Math.abs(adjustmentMillis) / 1000
                        + " s into another epoch; it does not count as saved until the former time's records have expired",
                null,
                record);
    }

    private static Rank getServedRank(OperationResult result) {
        SignedRecord servedRecord = result.getServedRecord();
        return servedRecord == null ? Rank.NONE : servedRecord.getHeader().rank();
    }

    private static int rankResult(OperationResult result) {
        if (result instanceof OperationResult.Saved saved) {
            return saved.confirmed() ? 3 : 2;
        }
        return result.getServedRecord() == null ? 0 : 1;
    }
}
