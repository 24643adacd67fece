package net.redwater.netdb.testbed.checker;

import java.util.List;
import java.util.function.Predicate;

/**
 * What the scenario does to one router.
 *
 * @param position the first 64 bits of its router key
 * @param optIn bounds the opt-in time that decides its seniority
 * @param admission bounds the time at which it becomes an established floodfill, which may be {@link FaultInterval#NEVER}
 */
record RouterTimeline(
        int index, long position, Period optIn, Period admission, List<FaultInterval> faults, Removals removals) {
    RouterTimeline(int index, long position, Period optIn, Period admission, List<FaultInterval> faults) {
        this(index, position, optIn, admission, faults, Removals.NONE);
    }

    RouterTimeline withOptIn(Period newOptIn) {
        return new RouterTimeline(index, position, newOptIn, admission, faults, removals);
    }

    RouterTimeline withAdmission(Period newAdmission) {
        return new RouterTimeline(index, position, optIn, newAdmission, faults, removals);
    }

    RouterTimeline withRemovals(Removals newRemovals) {
        return new RouterTimeline(index, position, optIn, admission, faults, newRemovals);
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

    boolean mayBeRemovedAt(long timeMicros) {
        return Period.anyContains(removals.possible(), timeMicros);
    }

    boolean isAlwaysListed() {
        return isListedAt(0) && removals.possible().isEmpty();
    }

    /** Returns whether it is faulty as a replica at any time in the range, as the main component sees it. */
    boolean isFaulty(long startMicros, long endMicros) {
        return hasFault(fault -> fault.overlaps(startMicros, endMicros));
    }

    /** Returns whether it is faulty even to the routers on its own side of every partition. */
    boolean isFaultyOnItsSide(long startMicros, long endMicros) {
        return hasFault(fault -> fault.kind() != FaultInterval.Kind.CUT_OFF && fault.overlaps(startMicros, endMicros));
    }

    /** Returns whether it is down, paused or cut off in the range, or has a wrong clock or an impaired host. */
    boolean isDisconnected(long startMicros, long endMicros) {
        return hasFault(fault -> !fault.kind().isHostile()
                && fault.kind() != FaultInterval.Kind.REPLAY_WINDOW
                && fault.kind() != FaultInterval.Kind.OPTED_OUT
                && fault.overlaps(startMicros, endMicros));
    }

    boolean isHostile(long startMicros, long endMicros) {
        return hasFault(fault -> fault.kind().isHostile() && fault.overlaps(startMicros, endMicros));
    }

    boolean hasWrongClock(long startMicros, long endMicros) {
        return hasFault(
                fault -> fault.kind() == FaultInterval.Kind.WRONG_CLOCK && fault.overlaps(startMicros, endMicros));
    }

    boolean seemsSuspended(long startMicros, long endMicros) {
        return hasFault(
                fault -> fault.kind() == FaultInterval.Kind.APPARENT_SUSPEND && fault.overlaps(startMicros, endMicros));
    }

    boolean isImpaired() {
        return hasFault(fault -> fault.kind() == FaultInterval.Kind.IMPAIRED);
    }

    boolean isStopped(long startMicros, long endMicros) {
        return hasFault(fault -> fault.stopsProcess(startMicros, endMicros));
    }

    boolean losesDisk(long startMicros, long endMicros) {
        return hasFault(fault -> fault.losesDisk(startMicros, endMicros));
    }

    /** Returns whether it is honest and keeps its disk throughout the range, though it may crash, pause or quit. */
    boolean isTrustworthy(long startMicros, long endMicros) {
        return !losesDisk(startMicros, endMicros) && !isHostile(startMicros, endMicros);
    }

    /** Returns the parts of its outages in which it fails probes. A floodfill that has only opted out answers them. */
    List<Period> listSilences() {
        return FaultInterval.mergeFaults(faults, kind -> kind.isOutage() && kind != FaultInterval.Kind.OPTED_OUT);
    }

    List<Period> listOutages() {
        return FaultInterval.mergeOutages(faults);
    }

    /** Returns the start of the first period outside the main component that overlaps the range, or {@link FaultInterval#NEVER}. */
    long findCutOffTime(long startMicros, long endMicros) {
        for (Period period : FaultInterval.mergeFaults(faults, kind -> kind == FaultInterval.Kind.CUT_OFF)) {
            if (period.overlaps(startMicros, endMicros)) {
                return period.fromMicros();
            }
        }
        return FaultInterval.NEVER;
    }

    boolean hasFault(Predicate<FaultInterval> predicate) {
        return !faults.isEmpty() && faults.stream().anyMatch(predicate);
    }
}
