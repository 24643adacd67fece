package net.redwater.netdb.core.membership.eviction;

import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.Electorate;

/** The thresholds of an eviction (R20), as pure functions. journal/audits.md calculates their error probabilities. */
public final class EvictionRules {
    /** A conviction withdraws a floodfill's vouch. Every lease that rested on that vouch has ended after this time. */
    public static final long NOTICE_MILLIS = SlotSchedule.MAX_VIEW_LAG_MILLIS;

    /** How long an overloaded member must fail every audit. */
    static final long OVERLOAD_GRACE_MILLIS = 600_000;

    static final int MIN_EXCUSED_FAILURE_COUNT = 32;

    /** The audits that a convicted member must still fail. Each repeats the notice. */
    static final int MIN_FAILURE_COUNT_AFTER_CONVICTION = 2;

    private static final int MAX_SMALL_VOTER_COUNT = 100;
    private static final int SMALL_TABLE_RELAY_COUNT = 8;
    private static final int LARGE_TABLE_RELAY_COUNT = 4;

    private EvictionRules() {}

    /** Returns whether a table of {@code tableSize} audits its members. A smaller one has too few voters to outweigh their errors. */
    public static boolean isAudited(int tableSize) {
        return tableSize > Electorate.MIN_VOTER_COUNT;
    }

    /** Returns through how many distinct last relays a member must fail, if each floodfill is one of {@code voterCount} that decide. */
    static int getMinRelayCount(int voterCount) {
        return voterCount <= MAX_SMALL_VOTER_COUNT ? SMALL_TABLE_RELAY_COUNT : LARGE_TABLE_RELAY_COUNT;
    }

    /** Returns the failures in a row after which a floodfill gossips a member, so that all others audit it too. */
    static int getMinReportedFailureCount(AuditFailure failure) {
        return switch (failure) {
            case RECORD_MISSING, NO_REPLY -> 2;
            case OVERLOADED -> MIN_EXCUSED_FAILURE_COUNT / 4;
            case NOT_READY -> MIN_EXCUSED_FAILURE_COUNT;
        };
    }

    /**
     * Returns whether {@code failureCount} failures in a row over {@code durationMillis} outlast their best excuse, {@code failure}. Every gap
     * of a replica closes within {@code retentionMillis} (R7).
     */
    static boolean isExcuseExhausted(
            AuditFailure failure, int failureCount, long durationMillis, long retentionMillis) {
        long graceMillis = OVERLOAD_GRACE_MILLIS + (failure == AuditFailure.NOT_READY ? retentionMillis : 0);
        return !failure.isExcusable() || (failureCount >= MIN_EXCUSED_FAILURE_COUNT && durationMillis >= graceMillis);
    }

    /** Returns whether a floodfill may prepare an eviction {@code convictionAge} after its conviction. Both times are in one unit. */
    public static boolean isNoticeComplete(long convictionAge, long leaseDuration) {
        return convictionAge >= leaseDuration;
    }

    /**
     * Returns whether a member that has had a notice since {@code noticeTime} may answer and acknowledge at {@code now}. Its latest count in which a third
     * vouched for it began at {@code vouchTime}.
     */
    public static boolean mayServe(long now, long noticeTime, long vouchTime, long leaseDuration) {
        return now < Math.max(noticeTime, vouchTime) + leaseDuration;
    }

    /** Returns whether a successful count that began at {@code countTime} ends the need for a lease, after a notice at {@code latestNoticeTime}. */
    public static boolean isNoticeRefuted(long countTime, long latestNoticeTime) {
        return countTime > latestNoticeTime;
    }
}
