package net.redwater.netdb.testbed.checker;

import java.util.List;
import java.util.function.Predicate;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.Outcome;
import net.redwater.netdb.testbed.plan.ServiceKeys;
import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.PartialReport;

/** Checks that no operation gives a wrong answer, whatever has crashed, paused or been cut off, the reader included. */
final class AnswerChecker {
    /** The fewest disks on which a record is saved (R6). */
    private static final int MIN_SAVE_COUNT = 3;

    private final GroundTruth truth;
    private final SnapshotIndex snapshots;
    private final PartialReport report;
    private final FindingWriter findings;
    private final long allowanceMicros;

    AnswerChecker(GroundTruth truth, SnapshotIndex snapshots, PartialReport report) {
        this.truth = truth;
        this.snapshots = snapshots;
        this.report = report;
        findings = new FindingWriter(truth, report);
        allowanceMicros = report.measurement().clockAllowanceMicros();
    }

    void checkLookup(Operation lookup, KeyHistory key) {
        if (!lookup.isAnswer()) {
            return;
        }
        // A version that had expired when it was saved is no reason to deny its predecessor.
        Operation newestSave = key.findNewestSave(
                lookup.startMicros() - allowanceMicros,
                candidate -> lookup.isFound() || !truth.getClockBounds().isExpiredAtStart(candidate));
        Operation save = key.retainIfLive(newestSave, lookup, truth);
        if (save != null) {
            checkAnswer(lookup, save, key);
        }
    }

    /** SAVED is a wrong answer to a retired key while the record of a later delegation is live (R1). */
    void checkPublish(Operation publish, KeyHistory key) {
        if (publish.outcome().isFailure()) {
            return;
        }
        Operation save = key.retainIfLive(key.findNewestSave(publish.startMicros() - allowanceMicros), publish, truth);
        if (save != null && ServiceKeys.isLaterDelegation(save.version(), publish.version())) {
            checkAnswer(publish, save, key);
        }
    }

    private void checkAnswer(Operation operation, Operation save, KeyHistory key) {
        Period period = new Period(save.startMicros() - allowanceMicros, operation.endMicros() + allowanceMicros);
        List<ReplicaSet> replicaSets = key.getReplicaSets(operation);
        if (replicaSets.stream()
                .flatMap(replicas -> replicas.streamMembers(period.untilMicros()))
                .anyMatch(replica -> replica.isHostile(period.fromMicros(), period.untilMicros()))) {
            return;
        }
        report.incrementCount(CheckCount.ANSWERS);
        if (!key.isOlder(operation.version(), save.version())) {
            return;
        }
        if (operation.outcome() != Outcome.REJECTED && isSaveLost(operation, save, key)) {
            report.incrementCount(CheckCount.ANSWERS_AFTER_DATA_LOSS);
        } else {
            String problem = operation.isFound()
                    ? "stale record"
                    : "false " + operation.outcome().getStatus();
            findings.addOperation(FindingKind.WRONG_ANSWER, problem, operation, save);
        }
    }

    /** Returns whether no replica can know of {@code save} any more at the time of {@code operation}. */
    boolean isSaveLost(Operation operation, Operation save, KeyHistory key) {
        Period period = new Period(save.startMicros() - allowanceMicros, operation.endMicros() + allowanceMicros);
        return key.getReplicaSets(operation).stream()
                .anyMatch(replicas -> isDestroyed(save, replicas, period, operation)
                        || (hasUndetectableRollback(save, replicas, period)
                                && !isStillSaved(save, replicas, period, operation)));
    }

    /** Returns whether enough disks for a save are gone, and no remaining replica is known to hold the record. */
    private boolean isDestroyed(Operation save, ReplicaSet replicas, Period period, Operation operation) {
        long endMicros = period.untilMicros();
        long lostCount = replicas.streamMembers(endMicros)
                .filter(replica -> isDiskGone(replica, period.fromMicros(), endMicros))
                .mapToInt(RouterTimeline::index)
                .distinct()
                .count();
        return lostCount >= MIN_SAVE_COUNT
                && replicas.streamMembers(endMicros).noneMatch(replica -> isHolder(replica, save, replicas, operation));
    }

    /** Returns whether two thirds of each group hold the record, so that every read quorum includes a holder (R6). */
    private boolean isStillSaved(Operation save, ReplicaSet replicas, Period period, Operation operation) {
        return replicas.holdsInBothGroups(group -> group.isBelowOneThird(
                replica -> !isHolder(replica, save, replicas, operation), period.fromMicros(), period.untilMicros()));
    }

    private boolean isHolder(RouterTimeline replica, Operation save, ReplicaSet replicas, Operation operation) {
        return isHolder(
                replica, save, replicas, new Period(operation.startMicros(), operation.endMicros() + allowanceMicros));
    }

    private boolean isHolder(RouterTimeline replica, Operation save, ReplicaSet replicas, Period period) {
        return !isDiskGone(replica, period.fromMicros(), period.untilMicros())
                && snapshots.getVersion(replica.index(), replicas.closest().position(), period.fromMicros())
                        >= save.version();
    }

    /** A replica that never returns keeps its disk: its successors must not answer without it (R7). */
    private static boolean isDiskGone(RouterTimeline replica, long startMicros, long endMicros) {
        return replica.hasFault(fault -> fault.kind().replacesDisk() && fault.overlaps(startMicros, endMicros));
    }

    /** An old disk looks like a kept one, except to floodfills that remember its later state or hold the record. */
    private boolean hasUndetectableRollback(Operation save, ReplicaSet replicas, Period period) {
        return replicas.streamMembers(period.untilMicros())
                .anyMatch(replica -> replica.hasFault(fault -> fault.kind() == FaultInterval.Kind.ROLLBACK
                        && fault.losesDisk(period.fromMicros(), period.untilMicros())
                        && !hasObservers(fault)
                        && !hasHolderInEveryCatchUp(save, replicas, fault.untilMicros())));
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

    /** Returns whether a third of the floodfills ran without a fault from the crash until 5 s after the restart. */
    private boolean hasObservers(FaultInterval rollback) {
        List<RouterTimeline> table = truth.getListedFloodfills(rollback.fromMicros());
        long observerCount = table.stream()
                .filter(floodfill -> !floodfill.hasFault(fault -> !fault.kind().isClockSideEffect()
                        && fault.kind() != FaultInterval.Kind.IMPAIRED
                        && fault.overlaps(
                                rollback.fromMicros(), rollback.untilMicros() + FaultInterval.RECOVERY_MICROS)))
                .count();
        return 3 * observerCount >= table.size();
    }
}
