package net.redwater.netdb.testbed.checker;

import java.util.List;
import java.util.function.Predicate;

/**
 * What the scenario does to one router.
 *
 * @param position the first 64 bits of its router key
 * @param establishedMicros when it becomes an established floodfill, or {@link FaultInterval#NEVER}
 */
record RouterTimeline(int index, long position, long establishedMicros, List<FaultInterval> faults) {
    boolean isFloodfill() {
        return establishedMicros != FaultInterval.NEVER;
    }

    /** Returns whether it is an established floodfill that some table may list at {@code timeMicros}. */
    boolean isListedAt(long timeMicros) {
        return establishedMicros <= timeMicros && !hasFault(fault -> fault.isRemovedAt(timeMicros));
    }

    boolean isAlwaysListed() {
        return isListedAt(0) && !hasFault(fault -> fault.isRemovedAt(fault.untilMicros() - 1));
    }

    /** Returns whether it is faulty as a replica at any time in the range; a new replica needs time to catch up too. */
    boolean isFaulty(long startMicros, long endMicros) {
        return startMicros < establishedMicros + FaultInterval.RECOVERY_MICROS
                || hasFault(fault -> fault.overlaps(startMicros, endMicros));
    }

    boolean isHostile(long startMicros, long endMicros) {
        return hasFault(fault -> fault.kind() == FaultInterval.Kind.HOSTILE && fault.overlaps(startMicros, endMicros));
    }

    boolean isDisconnected(long startMicros, long endMicros) {
        return hasFault(fault -> fault.kind() != FaultInterval.Kind.HOSTILE && fault.overlaps(startMicros, endMicros));
    }

    boolean losesData(long startMicros, long endMicros) {
        return hasFault(fault -> fault.losesData(startMicros, endMicros));
    }

    /** Returns whether it is honest and keeps its disk throughout the range, though it may crash or pause. */
    boolean isTrustworthy(long startMicros, long endMicros) {
        return !isHostile(startMicros, endMicros) && !losesData(startMicros, endMicros);
    }

    private boolean hasFault(Predicate<FaultInterval> predicate) {
        return !faults.isEmpty() && faults.stream().anyMatch(predicate);
    }
}
