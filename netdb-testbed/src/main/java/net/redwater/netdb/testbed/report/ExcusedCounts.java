package net.redwater.netdb.testbed.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Locale;

/**
 * The bad results that the checker did not count as violations. Every summary shows them beside the violations.
 *
 * @param failureCount the calls that ended BUSY or UNAVAILABLE
 * @param overloadCount those of them that overload excused
 * @param wrongAnswerCount the wrong answers after a rollback that no floodfill within reach could detect
 * @param confirmedCount those wrong answers that were confirmed
 * @param notFoundCount those that were NOT_FOUND
 * @param savedCount those that were SAVED; the rest were stale records
 * @param hostileCount the further wrong answers for which a replica was hostile while a third of the closest were faulty
 */
public record ExcusedCounts(
        long failureCount,
        long overloadCount,
        long wrongAnswerCount,
        long confirmedCount,
        long notFoundCount,
        long savedCount,
        long hostileCount) {
    public static final ExcusedCounts NONE = new ExcusedCounts(0, 0, 0, 0, 0, 0, 0);

    public static ExcusedCounts of(PartialReport report) {
        return new ExcusedCounts(
                report.getCount(CheckCount.EXCUSED_FAILURES),
                report.getCount(CheckCount.OVERLOAD_REFUSALS),
                report.getCount(CheckCount.ANSWERS_AFTER_DATA_LOSS),
                report.getCount(CheckCount.CONFIRMED_ANSWERS_AFTER_DATA_LOSS),
                report.getCount(CheckCount.DENIALS_AFTER_DATA_LOSS),
                report.getCount(CheckCount.SAVES_AFTER_DATA_LOSS),
                report.getCount(CheckCount.ANSWERS_AMONG_LIARS));
    }

    public ExcusedCounts add(ExcusedCounts other) {
        return new ExcusedCounts(
                failureCount + other.failureCount,
                overloadCount + other.overloadCount,
                wrongAnswerCount + other.wrongAnswerCount,
                confirmedCount + other.confirmedCount,
                notFoundCount + other.notFoundCount,
                savedCount + other.savedCount,
                hostileCount + other.hostileCount);
    }

    /** Adds the field {@code excused} to {@code parent}. */
    public void writeTo(ObjectNode parent) {
        parent.putObject("excused")
                .put("failure_count", failureCount)
                .put("overload_count", overloadCount)
                .put("wrong_answer_count", wrongAnswerCount)
                .put("confirmed_count", confirmedCount)
                .put("not_found_count", notFoundCount)
                .put("saved_count", savedCount)
                .put("hostile_count", hostileCount);
    }

    public String formatText() {
        String forms = wrongAnswerCount == 0
                ? ""
                : String.format(
                        Locale.ROOT,
                        " (%,d stale, %,d NOT_FOUND, %,d SAVED; %,d confirmed)",
                        wrongAnswerCount - notFoundCount - savedCount,
                        notFoundCount,
                        savedCount,
                        confirmedCount);
        String hostile =
                hostileCount == 0 ? "" : String.format(Locale.ROOT, ", %,d among hostile replicas", hostileCount);
        return String.format(
                Locale.ROOT,
                "excused: %,d failed calls (%,d by overload), %,d wrong answers after data loss%s%s",
                failureCount,
                overloadCount,
                wrongAnswerCount,
                forms,
                hostile);
    }
}
