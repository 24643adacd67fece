package net.redwater.netdb.core.hosting;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import net.redwater.netdb.core.client.ClientContext;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.client.StoreOperation;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Backoff;
import org.jspecify.annotations.Nullable;

/** One publish: saves a body under the routing key of every epoch that needs it (R3), above any version it is shown. */
final class PublishOperation implements StoreOperation.Listener {
    /** The content of one publish, which may have to be signed more than once. */
    interface Draft {
        /** Returns why it must not supersede {@code newerRecord}, or null if it may. */
        @Nullable
        OperationResult findConflict(SignedRecord newerRecord);

        /** Returns whether, once it is saved, {@code laterRecord}, which another host has published since, may replace it. */
        boolean mayYieldToLaterRecord(SignedRecord laterRecord);

        /** Returns a wall time whose epoch has any unseen record that forbids {@code record}. Later epochs may lack it. Empty if none can. */
        OptionalLong findCheckedTimeMillis(SignedRecord record);

        /** Signs it above the record that was last passed to {@link #findConflict}. */
        SignedRecord signRecord();

        /** Signs the version that must follow its saved one before the publish counts as saved, or returns null if none must. */
        @Nullable
        SignedRecord signTieBreaker();

        /** Signs it again with an earlier date than that of {@code record}, or returns null if that is impossible. */
        @Nullable
        SignedRecord redateRecord(SignedRecord record);
    }

    private final ClientContext context;
    private final RecordSigner signer;
    private final Draft draft;
    private final Backoff backoff;

    private final Consumer<OperationResult> callback;
    private final long deadlineMillis;
    private SignedRecord record;
    private List<StoreOperation> stores = List.of();

    /** The stores of later epochs, whose replicas may lack the record that forbids this one, until the preceding epoch has accepted it. */
    private List<StoreOperation> deferredStores = List.of();

    private final List<OperationResult> results = new ArrayList<>();
    private boolean finished;

    PublishOperation(
            ClientContext context,
            RecordSigner signer,
            Draft draft,
            Backoff backoff,
            SignedRecord record,
            long deadlineMillis,
            Consumer<OperationResult> callback) {
        this.context = context;
        this.signer = signer;
        this.draft = draft;
        this.backoff = backoff;
        this.record = record;
        this.callback = callback;
        this.deadlineMillis = deadlineMillis;
    }

    void start() {
        List<StoreOperation> previousStores = stores;
        results.clear();
        CryptoSuite crypto = context.environment().crypto();
        List<RoutingKey> routingKeys =
                context.network().getRoutingKeys(crypto, record, signer.computePlacementEndMillis(record));
        stores = routingKeys.stream()
                .map(routingKey -> new StoreOperation(context, backoff, routingKey, record, this))
                .toList();
        OptionalLong checkedTimeMillis = draft.findCheckedTimeMillis(record);
        int checkedIndex = checkedTimeMillis.isEmpty()
                ? -1
                : routingKeys.indexOf(
                        context.network().getRoutingKeyAt(crypto, record.getKey(), checkedTimeMillis.getAsLong()));
        deferredStores = checkedIndex < 0 ? List.of() : stores.subList(checkedIndex + 1, stores.size());
        deferredStores.forEach(StoreOperation::defer);
        getStartedStores().forEach(store -> store.start(deadlineMillis));
        // Cancelled last, so that the demand for the service's tunnels is never interrupted.
        previousStores.forEach(StoreOperation::cancel);
    }

    private List<StoreOperation> getStartedStores() {
        return stores.subList(0, stores.size() - deferredStores.size());
    }

    @Override
    public void handleQuorum(StoreOperation store) {
        if (stores.indexOf(store) == getStartedStores().size() - 1) {
            List<StoreOperation> laterStores = deferredStores;
            deferredStores = List.of();
            laterStores.forEach(laterStore -> laterStore.start(deadlineMillis));
        }
    }

    /** Stops the stores and reports {@code result}, unless the operation has ended. */
    void finish(OperationResult result) {
        if (!finished) {
            finished = true;
            stores.forEach(StoreOperation::cancel);
            callback.accept(result);
        }
    }

    /** Returns whether the publisher has signed no later version than this operation's. */
    boolean isLatestPublish() {
        return signer.isLatest(record);
    }

    @Override
    public boolean handleNewerRecord(SignedRecord newerRecord) {
        OperationResult failure = isLatestPublish() || signer.isSupersededBy(newerRecord.getStamp())
                ? draft.findConflict(newerRecord)
                : null;
        if (failure != null) {
            // Of two records with one version, the replicas finally keep that with the higher stamp, whichever they got
            // first.
            boolean mayTakeEffect = record.getStamp().isNewerThan(newerRecord.getStamp());
            finish(
                    mayTakeEffect && failure instanceof OperationResult.Rejected rejected
                            ? new OperationResult.Unavailable(
                                    "another host has published the same version at the same time, and either record may take effect; by that one, "
                                            + rejected.reason().getDescription())
                            : failure);
            return true;
        }
        if (!isLatestPublish()) {
            // Signing again would supersede the later publish, which continues above newerRecord if it must.
            return false;
        }
        if (isSavedBefore(newerRecord) && draft.mayYieldToLaterRecord(newerRecord)) {
            // Hosts that each signed again would supersede one another until their deadlines.
            return false;
        }
        record = draft.signRecord();
        start();
        return true;
    }

    /** The save intersects every earlier one, so {@code newerRecord} was not saved before this publish began. */
    private boolean isSavedBefore(SignedRecord newerRecord) {
        RecordHeader header = record.getHeader();
        RecordHeader newerHeader = newerRecord.getHeader();
        return stores.stream().allMatch(StoreOperation::hasClosestSave)
                && newerHeader.version() > header.version()
                && newerHeader.expiresAtMillis() >= header.expiresAtMillis();
    }

    @Override
    public boolean handleFutureDate() {
        return replaceRecord(draft.redateRecord(record));
    }

    @Override
    public boolean handleSave() {
        return isLatestPublish()
                && stores.stream().allMatch(StoreOperation::hasSave)
                && replaceRecord(draft.signTieBreaker());
    }

    private boolean replaceRecord(@Nullable SignedRecord nextRecord) {
        if (nextRecord != null) {
            record = nextRecord;
            start();
        }
        return nextRecord != null;
    }

    /** The publish's result is the weakest among those of its stores, and among equals that with the lowest version. */
    @Override
    public void handleResult(OperationResult result) {
        results.add(result);
        if (results.size() == getStartedStores().size()) {
            OperationResult weakestResult = Collections.min(
                    results,
                    Comparator.comparingInt(PublishOperation::rankResult)
                            .thenComparingLong(PublishOperation::getServedVersion));
            if (weakestResult instanceof OperationResult.Saved) {
                backoff.reset();
            }
            finish(weakestResult instanceof OperationResult.Saved ? checkFormerEpoch(weakestResult) : weakestResult);
        }
    }

    /**
     * A jump of most clocks may be undone. Readers then find an older version in each epoch that the record would span by the former
     * time, unless it is stored there too (R3). Within the skew, the signer does not let a backward jump change the record's date.
     */
    private OperationResult checkFormerEpoch(OperationResult saved) {
        NetworkDefinition network = context.network();
        RecordHeader header = record.getHeader();
        long adjustmentMillis = context.environment()
                .clock()
                .getRecentAdjustmentMillis(network.parameters().getRetentionMillis(header.type()));
        boolean hasAdvanced = adjustmentMillis > 0;
        long formerTimeMillis =
                (hasAdvanced ? header.publishTimeMillis() : header.expiresAtMillis()) - adjustmentMillis;
        CryptoSuite crypto = context.environment().crypto();
        if ((!hasAdvanced && -adjustmentMillis <= network.parameters().maxClockSkewMillis())
                || network.getRoutingKeys(crypto, record)
                        .contains(network.getRoutingKeyAt(crypto, record.getKey(), formerTimeMillis))) {
            return saved;
        }
        return new OperationResult.Unavailable(
                "the record is stored, but the network's time has "
                        + (hasAdvanced ? "advanced by " : "been set back by ") + Math.abs(adjustmentMillis) / 1000
                        + " s into another epoch; it does not count as saved until the former time's records have expired",
                null,
                record);
    }

    private static long getServedVersion(OperationResult result) {
        SignedRecord servedRecord = result.getServedRecord();
        return servedRecord == null ? 0 : servedRecord.getHeader().version();
    }

    private static int rankResult(OperationResult result) {
        if (result instanceof OperationResult.Saved saved) {
            return saved.confirmed() ? 3 : 2;
        }
        return result.getServedRecord() == null ? 0 : 1;
    }
}
