package net.redwater.netdb.testbed.checker;

import java.util.function.Predicate;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.PartialReport;
import org.jspecify.annotations.Nullable;

/** Checks promise 1, and that a confirmed answer is never older than a confirmed save. */
final class FreshnessChecker {

    private final GroundTruth truth;
    private final PartialReport report;
    private final FindingWriter findings;
    private final long allowanceMicros;

    FreshnessChecker(GroundTruth truth, PartialReport report) {
        this.truth = truth;
        this.report = report;
        findings = new FindingWriter(truth, report);
        allowanceMicros = report.measurement().clockAllowanceMicros();
    }

    /** Returns the save that {@code lookup} had to return or exceed, or null if the key had no live record. */
    @Nullable
    Operation checkLookup(Operation lookup, KeyHistory key) {
        checkConfirmedRead(lookup, key);
        Operation save = retainIfLive(key.findNewestSave(lookup.startMicros() - allowanceMicros), lookup);
        LookupPrecondition precondition = new LookupPrecondition(truth, lookup, allowanceMicros);
        Operation requiredSave = retainIfLive(precondition.findRequiredSave(key), lookup);
        if (requiredSave != null
                && holdsInEachEpoch(
                        lookup, key, neighborhood -> precondition.holdsForReplicas(neighborhood, requiredSave))
                && precondition.holdsForReader()) {
            checkLiveKeyLookup(lookup, requiredSave, true);
        } else if (!truth.isConnected(lookup)) {
            report.incrementCount(CheckCount.DISCONNECTED_LOOKUPS);
        } else if (save != null) {
            checkLiveKeyLookup(lookup, save, false);
        } else if (lookup.outcome().isFailure()) {
            findings.addOperation(FindingKind.FAILED_MISSING_KEY_LOOKUP, "no answer", lookup, null);
        }
        return save;
    }

    static boolean isStale(Operation lookup, Operation save) {
        return lookup.isFound() && lookup.version() < save.version();
    }

    private void checkLiveKeyLookup(Operation lookup, Operation save, boolean promised) {
        report.incrementCount(promised ? CheckCount.PROMISE_1_LOOKUPS : CheckCount.OUTSIDE_PRECONDITION_LOOKUPS);
        if (isStale(lookup, save)) {
            findings.addOperation(
                    promised ? FindingKind.PROMISE_1 : FindingKind.STALE_LOOKUP, "stale record", lookup, save);
        } else if (!lookup.isFound() || lookup.endMicros() - lookup.scheduledMicros() > Operation.DEADLINE_MICROS) {
            String problem = lookup.isFound() ? "answer after more than 10 s" : "no record";
            findings.addOperation(promised ? FindingKind.PROMISE_1 : FindingKind.FAILED_LOOKUP, problem, lookup, save);
        }
    }

    private void checkConfirmedRead(Operation lookup, KeyHistory key) {
        Operation save = retainIfLive(key.findNewestConfirmedSave(lookup.startMicros() - allowanceMicros), lookup);
        if (save == null || !lookup.outcome().isConfirmed()) {
            return;
        }
        long startMicros = save.startMicros() - allowanceMicros;
        long endMicros = lookup.endMicros() + allowanceMicros;
        if (holdsInEachEpoch(lookup, key, neighborhood -> neighborhood.isTrustworthy(startMicros, endMicros))) {
            report.incrementCount(CheckCount.CONFIRMED_READS);
            if (lookup.version() < save.version()) {
                findings.addOperation(FindingKind.CONFIRMED_READ, "answer older than a confirmed save", lookup, save);
            }
        }
    }

    private static @Nullable Operation retainIfLive(@Nullable Operation save, Operation lookup) {
        return save != null && save.expiresAtMillis() > lookup.getEndWallTimeMillis() ? save : null;
    }

    /** A lookup that spans a rotation on its router's clock may have asked under either routing key. */
    private static boolean holdsInEachEpoch(Operation lookup, KeyHistory key, Predicate<Neighborhood> condition) {
        Neighborhood first = key.getNeighborhoodAt(lookup.getStartWallTimeMillis());
        Neighborhood last = key.getNeighborhoodAt(lookup.getEndWallTimeMillis());
        return condition.test(first) && (last.position() == first.position() || condition.test(last));
    }
}
