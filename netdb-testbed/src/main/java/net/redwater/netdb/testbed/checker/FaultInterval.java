package net.redwater.netdb.testbed.checker;

import java.util.List;
import java.util.function.Predicate;

/**
 * A period in which a router is faulty. {@code untilMicros} is {@link #NEVER} if the fault is not undone. {@code clockStepMillis} is
 * the size of the clock step that causes it, the duration of a suspend, or 0. {@code backupMicros} is the time of the state to which a
 * rollback returns the disk, and otherwise 0.
 */
record FaultInterval(
        Kind kind, long fromMicros, long untilMicros, String description, long clockStepMillis, long backupMicros) {
    FaultInterval(Kind kind, long fromMicros, long untilMicros, String description, long clockStepMillis) {
        this(kind, fromMicros, untilMicros, description, clockStepMillis, 0);
    }

    FaultInterval(Kind kind, long fromMicros, long untilMicros, String description) {
        this(kind, fromMicros, untilMicros, description, 0);
    }

    /** Later than any run, and far enough from overflow to add durations to. */
    static final long NEVER = Long.MAX_VALUE / 2;

    /** A replica counts as faulty for this long after it returns. */
    static final long RECOVERY_MICROS = 5_000_000;

    /** The silence after which the network starts to remove a floodfill. */
    static final long REMOVAL_TIMEOUT_MICROS = 60_000_000;

    enum Kind {
        /** Crashed with its disk kept. */
        CRASHED,
        /** Crashed, and restarted with an empty disk. */
        DISK_LOSS,
        /** Crashed, and restarted with an old disk. */
        ROLLBACK,
        /** Paused or suspended. */
        PAUSED,
        /** Running with a clock that may differ from another by more than the network tolerates. */
        WRONG_CLOCK,
        /** An instant at which its clock advances with those of many floodfills. A suspend of them all looks the same. */
        APPARENT_SUSPEND,
        /** Restarted so recently that it takes queries which are dated by a slower clock for replays (R13). */
        REPLAY_WINDOW,
        /** Running on a host that is too slow or lacks links. */
        IMPAIRED,
        /** Outside the main component of a partitioned network. */
        CUT_OFF,
        /** Running, but no longer volunteering, so that it acknowledges nothing and is removed. */
        OPTED_OUT,
        /** Misbehaving as a floodfill, but storing whatever it acknowledges. */
        HOSTILE,
        /** Misbehaving as a floodfill, and discarding stores that it acknowledges. */
        DISCARDING;

        boolean isHostile() {
            return this == HOSTILE || this == DISCARDING;
        }

        /** Returns whether this excuses only failed operations, and no answer. */
        boolean isClockSideEffect() {
            return this == APPARENT_SUSPEND || this == REPLAY_WINDOW;
        }

        boolean isCrash() {
            return this == CRASHED || replacesDisk();
        }

        boolean replacesDisk() {
            return this == DISK_LOSS || this == ROLLBACK;
        }

        boolean isOutage() {
            return isCrash() || this == PAUSED || this == CUT_OFF || this == OPTED_OUT;
        }
    }

    /** Returns the periods of uninterrupted silence: consecutive faults add up to a removal. */
    static List<Period> mergeOutages(List<FaultInterval> faults) {
        return mergeFaults(faults, Kind::isOutage);
    }

    /** Returns the union, recovery included, of the faults whose kind matches {@code filter}. */
    static List<Period> mergeFaults(List<FaultInterval> faults, Predicate<Kind> filter) {
        return faults.isEmpty()
                ? List.of()
                : Period.merge(faults.stream()
                        .filter(fault -> filter.test(fault.kind))
                        .map(fault -> new Period(fault.fromMicros, fault.untilMicros + RECOVERY_MICROS))
                        .toList());
    }

    boolean isSuspend() {
        return kind == Kind.PAUSED && clockStepMillis > 0;
    }

    /** Returns whether the fault or the recovery from it overlaps the range. */
    boolean overlaps(long startMicros, long endMicros) {
        return fromMicros <= endMicros && startMicros < untilMicros + RECOVERY_MICROS;
    }

    /** Returns whether the router's process is not running at some time in the range. */
    boolean stopsProcess(long startMicros, long endMicros) {
        return (kind.isCrash() || kind == Kind.PAUSED) && fromMicros <= endMicros && startMicros < untilMicros;
    }

    /** Returns whether the router restarts with an old or empty disk in the range. */
    boolean losesDisk(long startMicros, long endMicros) {
        return kind.replacesDisk() && endsWithin(startMicros, endMicros);
    }

    /** Returns whether the router may have discarded a store made during {@code save}, and is honest again by {@code endMicros}. */
    boolean discardsStore(Period save, long endMicros) {
        return kind == Kind.DISCARDING && fromMicros <= save.untilMicros() && endsWithin(save.fromMicros(), endMicros);
    }

    /** Returns whether the router falls silent permanently in the range. */
    boolean isDepartureWithin(long startMicros, long endMicros) {
        return untilMicros == NEVER && kind.isOutage() && fromMicros >= startMicros && fromMicros <= endMicros;
    }

    private boolean endsWithin(long startMicros, long endMicros) {
        return untilMicros >= startMicros && untilMicros <= endMicros;
    }
}
