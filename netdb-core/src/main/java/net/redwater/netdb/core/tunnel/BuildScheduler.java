package net.redwater.netdb.core.tunnel;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.tunnel.onion.BuildInitiator;

/** Chooses the paths of one pool's builds, races late builds, and slows down while no build succeeds. */
final class BuildScheduler {
    /** While backing off, a pool starts builds once per interval; that bounds the recovery time after a partition. */
    static final long RETRY_INTERVAL_MILLIS = 1_000;

    private static final int LATE_BUILDS_BEFORE_BACKOFF = 16;

    /** In a small sample, the relays that no working tunnel uses tend to be the dead ones. */
    private static final int LATE_BUILDS_BEFORE_OVERLAP = 2;

    private static final int MAX_BUILDS = 32;

    /** Refusals beyond this many in a row count as late builds, so that full or hostile first hops are bypassed. */
    private static final int TOLERATED_REFUSAL_COUNT = 4;

    private final OriginContext context;
    private final TunnelBuild.Listener listener;
    private final List<TunnelBuild> builds = new ArrayList<>();
    private final BuildBudget budget;
    private int consecutiveLateCount;
    private int consecutiveRefusalCount;
    private long lastStartMillis;

    private long lastFallbackMillis = FirstHop.NEVER;

    BuildScheduler(OriginContext context, BuildBudget budget, TunnelBuild.Listener listener) {
        this.context = context;
        this.listener = listener;
        this.budget = budget;
    }

    /** Starts builds until {@code readyPaths} and the builds that should complete add up to {@code targetCount}. */
    void startBuilds(List<TunnelPath> readyPaths, Set<Contact> suspectRelays, int targetCount) {
        List<TunnelPath> paths = new ArrayList<>(readyPaths);
        for (TunnelBuild build : builds) {
            if (isExpectedToComplete(build)) {
                paths.add(build.getPath());
            }
        }
        int buildCount = targetCount - paths.size();
        boolean backingOff = consecutiveLateCount >= LATE_BUILDS_BEFORE_BACKOFF;
        if (buildCount <= 0 || (backingOff && context.getNowMillis() - lastStartMillis < RETRY_INTERVAL_MILLIS)) {
            return;
        }
        if (backingOff && !context.firstHops().hasResponsiveHop()) {
            buildCount = 1;
        } else {
            // These builds will probably fail, so they do not count toward targetCount.
            context.firstHops().getHopsToRetry().forEach(hop -> startBuild(hop, paths, suspectRelays, true));
        }
        for (int index = 0; index < buildCount; index++) {
            FirstHop hop = context.firstHops()
                    .selectHop(paths.stream().map(TunnelPath::firstHop).toList(), suspectRelays);
            if (hop != null) {
                startBuild(hop, paths, suspectRelays, false);
            }
        }
    }

    /** Starts builds through floodfills if {@link FloodfillFallback#isNeeded} says so. */
    void startFallbackBuilds(List<TunnelPath> workingPaths, long suspectTunnelCount) {
        if (!context.fallback().isNeeded(workingPaths, suspectTunnelCount + consecutiveLateCount)
                || context.getNowMillis() - lastFallbackMillis < RETRY_INTERVAL_MILLIS
                || context.environment().scheduler().isOverloaded()) {
            return;
        }
        List<TunnelPath> paths = new ArrayList<>(workingPaths);
        List<Contact> unprovenRelays = new ArrayList<>();
        boolean afterLateBuilds = false;
        for (TunnelBuild build : builds) {
            if (!build.getPath().fallback() || context.fallback().hasSilentRelay(build.getPath())) {
                continue;
            }
            unprovenRelays.addAll(build.getPath().relays());
            // The survey may predate a second outage, so a pool without tunnels does not await its earlier rounds.
            if (build.isLate() || (workingPaths.isEmpty() && context.fallback().hasFoundOutage())) {
                afterLateBuilds = true;
            } else {
                paths.add(build.getPath());
            }
        }
        workingPaths.forEach(path -> unprovenRelays.removeAll(path.relays()));
        int targetCount = Math.max(context.fallback().getPathCount(afterLateBuilds), workingPaths.size() + 1);
        for (int count = paths.size(); count < targetCount; count++) {
            TunnelPath path = context.fallback().selectPath(paths, unprovenRelays);
            if (path == null) {
                return;
            }
            lastFallbackMillis = context.getNowMillis();
            unprovenRelays.addAll(path.relays());
            startBuildOnPath(path, paths, false);
        }
    }

    boolean tolerateRefusal() {
        return ++consecutiveRefusalCount <= TOLERATED_REFUSAL_COUNT;
    }

    void recordLateBuild() {
        consecutiveLateCount = Math.min(LATE_BUILDS_BEFORE_BACKOFF, consecutiveLateCount + 1);
    }

    void recordBuildEnd(TunnelBuild build, boolean succeeded) {
        builds.remove(build);
        if (succeeded && !build.getPath().fallback()) {
            context.serviceBuildLimit().recordSuccess(listener.getKind());
            consecutiveLateCount = 0;
            consecutiveRefusalCount = 0;
        }
    }

    void abortBuilds() {
        builds.forEach(TunnelBuild::abort);
        builds.clear();
        consecutiveLateCount = 0;
    }

    private boolean isExpectedToComplete(TunnelBuild build) {
        boolean firstHopBypassed = build.getPath().firstHop().isDown()
                && !context.firstHops().getActiveHops().isEmpty();
        return !build.isLate()
                && !build.isRetry()
                && !firstHopBypassed
                && !build.getPath().fallback();
    }

    /** Starts a build that is disjoint from {@code paths} if it can be, and adds its path to them. */
    private void startBuild(FirstHop hop, List<TunnelPath> paths, Set<Contact> suspectRelays, boolean retry) {
        if (builds.size() >= MAX_BUILDS || !context.serviceBuildLimit().acquireBuild(listener.getKind())) {
            return;
        }
        lastStartMillis = context.getNowMillis();
        hop.recordAttempt(lastStartMillis);
        // A first hop is either down, or sees this router's other tunnels and should not see the far end of one (R11).
        Set<Contact> unsuitableRelays = new HashSet<>(suspectRelays);
        unsuitableRelays.addAll(context.firstHops().getContacts());
        TunnelPath path = context.selector().selectPath(hop, unsuitableRelays, getAvoidedRelays(paths));
        if (path != null) {
            startBuildOnPath(path, paths, retry);
        }
    }

    private void startBuildOnPath(TunnelPath path, List<TunnelPath> paths, boolean retry) {
        BuildInitiator initiator = BuildInitiator.create(context.environment(), context.parameters(), path.relays());
        if (initiator == null) {
            context.firstHops().recordFailure(path.firstHop(), FirstHop.Failure.FAILED_BUILD);
            return;
        }
        TunnelBuild build = new TunnelBuild(context, path, initiator, retry, listener);
        builds.add(build);
        budget.recordBuild();
        paths.add(path);
        build.start();
    }

    private Set<Contact> getAvoidedRelays(List<TunnelPath> paths) {
        Set<Contact> relays = new HashSet<>();
        boolean smallSample = context.selector().getSampleSize() < RelaySource.SUFFICIENT_SAMPLE_SIZE;
        if (consecutiveLateCount < (smallSample ? LATE_BUILDS_BEFORE_OVERLAP : LATE_BUILDS_BEFORE_BACKOFF)) {
            paths.forEach(path -> relays.addAll(path.relays()));
            context.firstHops().getActiveHops().forEach(hop -> relays.add(hop.getContact()));
        }
        return relays;
    }
}
