package net.redwater.netdb.testbed.exploration;

import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.PartialReport;

/** What a failing seed means for users, most serious first. */
public enum FailureClass {
    /** A stale, forged or expired record, or NOT_FOUND or REJECTED for a live key. */
    WRONG_ANSWER,
    /** A floodfill dropped a record that it had acknowledged. */
    LOST_RECORD,
    ANONYMITY_LEAK,
    /** A failed assertion, another exception or a stalled setup. The history of such a run is not checked. */
    EXCEPTION,
    /** A replica lacked a saved version for more than 60 s. */
    LATE_REPLICATION,
    /** A lookup or publish ended BUSY, UNAVAILABLE or late inside a promise's precondition. */
    FAILED_CALL;

    /** Returns the class of the violations of {@code kind} in {@code report}. */
    static FailureClass classifyViolation(FindingKind kind, PartialReport report) {
        return switch (kind) {
            case WRONG_ANSWER, SAVE_QUORUM, CONFIRMED_READ, PROMISE_2, STALE_LOOKUP -> WRONG_ANSWER;
            case PROMISE_1 -> report.getCount(CheckCount.PROMISE_1_WRONG_ANSWERS) > 0 ? WRONG_ANSWER : FAILED_CALL;
            case PROMISE_3 -> LATE_REPLICATION;
            case PROMISE_4 -> LOST_RECORD;
            case ANONYMITY -> ANONYMITY_LEAK;
            case LATE_CALL,
                    LOOKUP_AVAILABILITY,
                    PUBLISH_AVAILABILITY,
                    FAILED_LOOKUP,
                    FAILED_MISSING_KEY_LOOKUP,
                    FAILED_PUBLISH -> FAILED_CALL;
        };
    }
}
