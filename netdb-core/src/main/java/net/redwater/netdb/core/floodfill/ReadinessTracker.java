package net.redwater.netdb.core.floodfill;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.membership.MembershipView;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.ReplicaRange;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;
import org.jspecify.annotations.Nullable;

/**
 * Tells which keys may be answered, and starts the catch-ups on which that depends (R7).
 *
 * <p>After a start or a gain of range, the floodfill may lack versions whose write quorum it stands for, so it refuses
 * until it has caught up. After an interruption, which is a pause or a disconnection, it still holds all that it has
 * confirmed, and lacks only what was saved without it. It then answers provisionally, which makes the reader ask all
 * other replicas. So a false or repeated isolation costs time, but never availability.
 *
 * <p>A scheduled range is read ahead, and its activation is handled like the end of an interruption. Otherwise newcomers
 * would refuse a reader for the time by which its clock is ahead, and then for a whole catch-up.
 */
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

    /** The current and the scheduled ranges, for each of which a catch-up has started. */
    private final List<ReplicaRange> acquiredRanges = new ArrayList<>();

    private final Counter catchUpCounter;
    private FloodfillTable table = FloodfillTable.EMPTY;
    private ReplicaRange range = ReplicaRange.EMPTY;

    /** The catch-up after the latest interruption. Unlike those in {@link #catchUps}, it never causes a refusal. */
    private @Nullable CatchUp resumption;

    /** Whether an interruption has begun since the latest catch-up of the whole range. */
    private boolean interrupted;

    private boolean tableReady;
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
        boolean established = isInRecentRange(routingKey);
        if (!membership.isReadable()
                || (!established && acquiredRanges.stream().noneMatch(acquired -> acquired.contains(routingKey)))) {
            return Readiness.NOT_READY;
        }
        boolean resumed = !interrupted
                && (resumption == null || resumption.getReadiness(routingKey, holdsRecord, false) == Readiness.READY);
        Readiness readiness = established && resumed ? Readiness.READY : Readiness.PROVISIONAL;
        for (CatchUp catchUp : catchUps) {
            readiness = readiness.limitTo(catchUp.getReadiness(routingKey, holdsRecord, interrupted));
        }
        return readiness;
    }

    boolean isCatchingUp() {
        detectPause();
        return (resumption != null && !resumption.isFirstRoundFinished())
                || catchUps.stream()
                        .anyMatch(catchUp -> catchUp.isFull()
                                && (!catchUp.isFirstRoundFinished()
                                        || catchUp.getReadiness(placement.getNearestKey(), false, interrupted)
                                                == Readiness.NOT_READY));
    }

    void handleMembershipChange() {
        boolean refreshed = !tableReady && membership.isReady();
        tableReady = membership.isReady();
        if (refreshed && !table.equals(membership.getTable())) {
            // The tables in between are unknown, and the groups of the outdated one may have left permanently.
            acquiredRanges.clear();
        }
        if (membership.isReadable()) {
            updateRanges();
        }
        if (!membership.isConnected()) {
            interrupted = true;
        } else if (interrupted) {
            startResumption();
        }
    }

    private boolean isInRecentRange(RoutingKey routingKey) {
        return range.contains(routingKey)
                || formerRanges.stream().anyMatch(former -> former.range.contains(routingKey));
    }

    private void updateRanges() {
        FloodfillTable previousTable = table;
        ReplicaRange previousRange = range;
        table = membership.getTable();
        range = placement.getRange(table);
        if (!range.covers(previousRange)) {
            formerRanges.add(new FormerRange(
                    previousRange, environment.clock().getMonotonicMillis() + SlotSchedule.MAX_VIEW_LAG_MILLIS));
        }
        // A range that was read ahead of its activation lacks the stores of publishers that learned of it later.
        interrupted |= !previousRange.covers(range) && !acquiredRanges.stream().allMatch(previousRange::covers);
        if (catchUps.size() >= MAX_CATCH_UP_COUNT) {
            removeCatchUps(catchUp -> true);
            acquiredRanges.clear();
        }
        List<ReplicaRange> neededRanges = placement.getCurrentAndScheduledRanges();
        for (ReplicaRange neededRange : neededRanges) {
            if (!isAcquired(neededRange)) {
                acquireRange(neededRange, previousTable);
            }
        }
        acquiredRanges.clear();
        acquiredRanges.addAll(neededRanges);
    }

    private boolean isAcquired(ReplicaRange neededRange) {
        return acquiredRanges.stream().anyMatch(acquired -> acquired.covers(neededRange));
    }

    private void acquireRange(ReplicaRange neededRange, FloodfillTable previousTable) {
        if (acquiredRanges.isEmpty()) {
            removeCatchUps(CatchUp::isFull);
            // Proves nothing yet, but moves the bulk of the data while the catch-up waits out one attempt.
            antiEntropy.reconcileWithPeers(0);
            catchUps.add(startFullCatchUp(neededRange));
        } else {
            catchUps.add(startCatchUp(neededRange, acquiredRanges.get(0), previousTable));
        }
        acquiredRanges.add(neededRange);
    }

    private void startResumption() {
        catchUps.forEach(CatchUp::forgetFailures);
        resumption = startFullCatchUp(range);
    }

    private CatchUp startFullCatchUp(ReplicaRange neededRange) {
        removeCatchUps(catchUp -> catchUp.equals(resumption));
        interrupted = false;
        formerRanges.clear();
        catchUpCounter.increment();
        return startCatchUp(neededRange, ReplicaRange.EMPTY, table);
    }

    private CatchUp startCatchUp(ReplicaRange neededRange, ReplicaRange trustedRange, FloodfillTable sourceTable) {
        // Members of the previous groups may be newcomers themselves, so all recent groups are read.
        Set<FloodfillTable> sourceTables = new LinkedHashSet<>();
        membership.getWriteTables().stream()
                .takeWhile(writeTable -> !writeTable.equals(table))
                .forEach(sourceTables::add);
        sourceTables.add(sourceTable);
        return new CatchUp(environment, reconciler, placement, neededRange, trustedRange, List.copyOf(sourceTables));
    }

    private void detectPause() {
        long nowMillis = environment.clock().getMonotonicMillis();
        if (nowMillis - lastTickMillis > StoreQuery.ATTEMPT_MILLIS) {
            lastTickMillis = nowMillis;
            interrupted = true;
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
        if (resumption != null && filter.test(resumption)) {
            resumption.cancel();
            resumption = null;
        }
    }

    private record FormerRange(ReplicaRange range, long endMillis) {}
}
