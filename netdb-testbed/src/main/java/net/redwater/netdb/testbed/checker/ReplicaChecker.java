package net.redwater.netdb.testbed.checker;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.ReplicaLog;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.PartialReport;

/** Checks promises 3 and 4 on the snapshots of one floodfill. */
final class ReplicaChecker implements ReplicaLog.Visitor {
    private static final long CONVERGENCE_MICROS = 60_000_000;
    private static final int MIN_FRESH_VOTE_COUNT = 3;

    private record Acknowledgment(KeyHistory key, Neighborhood neighborhood, Operation publish, long timeMicros) {}

    private final GroundTruth truth;
    private final RouterTimeline replica;
    private final PlacementIndex placements;
    private final SnapshotIndex snapshots;
    private final PartialReport report;
    private final FindingWriter findings;
    private final Map<Long, Acknowledgment> acknowledgmentsByPosition = new LinkedHashMap<>();

    ReplicaChecker(
            GroundTruth truth,
            PlacementIndex placements,
            SnapshotIndex snapshots,
            PartialReport report,
            int routerIndex) {
        this.snapshots = snapshots;
        this.truth = truth;
        this.placements = placements;
        this.report = report;
        replica = truth.getRouter(routerIndex);
        findings = new FindingWriter(truth, report);
    }

    @Override
    public void handleAcknowledgment(long position, long version, long timeMicros) {
        PlacementIndex.Entry entry = placements.findEntry(position);
        Operation publish = entry == null ? null : entry.key().findPublish(version);
        if (entry == null || publish == null) {
            return;
        }
        Acknowledgment previous = acknowledgmentsByPosition.get(position);
        if (previous == null
                || !entry.key().isOlder(version, previous.publish().version())
                || !replica.isTrustworthy(previous.timeMicros(), timeMicros)) {
            acknowledgmentsByPosition.put(
                    position, new Acknowledgment(entry.key(), entry.neighborhood(), publish, timeMicros));
        }
    }

    @Override
    public void handleSnapshot(Map<Long, Long> versionsByPosition, long timeMicros, long wallTimeMillis) {
        Function<Neighborhood, HeldVersion> snapshot = neighborhood -> new HeldVersion(
                replica,
                neighborhood,
                versionsByPosition.getOrDefault(neighborhood.position(), 0L),
                timeMicros,
                wallTimeMillis);
        long cutoffMillis = truth.getClockBounds().getDeletionCutoffMillis(timeMicros, wallTimeMillis);
        acknowledgmentsByPosition
                .values()
                .removeIf(acknowledgment -> acknowledgment.publish().expiresAtMillis() <= cutoffMillis
                        || !replica.isTrustworthy(acknowledgment.timeMicros(), timeMicros));
        for (Acknowledgment acknowledgment : acknowledgmentsByPosition.values()) {
            checkDurability(acknowledgment, snapshot.apply(acknowledgment.neighborhood()));
        }
        if (!replica.hasFault(fault ->
                !fault.kind().isClockSideEffect() && fault.overlaps(timeMicros - CONVERGENCE_MICROS, timeMicros))) {
            for (PlacementIndex.Entry entry : placements.getEntries(replica.index())) {
                checkConvergence(entry.key(), snapshot.apply(entry.neighborhood()));
            }
        }
    }

    private void checkDurability(Acknowledgment acknowledgment, HeldVersion held) {
        report.incrementCount(CheckCount.PROMISE_4_ACKNOWLEDGEMENTS);
        if (acknowledgment
                .key()
                .isOlder(held.version(), acknowledgment.publish().version())) {
            String problem = "loss of the record acknowledged at " + findings.formatTime(acknowledgment.timeMicros());
            findings.addSnapshot(FindingKind.PROMISE_4, problem, held, acknowledgment.publish());
        }
    }

    private void checkConvergence(KeyHistory key, HeldVersion held) {
        long windowStartMicros =
                held.timeMicros() - CONVERGENCE_MICROS - report.measurement().clockAllowanceMicros();
        Operation save = key.findNewestSave(windowStartMicros);
        if (save == null
                || save.expiresAtMillis() <= held.wallTimeMillis()
                || truth.isFutureDated(save, held.wallTimeMillis())
                || !key.getNeighborhoods(save).contains(held.neighborhood())
                || !couldObtainRecord(held, save, windowStartMicros)) {
            return;
        }
        report.incrementCount(CheckCount.PROMISE_3_REPLICAS);
        if (key.isOlder(held.version(), save.version())) {
            findings.addSnapshot(FindingKind.PROMISE_3, "no replacement within 60 s", held, save);
        }
    }

    /**
     * Returns whether the replica was among the closest throughout the window, and the record within its reach: on one
     * of the closest that was not faulty in the window, or with a quorum as promise 1 requires.
     */
    private boolean couldObtainRecord(HeldVersion held, Operation save, long windowStartMicros) {
        Neighborhood neighborhood = held.neighborhood();
        long nowMicros = held.timeMicros();
        if (!neighborhood.isAmongClosest(replica, windowStartMicros)
                || !neighborhood.isAmongClosest(replica, nowMicros)
                || replica.hasFault(fault -> preventsTable(fault, windowStartMicros))) {
            return false;
        }
        return !isBelow(held.version(), save)
                || neighborhood.getClosest(nowMicros).stream()
                        .anyMatch(peer -> isSource(peer, held, save, windowStartMicros))
                || (neighborhood.hasTolerableFaults(windowStartMicros, nowMicros)
                        && !neighborhood.hasUnreachablePredecessors(save.startMicros(), windowStartMicros, nowMicros)
                        && neighborhood.hasTolerableDataLoss(
                                new Period(save.startMicros(), save.endMicros()), nowMicros));
    }

    /**
     * Returns whether {@code fault} has erased the replica's disk, and no poll of the founders could succeed from then until
     * {@code untilMicros}. It knows no other floodfill, and needs most founders, or enough that have kept their tables.
     */
    private boolean preventsTable(FaultInterval fault, long untilMicros) {
        if (fault.kind() != FaultInterval.Kind.DISK_LOSS || fault.untilMicros() > untilMicros) {
            return false;
        }
        List<RouterTimeline> founders = truth.getRouters().stream()
                .filter(router -> router.isListedAt(0))
                .limit(Plan.MAX_SEED_COUNT)
                .toList();
        List<RouterTimeline> reachable = founders.stream()
                .filter(founder -> !founder.hasFault(outage -> outage.kind().isOutage()
                        && outage.fromMicros() <= fault.untilMicros()
                        && outage.untilMicros() > untilMicros))
                .toList();
        long freshCount = reachable.stream()
                .filter(founder -> !founder.hasFault(loss ->
                        loss.kind() == FaultInterval.Kind.DISK_LOSS && loss.losesDisk(fault.fromMicros(), untilMicros)))
                .count();
        return 2 * reachable.size() <= founders.size() && freshCount < MIN_FRESH_VOTE_COUNT;
    }

    /** Returns whether {@code peer} could serve the record throughout the window, by its snapshots or since the store reached it. */
    private boolean isSource(RouterTimeline peer, HeldVersion held, Operation save, long windowStartMicros) {
        Neighborhood neighborhood = held.neighborhood();
        if (peer.isFaulty(windowStartMicros, held.timeMicros())
                || !neighborhood.isAmongClosest(peer, windowStartMicros)) {
            return false;
        }
        // A replica may refuse a store, and a store and its one repetition can both be lost.
        boolean missedStore = snapshots.hasSnapshotSince(peer.index(), windowStartMicros)
                && isBelow(snapshots.getVersion(peer.index(), neighborhood.position(), held.timeMicros()), save);
        return (truth.isConnected(save)
                        && !missedStore
                        && neighborhood.isAmongClosest(peer, save.startMicros())
                        && !peer.isFaulty(save.startMicros(), held.timeMicros()))
                || !isBelow(snapshots.getVersion(peer.index(), neighborhood.position(), windowStartMicros), save);
    }

    private boolean isBelow(long version, Operation save) {
        return truth.getKeyHistory(save.key()).isBelow(version, save);
    }
}
