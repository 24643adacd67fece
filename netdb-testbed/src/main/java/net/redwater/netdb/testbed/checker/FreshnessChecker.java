package net.redwater.netdb.testbed.checker;

import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.Outcome;
import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.PartialReport;
import org.jspecify.annotations.Nullable;

/** Checks promise 1, and that a confirmed answer is never older than a confirmed save. */
final class FreshnessChecker {

    private final GroundTruth truth;
    private final PartialReport report;
    private final FindingWriter findings;
    private final AvailabilityChecker availability;
    private final long allowanceMicros;

    FreshnessChecker(GroundTruth truth, AvailabilityChecker availability, PartialReport report) {
        this.availability = availability;
        this.truth = truth;
        this.report = report;
        findings = new FindingWriter(truth, report);
        allowanceMicros = report.measurement().clockAllowanceMicros();
    }

    /** Returns the save that {@code lookup} had to return or exceed, or null if the key had no live record. If {@code
     * overloaded}, its result is a BUSY that overload excuses. */
    @Nullable
    Operation checkLookup(Operation lookup, KeyHistory key, boolean overloaded, boolean requiredVersionLost) {
        checkConfirmedRead(lookup, key);
        Operation save =
                key.retainIfLive(key.findNewestServedVersion(lookup.startMicros() - allowanceMicros), lookup, truth);
        LookupPrecondition precondition = new LookupPrecondition(truth, lookup, allowanceMicros);
        Operation requiredSave = key.retainIfLive(precondition.findRequiredSave(key), lookup, truth);
        boolean excused = overloaded
                || truth.isFormerEpochLater(lookup)
                || (lookup.outcome().isFailure()
                        && lookup.outcome() != Outcome.REJECTED
                        && key.isNewestVersionFutureDated(lookup, truth));
        if (requiredSave != null
                && !excused
                && key.getReplicaSets(lookup).stream()
                        .allMatch(replicas -> precondition.holdsForReplicas(replicas, requiredSave))
                && precondition.holdsForReader()) {
            checkLiveKeyLookup(lookup, requiredSave, key, true);
            return save;
        }
        if (!excused && !(requiredVersionLost && save != null)) {
            availability.checkLookup(lookup, key, save);
        }
        if (!truth.isConnected(lookup)) {
            report.incrementCount(CheckCount.DISCONNECTED_LOOKUPS);
        } else if (save != null) {
            checkLiveKeyLookup(lookup, save, key, false);
        } else if (lookup.outcome().isFailure()) {
            findings.addOperation(FindingKind.FAILED_MISSING_KEY_LOOKUP, "no answer", lookup, null);
        }
        return save;
    }

    static boolean isStale(Operation lookup, Operation save, KeyHistory key) {
        return lookup.isFound() && key.isBelow(lookup.version(), save);
    }

    private void checkLiveKeyLookup(Operation lookup, Operation save, KeyHistory key, boolean promised) {
        report.incrementCount(promised ? CheckCount.PROMISE_1_LOOKUPS : CheckCount.OUTSIDE_PRECONDITION_LOOKUPS);
        if (promised && lookup.isAnswer() && key.isBelow(lookup.version(), save)) {
            report.incrementCount(CheckCount.PROMISE_1_WRONG_ANSWERS);
        }
        if (isStale(lookup, save, key)) {
            findings.addOperation(
                    promised ? FindingKind.PROMISE_1 : FindingKind.STALE_LOOKUP, "stale record", lookup, save);
        } else if (!lookup.isFound() || lookup.endMicros() - lookup.scheduledMicros() > Operation.DEADLINE_MICROS) {
            String problem = lookup.isFound() ? "answer after more than 10 s" : "no record";
            findings.addOperation(promised ? FindingKind.PROMISE_1 : FindingKind.FAILED_LOOKUP, problem, lookup, save);
        }
    }

    private void checkConfirmedRead(Operation lookup, KeyHistory key) {
        Operation save =
                key.retainIfLive(key.findNewestConfirmedSave(lookup.startMicros() - allowanceMicros), lookup, truth);
        if (save == null || !lookup.outcome().isConfirmed()) {
            return;
        }
        long startMicros = save.startMicros() - allowanceMicros;
        long endMicros = lookup.endMicros() + allowanceMicros;
        if (key.getReplicaSets(lookup).stream()
                .allMatch(replicas -> coversConfirmedRead(replicas, startMicros, endMicros))) {
            report.incrementCount(CheckCount.CONFIRMED_READS);
            if (key.isBelow(lookup.version(), save)) {
                findings.addOperation(FindingKind.CONFIRMED_READ, "answer older than a confirmed save", lookup, save);
            }
        }
    }

    /** Returns whether a confirmed answer has to be right: with at most 2 liars among the closest, or none among the seniors. */
    private static boolean coversConfirmedRead(ReplicaSet replicas, long startMicros, long endMicros) {
        return replicas.closest()
                        .isBelowOneThird(
                                replica -> !replica.isTrustworthy(startMicros, endMicros), startMicros, endMicros)
                || replicas.seniors().isTrustworthy(startMicros, endMicros);
    }
}
