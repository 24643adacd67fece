package net.redwater.netdb.testbed.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Locale;

/**
 * The bad results that the checker did not count as violations. Every summary shows them beside the violations.
 *
 * @param failureCount the calls that ended BUSY or UNAVAILABLE
 * @param overloadCount those of them that overload excused
 * @param wrongAnswerCount the wrong answers after a loss of data that no replica could detect
 */
public record ExcusedCounts(long failureCount, long overloadCount, long wrongAnswerCount) {
    public static final ExcusedCounts NONE = new ExcusedCounts(0, 0, 0);

    public static ExcusedCounts of(PartialReport report) {
        return new ExcusedCounts(
                report.getCount(CheckCount.EXCUSED_FAILURES),
                report.getCount(CheckCount.OVERLOAD_REFUSALS),
                report.getCount(CheckCount.ANSWERS_AFTER_DATA_LOSS));
    }

    public ExcusedCounts add(ExcusedCounts other) {
        return new ExcusedCounts(
                failureCount + other.failureCount,
                overloadCount + other.overloadCount,
                wrongAnswerCount + other.wrongAnswerCount);
    }

    /** Adds the field {@code excused} to {@code parent}. */
    public void writeTo(ObjectNode parent) {
        parent.putObject("excused")
                .put("failure_count", failureCount)
                .put("overload_count", overloadCount)
                .put("wrong_answer_count", wrongAnswerCount);
    }

    public String formatText() {
        return String.format(
                Locale.ROOT,
                "excused: %,d failed calls (%,d by overload), %,d wrong answers after data loss",
                failureCount,
                overloadCount,
                wrongAnswerCount);
    }
}
