package net.redwater.netdb.core.membership.eviction;

import java.util.HashSet;
import java.util.Set;
import net.redwater.netdb.core.record.RecordKey;

/** One floodfill's series of failed audits of one member. Any success discards it. Times are running times. */
final class AuditEvidence {
    /** A removal is prepared only within this time of a failure. */
    private static final long MAX_DUE_AGE_MILLIS = 240_000;

    private enum State {
        COLLECTING,
        /** This floodfill no longer vouches for the member, and has yet to tell it. */
        CONVICTED,
        NOTIFIED
    }

    /** At most the number that a conviction needs. */
    private final Set<RecordKey> lastRelayKeys = new HashSet<>();

    private AuditFailure excuse = AuditFailure.RECORD_MISSING;
    private int failureCount;
    private long firstFailureMillis;
    private long lastFailureMillis;
    private State state = State.COLLECTING;
    private long noticeMillis;
    private int convictionFailureCount;

    void addFailure(
            AuditFailure failure, RecordKey lastRelayKey, long nowMillis, int voterCount, long retentionMillis) {
        if (failureCount++ == 0) {
            firstFailureMillis = nowMillis;
        }
        lastFailureMillis = nowMillis;
        excuse = excuse.max(failure);
        int minRelayCount = EvictionRules.getMinRelayCount(voterCount);
        if (lastRelayKeys.size() < minRelayCount) {
            lastRelayKeys.add(lastRelayKey);
        }
        if (lastRelayKeys.size() < minRelayCount
                || !EvictionRules.isExcuseExhausted(
                        excuse, failureCount, nowMillis - firstFailureMillis, retentionMillis)) {
            state = State.COLLECTING;
        } else if (!isConvicted()) {
            state = State.CONVICTED;
            convictionFailureCount = failureCount;
        }
    }

    boolean hasFailures() {
        return failureCount > 0;
    }

    boolean isExcused() {
        return excuse.isExcusable() && !isConvicted();
    }

    boolean isReportable() {
        return failureCount >= EvictionRules.getMinReportedFailureCount(excuse);
    }

    boolean isConvicted() {
        return state != State.COLLECTING;
    }

    /** Returns whether only time separates the member from being due. */
    boolean isComplete() {
        return state == State.NOTIFIED
                && failureCount - convictionFailureCount >= EvictionRules.MIN_FAILURE_COUNT_AFTER_CONVICTION;
    }

    /** Returns whether the member's leases have ended, and it still fails. */
    boolean isDue(long nowMillis) {
        return isComplete()
                && EvictionRules.isNoticeComplete(nowMillis - noticeMillis, EvictionRules.NOTICE_MILLIS)
                && nowMillis - lastFailureMillis <= MAX_DUE_AGE_MILLIS;
    }

    /** Notes that a notice has been answered or has timed out. A member that ignores notices must not delay its eviction. */
    void recordNotice(long nowMillis) {
        if (state == State.CONVICTED) {
            state = State.NOTIFIED;
            noticeMillis = nowMillis;
        }
    }
}
