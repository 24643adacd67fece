package net.redwater.netdb.core.membership;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import net.redwater.netdb.core.document.DocumentService;
import net.redwater.netdb.core.document.DocumentStore;
import net.redwater.netdb.core.document.SignedDocument;
import net.redwater.netdb.core.document.SubmissionContext;
import net.redwater.netdb.core.document.SubmissionResult;
import net.redwater.netdb.core.exchange.DirectChannel;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.membership.admission.Enrollment;
import net.redwater.netdb.core.membership.backup.BackupHolder;
import net.redwater.netdb.core.membership.backup.BackupIssuer;
import net.redwater.netdb.core.membership.eviction.AuditSuspects;
import net.redwater.netdb.core.membership.hotkey.HotKeyList;
import net.redwater.netdb.core.membership.hotkey.HotKeyPush;
import net.redwater.netdb.core.membership.hotkey.HotKeyRegistry;
import net.redwater.netdb.core.membership.hotkey.PolledHotKeys;
import net.redwater.netdb.core.membership.maintenance.RosterMaintainer;
import net.redwater.netdb.core.membership.poll.RosterPoll;
import net.redwater.netdb.core.membership.poll.RosterRefresher;
import net.redwater.netdb.core.membership.poll.RosterServer;
import net.redwater.netdb.core.membership.probe.ClockVerifier;
import net.redwater.netdb.core.membership.probe.ProbeReply;
import net.redwater.netdb.core.membership.probe.Prober;
import net.redwater.netdb.core.membership.probe.QuorumProbe;
import net.redwater.netdb.core.membership.roster.Member;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.RosterDelta;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.ClockOffsetEstimator;
import net.redwater.netdb.core.membership.state.Electorate;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MajorityLease;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.membership.state.MembershipStore;
import net.redwater.netdb.core.membership.state.ProtocolStatus;
import net.redwater.netdb.core.membership.state.ProtocolVersions;
import net.redwater.netdb.core.membership.state.QueryBudget;
import net.redwater.netdb.core.membership.state.RemovalSchedule;
import net.redwater.netdb.core.membership.state.SharedSettings;
import net.redwater.netdb.core.membership.state.SplitState;
import net.redwater.netdb.core.membership.state.SystemClockHistory;
import net.redwater.netdb.core.membership.state.TableTimeline;
import net.redwater.netdb.core.overload.Admission;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.overload.RedundancyBudget;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.NetworkClock;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.core.wire.RequestType;
import org.jspecify.annotations.Nullable;

/**
 * One router's part in the membership protocol (docs/protocol/membership.md). Every router polls floodfills for the
 * roster; one that has opted in also helps to maintain it. Register it for {@link RequestType#MEMBERSHIP} on every router.
 */
public final class Membership implements MembershipView, RequestHandler {
    /** What listeners have been told. Tables are compared by identity. */
    private record ViewState(
            FloodfillTable table,
            List<FloodfillTable> writeTables,
            TableState state,
            boolean isolated,
            ProtocolStatus protocol) {}

    private final MembershipContext context;
    private final DocumentService documents;
    private final MembershipStore store;
    private final SystemClockHistory clockHistory;
    private final TableTimeline timeline;
    private final LocalRoster local;
    private final ProtocolVersions versions;
    private final MajorityLease lease;
    private final SplitState splitState;
    private final BackupHolder backupHolder;
    private final BackupIssuer backupIssuer;
    private final HotKeyRegistry hotKeyRegistry;
    private final RosterServer server;
    private final Prober prober;

    private final RosterRefresher refresher;
    private final Enrollment enrollment;
    private final List<Runnable> listeners = new ArrayList<>();
    private @Nullable RosterMaintainer maintainer;
    private @Nullable ViewState notifiedState;
    private Cancellable expiryTimer = Cancellable.NONE;
    private Cancellable removalTimer = Cancellable.NONE;
    private final PolledHotKeys hotKeys;
    private Runnable recordLossListener = () -> {};
    private boolean recordsLost;
    private boolean votersDegraded;
    private boolean started;

    private @Nullable SharedSettings otherSettings;

    /** {@code clock} must be the clock and scheduler of {@code environment}. */
    public Membership(
            Environment environment,
            NetworkClock clock,
            DocumentStore documentStore,
            RouterIdentity identity,
            DirectChannel directChannel,
            Admission admission,
            RedundancyBudget budget,
            MembershipCache cache) {
        NetworkDefinition network = documentStore.getNetwork();
        documents = new DocumentService(
                environment.withRandomStream("document"), documentStore, directChannel, this::getTable);
        documentStore.addListener(this::handleDocumentChange);
        context = new MembershipContext(
                environment,
                documents,
                identity,
                new QueryBudget(environment, directChannel),
                admission,
                budget,
                cache,
                clock,
                new ClockOffsetEstimator(),
                new Electorate(network, clock),
                SharedSettings.of(network));
        store = new MembershipStore(context);
        clockHistory = new SystemClockHistory(context, store);
        timeline = new TableTimeline(context, this::notifyListeners);
        local = new LocalRoster(context, store, timeline);
        versions = new ProtocolVersions(local, documents::getProtocolVersion);
        lease = new MajorityLease(context, store);
        splitState = new SplitState(context, store);
        backupHolder = new BackupHolder(context, local, store);
        backupIssuer = new BackupIssuer(context, local, store, this::handleRosterRestore);
        hotKeys = new PolledHotKeys(environment.crypto());
        hotKeyRegistry = new HotKeyRegistry(context, local);
        server = new RosterServer(
                context,
                local,
                splitState,
                hotKeyRegistry,
                versions,
                clockHistory,
                backupIssuer::getGrowthMemory,
                backupIssuer::getRecoveryMillis);
        prober = new Prober(context);

        ClockVerifier clockVerifier = new ClockVerifier(context, local, prober, clockHistory, this::reconcileState);
        refresher = new RosterRefresher(
                context,
                store,
                local,
                lease,
                splitState,
                backupHolder::hasBackup,
                this::getReducedTable,
                clockVerifier::handlePollComparison,
                this::handlePollResult);
        enrollment = new Enrollment(context, local, store, versions, this::reconcileState);
        context.channel().setModeSupplier(this::getBudgetMode);
    }

    /** Loads the stored state and starts polling. A router that its table lists is opted in without being asked. */
    public void start() {
        started = true;
        clockHistory.load();
        enrollment.load();
        lease.load();
        context.electorate().load(store);
        splitState.load();
        backupHolder.load();
        local.load(enrollment.getEntry() != null);
        backupIssuer.load();
        if (enrollment.getEntry() != null) {
            getOrCreateMaintainer().load();
        }
        refresher.refreshNow();
        reconcileState();
    }

    /** Sets the fields of this router's entry and record, which state its versions. Call it before {@link #start}. */
    public void setOwnExtensions(Extensions extensions) {
        versions.setOwnExtensions(extensions);
    }

    public Extensions getOwnExtensions() {
        return versions.getOwnExtensions();
    }

    /** Returns the entries of the table and of the upcoming members. */
    public Roster getRoster() {
        return local.getRoster();
    }

    /** Only for a router that has opted in. */
    public AuditSuspects getAuditSuspects() {
        return getOrCreateMaintainer().getAuditSuspects();
    }

    public DocumentService getDocuments() {
        return documents;
    }

    /** Checks {@code document}, stores it and sends it to floodfills. {@code callback} runs once, possibly within this call. */
    public void submitDocument(SignedDocument document, Consumer<SubmissionResult> callback) {
        documents.submitDocument(
                document,
                new SubmissionContext(
                        local.isFresh(),
                        isSplit(),
                        local.getRoster().getVersionSupport().activeVersion()),
                callback);
    }

    public ProtocolStatus getProtocolStatus() {
        return versions.getStatus();
    }

    @Override
    public int getActiveVersion() {
        return getProtocolStatus().activeVersion();
    }

    /** Declares that this identity has run before, which an erased disk does not show. Call it before {@link #start}. */
    public void recordRestart() {
        local.recordRestart();
    }

    /**
     * Declares that this floodfill's last table before the start had at least {@code minTableSize} members, which a lost roster does not
     * show. It was in use until about the wall time {@code lastUseMillis}, if that is known.
     */
    public void recordFormerTableSize(int minTableSize, OptionalLong lastUseMillis) {
        if (!backupIssuer.haveLaterMembersLeftSince(lastUseMillis) && local.recordFormerTableSize(minTableSize)) {
            handleRosterRestore();
        }
    }

    /** Polls at once, because the path to the floodfills has changed. */
    public void restartPolling() {
        refresher.restartPolling();
    }

    /** Tells the routers that poll this one that it has restarted with an empty record store. */
    public void reportRecordLoss() {
        server.reportRecordLoss();
    }

    /** Runs {@code listener} when all voters of a poll report an empty record store, and those of the previous poll did not. */
    public void setRecordLossListener(Runnable listener) {
        recordLossListener = listener;
    }

    /** Volunteers as a floodfill at {@code endpoint}. A later call with another endpoint keeps the age. */
    public void optIn(Endpoint endpoint) {
        enrollment.optIn(endpoint);
        reconcileState();
    }

    /** Stops volunteering. The other floodfills remove this one after the removal delay. */
    public void optOut() {
        enrollment.optOut();
        reconcileState();
    }

    /**
     * Returns the endpoint to which a last relay may forward a query: that of the floodfill at {@code position} in the newest write
     * table that has one. If none has, the tunnel's origin may have learned of a listing first, so a poll prepares for its retry.
     */
    public @Nullable Endpoint resolveRelayedTarget(long position) {
        List<FloodfillTable> tables = getWriteTables();
        for (int index = tables.size() - 1; index >= 0; index--) {
            Floodfill floodfill = tables.get(index).findFloodfill(position);
            if (floodfill != null) {
                return floodfill.contact().endpoint();
            }
        }
        if (position != context.getOwnPosition()) {
            refresher.checkForChanges();
        }
        return null;
    }

    /**
     * Starts from a trusted table instead of the founders, unless a table is stored. For test networks.
     *
     * @param complete false if {@code table} is only a share, which this router must not pass on as its vote
     */
    public void importTable(FloodfillTable table, boolean complete) {
        if (started) {
            throw new IllegalStateException("importTable must be called before start");
        }
        local.initializeRoster(
                context.cache().getTrustedRoster(context.getCrypto(), table.getFloodfills()),
                complete ? LocalRoster.Origin.IMPORT : LocalRoster.Origin.PARTIAL_IMPORT);
    }

    /**
     * Adds trusted floodfills that are established from the wall time {@code effectiveAtMillis}. For test networks, where
     * it must be called on all floodfills at once, or their polls undo it.
     */
    public void importFloodfills(List<Floodfill> floodfills, long effectiveAtMillis) {
        local.applyDelta(RosterDelta.of(floodfills.stream()
                .map(floodfill -> RosterDelta.Change.createListing(new Member(floodfill, effectiveAtMillis)))
                .toList()));
        reconcileState();
    }

    public MembershipStatus getStatus() {
        FloodfillState state = getState();
        return new MembershipStatus(
                state,
                state == FloodfillState.CANDIDATE ? getProbationLeftMillis() : 0,
                getCandidates().stream().map(Member::getPosition).toList(),
                context.clockOffsets().getMedianMillis().stream()
                        .map(offset -> context.clock().getDisputedOffsetMillis() == 0
                                ? offset
                                : context.clock().getDisputedOffsetMillis())
                        .map(offset -> offset - context.clock().getCorrectionMillis())
                        .findFirst());
    }

    /** Returns the endpoint that this router announces, if the floodfills get no answer from there. */
    public @Nullable Endpoint findUnreachableEndpoint() {
        return enrollment.findUnreachableEndpoint();
    }

    /** Returns why the network cannot save some keys, or does not admit this router, as a sentence for the operator. */
    public @Nullable String findProblem() {
        if (documents.getStore().isRecoveryPending()) {
            return "The network document declares a recovery. Restart this floodfill to apply it.";
        }
        if (isDenied()) {
            return "The network document denies this router the role of a floodfill. Set floodfill = \"off\".";
        }
        if (!local.lacksTable() && local.hasLostMembers()) {
            return "The network file's recovery is ignored, because the floodfill table has fewer than "
                    + NetworkRecovery.MIN_SURVIVOR_COUNT + " of its survivors.";
        }
        if (local.hasLostLaterMembers()) {
            return "This founder has lost the floodfill table, and waits for a later floodfill. If all of them are gone for good, declare a recovery.";
        }
        NetworkRecovery recovery = context.network().recovery();
        if (recovery != null
                && recovery.timeMillis()
                        > context.getWallMillis() + context.getParameters().maxClockSkewMillis()) {
            return "The time of the network file's recovery is " + Instant.ofEpochMilli(recovery.timeMillis())
                    + ", expected a past time in UTC. No floodfill can join until then.";
        }
        return (isMaintaining() ? local.isDegraded() : votersDegraded)
                ? "The network is split, or too many floodfills are down or have opted out, so publishes can fail."
                : enrollment.findRefusalReason();
    }

    /** Returns the median of the floodfills' clocks, or the wall time before any has answered. */
    public long getMedianTimeMillis() {
        return context.getSlotClockMillis();
    }

    /** Returns by how much another router's estimate of {@link #getMedianTimeMillis} may be behind, because clocks differ. */
    public long getMedianLagMillis() {
        return context.clockOffsets().getLagMillis();
    }

    @Override
    public long getMedianClockLeadMillis() {
        return getMedianTimeMillis() - context.getWallMillis();
    }

    /** Returns the state in {@link #getStatus()} without the cost of the other fields. */
    public FloodfillState getState() {
        if (!enrollment.isOptedIn()) {
            return FloodfillState.NONE;
        }
        return getTable().contains(context.identity().key()) ? FloodfillState.ESTABLISHED : FloodfillState.CANDIDATE;
    }

    @Override
    public FloodfillTable getTable() {
        return timeline.getTable();
    }

    @Override
    public List<FloodfillTable> getWriteTables() {
        return timeline.getWriteTables();
    }

    @Override
    public TableState getTableState() {
        return context.clock().isVerified() && !versions.isUpgradeRequired() && !documents.isRefusing()
                ? TableState.fromAge(
                        local.getAgeMillis(),
                        local.getReadLeaseLeftMillis(),
                        refresher.hasLatestPollFailed() && otherSettings == null)
                : TableState.JOINING;
    }

    @Override
    public @Nullable String findIncompatibility() {
        String mismatch = findMismatch();
        return mismatch == null && local.isFresh() && documents.isRefusing() ? documents.describeRefusal() : mismatch;
    }

    /** Returns the difference from the other floodfills for which this one asks to be removed. */
    private @Nullable String findMismatch() {
        if (versions.isUpgradeRequired()) {
            return getProtocolStatus().findProblem();
        }
        if (isReady()) {
            return null;
        }
        return otherSettings == null
                ? documents.findIncompatibility()
                : context.settings().describeMismatch(otherSettings);
    }

    @Override
    public boolean isIsolated() {
        return refresher.isIsolated();
    }

    @Override
    public boolean isSilent(long position) {
        return maintainer != null && maintainer.isSilent(position);
    }

    @Override
    public FloodfillTable getCommonTable() {
        return splitState.isSplit() ? splitState.getCommonTable(local.getRoster()) : getTable();
    }

    @Override
    public boolean mayBeSeparated(long position) {
        return maintainer != null && maintainer.mayBeSeparated(position);
    }

    @Override
    public long getSaveFreeMillis(long position) {
        return maintainer != null && maintainer.isJustLost(position)
                ? MajorityLease.getSaveFreeMillis(context.getParameters())
                : 0;
    }

    @Override
    public int getRosterRestoreCount() {
        return local.getRestoreCount();
    }

    @Override
    public boolean isOptedOut() {
        return !enrollment.isOptedIn() || isDenied();
    }

    @Override
    public boolean areActivationsKnownToAll() {
        return local.getActivationAgeMillis() >= SlotSchedule.MAX_VIEW_LAG_MILLIS;
    }

    @Override
    public boolean isRemovalUnsettled() {
        return local.isRemovalPossible()
                || local.isRemovalRecent()
                || (maintainer != null && !maintainer.mayAcknowledge());
    }

    @Override
    public boolean mayAnswer() {
        return isReadable() && (maintainer == null || maintainer.mayAnswer());
    }

    @Override
    public @Nullable Contact findCandidate(long position) {
        return maintainer == null ? null : maintainer.findCandidate(position);
    }

    @Override
    public void checkForChanges() {
        refresher.checkForChanges();
    }

    @Override
    public HotKeyList getHotKeys() {
        return hotKeys.getList();
    }

    /** Handles a whole datagram of the type HOT_KEY_PUSH, or throws {@code MalformedMessageException}. */
    public void handleHotKeyPush(Endpoint source, byte[] datagram) {
        hotKeys.handlePush(source, HotKeyPush.decode(datagram));
    }

    @Override
    public HotKeyList getNewHotKeys() {
        return hotKeyRegistry.getNewKeys();
    }

    @Override
    public void reportHotKey(RoutingKey routingKey, int proxyCount) {
        hotKeyRegistry.reportHotKey(routingKey, proxyCount);
    }

    @Override
    public void reportCrowd(RoutingKey routingKey) {
        hotKeyRegistry.reportCrowd(routingKey);
    }

    @Override
    public void setPeerStartListener(Prober.StartListener listener) {
        prober.setStartListener(listener);
    }

    @Override
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public void handleRequest(IncomingRequest request) {
        ByteReader reader = RequestType.createReader(request.getPayload());
        MembershipMessage message = MembershipMessage.read(reader);
        if (request.isBridged() && message.dependsOnSource()) {
            request.refuse(MembershipMessage.EMPTY_PAYLOAD);
            return;
        }
        switch (message) {
            case POLL -> server.handlePoll(request, reader);
            case GET_DELTA -> server.handleDeltaRequest(request, reader);
            case GET_MANIFEST -> server.handleManifestRequest(request, reader);
            case GET_PAGE -> server.handlePageRequest(request, reader);
            case CHECK_LISTING -> server.handleListingCheck(request, reader);
            case PROBE -> handleProbe(request, reader);
            case HOT_KEY -> hotKeyRegistry.handleNotice(request, reader);
            case SYNC_BACKUP -> backupIssuer.handleRequest(request, reader);
            case REPORT_ROSTER_LOSS -> handleRosterLossReport(request);
            case GET_GOSSIP ->
                dispatchToMaintainer(request, active -> active.getGossip().handleGossipRequest(request));
            case GET_ANNOUNCEMENTS ->
                dispatchToMaintainer(request, active -> active.getGossip().handleAnnouncementsRequest(request, reader));
            case CHECK_LOSS -> dispatchToMaintainer(request, active -> active.handleLossCheck(request, reader));
            case CHECK_REMOVAL -> dispatchToMaintainer(request, active -> active.handleRemovalCheck(request, reader));
            case CHECK_EVICTION -> dispatchToMaintainer(request, active -> active.handleEvictionCheck(request, reader));
            case NOTIFY_CONVICTION -> dispatchToMaintainer(request, active -> active.handleConvictionNotice(request));
            case GET_AGE -> dispatchToMaintainer(request, active -> active.handleAgeQuery(request, reader));
            case GET_FORMER_MEMBERS ->
                dispatchToMaintainer(request, active -> active.handleFormerMembersRequest(request, reader));
            case ANNOUNCE -> dispatchToMaintainer(request, active -> active.handleAnnouncement(request, reader));
            case PROBE_INDIRECTLY ->
                dispatchToMaintainer(
                        request, active -> active.getIndirectProber().handleRequest(request, reader));
        }
    }

    private void handleProbe(IncomingRequest request, ByteReader reader) {
        if (reader.getRemaining() > 0 && !isRetained(reader.readLong())) {
            QuorumProbe.sendReply(request, false);
            return;
        }
        long gossipChecksum = maintainer == null ? 0 : maintainer.getGossip().getChecksum();
        // A floodfill with other settings or versions serves no key, so it asks to be removed.
        ProbeReply reply = new ProbeReply(
                enrollment.isOptedOut() || findMismatch() != null,
                clockHistory.getTime(),
                context.clock().getContinuousMillis(),
                enrollment.getClaimedId(),
                gossipChecksum,
                getCondition());
        request.reply(reply.encode(), null);
    }

    private ProbeReply.Condition getCondition() {
        if (!isReadable()) {
            return ProbeReply.Condition.NOT_READY;
        }
        return context.admission().mayStart(Priority.OPTIONAL)
                ? ProbeReply.Condition.SERVING
                : ProbeReply.Condition.OVERLOADED;
    }

    /** Returns whether this floodfill vouches for the member at {@code position} (R15). */
    private boolean isRetained(long position) {
        return local.getRoster().findMember(position) != null
                && (maintainer == null || !maintainer.isRemovalSuspected(position));
    }

    private FloodfillTable getReducedTable(FloodfillTable table) {
        return maintainer == null ? table : maintainer.getReducedTable(table);
    }

    private void handleRosterLossReport(IncomingRequest request) {
        Endpoint source = request.getSource();
        if (source != null) {
            local.recordErasedVolunteer(source);
        }
        request.reply(MembershipMessage.EMPTY_PAYLOAD, null);
    }

    private void dispatchToMaintainer(IncomingRequest request, Consumer<RosterMaintainer> handler) {
        if (maintainer != null && isMaintaining()) {
            handler.accept(maintainer);
        } else {
            request.refuse(MembershipMessage.EMPTY_PAYLOAD);
        }
    }

    private void handleDocumentChange() {
        if (documents.getStore().isRecoveryPending() && !isMaintaining()) {
            documents.getStore().applyRecovery();
            local.applyDelta(RosterDelta.of(List.of()));
            refresher.restartPolling();
        } else if (!local.isFresh()) {
            // The document may have other seeds, or the change for which the latest votes did not count.
            refresher.refreshNow();
        }
        notifyListeners();
    }

    private boolean isDenied() {
        Member entry = enrollment.getEntry();
        return entry != null && enrollment.isOptedIn() && documents.isDenied(entry.getContact());
    }

    /** Returns whether floodfills that could serve may be out of reach, by this router's probes or by the latest voters'. */
    private boolean isSplit() {
        return votersDegraded || local.isDegraded();
    }

    private void handleRosterRestore() {
        refresher.restartPolling();
        reconcileState();
    }

    private void handlePollResult(RosterPoll.Result result) {
        backupIssuer.recordPoll(result.delta() != null);
        if (result.delta() == null) {
            versions.recordFailedPoll(result.availability().requiredVersion());
        } else {
            versions.recordSuccessfulPoll();
        }
        votersDegraded = result.availability().degraded();
        hotKeys.recordPoll(result.hotKeyVotes());
        RosterDelta delta = result.delta();
        if (delta != null && !local.isCutOff()) {
            if (result.availability().recordsLost() && !recordsLost) {
                recordLossListener.run();
            }
            recordsLost = result.availability().recordsLost();
            documents.recordSuccessfulPoll(isSplit());
            // After a pause the expiry timer may not have run yet, and listeners must see both transitions.
            notifyListeners();
            RosterDelta adopted = maintainer != null && isMaintaining() ? maintainer.filterPollResult(delta) : delta;
            if (local.isReturning()
                    && (maintainer != null
                            || local.computeRoster(adopted).findMember(context.getOwnPosition()) != null)) {
                getOrCreateMaintainer().recordReturn();
            }
            local.applyPollResult(
                    adopted, result.ownEntryDisputed(), result.freshlyConfirmed(), result.startMonotonicMillis());
            long splitStartMillis = result.availability().splitStartMillis();
            if (splitStartMillis != SplitState.NOT_SPLIT) {
                timeline.retainTable(local.getRoster(), splitState.getCommonTable(local.getRoster(), splitStartMillis));
                Member ownEntry = local.getRoster().findMember(context.getOwnPosition());
                if (ownEntry != null && ownEntry.activationMillis() > splitStartMillis && isMaintaining()) {
                    splitState.adoptStart(splitStartMillis);
                }
            }
            otherSettings = null;
            reconcileState();
            if (result.availability().laterMembersLeft()) {
                backupIssuer.recordReportedDeparture();
            }
            if (local.isRemovalPossible()) {
                removalTimer.cancel();
                removalTimer = context.schedule(
                        Math.max(0, local.getRemovalDeadlineMillis() - context.getMonotonicMillis()),
                        refresher::refreshNow);
            }
            return;
        }
        if (result.availability().otherSettings() != null) {
            otherSettings = result.availability().otherSettings();
        }
        if (local.isErased()
                && local.lacksTable()
                && enrollment.isOptedIn()
                && result.availability().anyReplied()) {
            backupHolder.reportRosterLoss();
        }
        if (maintainer != null && local.isCutOff() && result.availability().majorityReplied()) {
            maintainer.expediteProbes();
        }
        notifyListeners();
    }

    /** Updates everything that depends on the roster or on the choice to opt in. */
    private void reconcileState() {
        if (!started) {
            return;
        }
        backupIssuer.handleRosterChange();
        enrollment.reconcileEntry();
        if (enrollment.getEntry() != null) {
            RosterMaintainer currentMaintainer = getOrCreateMaintainer();
            currentMaintainer.setRunning(isMaintaining());
            currentMaintainer.handleRosterChange();
        }
        notifyListeners();
    }

    /** A member that has opted out is polled until its removal, so its roster must follow the changes too. */
    private boolean isMaintaining() {
        return enrollment.isOptedIn() || getTable().contains(context.identity().key());
    }

    private QueryBudget.Mode getBudgetMode() {
        if (!isMaintaining()) {
            return QueryBudget.Mode.UNLIMITED;
        }
        if (RemovalSchedule.of(getTable()) == RemovalSchedule.SMALL) {
            return QueryBudget.Mode.SMALL_TABLE;
        }
        return context.admission().hasStandingQueue()
                ? QueryBudget.Mode.LARGE_TABLE_OVERLOADED
                : QueryBudget.Mode.LARGE_TABLE;
    }

    private RosterMaintainer getOrCreateMaintainer() {
        if (maintainer == null) {
            maintainer = new RosterMaintainer(
                    context,
                    local,
                    lease,
                    splitState,
                    backupHolder,
                    store,
                    prober,
                    refresher,
                    enrollment,
                    this::notifyListeners);
        }
        return maintainer;
    }

    private void notifyListeners() {
        long stateLeftMillis = local.isFresh()
                ? SlotSchedule.MAX_VIEW_LAG_MILLIS - local.getAgeMillis()
                : local.getReadLeaseLeftMillis();
        expiryTimer.cancel();
        if (stateLeftMillis > 0) {
            expiryTimer = context.schedule(stateLeftMillis, this::notifyListeners);
        }
        ViewState state = new ViewState(
                getTable(),
                getWriteTables(),
                isWritable() ? TableState.CURRENT : getTableState(),
                isIsolated(),
                getProtocolStatus());
        assert !isReadable() || context.clock().isVerified() : "a table depends on a verified clock";
        assert !isWritable() || isReadable() : "a table that confirms saves must be readable (R8)";
        if (!state.equals(notifiedState)) {
            notifiedState = state;
            List.copyOf(listeners).forEach(Runnable::run);
        }
    }

    private long getProbationLeftMillis() {
        Member entry = enrollment.getEntry();
        return entry == null
                ? context.getParameters().probationMillis()
                : Math.max(0, entry.activationMillis() - context.getWallMillis());
    }

    /** Returns the floodfills that are not established yet, by position. */
    public List<Member> getCandidates() {
        TreeMap<Long, Member> byPosition = new TreeMap<>(Long::compareUnsigned);
        if (maintainer != null) {
            maintainer.getCandidates().forEach(member -> byPosition.put(member.getPosition(), member));
        }
        local.getRoster()
                .findUpcomingMembers(context.getWallMillis())
                .forEach(member -> byPosition.put(member.getPosition(), member));
        byPosition.keySet().removeIf(position -> getTable().findFloodfill(position) != null);
        return List.copyOf(byPosition.values());
    }
}
