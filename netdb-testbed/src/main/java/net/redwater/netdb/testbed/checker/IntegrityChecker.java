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
    private final RouterTimeline reader;
    private final PartialReport report;
    private final FindingWriter findings;
    private final Map<KeyId, Operation> newestAnswers = new HashMap<>();

    IntegrityChecker(GroundTruth truth, PartialReport report, int routerIndex) {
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
        String problem = findProblem(lookup, publish);
        if (problem == null) {
            newestAnswers.put(lookup.key(), lookup);
        } else {
            findings.addOperation(FindingKind.PROMISE_2, problem, lookup, publish);
        }
    }

    private @Nullable String findProblem(Operation lookup, @Nullable Operation publish) {
        if (publish == null
                || publish.startMicros()
                        > lookup.endMicros() + report.measurement().clockAllowanceMicros()) {
            return "version that the owner had not published";
        }
        // The expiry of a publish is known only if it was saved.
        if (publish.bodyChecksum() != lookup.bodyChecksum()
                || (publish.expiresAtMillis() != 0 && publish.expiresAtMillis() != lookup.expiresAtMillis())) {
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
}
