package net.redwater.netdb.testbed.checker;

import java.util.List;
import java.util.function.Predicate;

/**
 * What the scenario does to one router.
 *
 * @param position the first 64 bits of its router key
 * @param admission bounds the time at which it becomes an established floodfill, which may be {@link FaultInterval#NEVER}
 */
record RouterTimeline(int index, long position, Period admission, List<FaultInterval> faults, Removals removals) {
    RouterTimeline(int index, long position, Period admission, List<FaultInterval> faults) {
        this(index, position, admission, faults, Removals.NONE);
    }

    RouterTimeline withRemovals(Removals newRemovals) {
        return new RouterTimeline(index, position, admission, faults, newRemovals);
    }

    boolean isFloodfill() {
        return admission.fromMicros() != FaultInterval.NEVER;
    }

    /** Returns whether it is an established floodfill that some table may list at {@code timeMicros}. */
    boolean mayBeListedAt(long timeMicros) {
        return admission.fromMicros() <= timeMicros && !Period.anyContains(removals.certain(), timeMicros);
    }

    /** Returns whether every table lists it at {@code timeMicros}. */
    boolean isListedAt(long timeMicros) {
        return admission.untilMicros() <= timeMicros && !Period.anyContains(removals.possible(), timeMicros);
    }

    boolean isAlwaysListed() {
        return isListedAt(0) && removals.possible().isEmpty();
    }

    /** Returns whether it is faulty as a replica at any time in the range; a new replica needs time to catch up too. */
    boolean isFaulty(long startMicros, long endMicros) {
        return startMicros < admission.untilMicros() + FaultInterval.RECOVERY_MICROS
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
