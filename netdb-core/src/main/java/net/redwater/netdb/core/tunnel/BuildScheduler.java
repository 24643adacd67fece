package net.redwater.netdb.core.tunnel;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.overload.Priority;
import net.redwater.netdb.core.overload.RedundancyBudget;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Backoff;
import net.redwater.netdb.core.tunnel.onion.BuildInitiator;
import org.jspecify.annotations.Nullable;

/**
 * Starts one pool's builds in rounds, which back off until a build succeeds (O5). The builds of the first two working
 * tunnels are essential. All others are paid from the pool's budget (O1).
 */
final class BuildScheduler {
    /** The longest mean interval between rounds of a pool that lacks working tunnels. It bounds the recovery after an outage. */
    static final long RETRY_INTERVAL_MILLIS = 1_000;

    private static final long MIN_ROUND_INTERVAL_MILLIS = 25;
    private static final long MAX_ROUND_INTERVAL_MILLIS = 30_000;

    /** In a small sample or a partition, the relays that no tunnel uses tend to be the unreachable ones. */
    private static final int LATE_BUILDS_BEFORE_OVERLAP = 16;

    private static final int SMALL_SAMPLE_LATE_BUILDS_BEFORE_OVERLAP = 2;

    private final OriginContext context;
    private final ManagedPool pool;
    private final TunnelRanking ranking;
    private final RedundancyBudget budget;
    private final Backoff backoff;
    private final List<TunnelBuild> builds = new ArrayList<>();
    private long consecutiveLateCount;
    private long consecutiveFailureCount;
    private long lastRoundMillis = FirstHop.NEVER;
    private long roundIntervalMillis;
    private long lastFallbackMillis = FirstHop.NEVER;

    BuildScheduler(OriginContext context, ManagedPool pool, TunnelRanking ranking, RedundancyBudget budget) {
        this.context = context;
        this.pool = pool;
        this.ranking = ranking;
        this.budget = budget;
        backoff = new Backoff(context.environment().random(), MIN_ROUND_INTERVAL_MILLIS, MAX_ROUND_INTERVAL_MILLIS);
    }

    /** Starts the builds that are due, and returns true if the pool has {@code targetCount} tunnels and needs none. */
    boolean completePool(int targetCount) {
        List<TunnelPath> workingPaths = ranking.isOutageLikely() ? List.of() : ranking.getWorkingPaths();
        int minCount = Math.min(TunnelRanking.MIN_WORKING_COUNT, targetCount);
        boolean urgent = workingPaths.size() < minCount || workingPaths.stream().anyMatch(TunnelPath::fallback);
        List<TunnelPath> paths = new ArrayList<>();
        ranking.getRetainedTunnels(!urgent).forEach(tunnel -> paths.add(tunnel.getPath()));
        if (paths.size() >= targetCount && !context.selector().shareFloodfillFirstHop(workingPaths)) {
            return true;
        }
        builds.stream().filter(this::isExpectedToComplete).forEach(build -> paths.add(build.getPath()));
        if (urgent && roundIntervalMillis > 2 * RETRY_INTERVAL_MILLIS) {
            roundIntervalMillis = 0;
        }
        if (paths.size() < targetCount && context.getNowMillis() >= lastRoundMillis + roundIntervalMillis) {
            startRound(paths, targetCount, urgent ? minCount : 0);
        }
        startFallbackRound(workingPaths);
        return false;
    }

    /** Returns the time until the next round may start, or {@code maxMillis} if that is less or the round is due. */
    long getRoundDelayMillis(long maxMillis) {
        long delayMillis = lastRoundMillis + roundIntervalMillis - context.getNowMillis();
        return delayMillis > 0 ? Math.min(delayMillis, maxMillis) : maxMillis;
    }

    void handleLateBuild() {
        consecutiveLateCount++;
        consecutiveFailureCount++;
        pool.handleBuildFailure();
    }

    /** {@code tunnel} is null if the build timed out or was refused. */
    void handleBuildEnd(TunnelBuild build, @Nullable OriginTunnel tunnel) {
        context.buildLimit().recordEnd(builds.remove(build) ? 1 : 0);
        if (tunnel == null) {
            consecutiveFailureCount++;
            pool.handleBuildFailure();
            return;
        }
        if (!build.getPath().fallback()) {
            consecutiveLateCount = 0;
            // While relays refuse cells, a completed build is no success yet.
            if (ranking.countTunnels(TunnelHealth.CONGESTED::equals) == 0) {
                resetBackoff();
            }
        }
        pool.addTunnel(tunnel);
    }

    void abortBuilds() {
        builds.forEach(TunnelBuild::abort);
        context.buildLimit().recordEnd(builds.size());
        builds.clear();
        consecutiveLateCount = 0;
        resetBackoff();
    }

    private void resetBackoff() {
        consecutiveFailureCount = 0;
        backoff.reset();
        roundIntervalMillis = 0;
    }

    /** {@code minCount} is 0 unless the pool lacks working tunnels. */
    private void startRound(List<TunnelPath> paths, int targetCount, int minCount) {
        int buildCount = builds.size();
        // A first attempt to complete such a pool is essential as a whole; after a failure, only its minimum is.
        int essentialCount = minCount > 0 && consecutiveFailureCount == 0 ? targetCount : minCount;
        // Refusing tunnels show that relays are reachable but overloaded, so their replacements are never essential.
        if (ranking.countTunnels(TunnelHealth.CONGESTED::equals) > 0) {
            essentialCount = 0;
        }
        int endCount = context.firstHops().hasResponsiveHop() ? targetCount : paths.size() + 1;
        Set<Contact> suspectRelays = ranking.getSuspectRelays();

        for (int count = paths.size(); count < endCount; count++) {
            FirstHop hop = context.firstHops()
                    .selectHop(paths.stream().map(TunnelPath::firstHop).toList(), suspectRelays);
            TunnelPath path = hop == null ? null : selectPath(hop, paths, suspectRelays);
            if (path != null && acquireBuild(count < essentialCount, minCount > 0)) {
                startBuild(path, paths);
            }
        }
        // Sticky hops that are down are tested along with other builds. If none is responsive, the loop above takes
        // turns.
        for (FirstHop hop : endCount == targetCount ? context.firstHops().getHopsToRetry() : List.<FirstHop>of()) {
            TunnelPath path = selectPath(hop, paths, suspectRelays);
            if (path != null && acquireBuild(essentialCount > 0, minCount > 0)) {
                startBuild(path, paths);
            }
        }
        if (builds.size() > buildCount) {
            lastRoundMillis = context.getNowMillis();
            roundIntervalMillis =
                    backoff.generateDelayMillis(minCount > 0 ? RETRY_INTERVAL_MILLIS : MAX_ROUND_INTERVAL_MILLIS);
        }
    }

    private void startFallbackRound(List<TunnelPath> workingPaths) {
        FloodfillFallback fallback = context.fallback();
        long failureCount = consecutiveLateCount + ranking.countTunnels(TunnelHealth::isOverdue);
        if (!fallback.isNeeded(workingPaths, failureCount, pool.hasDemand())
                || context.getNowMillis() - lastFallbackMillis < RETRY_INTERVAL_MILLIS) {
            return;
        }
        List<TunnelPath> paths = new ArrayList<>(workingPaths);
        List<Contact> unprovenRelays = new ArrayList<>();
        boolean afterLateBuilds = false;
        for (TunnelBuild build : builds) {
            if (build.getPath().fallback() && !fallback.hasSilentRelay(build.getPath())) {
                unprovenRelays.addAll(build.getPath().relays());
                // The survey may predate a second outage, so a pool without tunnels does not await its earlier rounds.
                if (build.isLate() || (workingPaths.isEmpty() && fallback.hasFoundOutage())) {
                    afterLateBuilds = true;
                } else {
                    paths.add(build.getPath());
                }
            }
        }
        workingPaths.forEach(path -> unprovenRelays.removeAll(path.relays()));
        int targetCount = Math.max(fallback.getPathCount(afterLateBuilds), workingPaths.size() + 1);
        for (int count = paths.size(); count < targetCount; count++) {
            TunnelPath path = fallback.selectPath(workingPaths, paths, unprovenRelays);
            if (path == null
                    || !acquireBuild(
                            count < FloodfillFallback.PATH_COUNT
                                    || context.selector().shareFloodfillFirstHop(paths),
                            true)) {
                return;
            }
            lastFallbackMillis = context.getNowMillis();
            unprovenRelays.addAll(path.relays());
            startBuild(path, paths);
        }
    }

    /** Returns whether a build may start. An operation that waits for a tunnel has already been admitted (O2). */
    private boolean acquireBuild(boolean essential, boolean urgent) {
        if (!context.buildLimit().mayStart()) {
            return false;
        }
        if (essential) {
            return pool.hasDemand() || context.mayStart(Priority.FIRST_ATTEMPT);
        }
        return urgent
                ? context.mayStart(Priority.RETRY) && budget.tryAcquire(TunnelBuild.DATAGRAM_COUNT)
                : context.mayStart(Priority.OPTIONAL) && budget.tryAcquireFromSlack(TunnelBuild.DATAGRAM_COUNT);
    }

    private boolean isExpectedToComplete(TunnelBuild build) {
        boolean firstHopBypassed = build.getPath().firstHop().isDown()
                && !context.firstHops().getActiveHops().isEmpty();
        return !build.isLate() && !firstHopBypassed && !build.getPath().fallback();
    }

    /** Returns a path that is disjoint from {@code paths} if it can be, or null if the sample has too few relays. */
    private @Nullable TunnelPath selectPath(FirstHop hop, List<TunnelPath> paths, Set<Contact> suspectRelays) {
        hop.recordAttempt(context.getNowMillis());
        // A first hop is either down, or sees this router's other tunnels and should not see the far end of one (R11).
        Set<Contact> unsuitableRelays = new HashSet<>(suspectRelays);
        unsuitableRelays.addAll(context.firstHops().getContacts());
        Set<Contact> usedRelays = new HashSet<>();
        boolean smallSample = context.selector().getSampleSize() < RelaySource.SUFFICIENT_SAMPLE_SIZE;
        if (consecutiveLateCount
                < (smallSample ? SMALL_SAMPLE_LATE_BUILDS_BEFORE_OVERLAP : LATE_BUILDS_BEFORE_OVERLAP)) {
            paths.forEach(path -> usedRelays.addAll(path.relays()));
            context.firstHops().getActiveHops().forEach(activeHop -> usedRelays.add(activeHop.getContact()));
        }
        return context.selector().selectPath(hop, unsuitableRelays, usedRelays, pool.getDisconnectedRelays());
    }

    private void startBuild(TunnelPath path, List<TunnelPath> paths) {
        BuildInitiator initiator = BuildInitiator.create(context.environment(), context.parameters(), path.relays());
        if (initiator == null) {
            context.firstHops().recordFailure(path.firstHop(), FirstHop.Failure.LATE_BUILD);
            return;
        }
        paths.add(path);
        context.buildLimit().recordStart();
        builds.add(new TunnelBuild(context, path, initiator, this, pool));
    }
}
