package net.redwater.netdb.core.tunnel;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.tunnel.link.DeadlineTimer;
import org.jspecify.annotations.Nullable;

/** Keeps the number of tunnels that a {@link PoolKind} specifies, and replaces them when they fail or expire. */
final class ManagedPool implements TunnelPool, TunnelBuild.Listener {
    /** A replaced tunnel stays open for responses in flight, since even a failed one may only be slow. */
    private static final long DRAIN_MILLIS = 2L * Request.MAX_TIMEOUT_MILLIS;

    /** An on-demand pool outlasts its demand by this time, in which probes and builds in flight yield their evidence. */
    private static final long LINGER_MILLIS = 2_000;

    /** How often to look for a larger relay sample while there are too few relays for a tunnel. */
    private static final long INCOMPLETE_POLL_MILLIS = BuildScheduler.RETRY_INTERVAL_MILLIS / 4;

    /** How often to look for a larger relay sample while a tunnel was drawn from a small one. */
    private static final long PROVISIONAL_POLL_MILLIS = 2_000;

    /** For this time after a tunnel has degraded, new ones are probed: a relay may forward builds and discard cells. */
    private static final long VERIFICATION_WINDOW_MILLIS = 5_000;

    /** How long the last relay takes for a usual store. After that and the round trip, a service needs a second tunnel. */
    private static final long STORE_MILLIS = 450;

    private static final int STARVATION_REFUSAL_COUNT = 4;

    private final OriginContext context;
    private final PoolKind kind;
    private final TunnelRanking ranking = new TunnelRanking();
    private final BuildBudget buildBudget;
    private final BuildScheduler buildScheduler;
    private final TimeoutBackoff timeoutBackoff;
    private final DeadlineTimer maintenanceTimer;
    private final ReplacementPolicy replacementPolicy;
    private final Demands demands = new Demands(this::handleDemandCancellation);
    private long lastDegradationMillis = FirstHop.NEVER;

    /** The monotonic time before which the pool needs only one tunnel. */
    private long expansionMillis = Long.MIN_VALUE;

    private int consecutiveRefusalCount;
    private boolean closed;

    ManagedPool(OriginContext context, PoolKind kind) {
        this.context = context;
        this.kind = kind;
        replacementPolicy = new ReplacementPolicy(context, ranking);
        buildBudget = new BuildBudget(
                context.environment().clock(),
                context.exchange().getLoadControl().getRecentLag());
        buildScheduler = new BuildScheduler(context, buildBudget, this);
        timeoutBackoff = new TimeoutBackoff(context.environment().clock());
        maintenanceTimer = new DeadlineTimer(context.environment(), this::handleMaintenanceTimeout);
        if (needsTunnels()) {
            maintenanceTimer.setDeadline(context.getNowMillis());
        }
    }

    @Override
    public List<Tunnel> getTunnels() {
        List<OriginTunnel> usable = ranking.getUsableTunnels();
        findAlternativeFirstHop(usable).ifPresent(usable::add);
        List<OriginTunnel> reliable = new ArrayList<>(usable);
        return Collections.unmodifiableList(
                reliable.removeIf(OriginTunnel::isUnreliable) && areSufficient(reliable) ? reliable : usable);
    }

    @Override
    public List<Tunnel> getAllTunnels() {
        return Collections.unmodifiableList(ranking.getTunnels());
    }

    /** If all {@code usable} tunnels start at one floodfill, returns a withheld one that can ask it (R11). */
    private Optional<OriginTunnel> findAlternativeFirstHop(List<OriginTunnel> usable) {
        if (usable.isEmpty()
                || context.selector().isPlainRelay(usable.get(0).getPath().getFirstRelay())) {
            return Optional.empty();
        }
        Contact firstRelay = usable.get(0).getPath().getFirstRelay();
        Predicate<OriginTunnel> isAlternative =
                tunnel -> !tunnel.getPath().getFirstRelay().equals(firstRelay);
        return usable.stream().anyMatch(isAlternative)
                ? Optional.empty()
                : ranking.getTunnels().stream().filter(isAlternative).findFirst();
    }

    /** Returns whether {@code tunnels} can reach every replica, and have the two last relays that R6 needs. */
    private boolean areSufficient(List<OriginTunnel> tunnels) {
        List<TunnelPath> paths = tunnels.stream().map(OriginTunnel::getPath).toList();
        return paths.stream().map(TunnelPath::getLastRelay).distinct().count() > 1
                && !context.selector().shareFloodfillFirstHop(paths);
    }

    @Override
    public Cancellable addDemand(Runnable listener) {
        boolean wasIdle = !needsTunnels();
        Cancellable demand = demands.addDemand(listener);
        if (wasIdle) {
            expansionMillis = Long.MAX_VALUE;
            ranking.getTunnels().forEach(this::scheduleExpansion);
            maintainTunnels();
        }
        return demand;
    }

    @Override
    public void close() {
        closed = true;
        demands.removeAll();
        releaseTunnels();
    }

    @Override
    public PoolKind getKind() {
        return kind;
    }

    @Override
    public TimeoutBackoff getTimeoutBackoff() {
        return timeoutBackoff;
    }

    @Override
    public void handleLateBuild() {
        buildScheduler.recordLateBuild();
        expansionMillis = Long.MIN_VALUE;
        maintainTunnels();
    }

    @Override
    public boolean tolerateRefusedBuild() {
        return buildScheduler.tolerateRefusal();
    }

    @Override
    public void handleBuildEnd(TunnelBuild build, @Nullable OriginTunnel tunnel) {
        buildScheduler.recordBuildEnd(build, tunnel != null);
        if (tunnel == null) {
            maintainTunnels();
            return;
        }
        if (tunnel.getPath().firstHop().needsVerification()
                || context.getNowMillis() - lastDegradationMillis < VERIFICATION_WINDOW_MILLIS) {
            tunnel.verifyHealth(TunnelHealth.NEW);
        }
        if (build.isRetry() && tunnel.getPath().firstHop().isDown()) {
            // Its first hop has forwarded builds and discarded cells before, so the tunnel only carries the probe.
            retireTunnel(tunnel);
            return;
        }
        ranking.addTunnel(tunnel, context.environment().random());
        scheduleExpansion(tunnel);
        maintainTunnels();
        demands.notifyListeners();
    }

    @Override
    public void handleVerification() {
        retireSurplusTunnels();
        demands.notifyListeners();
    }

    @Override
    public void handleDegradation(OriginTunnel tunnel, TunnelHealth previousHealth) {
        lastDegradationMillis = context.getNowMillis();
        if (tunnel.getHealth() == TunnelHealth.FAILED) {
            retireTunnel(tunnel);
        } else if (previousHealth == TunnelHealth.RESPONSIVE) {
            // Failures are correlated, so the other tunnels are probed. A timeout of those probes starts no further
            // round.
            ranking.getTunnels().forEach(other -> other.verifyHealth(TunnelHealth.UNVERIFIED));
        }
        maintainTunnels();
        demands.notifyListeners();
    }

    @Override
    public void handleMissedResponse(OriginTunnel tunnel) {
        ranking.demoteTunnel(tunnel);
    }

    @Override
    public void handleRefusal(OriginTunnel tunnel, boolean wasCongested) {
        ranking.demoteTunnel(tunnel);
        consecutiveRefusalCount++;
        // A tunnel counts once, or one hostile last relay could make the router leave its first hop (R14).
        if (!wasCongested && isStarved()) {
            context.firstHops().recordFailure(tunnel.getPath().firstHop(), FirstHop.Failure.FAILED_PROBE);
        }
        maintainTunnels();
    }

    @Override
    public void handleAdmittedRequest() {
        consecutiveRefusalCount = 0;
    }

    /** Returns whether so many requests in a row were refused that the cause is what the tunnels share: the first hops. */
    private boolean isStarved() {
        return consecutiveRefusalCount >= STARVATION_REFUSAL_COUNT
                && ranking.getUsableTunnels().stream().allMatch(OriginTunnel::isCongested);
    }

    private void scheduleExpansion(OriginTunnel tunnel) {
        expansionMillis =
                Math.min(expansionMillis, context.getNowMillis() + tunnel.getRoundTripMillis() + STORE_MILLIS);
    }

    private boolean needsTunnels() {
        return !closed && (kind == PoolKind.CLIENT || !demands.isEmpty());
    }

    private void handleDemandCancellation() {
        if (!needsTunnels()) {
            maintenanceTimer.setDeadline(context.getNowMillis() + LINGER_MILLIS);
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
        if (!needsTunnels()) {
            return;
        }
        retireSurplusTunnels();
        long nowMillis = context.getNowMillis();
        boolean expanded = nowMillis >= expansionMillis;
        int targetCount = expanded ? kind.getTunnelCount() : 1;
        long deadlineMillis = expanded ? Long.MAX_VALUE : expansionMillis;
        List<TunnelPath> paths = new ArrayList<>();
        for (OriginTunnel tunnel : ranking.getTunnels()) {
            if (replacementPolicy.countsTowardTarget(tunnel)) {
                paths.add(tunnel.getPath());
                boolean provisional = tunnel.getPath().sampleSize() < RelaySource.SUFFICIENT_SAMPLE_SIZE;
                deadlineMillis = Math.min(
                        deadlineMillis, provisional ? nowMillis + PROVISIONAL_POLL_MILLIS : tunnel.getExpiryMillis());
            }
        }
        if (paths.size() < targetCount && (buildBudget.allowsBuild(isStarved()) || needsBuildsUrgently(targetCount))) {
            buildScheduler.startBuilds(paths, ranking.getSuspectRelays(), targetCount);
        }
        List<TunnelPath> workingPaths = replacementPolicy.getWorkingPaths();
        if (paths.size() < targetCount || context.selector().shareFloodfillFirstHop(workingPaths)) {
            buildScheduler.startFallbackBuilds(workingPaths, ranking.countSuspectTunnels());
            deadlineMillis = nowMillis + INCOMPLETE_POLL_MILLIS;
        }
        maintenanceTimer.setDeadline(deadlineMillis);
    }

    private boolean needsBuildsUrgently(int targetCount) {
        if (context.environment().scheduler().isOverloaded()) {
            // Publishes can wait, and suspect tunnels are probably just slow.
            return kind == PoolKind.CLIENT && ranking.getTunnels().isEmpty();
        }
        List<TunnelPath> workingPaths = replacementPolicy.getWorkingPaths();
        // One tunnel cannot ask its own first hop (R11), or establish silence (R6).
        return workingPaths.size() < Math.min(2, targetCount)
                || workingPaths.stream().anyMatch(TunnelPath::fallback);
    }

    /** New tunnels count only once their probe has a result. Until then it is unknown which of them to keep. */
    private void retireSurplusTunnels() {
        List<OriginTunnel> tunnels = ranking.getTunnels();
        tunnels.removeIf(tunnel -> tunnel.getHealth() == TunnelHealth.NEW);
        while (tunnels.size() > kind.getTunnelCount()) {
            OriginTunnel surplus = replacementPolicy.selectSurplusTunnel(tunnels);
            tunnels.remove(surplus);
            retireTunnel(surplus);
        }
    }

    private void retireTunnel(OriginTunnel tunnel) {
        ranking.removeTunnel(tunnel);
        context.environment().scheduler().schedule(DRAIN_MILLIS, tunnel::close);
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
