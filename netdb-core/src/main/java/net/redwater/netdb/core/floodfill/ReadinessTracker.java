package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;

/** Starts a catch-up after every start, pause, isolation and gain of range, and tells which keys may be answered (R7). */
final class ReadinessTracker {
    private static final long TICK_MILLIS = 500;
    private static final int MAX_CATCH_UP_COUNT = 64;

    private final Environment environment;
    private final MembershipView membership;
    private final Placement placement;
    private final Reconciler reconciler;
    private final AntiEntropy antiEntropy;
    private final long maxRetentionMillis;
    private final List<CatchUp> catchUps = new ArrayList<>();

    /** Ranges that readers with a lagging table still ask for, and that publishers therefore still write to (R8). */
    private final List<FormerRange> formerRanges = new ArrayList<>();

    private final Counter catchUpCounter;
    private FloodfillTable table = FloodfillTable.EMPTY;
    private ReplicaRange range = ReplicaRange.EMPTY;
    private boolean isolated;
    private long lastTickMillis;

    ReadinessTracker(
            Environment environment,
            NetworkParameters parameters,
            MembershipView membership,
            Placement placement,
            Reconciler reconciler) {
        this.environment = environment;
        this.membership = membership;
        this.placement = placement;
        this.reconciler = reconciler;
        antiEntropy = new AntiEntropy(environment, membership, placement, reconciler);
        maxRetentionMillis = parameters.getMaxRetentionMillis();
        catchUpCounter = environment
                .metrics()
                .getCounter("floodfill_catch_ups", "Catch-ups of the whole range after a start, pause or isolation.");
        lastTickMillis = environment.clock().getMonotonicMillis();
        environment.scheduler().schedule(TICK_MILLIS, this::handleTick);
    }

    Readiness getReadiness(RoutingKey routingKey, boolean holdsRecord) {
        // Datagrams that queued up during a pause may be handled before the overdue tick.
        detectPause();
        if (!range.contains(routingKey)
                && formerRanges.stream().noneMatch(former -> former.range.contains(routingKey))) {
            return Readiness.NOT_READY;
        }
        Readiness readiness = isolated ? Readiness.PROVISIONAL : Readiness.READY;
        for (CatchUp catchUp : catchUps) {
            readiness = readiness.limitTo(catchUp.getReadiness(routingKey, holdsRecord, isolated));
        }
        return readiness;
    }

    boolean isCatchingUp() {
        detectPause();
        return catchUps.stream()
                .anyMatch(catchUp -> catchUp.isFull()
                        && (!catchUp.isFirstRoundFinished()
                                || catchUp.getReadiness(placement.getNearestKey(), false, isolated)
                                        == Readiness.NOT_READY));
    }

    void handleMembershipChange() {
        boolean isolationEnded = isolated && !membership.isIsolated();
        isolated = membership.isIsolated();
        if (isolationEnded || !membership.isReady()) {
            distrustState();
        }
        if (!membership.isReady()) {
            return;
        }
        FloodfillTable previousTable = table;
        ReplicaRange previousRange = range;
        table = membership.getTable();
        range = placement.getRange(table);
        if (!range.covers(previousRange)) {
            formerRanges.add(new FormerRange(
                    previousRange, environment.clock().getMonotonicMillis() + MembershipView.MAX_VIEW_LAG_MILLIS));
        }
        if (!previousRange.covers(range)) {
            startCatchUp(previousTable, catchUps.size() < MAX_CATCH_UP_COUNT ? previousRange : ReplicaRange.EMPTY);
        }
    }

    private void startCatchUp(FloodfillTable previousTable, ReplicaRange trustedRange) {
        // Members of the previous groups may be newcomers themselves, so all recent groups are read.
        Set<FloodfillTable> sourceTables = new LinkedHashSet<>();
        membership.getWriteTables().stream()
                .takeWhile(writeTable -> !writeTable.equals(table))
                .forEach(sourceTables::add);
        sourceTables.add(trustedRange.isEmpty() ? table : previousTable);
        if (trustedRange.isEmpty()) {
            boolean overflowed = catchUps.size() >= MAX_CATCH_UP_COUNT;
            removeCatchUps(catchUp -> overflowed || catchUp.isFull());
            formerRanges.clear();
            catchUpCounter.increment();
            // Proves nothing yet, but moves the bulk of the data while the catch-up waits out one attempt.
            antiEntropy.reconcileWithPeers(0);
        }
        catchUps.add(new CatchUp(environment, reconciler, placement, range, trustedRange, List.copyOf(sourceTables)));
    }

    private void distrustState() {
        range = ReplicaRange.EMPTY;
        formerRanges.clear();
    }

    private void detectPause() {
        long nowMillis = environment.clock().getMonotonicMillis();
        if (nowMillis - lastTickMillis > StoreQuery.ATTEMPT_MILLIS) {
            lastTickMillis = nowMillis;
            distrustState();
            handleMembershipChange();
        }
    }

    private void handleTick() {
        environment.scheduler().schedule(TICK_MILLIS, this::handleTick);
        detectPause();
        lastTickMillis = environment.clock().getMonotonicMillis();
        formerRanges.removeIf(former -> former.endMillis <= lastTickMillis);
        // After the longest retention, no version that a catch-up could have missed matters.
        removeCatchUps(catchUp -> catchUp.isComplete() || catchUp.getAgeMillis() > maxRetentionMillis);
    }

    private void removeCatchUps(Predicate<CatchUp> filter) {
        List<CatchUp> removed = catchUps.stream().filter(filter).toList();
        removed.forEach(CatchUp::cancel);
        catchUps.removeAll(removed);
    }

    private record FormerRange(ReplicaRange range, long endMillis) {}
}
