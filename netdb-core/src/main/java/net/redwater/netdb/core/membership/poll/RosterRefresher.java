package net.redwater.netdb.core.membership.poll;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.probe.QuorumProbe;
import net.redwater.netdb.core.membership.roster.Roster;
import net.redwater.netdb.core.membership.roster.RosterDelta;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.ClockComparison;
import net.redwater.netdb.core.membership.state.LocalRoster;
import net.redwater.netdb.core.membership.state.MajorityLease;
import net.redwater.netdb.core.membership.state.MembershipContext;
import net.redwater.netdb.core.membership.state.MembershipStore;
import net.redwater.netdb.core.membership.state.PeerSample;
import net.redwater.netdb.core.membership.state.SplitState;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/** Decides when to poll and whom: a few floodfills as a rule, more when in doubt, and the seeds as the last resort. */
public final class RosterRefresher {
    static final int NARROW_PEER_COUNT = 5;
    public static final int WIDE_PEER_COUNT = 15;

    /** A poll and its retry fit in the maximum write lag. On a slow path polls start earlier, so that they end in time. */
    private static final long MIN_INTERVAL_MILLIS = 20_000;

    private static final long MAX_INTERVAL_MILLIS = 25_000;

    /** The timeout of the first attempt of an urgent poll. Each failure doubles it. */
    private static final int INITIAL_TIMEOUT_MILLIS = 900;

    /** The download timeout of a wide poll. It doubles after each expiry, so that a slow link gets a large roster in the end. */
    private static final long INITIAL_DOWNLOAD_TIMEOUT_MILLIS = 8000;

    /** Also applies to a new router, which has no table to keep current and no other peers to ask. */
    private static final long MAX_DOWNLOAD_TIMEOUT_MILLIS = 512_000;

    /** If a third of the members list a floodfill, so many of 15 do in 3 of 10,000 polls. */
    private static final int CONCLUSIVE_LISTING_COUNT = 12;

    private static final int MAX_STALE_POLL_REPETITION_COUNT = 2;

    /** One of this many consecutive failed attempts searches for other voters. */
    private static final int VOTER_SEARCH_PERIOD = 4;

    private static final long INITIAL_RETRY_MILLIS = 100;
    private static final long MAX_RETRY_MILLIS = 4000;

    private static final long MIN_EARLY_POLL_INTERVAL_MILLIS = 3000;
    private static final long SILENT_PEER_INTERVAL_MILLIS = 500;
    private static final long SEED_INTERVAL_MILLIS = 2000;

    /** A minority of the seeds decides only after so many failed polls: one of the seeds, and one of the founders. */
    private static final int MINORITY_FAILURE_COUNT = 2;

    private static final long INITIAL_SEED_CHECK_MILLIS = 10_000;
    private static final long MAX_SEED_CHECK_MILLIS = 240_000;

    /** What the latest poll has shown. */
    private enum State {
        /** Most peers reply. */
        CONNECTED,
        /** Most peers of a wide poll were silent. */
        ISOLATED,
        /** This router has no table, and sends single queries only, because the seeds are silent or overloaded. */
        AWAITING_SEEDS
    }

    private final MembershipContext context;
    private final MembershipStore store;
    private final LocalRoster local;
    private final MajorityLease lease;
    private final SplitState splitState;
    private final LongPredicate hasBackup;
    private final UnaryOperator<FloodfillTable> tableReducer;
    private final Consumer<RosterPoll.Result> resultListener;
    private final Consumer<ClockComparison> clockListener;
    private final PeerMonitor monitor;
    private final Backoff retryBackoff;

    /** Delays the monitor after a poll that it has caused has failed. */
    private final Backoff monitorBackoff;

    private final Backoff seedCheckBackoff;

    /** When to poll the seeds again about a first table that most peers did not vote on, or {@link Long#MAX_VALUE}. */
    private long nextSeedCheckMillis;

    private boolean anySeedReplied;
    private State state = State.CONNECTED;
    private @Nullable RosterPoll poll;
    private Cancellable timer = Cancellable.NONE;
    private long downloadTimeoutMillis = INITIAL_DOWNLOAD_TIMEOUT_MILLIS;
    private int failureCount;
    private boolean latestPollFailed;
    /** Whether voters have forgotten the later members since the latest result. Their votes no longer show that once they admit others. */
    private boolean growthForgotten;

    private long nextEarlyPollMillis = Long.MIN_VALUE;
    private long nextRenewalMillis = Long.MIN_VALUE;

    /** The other addresses at which the next wide poll asks silent peers. One voter's word suffices, since only their keys can reply. */
    private final Map<Contact, Contact> movedPeers = new HashMap<>();

    /** {@code tableReducer} returns the subset of a table of which half must vouch too, to renew an expired {@code lease}. */
    public RosterRefresher(
            MembershipContext context,
            MembershipStore store,
            LocalRoster local,
            MajorityLease lease,
            SplitState splitState,
            LongPredicate hasBackup,
            UnaryOperator<FloodfillTable> tableReducer,
            Consumer<ClockComparison> clockListener,
            Consumer<RosterPoll.Result> resultListener) {
        this.clockListener = clockListener;
        this.context = context;
        this.store = store;
        this.local = local;
        this.lease = lease;
        this.hasBackup = hasBackup;
        this.tableReducer = tableReducer;
        this.splitState = splitState;
        this.resultListener = resultListener;
        monitor = new PeerMonitor(context, this::refreshNow);
        retryBackoff = new Backoff(context.environment().random(), INITIAL_RETRY_MILLIS, MAX_RETRY_MILLIS);
        monitorBackoff = new Backoff(context.environment().random(), INITIAL_RETRY_MILLIS, MAX_RETRY_MILLIS);
        seedCheckBackoff =
                new Backoff(context.environment().random(), INITIAL_SEED_CHECK_MILLIS, MAX_SEED_CHECK_MILLIS);
        nextSeedCheckMillis =
                store.loadTimes(MembershipStore.RowKind.PENDING_SEED_CHECK).isEmpty() ? Long.MAX_VALUE : Long.MIN_VALUE;
    }

    public boolean isIsolated() {
        return state != State.CONNECTED;
    }

    /** Returns whether the table that this router has is the best that it can get for now. */
    public boolean hasLatestPollFailed() {
        return latestPollFailed && state != State.AWAITING_SEEDS;
    }

    /** Polls at once, and periodically from then on. */
    public void refreshNow() {
        if (poll == null || poll.cancelIfWaiting()) {
            failureCount = 0;
            startAttempt();
        }
    }

    /** Discards the running poll, because the roster to which its result would apply has been replaced, and polls at once. */
    public void restartPolling() {
        if (poll != null) {
            poll.cancel();
            poll = null;
        }
        refreshNow();
    }

    /** Polls at once for a change to this router's own entry, which a narrow poll cannot decide. */
    public void refreshWidely() {
        if (poll == null || poll.cancelIfWaiting()) {
            pollWidely();
        }
    }

    /**
     * Polls ahead of time if the redundancy budget allows it (O1). An
     * operation may wait for the result, and a narrow poll takes a timeout if one peer is silent.
     */
    public void checkForChanges() {
        if (poll == null
                && state == State.CONNECTED
                && context.getMonotonicMillis() >= nextEarlyPollMillis
                && context.budget().tryAcquire(2 * WIDE_PEER_COUNT)) {
            nextEarlyPollMillis = context.getMonotonicMillis() + MIN_EARLY_POLL_INTERVAL_MILLIS;
            pollWidely();
        }
    }

    private void startAttempt() {
        if (!local.isFresh() && local.lacksTable() == (failureCount % 2 == 0)) {
            pollSeeds();
        } else if (!latestPollFailed
                && state == State.CONNECTED
                && (!isPollUrgent() || local.getOrigin() == LocalRoster.Origin.IMPORT)) {
            pollNarrowly(this::handleNarrowResult);
        } else if (failureCount % VOTER_SEARCH_PERIOD == VOTER_SEARCH_PERIOD / 2
                && context.electorate().getAllVoters(local.getTable()).size()
                        < local.getTable().size()) {
            searchVoters();
        } else {
            pollWidely();
        }
    }

    /** Returns whether saves or acknowledgments wait for the next poll (R8), so that silent peers must not delay it. */
    private boolean isPollUrgent() {
        return !local.isFresh()
                || local.getAgeMillis() >= SlotSchedule.MAX_WRITE_LAG_MILLIS
                || local.isRemovalPossible();
    }

    /** Returns whether this router has no table from the network, and so trusts the majority of the seeds. */
    private boolean isBootstrapping() {
        return local.lacksTable() || local.getOrigin() == LocalRoster.Origin.IMPORT;
    }

    private void pollSeeds() {
        // Seeds that are cut off together with this router must not make the table of a running network look confirmed.
        RosterPoll.Requirement requirement = RosterPoll.Requirement.FRESH_MAJORITY;
        if (isBootstrapping()) {
            requirement = failureCount < MINORITY_FAILURE_COUNT
                    ? RosterPoll.Requirement.MAJORITY
                    : RosterPoll.Requirement.MAJORITY_OR_FRESH_REPLIES;
        }
        startPoll(drawSeeds(), requirement, downloadTimeoutMillis, result -> {
            anySeedReplied = result.availability().anyReplied();
            handleSeedResult(result);
        });
    }

    private PeerSample drawSeeds() {
        return PeerSample.draw(
                context, context.network().seeds().stream().distinct().toList(), WIDE_PEER_COUNT);
    }

    /**
     * Silent seeds may have left, or may be the honest majority. So they are polled until most reply, and then replace a false
     * table. The next regular poll is due at {@code nextPollMillis}.
     */
    private void checkSeeds(long nextPollMillis) {
        nextSeedCheckMillis = context.getMonotonicMillis() + seedCheckBackoff.generateDelayMillis();
        startPoll(drawSeeds(), RosterPoll.Requirement.FRESH_MAJORITY, downloadTimeoutMillis, result -> {
            // A large change is checked again, by which time the corrected roster has been adopted.
            if (result.delta() != null && !result.large()) {
                nextSeedCheckMillis = Long.MAX_VALUE;
                store.delete(MembershipStore.RowKind.PENDING_SEED_CHECK, 0);
            }
            if (result.large()) {
                handleSeedResult(result);
            } else {
                poll = null;
                timer = context.schedule(
                        Math.max(0, nextPollMillis - context.getMonotonicMillis()), this::startAttempt);
            }
        });
    }

    private void pollNarrowly(Consumer<RosterPoll.Result> callback) {
        startPoll(
                PeerSample.draw(context, local.getTable(), NARROW_PEER_COUNT),
                RosterPoll.Requirement.MAJORITY,
                MembershipContext.TIMEOUT_MILLIS,
                callback);
    }

    /** The voters of an old table may all have left or moved. Any members can name the present ones, but only those decide the poll. */
    private void searchVoters() {
        PeerSample sample = PeerSample.draw(context, local.getTable(), WIDE_PEER_COUNT);
        startPoll(sample, RosterPoll.Requirement.MAJORITY_OR_FRESH, downloadTimeoutMillis, result -> {
            RosterDelta delta = result.delta();
            if (delta == null) {
                reportResult(result, false);
            } else {
                Roster roster = local.computeRoster(delta);
                pollWidely(
                        context.cache().getTable(context.getCrypto(), roster, roster.getStage(context.getWallMillis())),
                        MAX_STALE_POLL_REPETITION_COUNT);
            }
        });
    }

    private void pollWidely() {
        pollWidely(local.getTable(), MAX_STALE_POLL_REPETITION_COUNT);
    }

    /**
     * Removed floodfills that return together can be most of a sample, and would confirm their old roster to each other. Their own
     * polls end within a round trip, so such a poll is repeated. The limit keeps liars from blocking a network's restart.
     * It asks only voters, so that newcomers neither decide a large change nor isolate this router by their silence.
     */
    private void pollWidely(FloodfillTable table, int repetitionCount) {
        PeerSample sample = PeerSample.draw(context, context.electorate().getAllVoters(table), WIDE_PEER_COUNT)
                .replacePeers(movedPeers);
        movedPeers.clear();
        startPoll(sample, RosterPoll.Requirement.MAJORITY_OR_FRESH, downloadTimeoutMillis, result -> {
            if (result.delta() != null
                    && result.freshVoteOpposed()
                    && !result.availability().overloaded()
                    && repetitionCount > 0) {
                pollWidely(table, repetitionCount - 1);
            } else {
                handleResult(result, true);
            }
        });
    }

    private void startPoll(
            PeerSample sample,
            RosterPoll.Requirement requirement,
            long baseDownloadTimeoutMillis,
            Consumer<RosterPoll.Result> callback) {
        timer.cancel();
        int timeoutMillis = !isPollUrgent() || state == State.AWAITING_SEEDS
                ? MembershipContext.TIMEOUT_MILLIS
                : Math.min(Request.MAX_TIMEOUT_MILLIS, INITIAL_TIMEOUT_MILLIS << Math.min(failureCount, 2));
        poll = new RosterPoll(
                context, local, hasBackup, clockListener, result -> callback.accept(discardIfUnconfirmed(result)));
        poll.start(
                sample,
                requirement,
                timeoutMillis,
                local.lacksTable()
                        ? MAX_DOWNLOAD_TIMEOUT_MILLIS
                        : baseDownloadTimeoutMillis + 2L * context.admission().getTimeoutExtensionMillis());
    }

    private RosterPoll.Result discardIfUnconfirmed(RosterPoll.Result result) {
        RosterDelta delta = result.delta();
        RosterPoll endedPoll = Objects.requireNonNull(poll);
        growthForgotten |= endedPoll.isGrowthForgotten();
        if (delta == null) {
            movedPeers.putAll(endedPoll.getMovedPeers());
            return result;
        }
        movedPeers.clear();
        if (local.lacksTable()
                && !result.availability().majorityReplied()
                && !context.isFounder(context.getOwnPosition())) {
            nextSeedCheckMillis = context.getMonotonicMillis() + INITIAL_SEED_CHECK_MILLIS;
            store.putTime(MembershipStore.RowKind.PENDING_SEED_CHECK, context.getWallMillis());
        }
        if (endedPoll.isUnconfirmed()) {
            local.offerRestoredRoster(local.computeRoster(delta));
            return result.toFailure();
        }
        if (growthForgotten) {
            Roster roster = local.computeRoster(delta);
            growthForgotten = context.hasLaterMembers(roster) && endedPoll.losesLaterMembers(roster);
        }
        return growthForgotten ? result.toFailure() : result;
    }

    /** Where two seeds disagree, the floodfills on which they agree decide before this router is ready. */
    private void handleSeedResult(RosterPoll.Result result) {
        if (result.delta() == null || result.conclusive()) {
            handleResult(result, false);
        } else {
            local.applyDelta(result.delta());
            pollWidely();
        }
    }

    /**
     * Liars are the majority of a small sample now and then. A few false entries displace a key's replicas, many could
     * replace the peers of all later polls, and a false report of its own removal makes a floodfill rejoin.
     */
    private void handleNarrowResult(RosterPoll.Result result) {
        RosterDelta delta = result.delta();
        boolean critical = delta != null && (result.large() || delta.affectsPosition(context.getOwnPosition()));
        boolean sampled = local.getTable().size() > NARROW_PEER_COUNT;
        if (sampled && critical) {
            pollWidely();
        } else if (sampled && result.contested()) {
            pollNarrowly(later -> handleResult(result.intersectWith(later), false));
        } else {
            handleResult(result, false);
        }
    }

    /** Removed floodfills can be most of a sample, and would confirm their old table to each other (R15). */
    private void handleResult(RosterPoll.Result result, boolean wide) {
        RosterDelta delta = result.delta();
        if (delta == null || (!lease.isExpired() && (result.freshlyConfirmed() || isBootstrapping()))) {
            reportResult(result, wide);
            return;
        }
        Roster roster = local.computeRoster(delta);
        FloodfillTable table = splitState.getCommonTable(roster);
        boolean listed = roster.findMember(context.getOwnPosition()) != null;
        if (listed && (lease.isExpired() || !isListedBySample(result, table))) {
            countListings(result, wide, table);
        } else if (!listed
                && wide
                && result.large()
                && !result.freshlyConfirmed()
                && !local.isFresh()
                && !roster.equals(local.getRoster())) {
            // The voters were drawn from another table, and may be a minority of this one.
            local.applyDelta(delta);
            pollWidely();
        } else {
            reportResult(result, wide);
        }
    }

    /** Returns whether the poll's voters make an exact count of the members that list this floodfill unnecessary. */
    private boolean isListedBySample(RosterPoll.Result result, FloodfillTable table) {
        int voterCount = context.electorate().getAllVoters(table).size();
        int ownCount = context.electorate()
                        .getSettledVoters(table)
                        .contains(context.identity().key())
                ? 1
                : 0;
        return result.listingCount() >= CONCLUSIVE_LISTING_COUNT
                || !new TableReachability(voterCount, voterCount - ownCount - result.listingCount()).isCutOff();
    }

    /** Fewer than a third of a table are removed together, or fewer than half once their leases have expired. */
    private void countListings(RosterPoll.Result result, boolean wide, FloodfillTable table) {
        RosterPoll probingPoll = poll;
        boolean expired = lease.isExpired();
        Consumer<Boolean> callback = reached -> {
            if (!Objects.equals(poll, probingPoll)) {
                return;
            }
            if (reached && expired) {
                // The votes may be from before the end of a partition.
                lease.renewLease();
                failureCount = 0;
                startAttempt();
            } else {
                reportResult(reached ? result : result.toFailure(), wide);
            }
        };
        if (expired) {
            countHalf(table, callback);
        } else {
            new ListingCount(context, local.getRoster(), table, callback).sendProbes();
        }
    }

    /** A floodfill that returns from an outage must not wait for its own probes to keep acknowledging stores. */
    private void renewLeaseIfDue() {
        if (lease.isRenewalDue()
                && context.getMonotonicMillis() >= nextRenewalMillis
                && local.getRoster().findMember(context.getOwnPosition()) != null) {
            nextRenewalMillis = Long.MAX_VALUE;
            FloodfillTable table = splitState.getCommonTable(local.getRoster());
            countHalf(table, reached -> {
                nextRenewalMillis = context.getMonotonicMillis() + QuorumProbe.getRepeatDelayMillis(table);
                if (reached && !lease.isExpired()) {
                    lease.renewLease();
                }
            });
        }
    }

    private void countHalf(FloodfillTable table, Consumer<Boolean> callback) {
        QuorumProbe.countInBothTables(
                table,
                tableReducer.apply(table),
                (countedTable, listener) -> new QuorumProbe(
                        context,
                        countedTable,
                        QuorumProbe.createRetentionCheck(context),
                        TableReachability::reachesHalf,
                        listener),
                agreed -> callback.accept(agreed.get(0)));
    }

    private void reportResult(RosterPoll.Result result, boolean wide) {
        RosterPoll.Availability availability = result.availability();
        if (result.delta() != null) {
            downloadTimeoutMillis = INITIAL_DOWNLOAD_TIMEOUT_MILLIS;
        } else if (poll != null && poll.hasDownloadTimedOut()) {
            downloadTimeoutMillis = Math.min(MAX_DOWNLOAD_TIMEOUT_MILLIS, 2 * downloadTimeoutMillis);
        }
        poll = null;
        boolean wasIsolated = state == State.ISOLATED;
        latestPollFailed = result.delta() == null || local.isCutOff();
        // Neither a longer timeout nor the seeds help while most peers reply but are cut off, and recover within
        // seconds.
        boolean awaitsRecovery = wide
                && !local.lacksTable()
                && availability.majorityReplied()
                && !availability.cutOffPeers().isEmpty();
        failureCount = latestPollFailed && !awaitsRecovery ? failureCount + 1 : 0;
        if (latestPollFailed && mustAwaitSeeds(availability)) {
            state = State.AWAITING_SEEDS;
        } else if (availability.majorityReplied() && (wide || !latestPollFailed)) {
            state = State.CONNECTED;
        } else if ((wide && !availability.stalled()) || state == State.AWAITING_SEEDS) {
            if (state == State.CONNECTED) {
                context.incrementCounter(
                        "membership_isolations", "Times that this router lost contact with most floodfills.");
            }
            state = State.ISOLATED;
        }
        scheduleNextPoll(result, wide, wasIsolated && state == State.CONNECTED);
        resultListener.accept(result);
        if (!latestPollFailed) {
            renewLeaseIfDue();
        }
    }

    /** Overload of the seeds looks like their outage. Founders are too few to matter, and a network's start waits for them. */
    private boolean mustAwaitSeeds(RosterPoll.Availability availability) {
        NetworkDefinition network = context.network();
        // The second poll asks the founders, which may have outlived the seeds. The third accepts a minority of the
        // seeds.
        boolean hasUntriedPeers = (failureCount == 1
                        && network.founders().size() > network.seeds().size())
                || (failureCount == MINORITY_FAILURE_COUNT && anySeedReplied);
        return local.lacksTable()
                && (availability.overloaded() || !(availability.anyReplied() || hasUntriedPeers))
                && !context.isFounder(context.getOwnPosition());
    }

    private void scheduleNextPoll(RosterPoll.Result result, boolean wide, boolean reconnected) {
        if (state == State.AWAITING_SEEDS) {
            List<Contact> peers = new ArrayList<>(context.network().seeds());
            context.network().founders().forEach(founder -> peers.add(founder.contact()));
            monitor.monitorPeers(peers, List.of(), SEED_INTERVAL_MILLIS, monitorBackoff);
            if (result.availability().overloaded()) {
                monitor.recordOverload();
            }
            return;
        }
        if (!latestPollFailed && state == State.CONNECTED) {
            monitor.stop();
            retryBackoff.reset();
            monitorBackoff.reset();
        } else if (wide) {
            // A floodfill that is cut off itself can recover only through the silent peers.
            monitor.monitorPeers(
                    result.availability().silentPeers(),
                    local.isCutOff() ? List.of() : result.availability().cutOffPeers(),
                    SILENT_PEER_INTERVAL_MILLIS,
                    monitorBackoff);
        }
        // Peers that were drawn from a table which has since changed say nothing about isolation.
        RosterDelta delta = result.delta();
        boolean retry = latestPollFailed
                || (isIsolated() && delta != null && !delta.changes().isEmpty());
        long delayMillis = retry ? generateRetryDelayMillis() : generateIntervalMillis(result, reconnected);
        long nowMillis = context.getMonotonicMillis();
        timer = nowMillis >= nextSeedCheckMillis && !retry && delayMillis > Request.MAX_TIMEOUT_MILLIS
                ? context.schedule(0, () -> checkSeeds(nowMillis + delayMillis))
                : context.schedule(delayMillis, this::startAttempt);
    }

    /** The polls that fail while a founder waits for backups must not delay the first one that can succeed. */
    private long generateRetryDelayMillis() {
        long delayMillis = retryBackoff.generateDelayMillis();
        long timeoutLeftMillis = local.getBackupTimeoutLeftMillis();
        if (local.isErased() && timeoutLeftMillis > 0 && timeoutLeftMillis <= delayMillis) {
            retryBackoff.reset();
            return timeoutLeftMillis;
        }
        return delayMillis;
    }

    private long generateIntervalMillis(RosterPoll.Result result, boolean reconnected) {
        RandomGenerator random = context.environment().random();
        // The first interval has a wider range, so that routers that start together do not poll together.
        long minMillis =
                local.getOrigin() == LocalRoster.Origin.POLL ? MIN_INTERVAL_MILLIS : MembershipContext.TIMEOUT_MILLIS;
        long intervalMillis = result.startMonotonicMillis()
                + random.nextLong(minMillis, MAX_INTERVAL_MILLIS)
                - context.admission().getTimeoutExtensionMillis()
                - context.getMonotonicMillis();
        if (!reconnected) {
            return intervalMillis;
        }
        // The floodfills of this router's side can still be removed for their silence, after the poll that ends it.
        return Math.min(
                intervalMillis,
                random.nextLong(SlotSchedule.MAX_REMOVAL_EVIDENCE_AGE_MILLIS, SlotSchedule.SLOT_MILLIS));
    }
}
