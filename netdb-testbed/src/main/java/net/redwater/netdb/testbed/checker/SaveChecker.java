package net.redwater.netdb.testbed.checker;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.PartialReport;

/** Compares each SAVED with the acknowledgments that the replicas sent during the call (R4, R6), without the routers' quorum code. */
final class SaveChecker {
    private static final int MIN_REPLICA_COUNT = 3;
    private static final int WITNESS_COUNT = 4;
    private static final int MIN_CONFIRMING_WITNESS_COUNT = 3;

    /** How long a save counts in the table of a poll (R8). */
    private static final long MAX_TABLE_AGE_MICROS = 60_000_000;

    private final GroundTruth truth;
    private final SnapshotIndex snapshots;
    private final boolean acknowledgmentsMayBeLost;
    private final PartialReport report;
    private final FindingWriter findings;

    /** {@code acknowledgmentsMayBeLost} is true if a crash can take the end of a replica's history with it. */
    SaveChecker(GroundTruth truth, SnapshotIndex snapshots, PartialReport report, boolean acknowledgmentsMayBeLost) {
        this.truth = truth;
        this.snapshots = snapshots;
        this.acknowledgmentsMayBeLost = acknowledgmentsMayBeLost;
        this.report = report;
        findings = new FindingWriter(truth, report);
    }

    void checkPublish(Operation publish, KeyHistory key) {
        if (!publish.outcome().isSave()) {
            return;
        }
        report.incrementCount(CheckCount.SAVE_QUORUMS);
        if (!key.getReplicaSetsOfLifetime(publish).stream().allMatch(replicas -> hasQuorum(publish, key, replicas))) {
            findings.addOperation(FindingKind.SAVE_QUORUM, "too few acknowledgments", publish, null);
        }
    }

    private boolean hasQuorum(Operation save, KeyHistory key, ReplicaSet replicas) {
        Set<Integer> acknowledgingIndexes = new HashSet<>();
        replicas.streamMembers(save.endMicros())
                .filter(replica -> mayHaveAcknowledged(
                        replica, save, key, replicas.closest().position()))
                .forEach(replica -> acknowledgingIndexes.add(replica.index()));
        Predicate<RouterTimeline> acknowledged = replica -> acknowledgingIndexes.contains(replica.index());
        return isQuorum(save, replicas, save.endMicros(), acknowledged)
                || streamRestoredTableTimes(save)
                        .anyMatch(timeMicros -> isQuorum(save, replicas, timeMicros, acknowledged));
    }

    /** Returns the times of the backups from which most floodfills have just restarted. Polls give the table of that time. */
    private LongStream streamRestoredTableTimes(Operation save) {
        Predicate<FaultInterval> isRecentRollback = fault -> fault.kind() == FaultInterval.Kind.ROLLBACK
                && fault.losesDisk(save.startMicros() - MAX_TABLE_AGE_MICROS, save.endMicros());
        List<RouterTimeline> restored = truth.getListedFloodfills(save.endMicros()).stream()
                .filter(floodfill -> floodfill.hasFault(isRecentRollback))
                .toList();
        return 2 * restored.size() > truth.getListedFloodfills(save.endMicros()).size()
                ? restored.stream()
                        .flatMap(floodfill -> floodfill.faults().stream())
                        .filter(isRecentRollback)
                        .mapToLong(FaultInterval::backupMicros)
                : LongStream.empty();
    }

    private static boolean isQuorum(
            Operation save, ReplicaSet replicas, long timeMicros, Predicate<RouterTimeline> acknowledged) {
        List<RouterTimeline> closest = replicas.closest().selectMostMatching(timeMicros, acknowledged);
        List<RouterTimeline> seniors = replicas.seniors().selectMostMatching(timeMicros, acknowledged);
        long closestCount = closest.stream().filter(acknowledged).count();
        long seniorCount = seniors.stream().filter(acknowledged).count();
        if (save.outcome().isConfirmed()) {
            return 3 * closestCount > 2L * closest.size()
                    && 3 * seniorCount > 2L * seniors.size()
                    && seniors.stream()
                                    .limit(WITNESS_COUNT)
                                    .filter(acknowledged)
                                    .count()
                            >= MIN_CONFIRMING_WITNESS_COUNT;
        }
        return 2 * closestCount >= closest.size()
                && 2 * seniorCount >= seniors.size()
                && 2 * (closestCount + seniorCount) > closest.size() + seniors.size()
                && Stream.concat(closest.stream(), seniors.stream())
                                .filter(acknowledged)
                                .mapToInt(RouterTimeline::index)
                                .distinct()
                                .count()
                        >= MIN_REPLICA_COUNT;
    }

    /** A later version of the same router completes the call too. A replica on another host counts, since its log is there. */
    private boolean mayHaveAcknowledged(RouterTimeline replica, Operation save, KeyHistory key, long position) {
        return !snapshots.hasLog(replica.index())
                || (acknowledgmentsMayBeLost
                        && replica.hasFault(fault -> fault.kind().isCrash()
                                && fault.stopsProcess(
                                        save.startMicros(), save.endMicros() + IntegrityChecker.MAX_UNRECORDED_MICROS)))
                || snapshots
                        .streamAcknowledgedVersions(
                                replica.index(), position, new Period(save.startMicros(), save.endMicros() + 1))
                        .anyMatch(version -> !key.isBelow(version, save)
                                && key.getPublishes(version).stream()
                                        .anyMatch(publish -> publish.routerIndex() == save.routerIndex()));
    }
}
