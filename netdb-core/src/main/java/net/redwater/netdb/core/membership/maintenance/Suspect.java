package net.redwater.netdb.core.membership.maintenance;

import net.redwater.netdb.core.membership.roster.Member;

/** A member that was found or reported silent. Times are monotonic, except {@code removalSlotMillis} and {@code firstFailureRunningMillis}. */
final class Suspect {
    /** What the latest probe has shown. */
    enum State {
        /** No probe has ended since the heartbeat or the report that raised the suspicion. */
        UNVERIFIED,
        UNREACHABLE,
        /** It has asked to be removed, which shows that no partition separates it. */
        OPTED_OUT,
        /** It has replied, directly or to other floodfills. */
        CLEARED
    }

    final Member member;
    final long position;
    long removalSlotMillis;
    long probeMillis;

    /** When the first of the failed probes ended that no long gap separates. */
    long silenceStartMillis;

    long firstFailureRunningMillis;
    long lastFailedProbeMillis = Long.MIN_VALUE / 2;

    /** When the latest final probe was sent, or {@link Long#MAX_VALUE} until it has ended. */
    long finalProbeMillis = Long.MIN_VALUE / 2;

    long nextIndirectProbeMillis = Long.MIN_VALUE;
    int failureCount;
    int endedFinalProbeCount;

    /**
     * Whether other floodfills have found it silent too. Only then does a report make every floodfill probe it (O4).
     * A missing link is then unlikely, so the next indirect probe waits until the removal is near.
     */
    boolean corroborated;

    /** Only {@link SuspectSet} changes it. */
    State state = State.UNVERIFIED;

    Suspect(Member member, long removalSlotMillis, long probeMillis) {
        this.member = member;
        position = member.getPosition();
        this.removalSlotMillis = removalSlotMillis;
        this.probeMillis = probeMillis;
    }

    boolean isSilent() {
        return state == State.UNREACHABLE || state == State.OPTED_OUT;
    }

    boolean isUnreachableSince(long sinceMillis) {
        return state == State.UNREACHABLE && lastFailedProbeMillis >= sinceMillis;
    }

    boolean isCleared() {
        return state == State.CLEARED;
    }
}
