package net.redwater.netdb.testbed.checker;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.ReplicaLog;
import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.PartialReport;

/** Checks promises 3 and 4 on the snapshots of one floodfill. */
final class ReplicaChecker implements ReplicaLog.Visitor {
    private static final long CONVERGENCE_MICROS = 60_000_000;

    private record Acknowledgement(Neighborhood neighborhood, Operation publish, long timeMicros) {}

    private final GroundTruth truth;
    private final RouterTimeline replica;
    private final PlacementIndex placements;
    private final PartialReport report;
    private final FindingWriter findings;
    private final Map<Long, Acknowledgement> acknowledgementsByPosition = new LinkedHashMap<>();

    ReplicaChecker(GroundTruth truth, PlacementIndex placements, PartialReport report, int routerIndex) {
        this.truth = truth;
        this.placements = placements;
        this.report = report;
        replica = truth.getRouter(routerIndex);
        findings = new FindingWriter(truth, report);
    }

    @Override
    public void handleAcknowledgement(long position, long version, long timeMicros) {
        PlacementIndex.Entry entry = placements.findEntry(position);
        Operation publish = entry == null ? null : entry.key().findPublish(version);
        if (entry == null || publish == null) {
            return;
        }
        Acknowledgement previous = acknowledgementsByPosition.get(position);
        if (previous == null
                || version >= previous.publish().version()
                || !replica.isTrustworthy(previous.timeMicros(), timeMicros)) {
            acknowledgementsByPosition.put(position, new Acknowledgement(entry.neighborhood(), publish, timeMicros));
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
        acknowledgementsByPosition
                .values()
                .removeIf(acknowledgement -> acknowledgement.publish().expiresAtMillis() <= wallTimeMillis
                        || !replica.isTrustworthy(acknowledgement.timeMicros(), timeMicros));
        for (Acknowledgement acknowledgement : acknowledgementsByPosition.values()) {
            checkDurability(acknowledgement, snapshot.apply(acknowledgement.neighborhood()));
        }
        if (!replica.isFaulty(timeMicros - CONVERGENCE_MICROS, timeMicros)) {
            for (PlacementIndex.Entry entry : placements.getEntries(replica.index())) {
                checkConvergence(entry.key(), snapshot.apply(entry.neighborhood()));
            }
        }
    }

    private void checkDurability(Acknowledgement acknowledgement, HeldVersion held) {
        report.incrementCount(CheckCount.PROMISE_4_ACKNOWLEDGEMENTS);
        if (held.version() < acknowledgement.publish().version()) {
            String problem = "loss of the record acknowledged at " + findings.formatTime(acknowledgement.timeMicros());
            findings.addSnapshot(FindingKind.PROMISE_4, problem, held, acknowledgement.publish());
        }
    }

    private void checkConvergence(KeyHistory key, HeldVersion held) {
        long windowStartMicros =
                held.timeMicros() - CONVERGENCE_MICROS - report.measurement().clockAllowanceMicros();
        Operation save = key.findNewestSave(windowStartMicros);
        if (save == null
                || save.expiresAtMillis() <= held.wallTimeMillis()
                || !key.getNeighborhoods(save).contains(held.neighborhood())
                || !couldObtainRecord(held, save, windowStartMicros)) {
            return;
        }
        report.incrementCount(CheckCount.PROMISE_3_REPLICAS);
        if (held.version() < save.version()) {
            findings.addSnapshot(FindingKind.PROMISE_3, "no replacement within 60 s", held, save);
        }
    }

    /**
     * Returns whether the replica was among the closest throughout the window, and either could be reached by the
     * store itself or had a quorum to catch up from.
     */
    private boolean couldObtainRecord(HeldVersion held, Operation save, long windowStartMicros) {
        Neighborhood neighborhood = held.neighborhood();
        long nowMicros = held.timeMicros();
        if (!isAmongClosest(neighborhood, windowStartMicros) || !isAmongClosest(neighborhood, nowMicros)) {
            return false;
        }
        if (truth.isConnected(save)
                && isAmongClosest(neighborhood, save.startMicros())
                && !replica.isFaulty(save.startMicros(), nowMicros)) {
            return true;
        }
        return neighborhood.hasTolerableFaults(windowStartMicros, nowMicros)
                && neighborhood.hasTolerableDataLoss(save.startMicros(), nowMicros);
    }

    private boolean isAmongClosest(Neighborhood neighborhood, long timeMicros) {
        return replica.isListedAt(timeMicros)
                && neighborhood.getClosest(timeMicros).contains(replica);
    }
}
