package net.redwater.netdb.testbed.checker;

import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The two groups that hold one routing key.
 *
 * @param retentionMicros how long replicas keep a record of the key's type
 * @param gapClosingSaveFinder maps the time of a disk loss to the end of the first save that shows the replicas to be ready again, or to {@link FaultInterval#NEVER}
 */
record ReplicaSet(
        Neighborhood closest, Neighborhood seniors, long retentionMicros, LongUnaryOperator gapClosingSaveFinder) {
    /** Replicas that can all reach each other have this long to catch up, after the 5 s that follow a fault. */
    private static final long CATCH_UP_MICROS = 5_000_000;

    /** Returns every floodfill that is a replica at some time up to {@code endMicros}; one in both groups twice. */
    Stream<RouterTimeline> streamMembers(long endMicros) {
        return Stream.concat(closest.candidates().stream(), seniors.candidates().stream())
                .filter(replica -> replica.admission().fromMicros() <= endMicros);
    }

    boolean holdsInBothGroups(Predicate<Neighborhood> condition) {
        return condition.test(closest) && condition.test(seniors);
    }

    /**
     * Returns whether {@code replica} has restarted since {@code sinceMicros} and since the last recovery before the
     * lookup, at a time when a third of a group was faulty, so that it may have had no source for its catch-up (R7).
     */
    boolean isCatchUpBlocked(GroundTruth truth, RouterTimeline replica, long sinceMicros, long startMicros) {
        return replica.hasFault(fault -> fault.kind().isCrash()
                && fault.untilMicros() <= startMicros
                && fault.untilMicros() >= Math.max(sinceMicros, findLastRecovery(startMicros))
                && (fault.kind().replacesDisk()
                        ? !holdsInBothGroups(group -> group.hasTolerableFaults(
                                fault.untilMicros(), fault.untilMicros() + FaultInterval.RECOVERY_MICROS))
                        : isKeptDiskBlocked(truth, fault.untilMicros(), startMicros)
                                && !(haveSourcesReturned(truth, startMicros)
                                        && mayCountKeptDisks(truth, fault.untilMicros(), startMicros))));
    }

    /**
     * Returns whether fewer than a third of each group have been faulty for the time of a catch-up before {@code timeMicros}. That
     * suffices only if no replica has lost its disk or been removed since the last recovery.
     */
    private boolean haveSourcesReturned(GroundTruth truth, long timeMicros) {
        long recoveryMicros = findLastRecovery(timeMicros);
        return holdsInBothGroups(group -> group.hasTolerableFaults(timeMicros - CATCH_UP_MICROS, timeMicros))
                && streamMembers(timeMicros)
                        .map(member -> truth.getRouter(member.index()))
                        .noneMatch(replica -> replica.losesDisk(recoveryMicros, timeMicros)
                                || replica.removals().possible().stream()
                                        .anyMatch(removal -> removal.overlaps(recoveryMicros, timeMicros)));
    }

    /** Returns whether, for the time of a catch-up before {@code timeMicros}, a ready replica or all have run, or need not (R7). */
    private boolean mayCountKeptDisks(GroundTruth truth, long restartMicros, long timeMicros) {
        long recoveryMicros = findLastRecovery(timeMicros);
        Predicate<RouterTimeline> isRunning = replica -> !replica.isFaulty(timeMicros - CATCH_UP_MICROS, timeMicros);
        return isNetworkRestartKnown(truth, restartMicros, timeMicros)
                || streamMembers(timeMicros).allMatch(isRunning)
                || streamMembers(timeMicros)
                        .filter(isRunning)
                        .anyMatch(replica -> !replica.hasFault(
                                fault -> fault.kind().isCrash() && fault.overlaps(recoveryMicros, timeMicros)));
    }

    /** Replicas that restart with their disks are sources for each other, and a restart of the network needs no senior. */
    private boolean isKeptDiskBlocked(GroundTruth truth, long restartMicros, long timeMicros) {
        long endMicros = restartMicros + FaultInterval.RECOVERY_MICROS;
        Predicate<RouterTimeline> isMissing =
                replica -> replica.hasFault(fault -> fault.overlaps(restartMicros, endMicros)
                                && (fault.kind() != FaultInterval.Kind.CRASHED || fault.untilMicros() > restartMicros))
                        || hasUnrepairedDiskLoss(replica, restartMicros);
        Predicate<Neighborhood> lacksSources = group -> !group.isBelowOneThird(isMissing, restartMicros, endMicros)
                || group.hasUnreachablePredecessors(restartMicros, restartMicros, endMicros);
        List<RouterTimeline> members = Stream.of(closest, seniors)
                .flatMap(group -> group.getClosest(restartMicros).stream())
                .toList();
        // Without a ready member, a kept disk cannot be told from a rollback whose only copies are on a missing one.
        Predicate<RouterTimeline> isReady = replica -> !replica.isFaulty(restartMicros, endMicros)
                && !isCatchUpBlocked(truth, replica, Long.MIN_VALUE, restartMicros);
        return lacksSources.test(closest)
                || (!isNetworkRestartKnown(truth, restartMicros, timeMicros)
                        && (lacksSources.test(seniors)
                                || (members.stream().anyMatch(isMissing)
                                        && members.stream().noneMatch(isReady))));
    }

    /** Returns whether {@code replica} has lost its disk, and has not run for the time of a recovery from then until {@code timeMicros}. */
    private static boolean hasUnrepairedDiskLoss(RouterTimeline replica, long timeMicros) {
        return replica.listOutages().stream()
                .anyMatch(outage -> outage.contains(timeMicros) && replica.losesDisk(outage.fromMicros(), timeMicros));
    }

    /** A floodfill that is paused from its restart until {@code timeMicros} has sent nothing, so no peer knows of that restart. */
    private static boolean isNetworkRestartKnown(GroundTruth truth, long restartMicros, long timeMicros) {
        return truth.isNetworkRestart(
                restartMicros,
                0,
                floodfill -> !floodfill.hasFault(fault -> fault.kind() == FaultInterval.Kind.PAUSED
                        && fault.fromMicros() <= restartMicros
                        && fault.overlaps(timeMicros, timeMicros)));
    }

    /** Successors of half of the closest can still catch up while two thirds of the seniors answer, which is a read (R6). */
    boolean hasUnreachablePredecessors(long sinceMicros, long startMicros, long endMicros) {
        return closest.hasUnreachablePredecessors(sinceMicros, startMicros, endMicros)
                && !seniors.hasTolerableFaults(sinceMicros, endMicros);
    }

    /** Returns the last time up to {@code timeMicros} at which every replica had to be caught up. */
    long findLastRecovery(long timeMicros) {
        List<Period> faultyPeriods = Period.merge(streamMembers(timeMicros)
                .flatMap(replica -> replica.faults().stream())
                .map(fault -> new Period(
                        fault.fromMicros(), fault.untilMicros() + FaultInterval.RECOVERY_MICROS + CATCH_UP_MICROS))
                .toList());
        return faultyPeriods.stream()
                .map(period -> extendAfterTotalLoss(period, timeMicros))
                .filter(period -> period.contains(timeMicros))
                .mapToLong(period -> period.fromMicros() - 1)
                .findFirst()
                .orElse(timeMicros);
    }

    /** If the disks of a save are lost in {@code period} and all other replicas restart, no copy can end their catch-up, but only the retention or a save (R7). */
    private Period extendAfterTotalLoss(Period period, long timeMicros) {
        long endMicros = Math.min(period.untilMicros(), timeMicros);
        List<FaultInterval> losses = streamMembers(timeMicros)
                .flatMap(replica -> replica.faults().stream())
                .filter(fault -> fault.losesDisk(period.fromMicros(), endMicros))
                .toList();
        if (losses.stream().noneMatch(loss -> beginsTotalLoss(loss, endMicros))) {
            return period;
        }
        long lastLossMicros =
                losses.stream().mapToLong(FaultInterval::untilMicros).max().orElseThrow();
        long readyMicros = Math.min(
                endMicros + retentionMicros,
                gapClosingSaveFinder.applyAsLong(lastLossMicros) + FaultInterval.RECOVERY_MICROS + CATCH_UP_MICROS);
        return new Period(period.fromMicros(), Math.max(period.untilMicros(), readyMicros));
    }

    /**
     * Returns whether the replica of {@code loss} had no source, and from then until {@code endMicros} every replica
     * restarts, and those that lose their disks could make a save (R6).
     */
    private boolean beginsTotalLoss(FaultInterval loss, long endMicros) {
        List<RouterTimeline> members = Stream.of(closest, seniors)
                .flatMap(group -> group.getClosest(loss.fromMicros()).stream())
                .toList();
        ToLongFunction<List<RouterTimeline>> lossCounter = replicas -> replicas.stream()
                .filter(replica -> replica.losesDisk(loss.fromMicros(), endMicros))
                .count();
        return 2 * lossCounter.applyAsLong(members) > members.size()
                && Stream.of(closest, seniors)
                        .map(group -> group.getClosest(loss.fromMicros()))
                        .allMatch(group -> 2 * lossCounter.applyAsLong(group) >= group.size())
                && members.stream()
                        .allMatch(replica -> replica.hasFault(
                                fault -> fault.kind().isCrash() && fault.overlaps(loss.fromMicros(), endMicros)))
                && !holdsInBothGroups(group -> group.hasTolerableFaults(
                        loss.untilMicros(), loss.untilMicros() + FaultInterval.RECOVERY_MICROS));
    }
}
