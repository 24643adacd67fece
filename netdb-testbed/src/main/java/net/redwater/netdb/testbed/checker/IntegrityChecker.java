package net.redwater.netdb.testbed.checker;

import java.util.HashMap;
import java.util.Map;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.PartialReport;
import org.jspecify.annotations.Nullable;

/** Checks promise 2 for the one client identity of a router. Lookups must arrive in the order in which they ended. */
final class IntegrityChecker {
    /** How much of its history a killed process can lose. */
    private static final long MAX_UNRECORDED_MICROS = 3_000_000;

    private final GroundTruth truth;
    private final boolean publishesMayBeLost;
    private final RouterTimeline reader;
    private final PartialReport report;
    private final FindingWriter findings;
    private final Map<KeyId, Operation> newestAnswers = new HashMap<>();

    /** {@code publishesMayBeLost} is true if a crash can take the end of a publisher's history with it. */
    IntegrityChecker(GroundTruth truth, PartialReport report, int routerIndex, boolean publishesMayBeLost) {
        this.truth = truth;
        this.publishesMayBeLost = publishesMayBeLost;
        this.report = report;
        reader = truth.getRouter(routerIndex);
        findings = new FindingWriter(truth, report);
    }

    void checkLookup(Operation lookup, KeyHistory key) {
        if (!lookup.isFound()) {
            return;
        }
        report.incrementCount(CheckCount.PROMISE_2_RECORDS);
        Operation publish = key.findPublish(lookup.version());
        String problem = findProblem(lookup, key, publish);
        if (problem == null) {
            newestAnswers.put(lookup.key(), lookup);
        } else {
            findings.addOperation(FindingKind.PROMISE_2, problem, lookup, publish);
        }
    }

    private @Nullable String findProblem(Operation lookup, KeyHistory key, @Nullable Operation publish) {
        if (publish == null
                ? !mayBeUnrecorded(lookup, key)
                : publish.startMicros()
                        > lookup.endMicros() + report.measurement().clockAllowanceMicros()) {
            return "version that the owner had not published";
        }
        if (publish != null && !hasSameContent(lookup, publish)) {
            return "content that the owner had not published";
        }
        if (lookup.expiresAtMillis() < lookup.getEndWallTimeMillis()) {
            return "expired record";
        }
        Operation previous = newestAnswers.get(lookup.key());
        if (previous != null
                && lookup.version() < previous.version()
                && !reader.losesData(previous.endMicros(), lookup.endMicros())) {
            return "rollback from version " + previous.version() + ", accepted at "
                    + findings.formatTime(previous.endMicros()) + ",";
        }
        return null;
    }

    /** The expiry of a service's publish is known only if it was saved. */
    private static boolean hasSameContent(Operation lookup, Operation publish) {
        return publish.bodyChecksum() == lookup.bodyChecksum()
                && (publish.expiresAtMillis() == 0 || publish.expiresAtMillis() == lookup.expiresAtMillis());
    }

    /**
     * Returns whether the owner may have signed a version that is in no history: during a publish of the same body that
     * continued above a higher version (R1) and then failed, or just before its process was killed.
     */
    private boolean mayBeUnrecorded(Operation lookup, KeyHistory key) {
        Operation previous = key.findPreviousPublish(lookup.version());
        if (previous == null) {
            return false;
        }
        return key.hasFailedPublish(lookup.bodyChecksum())
                || (publishesMayBeLost
                        && truth.getRouter(previous.routerIndex())
                                .isDisconnected(previous.startMicros(), lookup.endMicros() + MAX_UNRECORDED_MICROS));
    }
}
