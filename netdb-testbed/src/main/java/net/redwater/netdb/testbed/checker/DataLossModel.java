package net.redwater.netdb.testbed.checker;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import net.redwater.netdb.testbed.history.Operation;

/** Decides whether a save is lost, and whether any floodfill could tell. */
final class DataLossModel {
    /** The fewest disks on which a record is saved (R6). */
    private static final int MIN_SAVE_COUNT = 3;

    private final GroundTruth truth;
    private final SnapshotIndex snapshots;
    private final long allowanceMicros;

    DataLossModel(GroundTruth truth, SnapshotIndex snapshots, long allowanceMicros) {
        this.truth = truth;
        this.snapshots = snapshots;
        this.allowanceMicros = allowanceMicros;
    }

    /** Returns whether no replica can serve {@code save} at the time of {@code operation}. That excuses a failure, but no answer. */
    boolean isSaveLost(Operation operation, Operation save, KeyHistory key) {
        return isRollbackUndetectable(operation, save, key)
                || key.getReplicaSets(operation).stream().anyMatch(replicas -> isDestroyed(operation, save, replicas));
    }

    /**
     * Returns whether backups have replaced {@code save}, and every floodfill within reach sees a history without it in which promise 1
     * demands an answer: a restart with kept disks, while fewer than a third of the closest are missing.
     */
    boolean isRollbackUndetectable(Operation operation, Operation save, KeyHistory key) {
        Period period = getPeriod(save, operation);
        return key.getReplicaSets(operation).stream().anyMatch(replicas -> {
            long restartMicros = findLastRollbackMicros(replicas, period);
            return restartMicros != FaultInterval.NEVER
                    && replicas.closest()
                            .isBelowOneThird(
                                    replica -> replica.hasFault(fault -> fault.kind() == FaultInterval.Kind.DISK_LOSS
                                            && fault.losesDisk(period.fromMicros(), period.untilMicros())),
                                    period.untilMicros())
                    && !hasHolderInEveryCatchUp(save, replicas, restartMicros)
                    && truth.getRouters().stream()
                            .noneMatch(router -> knowsOfSave(router, save, replicas, operation)
                                    && wasReachable(router, restartMicros, operation));
        });
    }

    private Period getPeriod(Operation save, Operation operation) {
        return new Period(save.startMicros() - allowanceMicros, operation.endMicros() + allowanceMicros);
    }

    /** Returns when a replica last restarted with an old disk in {@code period}, or {@link FaultInterval#NEVER}. */
    private static long findLastRollbackMicros(ReplicaSet replicas, Period period) {
        return replicas.streamMembers(period.untilMicros())
                .flatMap(replica -> replica.faults().stream())
                .filter(fault -> fault.kind() == FaultInterval.Kind.ROLLBACK
                        && fault.losesDisk(period.fromMicros(), period.untilMicros()))
                .mapToLong(FaultInterval::untilMicros)
                .max()
                .orElse(FaultInterval.NEVER);
    }

    /** A floodfill that ran during the save and has kept its disk could remember the replicas' write counters, even without the record. */
    private boolean knowsOfSave(RouterTimeline router, Operation save, ReplicaSet replicas, Operation operation) {
        Period period = getPeriod(save, operation);
        if (!router.isListedAt(save.startMicros()) || isDiskGone(router, period)) {
            return false;
        }
        return isHolder(router, save, replicas, new Period(operation.startMicros(), period.untilMicros()))
                || !router.hasFault(fault -> fault.kind().isOutage()
                        && fault.overlaps(period.fromMicros(), save.endMicros() + allowanceMicros));
    }

    /** Returns whether {@code floodfill} was up and connected at some time from {@code restartMicros} to the start of {@code operation}. */
    private boolean wasReachable(RouterTimeline floodfill, long restartMicros, Operation operation) {
        List<Period> outages = floodfill.listSilences();
        return LongStream.concat(LongStream.of(restartMicros), outages.stream().mapToLong(Period::untilMicros))
                .anyMatch(timeMicros -> timeMicros >= restartMicros
                        && timeMicros <= Math.max(restartMicros, operation.startMicros() - allowanceMicros)
                        && outages.stream()
                                .noneMatch(outage -> outage.overlaps(
                                        timeMicros,
                                        Math.max(timeMicros, restartMicros + FaultInterval.RECOVERY_MICROS))));
    }

    /** Returns whether enough disks for a save are gone, and no remaining replica is known to hold the record. */
    private boolean isDestroyed(Operation operation, Operation save, ReplicaSet replicas) {
        Period period = getPeriod(save, operation);
        Period duration = new Period(operation.startMicros(), period.untilMicros());
        long lostCount = replicas.streamMembers(period.untilMicros())
                .filter(replica -> isDiskGone(replica, period))
                .mapToInt(RouterTimeline::index)
                .distinct()
                .count();
        return lostCount >= MIN_SAVE_COUNT
                && replicas.streamMembers(period.untilMicros())
                        .noneMatch(replica -> isHolder(replica, save, replicas, duration));
    }

    private boolean isHolder(RouterTimeline replica, Operation save, ReplicaSet replicas, Period period) {
        return !isDiskGone(replica, period)
                && !truth.getKeyHistory(save.key())
                        .isBelow(
                                snapshots.getVersion(
                                        replica.index(), replicas.closest().position(), period.fromMicros()),
                                save);
    }

    /** A replica that never returns keeps its disk: its successors must not answer without it (R7). */
    private static boolean isDiskGone(RouterTimeline replica, Period period) {
        return replica.hasFault(
                fault -> fault.kind().replacesDisk() && fault.overlaps(period.fromMicros(), period.untilMicros()));
    }

    /** A restarted replica copies from all but fewer than a third of each group, so it cannot miss a third of one (R7). */
    private boolean hasHolderInEveryCatchUp(Operation save, ReplicaSet replicas, long restartMicros) {
        Period catchUp = new Period(restartMicros, restartMicros + FaultInterval.RECOVERY_MICROS);
        Predicate<Neighborhood> hasHolder =
                group -> !group.isBelowOneThird(replica -> isHolder(replica, save, replicas, catchUp), restartMicros);
        // After a restart of the network, promise 1 forbids waiting for seniors.
        return hasHolder.test(replicas.closest())
                || (hasHolder.test(replicas.seniors())
                        && !truth.isNetworkRestart(restartMicros, FaultInterval.RECOVERY_MICROS, floodfill -> true));
    }
}
