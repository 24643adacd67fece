package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import net.redwater.netdb.core.attestation.Attester;
import net.redwater.netdb.core.attestation.CrowdDetector;
import net.redwater.netdb.core.attestation.KeyCapacity;
import net.redwater.netdb.core.attestation.ProxyServer;
import net.redwater.netdb.core.catchup.DiskVerifier;
import net.redwater.netdb.core.catchup.Placement;
import net.redwater.netdb.core.catchup.ReadinessTracker;
import net.redwater.netdb.core.catchup.ReplicaState;
import net.redwater.netdb.core.directory.DirectoryReply;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/** A router's floodfill role. It costs nothing, and refuses every request, until the router may have been in a table. */
public final class FloodfillServer implements RequestHandler {
    /** The request types for which this server is to be registered. */
    public static final List<RequestType> REQUEST_TYPES = List.of(
            RequestType.LOOKUP,
            RequestType.STORE,
            RequestType.FLOOD,
            RequestType.RETIREMENT,
            RequestType.RECONCILE,
            RequestType.FETCH,
            RequestType.WRITE_COUNT,
            RequestType.PROOF,
            RequestType.MIGRATION,
            RequestType.ATTEST,
            RequestType.PROXY);

    private static final int OVERFLOW_RETRY_AFTER_MILLIS = 2000;

    private final Environment environment;
    private final NetworkDefinition network;
    private final RouterIdentity identity;
    private final MembershipView membership;
    private final Channel directChannel;
    private final LoadControl loadControl;
    private final StoreLimits limits;
    private final Supplier<TunnelPool> poolFactory;

    private @Nullable Replica replica;

    /** While this is set, there is no {@link #replica}. */
    private @Nullable StoreOverflow overflow;

    /** {@link #getMinTableSize} at a start with an {@link #overflow}. */
    private int storedMinTableSize;

    private boolean hasRunBefore;

    /** {@code poolFactory} returns a new pool that builds one tunnel. */
    public FloodfillServer(
            Environment environment,
            NetworkDefinition network,
            RouterIdentity identity,
            MembershipView membership,
            Channel directChannel,
            LoadControl loadControl,
            StoreLimits limits,
            Supplier<TunnelPool> poolFactory) {
        this.environment = environment;
        this.network = network;
        this.identity = identity;
        this.membership = membership;
        this.directChannel = directChannel;
        this.loadControl = loadControl;
        this.limits = limits;
        this.poolFactory = poolFactory;
    }

    /** {@code isFirstStart} is the host's evidence that this identity has never had a table. */
    public void start(boolean isFirstStart) {
        hasRunBefore = !isFirstStart;
        boolean isFoundersFirstStart = isFirstStart && membership.getTable().contains(identity.key());
        FloodfillTable storedTable = membership.getTable();
        overflow = StoreOverflow.detectOverflow(environment, network, limits.maxBytes());
        if (overflow != null) {
            storedMinTableSize = new ReplicaState(environment, true, false, false).getMinTableSize();
            overflow.deleteObsoleteRows(() -> {
                overflow = null;
                replica = createReplica(false, storedTable);
                handleMembershipChange();
            });
        } else if (isFoundersFirstStart || hasRows(Storage.Table.REPLICA_STATE) || hasRows(Storage.Table.RECORDS)) {
            // A floodfill that was removed while it was down still serves its records to reconciliation (R7, R9).
            replica = createReplica(isFoundersFirstStart, storedTable);
        }
        membership.addListener(this::handleMembershipChange);
        handleMembershipChange();
    }

    @Override
    public void handleRequest(IncomingRequest request) {
        RequestType type = RequestType.of(request.getPayload());
        if (replica == null) {
            boolean isBusy = overflow != null && (type == RequestType.LOOKUP || type == RequestType.STORE);
            request.refuse(
                    isBusy
                            ? new DirectoryReply.Busy(OVERFLOW_RETRY_AFTER_MILLIS).encode()
                            : new DirectoryReply.NotReady().encode());
            return;
        }
        switch (type) {
            case LOOKUP -> replica.lookupHandler.handleLookup(request);
            case ATTEST -> replica.lookupHandler.handleAttest(request);
            case PROXY -> replica.proxyServer.handleRequest(request);
            case STORE, FLOOD -> replica.storeHandler.handleRequest(request);
            case RETIREMENT -> replica.retirementServer.handleOffer(request);
            case RECONCILE -> replica.reconciliationHandler.handleReconcile(request);
            case FETCH -> replica.reconciliationHandler.handleFetch(request);
            case WRITE_COUNT -> replica.counterHandler.handleRequest(request);
            case PROOF -> replica.tunneledProofs.handleRequest(request);
            case MIGRATION -> replica.migration.handleRequest(request);
            default ->
                throw new IllegalArgumentException("request type is " + type + ", expected one of " + REQUEST_TYPES);
        }
    }

    /** Returns a live, unmodifiable view of the durable records, expired ones included. */
    public Map<RoutingKey, SignedRecord> getRecords() {
        return replica == null ? Map.of() : replica.store.getRecords();
    }

    /** Returns the latest publish time among the stored records that have a valid signature. */
    public OptionalLong findLatestPublishTimeMillis() {
        if (overflow != null) {
            return overflow.findLatestPublishTimeMillis();
        }
        return replica == null ? OptionalLong.empty() : replica.store.findLatestPublishTimeMillis();
    }

    /** Returns a lower bound of the size of the latest table that the record store has followed, or 0 if it has followed none. */
    public int getMinTableSize() {
        return replica == null ? storedMinTableSize : replica.state.getMinTableSize();
    }

    /** Returns why the floodfill refuses lookups or stores for some of its keys, as a sentence for its operator. */
    public @Nullable String findProblem() {
        if (replica == null) {
            return overflow == null ? null : overflow.describeProblem();
        }
        String catchUpProblem = replica.readinessTracker.findProblem();
        if (catchUpProblem == null && replica.placement.isAwaitingPoll()) {
            return "This floodfill refuses stores until a poll confirms that the other floodfills still list it.";
        }
        return catchUpProblem;
    }

    private void handleMembershipChange() {
        // A volunteer with an erased disk may be a removed replica, whose successors wait for its empty listing (R7).
        if (replica == null
                && overflow == null
                && ((hasRunBefore && !membership.isOptedOut())
                        || membership.getWriteTables().stream().anyMatch(table -> table.contains(identity.key())))) {
            replica = createReplica(false, membership.getTable());
        }
        if (replica != null) {
            replica.readinessTracker.handleMembershipChange();
            replica.migration.handleMembershipChange();
            replica.tunneledProofs.handleMembershipChange();
        }
    }

    private boolean hasRows(Storage.Table table) {
        List<byte[]> keys = new ArrayList<>();
        environment.storage().load(table, (key, value) -> keys.add(key));
        return !keys.isEmpty();
    }

    /** {@code storedTable} is the table that the stored replica state has followed. */
    private Replica createReplica(boolean isFoundersFirstStart, FloodfillTable storedTable) {
        SettingsHistory history = new SettingsHistory(environment, network);
        RecordStore store = new RecordStore(environment, network, history, limits);
        Placement placement = new Placement(membership, identity.key());
        RecordAdmission admission = new RecordAdmission(environment, network, history);
        ReplicaState state =
                new ReplicaState(environment, store.getEntryCount() > 0, store.hasDamagedRows(), isFoundersFirstStart);
        DiskVerifier diskVerifier = new DiskVerifier(environment, identity, state);
        RetirementStore retirements = new RetirementStore(environment, network, limits.getMaxRetirementCount());
        FetchPacer fetchPacer = new FetchPacer(environment, loadControl);
        Reconciler reconciler = new Reconciler(
                environment,
                network.parameters(),
                directChannel,
                membership,
                admission,
                store,
                retirements,
                diskVerifier,
                fetchPacer);

        RecordMigration migration = new RecordMigration(
                environment,
                membership,
                placement,
                directChannel,
                reconciler,
                retirements,
                history,
                diskVerifier,
                state.hasGaps());
        AntiEntropy antiEntropy = new AntiEntropy(environment, reconciler, state::hasGaps);
        ProofSender proofSender = new ProofSender(environment, diskVerifier, reconciler, antiEntropy);
        antiEntropy.setRemovalListener(proofSender::handleRemoval);
        reconciler.setReplyListener(proofSender::handleReply);
        membership.setPeerStartListener(proofSender::sendTokenIfUnsent);
        ReadinessTracker readinessTracker = new ReadinessTracker(
                environment,
                network,
                membership,
                placement,
                state,
                storedTable,
                diskVerifier,
                antiEntropy,
                migration::isFinished);
        migration.setFinishListener(readinessTracker::handleMigrationEnd);
        CounterAnnouncer announcer =
                new CounterAnnouncer(environment, directChannel, membership, placement, state, diskVerifier, store);
        readinessTracker.verifyDisk(announcer::queryObservers);
        Flooder flooder = new Flooder(
                directChannel,
                placement,
                new RepairCostEstimator(environment, directChannel, loadControl::getBytesPerSecond));
        KeyCapacity capacity = new KeyCapacity(loadControl::getBytesPerSecond);
        ReferralPolicy referralPolicy = new ReferralPolicy(environment.clock(), loadControl, membership, capacity);
        Attester attester = new Attester(
                environment,
                network.parameters().networkId(),
                identity.signingKeyPair(),
                capacity,
                loadControl::getCongestionMillis);
        CrowdDetector crowdDetector = new CrowdDetector(environment, membership, CrowdDetector.REPLICA_QUERY_COUNT);
        return new Replica(
                store,
                state,
                placement,
                readinessTracker,
                migration,
                new LookupHandler(
                        environment,
                        store,
                        retirements,
                        readinessTracker,
                        placement,
                        referralPolicy,
                        attester,
                        crowdDetector,
                        fetchPacer),
                new RetirementServer(
                        environment, membership, directChannel, loadControl, placement, store, retirements),
                new ProxyServer(
                        environment,
                        network,
                        membership,
                        identity.key(),
                        directChannel,
                        capacity,
                        loadControl,
                        referralPolicy::shouldShedLookup),
                new StoreHandler(
                        environment,
                        loadControl,
                        admission,
                        placement,
                        store,
                        retirements,
                        readinessTracker,
                        flooder,
                        announcer),
                new CounterHandler(placement, diskVerifier),
                new TunneledProofs(
                        environment.withRandomStream("proofs"), membership, diskVerifier, antiEntropy, poolFactory),
                new ReconciliationHandler(
                        environment,
                        network.parameters(),
                        placement,
                        store,
                        retirements,
                        diskVerifier,
                        readinessTracker));
    }

    private record Replica(
            RecordStore store,
            ReplicaState state,
            Placement placement,
            ReadinessTracker readinessTracker,
            RecordMigration migration,
            LookupHandler lookupHandler,
            RetirementServer retirementServer,
            ProxyServer proxyServer,
            StoreHandler storeHandler,
            CounterHandler counterHandler,
            TunneledProofs tunneledProofs,
            ReconciliationHandler reconciliationHandler) {}
}
