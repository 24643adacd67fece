package net.redwater.netdb.testbed.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Locale;
import java.util.stream.Stream;

/** What callers experienced, whether or not the checker excuses it. Every form of a report begins with this. */
public final class Verdict {
    /** The overall result of a run. */
    enum Level {
        PASSED,
        /** No violation, but a failed or late call, a lapse or a wrong answer. */
        DEGRADED,
        /** At least one violation. */
        FAILED
    }

    private final PartialReport results;
    private final OperationStatistics lookups;
    private final ExcusedCounts excused;
    private final long lapseCount;

    public Verdict(PartialReport results) {
        this.results = results;
        lookups = results.sumLookups();
        excused = ExcusedCounts.of(results);
        lapseCount = results.sumSegments().getLapseCount();
    }

    /** Returns the whole verdict as one line. */
    public String formatText() {
        return "Verdict: " + getLevelName() + "; " + formatFailures() + "; " + formatFindings();
    }

    /** Returns the failed calls and lapses of the measured part. */
    String formatFailures() {
        return String.format(
                Locale.ROOT,
                "%s and %s failed; %,d lapses",
                formatFailedShare(lookups, "lookups"),
                formatFailedShare(results.publishes(), "publishes"),
                lapseCount);
    }

    /** Returns the checker's counts, which include the setup and the warmup. */
    String formatFindings() {
        return String.format(
                Locale.ROOT, "%,d violations; %s", results.findings().getViolationCount(), excused.formatText());
    }

    /** Adds the field {@code verdict} to {@code parent}. */
    public void writeTo(ObjectNode parent) {
        parent.putObject("verdict")
                .put("level", getLevelName())
                .put("failed_lookup_count", lookups.getFailedCount())
                .put("failed_lookup_percent", CostFigures.divide(100 * lookups.getFailedCount(), lookups.getCount()))
                .put("failed_publish_count", results.publishes().getFailedCount())
                .put("lapsed_count", lapseCount)
                .put("violation_count", results.findings().getViolationCount());
    }

    String getLevelName() {
        return computeLevel().name().toLowerCase(Locale.ROOT);
    }

    private Level computeLevel() {
        if (results.findings().getViolationCount() > 0) {
            return Level.FAILED;
        }
        boolean isDegraded = lookups.getFailedCount() + results.publishes().getFailedCount() + lapseCount > 0
                || !excused.equals(ExcusedCounts.NONE)
                || Stream.of(FindingKind.values())
                        .anyMatch(kind -> results.findings().getCount(kind) > 0);
        return isDegraded ? Level.DEGRADED : Level.PASSED;
    }

    private static String formatFailedShare(OperationStatistics operations, String noun) {
        long failedCount = operations.getFailedCount();
        String counts = String.format(Locale.ROOT, "%,d of %,d %s", failedCount, operations.getCount(), noun);
        return failedCount == 0
                ? counts
                : String.format(Locale.ROOT, "%s (%.3g%%)", counts, 100.0 * failedCount / operations.getCount());
    }
}
