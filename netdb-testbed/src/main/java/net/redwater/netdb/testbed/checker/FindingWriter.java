package net.redwater.netdb.testbed.checker;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import net.redwater.netdb.testbed.history.Leak;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.PartialReport;
import net.redwater.netdb.testbed.report.Violation;
import org.jspecify.annotations.Nullable;

/** Adds findings to a report, each with what it takes to debug it: key, times, versions, replicas and their faults. */
final class FindingWriter {
    private final GroundTruth truth;
    private final PartialReport report;

    FindingWriter(GroundTruth truth, PartialReport report) {
        this.truth = truth;
        this.report = report;
    }

    /** {@code publish} is the one that {@code operation} was compared with, if any. */
    void addOperation(FindingKind kind, String problem, Operation operation, @Nullable Operation publish) {
        addFinding(kind, 1, operation.startMicros(), operation, () -> {
            ReplicaSet replicas = truth.getKeyHistory(operation.key())
                    .getReplicaSets(operation)
                    .get(0);
            return problem + " for " + operation.key() + ": " + formatOperation(operation)
                    + (publish == null ? "" : "; publish: " + formatOperation(publish))
                    + formatClosest(replicas.closest(), operation.endMicros()) + "; seniors: "
                    + formatGroup(replicas.seniors(), operation.endMicros());
        });
    }

    void addSnapshot(FindingKind kind, String problem, HeldVersion held, Operation publish) {
        addFinding(
                kind,
                1,
                held.timeMicros(),
                null,
                () -> problem + " for " + publish.key() + ": floodfill "
                        + formatRouter(held.replica(), held.timeMicros())
                        + " holds " + (held.version() == 0 ? "no record" : "version " + held.version())
                        + " at " + formatTime(held.timeMicros()) + "; publish: " + formatOperation(publish)
                        + formatClosest(held.neighborhood(), held.timeMicros()));
    }

    void addLeak(int routerIndex, Leak leak) {
        addFinding(
                FindingKind.ANONYMITY,
                leak.count(),
                leak.firstTimeMicros(),
                null,
                () -> leak.kind() + " on router " + routerIndex + ", count " + leak.count() + ", first at "
                        + formatTime(leak.firstTimeMicros()) + ": " + leak.detail());
    }

    String formatTime(long timeMicros) {
        return String.format(Locale.ROOT, "%.3f s", report.measurement().toSeconds(timeMicros));
    }

    private void addFinding(
            FindingKind kind,
            long count,
            long timeMicros,
            @Nullable Operation operation,
            Supplier<String> description) {
        if (kind.isViolation()) {
            report.findings().retainViolation(new Violation(kind, timeMicros, operation));
        }
        report.findings().addFindings(kind, count, report.measurement().toSeconds(timeMicros), description);
    }

    private String formatOperation(Operation operation) {
        return "router " + formatRouter(truth.getRouter(operation.routerIndex()), operation.endMicros())
                + " from " + formatTime(operation.scheduledMicros()) + " to " + formatTime(operation.endMicros())
                + " " + operation.outcome() + (operation.message().isEmpty() ? "" : " (" + operation.message() + ")")
                + (operation.version() == 0 ? "" : " version " + operation.version())
                + (operation.expiresAtMillis() == 0
                        ? ""
                        : " expiring at " + formatTime(operation.expiresAtMillis() * 1000))
                + " (clock offset " + operation.clockOffsetMillis() + " ms)";
    }

    private String formatClosest(Neighborhood neighborhood, long timeMicros) {
        return "; closest to " + HexFormat.of().toHexDigits(neighborhood.position()) + ": "
                + formatGroup(neighborhood, timeMicros);
    }

    private String formatGroup(Neighborhood group, long timeMicros) {
        return group.getClosest(timeMicros).stream()
                .map(router -> formatRouter(router, timeMicros))
                .collect(Collectors.joining(", "));
    }

    /** Returns the index of {@code router} and its faults up to {@code timeMicros}. */
    private String formatRouter(RouterTimeline router, long timeMicros) {
        List<String> notes = new ArrayList<>();
        if (router.isFloodfill() && router.admission().untilMicros() > 0) {
            notes.add("established by " + formatTime(router.admission().untilMicros()));
        }
        for (FaultInterval fault : router.faults()) {
            if (fault.fromMicros() > timeMicros) {
                continue;
            }
            notes.add(fault.description() + " from " + formatTime(fault.fromMicros())
                    + (fault.untilMicros() == FaultInterval.NEVER ? "" : " to " + formatTime(fault.untilMicros())));
        }
        return router.index() + (notes.isEmpty() ? "" : " " + notes);
    }
}
