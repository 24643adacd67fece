package net.redwater.netdb.testbed.report;

import java.util.Locale;

/** What the checker found. A violation fails the run; the other kinds are only reported. */
public enum FindingKind {
    PROMISE_1(true),
    PROMISE_2(true),
    PROMISE_3(true),
    PROMISE_4(true),
    ANONYMITY(true),
    /** A confirmed answer is older than a confirmed save, with at most 2 liars among the closest or none among the seniors. */
    CONFIRMED_READ(true),
    /** A stale record, NOT_FOUND or REJECTED for a live key, SAVED for a superseded version, or REJECTED for a valid one. */
    WRONG_ANSWER(true),
    /** A publish returned SAVED, or confirmed, with fewer acknowledgments than that requires. */
    SAVE_QUORUM(true),
    /** A call on a running router took more than 10 s, whatever the other faults. */
    LATE_CALL(true),
    /** A connected router's lookup outside promise 1 failed, with fewer than a third of each group faulty. */
    LOOKUP_AVAILABILITY(true),
    /** A connected router's publish failed, with fewer than a third of each group faulty. */
    PUBLISH_AVAILABILITY(true),
    /** A lookup of a live key by a connected router failed or was late, outside promise 1's precondition. */
    FAILED_LOOKUP(false),
    /** A lookup of a live key by a connected router was stale, outside promise 1's precondition. */
    STALE_LOOKUP(false),
    /** A lookup by a connected router, of a key without a live record, gave no answer. */
    FAILED_MISSING_KEY_LOOKUP(false),
    /** A service's publish by a connected router was not saved, outside the precondition of {@link #PUBLISH_AVAILABILITY}. */
    FAILED_PUBLISH(false);

    private final boolean violation;

    FindingKind(boolean violation) {
        this.violation = violation;
    }

    public boolean isViolation() {
        return violation;
    }

    String getFieldName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
