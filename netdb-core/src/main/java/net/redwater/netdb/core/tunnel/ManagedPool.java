package net.redwater.netdb.core.tunnel;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.redwater.netdb.core.collection.BoundedMap;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.overload.DecayingSum;
import net.redwater.netdb.core.overload.LeakyBucket;
import net.redwater.netdb.core.overload.PathDelay;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.overload.RedundancyBudget;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.DeadlineTimer;

/** Keeps the number of tunnels that a {@link PoolKind} specifies, and replaces them when they fail or expire. */
final class ManagedPool implements TunnelPool {
    /** A replaced tunnel stays open for responses in flight, since even a failed one may only be slow. */
    private static final long DRAIN_MILLIS = 2L * Request.MAX_TIMEOUT_MILLIS;

    /** An on-demand pool outlasts its demand by this time, in which probes and builds in flight yield their evidence. */
    private static final long LINGER_MILLIS = 2_000;

    /** How often an incomplete pool looks for a larger relay sample, a survey's result or budget. */
    private static final long INCOMPLETE_POLL_MILLIS = 250;

    /** How often to look for a larger relay sample while a tunnel was drawn from a small one. */
    private static final long PROVISIONAL_POLL_MILLIS = 2_000;

    /** How long the last relay takes for a usual store. After that and the round trip, a service needs a second tunnel. */
    private static final long STORE_MILLIS = 450;

    /** For this time after a late answer, a delay is more likely than a failure. */
    private static final long LATE_ANSWER_RETENTION_MILLIS = 30_000;

    /** Tunnels that fail within this time after all were probed have failed that probe, and start no further round. */
    private static final long VERIFICATION_INTERVAL_MILLIS = 3_000;

    /** The budget of replacement builds and probes: a burst of 64 builds, and one per 10 s without any success. */
    private static final int BURST_DATAGRAM_COUNT = 64 * TunnelBuild.DATAGRAM_COUNT;

    private static final double IDLE_DATAGRAMS_PER_SECOND = TunnelBuild.DATAGRAM_COUNT / 10.0;

    private static final long REFUSED_BUILD_WINDOW_MILLIS = 20_000;

    /** If builds take longer, a build, a publish's lookup and its store do not fit into one call. */
    private static final long MAX_ON_DEMAND_BUILD_MILLIS = 2_800;

    /** In an outage of the floodfills every last relay seems disconnected, so a pool replaces this many at once, and then one per interval. */
    private static final int MAX_DISCONNECTED_RELAY_COUNT = 8;

    private static final long DISCONNECTED_RELAY_INTERVAL_MILLIS = 10_000;

    /** How long a pool avoids a last relay that has reached no floodfill. */
    private static final long DISCONNECTED_RELAY_RETENTION_MILLIS = 60_000;

    private final OriginContext context;
    private final PoolKind kind;
    private final TunnelRanking ranking;

    /** A last relay can exhaust it, so no other identity may share it (R12). */
    private final RedundancyBudget budget;

    private final BuildScheduler buildScheduler;
    private final DeadlineTimer maintenanceTimer;
    private final Map<Object, Runnable> demands = new LinkedHashMap<>();

    /** The monotonic time before which the pool needs only one tunnel. */
    private long expansionMillis = Long.MIN_VALUE;

    private long lateAnswerMillis = FirstHop.NEVER;
    private long previousLateAnswerMillis = FirstHop.NEVER;
    private long verificationMillis = FirstHop.NEVER;
    private boolean closed;

    /** Whether a response has arrived since a service's demand began. */
    private boolean hasResponse;

    private final DecayingSum refusedBuilds;
    private final LeakyBucket lastRelayReplacements;
    private final Map<Contact, Long> disconnectionMillisByRelay = new BoundedMap<>(MAX_DISCONNECTED_RELAY_COUNT);

    ManagedPool(OriginContext context, PoolKind kind) {
        refusedBuilds = new DecayingSum(REFUSED_BUILD_WINDOW_MILLIS, context.getNowMillis());
        lastRelayReplacements = new LeakyBucket(1.0 / DISCONNECTED_RELAY_INTERVAL_MILLIS, context.getNowMillis());
        this.context = context;
        this.kind = kind;
        ranking = new TunnelRanking(context);
        budget = new RedundancyBudget(context.environment().clock(), BURST_DATAGRAM_COUNT, IDLE_DATAGRAMS_PER_SECOND);
        buildScheduler = new BuildScheduler(context, this, ranking, budget);
        maintenanceTimer = new DeadlineTimer(context.environment(), this::handleMaintenanceTimeout);
        scheduleMaintenance();
    }

    @Override
    public List<Tunnel> getTunnels() {
        return Collections.unmodifiableList(ranking.getOfferedTunnels());
    }

    @Override
    public List<Tunnel> getAllTunnels() {
        return Collections.unmodifiableList(ranking.getTunnels());
    }

    @Override
    public Cancellable addDemand(Runnable listener) {
        boolean wasIdle = kind == PoolKind.SERVICE && !hasDemand();
        Object key = new Object();
        demands.put(key, listener);
        if (wasIdle) {
            hasResponse = false;
            expansionMillis = Long.MAX_VALUE;
            ranking.getTunnels().forEach(this::scheduleExpansion);
            scheduleMaintenance();
        }
        return () -> {
            if (demands.remove(key) != null && !needsTunnels()) {
                maintenanceTimer.setDeadline(context.getNowMillis() + LINGER_MILLIS);
            }
        };
    }

    @Override
    public void close() {
        closed = true;
        demands.clear();
        releaseTunnels();
    }

    PoolKind getKind() {
        long extensionMillis = context.getExtensionMillis();
        return kind == PoolKind.SERVICE
                        && extensionMillis >= PathDelay.SIGNIFICANT_MILLIS
                        && extensionMillis + context.statistics().getMeanBuildMillis() > MAX_ON_DEMAND_BUILD_MILLIS
                ? PoolKind.STANDING_SERVICE
                : kind;
    }

    QuantileRange getRoundTripQuantiles(OriginTunnel tunnel) {
        return ranking.getRoundTripQuantiles(tunnel);
    }

    boolean hasDemand() {
        return !demands.isEmpty();
    }

    void recordLateAnswer() {
        previousLateAnswerMillis = lateAnswerMillis;
        lateAnswerMillis = context.getNowMillis();
    }

    /**
     * Returns whether relays have recently been slow, so that the pool reacts to timeouts only (O4). That takes two late answers,
     * because one lost datagram causes one.
     */
    boolean hasSeenLateAnswers() {
        return context.getNowMillis() - lateAnswerMillis < LATE_ANSWER_RETENTION_MILLIS
                && context.getNowMillis() - previousLateAnswerMillis < 2 * LATE_ANSWER_RETENTION_MILLIS;
    }

    @Override
    public double getRefusedBuildCount() {
        return refusedBuilds.getSum(context.getNowMillis());
    }

    void recordRefusedBuild() {
        refusedBuilds.addAmount(1, context.getNowMillis());
    }

    /** A build is late or was refused. */
    void handleBuildFailure() {
        expansionMillis = Long.MIN_VALUE;
        scheduleMaintenance();
    }

    /** A relay may forward builds and discard cells, so a tunnel is probed unless a first request is about to test it. */
    void addTunnel(OriginTunnel tunnel) {
        FirstHop firstHop = tunnel.getPath().firstHop();
        if ((kind == PoolKind.CLIENT && context.mayStart(Priority.OPTIONAL))
                || firstHop.needsVerification()
                || ranking.countTunnels(health -> !health.isWorking()) > 0) {
            tunnel.getMonitor().verifyTunnel(TunnelHealth.NEW);
        }
        if (firstHop.isDown()
                && !tunnel.getPath().fallback()
                && !context.firstHops().getActiveHops().isEmpty()) {
            // Other first hops work, so this tunnel only carries the probe.
            retireTunnel(tunnel);
            return;
        }
        ranking.addTunnel(tunnel);
        scheduleExpansion(tunnel);
        handleHealthChange();
    }

    void handleDegradation(OriginTunnel tunnel) {
        demoteTunnel(tunnel);
        if (tunnel.getHealth() == TunnelHealth.FAILED && ranking.removeTunnel(tunnel)) {
            context.statistics().recordTunnelFailure();
            retireTunnel(tunnel);
        }
        // Failures are correlated, so the other tunnels are probed.
        if (context.getNowMillis() - verificationMillis >= VERIFICATION_INTERVAL_MILLIS
                && (tunnel.getHealth() != TunnelHealth.SUSPECT || !hasSeenLateAnswers())) {
            verificationMillis = context.getNowMillis();
            ranking.getTunnels().forEach(this::verifyTunnel);
        }
        handleHealthChange();
    }

    /** A failed tunnel has answered. If no other works, all have met the same sudden delay, and none needs a rebuild (O4). */
    void restoreTunnel(OriginTunnel tunnel) {
        if (needsTunnels()
                && ranking.getWorkingPaths().size() < TunnelRanking.MIN_WORKING_COUNT
                && !ranking.getTunnels().contains(tunnel)) {
            ranking.addTunnel(tunnel);
        }
    }

    void handleHealthChange() {
        scheduleMaintenance();
        // A listener may add or cancel any demand.
        for (Object key : List.copyOf(demands.keySet())) {
            demands.getOrDefault(key, () -> {}).run();
        }
    }

    /** All relays have admitted a request. The replies in its response must not affect the budget of builds (R12). */
    void recordResponse() {
        hasResponse = true;
        budget.recordSuccess(OriginTunnel.ROUND_TRIP_DATAGRAM_COUNT);
    }

    /** Affects only the order of the tunnels, so it may follow a useless response, which floodfills can cause (R12). */
    void demoteTunnel(OriginTunnel tunnel) {
        ranking.demoteTunnel(tunnel);
        ranking.avoidSlowestTunnel();
    }

    /** A tunnel has answered, which may have changed its health or its round trip. */
    void handleAnswer() {
        ranking.avoidSlowestTunnel();
    }

    /** Returns whether a probe may start that makes the last relay exchange {@code extraDatagramCount} further datagrams. */
    boolean tryAcquireProbe(int extraDatagramCount) {
        return context.mayStart(Priority.RETRY)
                && budget.tryAcquire(OriginTunnel.ROUND_TRIP_DATAGRAM_COUNT + extraDatagramCount);
    }

    /** Returns whether {@code tunnel}, whose last relay reaches no floodfill, is to be replaced. It stays in use until then. */
    boolean tryReplaceLastRelay(OriginTunnel tunnel) {
        if (!lastRelayReplacements.addWithinCapacity(1, MAX_DISCONNECTED_RELAY_COUNT, context.getNowMillis())) {
            return false;
        }
        disconnectionMillisByRelay.put(tunnel.getPath().getLastRelay(), context.getNowMillis());
        scheduleMaintenance();
        return true;
    }

    /** Returns the relays at which new tunnels should not end. */
    Set<Contact> getDisconnectedRelays() {
        disconnectionMillisByRelay
                .values()
                .removeIf(millis -> context.getNowMillis() - millis >= DISCONNECTED_RELAY_RETENTION_MILLIS);
        return disconnectionMillisByRelay.keySet();
    }

    private void verifyTunnel(OriginTunnel tunnel) {
        if (tunnel.getMonitor().canVerify() && tryAcquireProbe(0)) {
            tunnel.getMonitor().verifyTunnel(TunnelHealth.UNVERIFIED);
        }
    }

    private void scheduleExpansion(OriginTunnel tunnel) {
        expansionMillis =
                Math.min(expansionMillis, context.getNowMillis() + tunnel.getRoundTripMillis() + STORE_MILLIS);
    }

    private boolean needsTunnels() {
        return !closed && (getKind() != PoolKind.SERVICE || hasDemand());
    }

    /** Events of the same instant share one round of builds. */
    void scheduleMaintenance() {
        if (needsTunnels()) {
            maintenanceTimer.setDeadline(context.getNowMillis());
        }
    }

    private void handleMaintenanceTimeout() {
        if (needsTunnels()) {
            maintainTunnels();
        } else {
            releaseTunnels();
        }
    }

    private void maintainTunnels() {
        // One at a time, because a tunnel's use depends on those that remain.
        OriginTunnel surplus;
        while ((surplus = ranking.findSurplusTunnel(getMaxCount())) != null) {
            retireTunnel(surplus);
        }
        ranking.avoidSlowestTunnel();
        long nowMillis = context.getNowMillis();
        boolean expanded = nowMillis >= expansionMillis;
        long deadlineMillis = expanded ? DeadlineTimer.NEVER : expansionMillis;
        for (OriginTunnel tunnel : ranking.getTunnels()) {
            boolean provisional = tunnel.getPath().sampleSize() < RelaySource.SUFFICIENT_SAMPLE_SIZE;
            deadlineMillis = Math.min(
                    deadlineMillis, provisional ? nowMillis + PROVISIONAL_POLL_MILLIS : tunnel.getExpiryMillis());
        }
        if (!buildScheduler.completePool(expanded ? getTargetCount() : 1) || deadlineMillis <= nowMillis) {
            deadlineMillis = nowMillis + buildScheduler.getRoundDelayMillis(INCOMPLETE_POLL_MILLIS);
        }
        maintenanceTimer.setDeadline(deadlineMillis);
    }

    /** A client has a tunnel on each sticky hop, so that it can use the bandwidth of all. */
    private int getMaxCount() {
        return Math.max(
                kind.getMaxTunnelCount() + (needsSpareTunnel() ? 1 : 0),
                kind == PoolKind.CLIENT ? context.firstHops().countStickyHops() : 0);
    }

    private int getTargetCount() {
        return ranking.getWorkingPaths().size() >= kind.getTunnelCount() || needsSpareTunnel()
                ? getMaxCount()
                : kind.getTunnelCount();
    }

    /** A relay that discards some cells lets probes pass, so its tunnel fails too late for the publish to await a replacement. */
    private boolean needsSpareTunnel() {
        return kind == PoolKind.SERVICE
                && !hasResponse
                && ranking.getTunnels().size() >= kind.getTunnelCount()
                && ranking.countTunnels(health -> health == TunnelHealth.UNRELIABLE || health == TunnelHealth.SUSPECT)
                        > 0
                && context.mayStart(Priority.OPTIONAL);
    }

    private void retireTunnel(OriginTunnel tunnel) {
        ranking.removeTunnel(tunnel);
        context.environment().scheduler().schedule(DRAIN_MILLIS + context.getExtensionMillis(), () -> {
            if (!ranking.getTunnels().contains(tunnel)) {
                tunnel.close();
            }
        });
    }

    private void releaseTunnels() {
        maintenanceTimer.cancel();
        buildScheduler.abortBuilds();
        for (OriginTunnel tunnel : ranking.getTunnels()) {
            ranking.removeTunnel(tunnel);
            tunnel.close();
        }
    }
}
