package net.redwater.netdb.core.client;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import net.redwater.netdb.core.directory.Referral;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.TableState;
import net.redwater.netdb.core.overload.AttemptQueue;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Span;
import net.redwater.netdb.core.runtime.Wait;
import net.redwater.netdb.core.tunnel.QuantileRange;
import net.redwater.netdb.core.tunnel.Tunnel;
import org.jspecify.annotations.Nullable;

/** One lookup: asks replicas or proxies until the tally allows a result, then saves the version before returning it (R2). */
final class LookupOperation implements AttemptScheduler.Operation {
    private static final long RESULT_TIMEOUT_MILLIS = 9700;

    private static final long INITIAL_BACKOFF_MILLIS = 100;
    private static final long MAX_BACKOFF_MILLIS = 1600;

    private enum State {
        ASKING_REPLICAS,
        ASKING_PROXIES,
        /** The proxies have failed, and the replicas serve only direct lookups. It lasts while their responses make progress. */
        BYPASSING_PROXIES,
        SAVING_VERSION,
        FINISHED
    }

    private final ClientContext context;
    private final LookupTarget target;
    private final boolean earlyLastKnown;
    private final boolean precedesStore;
    private final VersionMemory.Slot versionSlot;
    private final Consumer<SignedRecord> recordObserver;
    private final Consumer<OperationResult> callback;
    private final RoutingKey routingKey;
    private final ReadTally tally;
    private final DirectLookup direct;
    private final MissingReplicaSearch search;
    private final AttemptScheduler scheduler;
    private final long startMillis;
    private final int clockRevision;
    private @Nullable ProxiedLookup proxied;
    private State state;
    private Cancellable saveTimer = Cancellable.NONE;
    private int progress;

    /** The groups of the latest read. It stays one if replicas then claim newer versions, the table expires or the clock steps. */
    private @Nullable ReplicaGroups readGroups;

    /** Whether a quorum has answered with an older version than the identity has seen. */
    private boolean rolledBack;

    /** Whether the last response left a sufficient read, which is withheld in order to ask the missing replicas through further tunnels. */
    private boolean isReadWithheld;

    private boolean isSearchEnded;

    LookupOperation(
            ClientContext context,
            LookupRequest request,
            VersionMemory.Slot versionSlot,
            AttemptQueue.Ticket ticket,
            long startMillis,
            Consumer<SignedRecord> recordObserver,
            Consumer<OperationResult> callback) {
        this.context = context;
        target = request.target();
        earlyLastKnown = request.earlyLastKnown();
        precedesStore = request.precedesStore();
        this.versionSlot = versionSlot;
        this.startMillis = startMillis;
        this.recordObserver = recordObserver;
        this.callback = callback;
        Environment environment = context.environment();
        clockRevision = environment.clock().getRevision();
        long startWallMillis = environment.clock().getWallTimeMillis();
        routingKey = context.network().getRoutingKeyAt(environment.crypto(), target.getKey(), startWallMillis);
        tally = new ReadTally(context, target, startWallMillis);
        direct = new DirectLookup(routingKey, tally);
        search = new MissingReplicaSearch(tally);
        Backoff backoff = new Backoff(environment.random(), INITIAL_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
        scheduler = new AttemptScheduler(
                context,
                this,
                new AttemptScheduler.Settings(AttemptQueue.Rank.LOOKUP, Priority.FIRST_ATTEMPT, backoff),
                ticket);
        Referral referral = getReferral();
        // Without the closest group, a direct lookup needs two tunnels in turn, while two proxies answer at once.
        state = referral.isHot()
                        && (100 * drawTunnelQuantile() < referral.proxiedPercent()
                                || context.hotKeys().getAnswerCount(target.getKey()) > 1)
                ? State.ASKING_PROXIES
                : State.ASKING_REPLICAS;
    }

    /** Is uniform over all identities' lookups, so the replicas get their share. It goes to the slowest tunnels, since proxies add a round trip. */
    private double drawTunnelQuantile() {
        List<Tunnel> tunnels = context.tunnels().getTunnels();
        QuantileRange range =
                tunnels.isEmpty() ? QuantileRange.ALL : tunnels.get(0).getRoundTripQuantiles();
        return context.environment().random().nextDouble(range.min(), range.max());
    }

    void start() {

        context.retainedRecords().beginLookup(target.getKey());
        scheduler.start(startMillis + AttemptScheduler.OPERATION_TIMEOUT_MILLIS);
    }

    @Override
    public boolean isTableUsable() {
        // An expired table gives no result, but may give a last known record.
        return context.membership().getTableState() != TableState.JOINING;
    }

    @Override
    public boolean prefersTunnel(Tunnel tunnel) {
        return readGroups != null && search.needsAttempt(tunnel, getGroups());
    }

    @Override
    public boolean expectsAllTunnels() {
        if (scheduler.getAttemptCount() < 2 || rolledBack) {
            return false;
        }
        ReplicaGroups groups = getGroups();
        if (state != State.ASKING_REPLICAS) {
            return tally.lacksOnlySilentReplicas(groups) && tally.getStrength(groups) == ReadTally.Strength.READ;
        }
        return (tally.lacksOnlySilentReplicas(groups) && direct.areSeniorsSilent(groups))
                || (readGroups != null && !isSearchEnded && tally.isProvisional(groups));
    }

    /** Proxies may withhold attestations, so a lookup that has asked them keeps trying others. */
    @Override
    public boolean awaitsSilentReplicas() {
        ReplicaGroups groups = getGroups();
        return proxied == null
                && scheduler.hasFullPoolResponded()
                && context.membership().isReadable()
                && tally.getStrength(groups) == ReadTally.Strength.NONE
                && tally.lacksOnlySilentReplicas(groups);
    }

    /** A key that is hot is asked of its replicas only once, and only by the share of lookups that they have room for. */
    @Override
    public @Nullable Request createRequest(Attempt attempt) {
        ReplicaGroups groups = getGroups();
        search.recordAttempt(attempt, groups);
        Referral referral = getReferral();
        if (referral.isHot()
                && (state == State.ASKING_PROXIES || (state == State.ASKING_REPLICAS && attempt.index() > 0))) {
            if (proxied == null) {
                proxied = new ProxiedLookup(context, target.getKey(), routingKey, tally, startMillis);
            }
            Request request = proxied.createRequest(attempt, groups, referral);
            if (request != null) {
                state = State.ASKING_PROXIES;
                return request;
            }
        }
        state = state == State.BYPASSING_PROXIES ? state : State.ASKING_REPLICAS;
        return direct.createRequest(attempt, groups, rolledBack, context.lane().isCongested());
    }

    /** A direct response is late mostly because replicas are, and a hedge would ask the same ones (journal/hedges.md). */
    @Override
    public OptionalLong getFanOutMillis(Attempt attempt) {
        return proxied != null && proxied.hasSent(attempt)
                ? OptionalLong.of(proxied.getFanOutMillis(attempt))
                : OptionalLong.empty();
    }

    /** A publish cannot afford to wait until the attempt is overdue. So it hedges once a last relay could have timed out. */
    @Override
    public OptionalLong getUnusedTunnelDelayMillis(Attempt attempt) {
        long roundTripMillis = attempt.tunnel().getRoundTripMillis();
        return precedesStore && attempt.index() == 0
                ? OptionalLong.of(roundTripMillis + DirectLookup.computeMinTimeoutMillis(roundTripMillis))
                : OptionalLong.empty();
    }

    @Override
    public boolean handleResponse(Attempt attempt, Response response) {
        ReplicaGroups groups = getGroups();
        boolean wasHot = getReferral().isHot();
        boolean isTunnelSearched = search.recordResponse(attempt);
        boolean isProxied = proxied != null && proxied.hasSent(attempt);
        if (isProxied) {
            Objects.requireNonNull(proxied).handleResponse(attempt, response, groups);
        } else {
            direct.handleResponse(attempt, response);
            ReferralVote.updateHotKeys(context, target.getKey(), groups, tally);
        }
        // Weaker quorums wait for more sources, so that no hostile relay or proxy can choose the answers (R6).
        ReadTally.Strength strength = tally.getStrength(groups);
        if (strength != ReadTally.Strength.NONE || (context.membership().isReadable() && tally.isRead(groups))) {
            readGroups = groups;
        }
        boolean sufficient = switch (strength) {
            case CONFIRMED_READ, BOTH_GROUPS_READ -> true;
            case SENIOR_READ ->
                scheduler.hasSecondTunnelResponded() || (proxied != null && proxied.hasSecondProxyAttested());
            // Stale Sybils may have displaced the record that a senior claims, and a further request can fetch it.
            case READ ->
                scheduler.haveAllTunnelsResponded() && groups.senior().stream().noneMatch(tally::hasUnbackedClaim);
            case NONE -> false;
        };
        if (sufficient && state == State.BYPASSING_PROXIES) {
            context.hotKeys().restoreFallback(target.getKey());
        }
        isReadWithheld = sufficient && awaitsMissingReplicas(attempt, groups);
        if (sufficient && !isReadWithheld && tryFinishRead(groups, strength)) {
            return true;
        }
        if (earlyLastKnown
                && readGroups == null
                && scheduler.haveAllTunnelsResponded()
                && tally.hasLiveBody()
                && !isRolledBack()) {
            finishWithLastKnown(new OperationResult.Unavailable(TimeoutCause.MISSING_QUORUM_MESSAGE));
            return true;
        }
        int previousProgress = progress;
        progress = Math.max(progress, tally.measureProgress(groups));
        if (isProxied && ProxiedLookup.isDirectLookupOffered(response, groups)) {
            state = State.BYPASSING_PROXIES;
            return true;
        }
        if (state == State.BYPASSING_PROXIES && !isProxied && progress == previousProgress) {
            state = State.ASKING_PROXIES;
        }
        return progress > previousProgress
                || (sufficient && isTunnelSearched)
                || wasHot != getReferral().isHot();
    }

    @Override
    public Optional<OperationResult.Busy> findOverloadResult() {
        return getReferral().isHot() ? Optional.empty() : tally.getReplies().findOverloadResult(getGroups());
    }

    /** {@link OperationGuard} repeats a lookup that spans a change of the clock, and the repetition needs the remaining time. */
    @Override
    public boolean isObsolete() {
        return context.environment().clock().getRevision() != clockRevision;
    }

    @Override
    public void handleTimeout() {
        ReplicaGroups groups = getGroups();
        if (tryFinishLatestRead(groups)) {
            return;
        }
        OperationResult failure = describeFailure(groups);
        if (failure instanceof OperationResult.Unavailable unavailable && tally.hasLiveRecord() && !isRolledBack()) {
            finishWithLastKnown(unavailable);
        } else {
            finish(failure);
        }
    }

    private void finishWithLastKnown(OperationResult.Unavailable failure) {
        SignedRecord record = Objects.requireNonNull(tally.getNewestRecord());
        saveVersion(
                record,
                false,
                () -> context.createResult(target, record, false) instanceof OperationResult.Found found
                        ? failure.withLastKnown(found)
                        : failure);
    }

    /** Ends the wait for the replicas that provisional answers lack, so that a sufficient read gives the result now or when it arrives. */
    void endSearch() {
        isSearchEnded = true;
        if (isReadWithheld && state != State.SAVING_VERSION && state != State.FINISHED && !isObsolete()) {
            tryFinishLatestRead(getGroups());
        }
    }

    private boolean tryFinishLatestRead(ReplicaGroups groups) {
        ReadTally.Strength strength = tally.getStrength(groups);
        return strength == ReadTally.Strength.NONE
                ? readGroups != null
                        && tally.isResultPlausible(readGroups)
                        && tryFinishRead(readGroups, ReadTally.Strength.READ)
                : tryFinishRead(groups, strength);
    }

    void finish(OperationResult result) {
        if (state != State.FINISHED) {
            state = State.FINISHED;
            context.retainedRecords().endLookup(target.getKey());

            scheduler.stop();
            saveTimer.cancel();
            callback.accept(result);
        }
    }

    /** A further attempt takes a round trip, and as long again for a silent replica. It must leave half of the call to a publish that follows. One that has been pipelined is due by now. */
    private boolean awaitsMissingReplicas(Attempt attempt, ReplicaGroups groups) {
        long responseMillis =
                context.getMonotonicMillis() + 2 * attempt.tunnel().getRoundTripMillis();
        return !isSearchEnded
                && tally.isProvisional(groups)
                && (!scheduler.haveAllTunnelsResponded()
                        || context.tunnels().getTunnels().stream().anyMatch(this::prefersTunnel))
                && (scheduler.hasPipelinedAttempt()
                        || responseMillis - startMillis
                                <= AttemptScheduler.OPERATION_TIMEOUT_MILLIS / (precedesStore ? 2 : 1));
    }

    private OperationResult describeFailure(ReplicaGroups groups) {
        if (rolledBack) {
            return new OperationResult.Unavailable("the replicas hold an older version than this client has seen");
        }
        if (QuorumPolicy.getHonestQuorum(groups.senior()).isMet(tally::hasClockConflict)) {
            return new OperationResult.Unavailable(
                    "this router's time differs from that of the key's replicas or of their record by more than max_clock_skew");
        }
        OperationResult.Busy proxiesBusy = proxied != null && proxied.isRefused() ? OperationResult.Busy.DEFAULT : null;
        return Optional.<OperationResult>ofNullable(proxiesBusy)
                .or(tally.getReplies()::findBusyResult)
                .or(() -> tally.getReplies().findRejectedResult(groups.senior()))
                .orElseGet(scheduler::describeTimeout);
    }

    /** Returns false if the read conflicts with a version that an earlier lookup saw, which a retry may resolve. */
    private boolean tryFinishRead(ReplicaGroups groups, ReadTally.Strength strength) {
        assert groups.equals(readGroups) || tally.isRead(groups);
        boolean confirmed = strength == ReadTally.Strength.CONFIRMED_READ;
        VersionMemory.SeenVersion seenVersion = versionSlot.getHighestVersion();
        SignedRecord newestRecord = tally.getNewestRecord();
        rolledBack = isRolledBack();
        if (rolledBack && newestRecord != null) {
            versionSlot.handleRefusedRecord(newestRecord);
        }
        SignedRecord record = rolledBack ? findRetainedRecord(seenVersion.stamp(), confirmed) : newestRecord;
        if (record != null) {
            saveVersion(
                    record,
                    !rolledBack && tally.isNewestRecordReplicated(groups),
                    () -> context.createResult(target, record, confirmed));
        } else if (mayHaveLiveRecord(seenVersion, confirmed)) {
            return false;
        } else {
            finish(new OperationResult.NotFound(confirmed));
        }
        return true;
    }

    /** Returns whether the key may have a live record, although the read has none that this identity accepts. */
    private boolean mayHaveLiveRecord(VersionMemory.SeenVersion seenVersion, boolean confirmed) {
        boolean isSeenVersionCovered = tally.hasObsoleteRecordFrom(seenVersion.stamp());
        if (seenVersion.isLive(context.environment().clock())) {
            // Had it been saved after the higher version's expiry, a confirmed read would have it.
            // A record without a generation rarely follows one that has one, so its absence more likely is a loss.
            return !(confirmed
                    && isSeenVersionCovered
                    && seenVersion.stamp().rank().generation() > 0);
        }
        // An expired version that no replica shows is no evidence against a live record. A retirement is.
        return tally.hasLiveRecord()
                && !isSeenVersionCovered
                && !versionSlot.isRetired(Objects.requireNonNull(tally.getNewestRecord()))
                && !seenVersion.isUnexpiredWithdrawal(context.environment().clock());
    }

    private void saveVersion(SignedRecord record, boolean replicated, Supplier<OperationResult> resultSupplier) {
        if (!versionSlot.hasCapacity()) {
            finish(OperationResult.Busy.VERSION_MEMORY_FULL);
            return;
        }
        state = State.SAVING_VERSION;
        scheduler.stop();
        context.retainedRecords().updateRecord(record, replicated);
        recordObserver.accept(record);
        Span span = context.openSpan();
        versionSlot.saveVersion(
                record,
                durable -> span.resume(
                        Wait.VERSION_FSYNC,
                        () -> finish(durable ? resultSupplier.get() : OperationResult.Unavailable.DISK_FAILURE)));
        if (state == State.SAVING_VERSION) {
            saveTimer = context.schedule(
                    startMillis + RESULT_TIMEOUT_MILLIS - context.getMonotonicMillis(),
                    () -> span.resume(Wait.VERSION_FSYNC, this::handleSaveTimeout));
        }
    }

    private void handleSaveTimeout() {
        finish(
                context.admission().isOverloaded()
                        ? OperationResult.Busy.DEFAULT
                        : OperationResult.Unavailable.DISK_FAILURE);
    }

    private boolean isRolledBack() {
        SignedRecord record = tally.getNewestRecord();
        return record == null
                ? versionSlot.getHighestVersion().stamp().isNewerThan(VersionStamp.NONE)
                : versionSlot.isSuperseded(record) || versionSlot.isRetired(record);
    }

    /** The copy replaces an older live record, or the expired one of a confirmed read. Sybils can hide a newer one from any other read. */
    private @Nullable SignedRecord findRetainedRecord(VersionStamp stamp, boolean confirmed) {
        SignedRecord record = tally.hasLiveRecord() || (confirmed && tally.getNewestRecord() != null)
                ? context.retainedRecords().findRecord(target.getKey(), stamp)
                : null;
        if (record == null || versionSlot.isRetired(record)) {
            return null;
        }
        // The copy may be of an unsaved version, and the live record saved since.
        boolean isExpired =
                record.getHeader().isExpired(context.environment().clock().getWallTimeMillis());
        return isExpired && tally.hasLiveRecord() ? null : record;
    }

    private ReplicaGroups getGroups() {
        return context.membership().getTable().getReplicas(routingKey);
    }

    /** A push may list the key while the lookup runs. */
    private Referral getReferral() {
        context.hotKeys()
                .adoptListing(target.getKey(), routingKey, context.membership().getHotKeys());
        return context.hotKeys().getReferral(target.getKey());
    }
}
