package net.redwater.netdb.testbed.plan;

import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.scenario.DiskState;
import net.redwater.netdb.testbed.scenario.Interval;
import net.redwater.netdb.testbed.scenario.ScenarioEvent;
import org.jspecify.annotations.Nullable;

/**
 * An interval during which one router is faulty. A router that quits has a permanent crash. Faults may overlap.
 *
 * @param disk what the router finds when a crash ends; {@link DiskState#KEPT} for other kinds
 * @param mode the behavior of a hostile router; null for other kinds
 * @param clockStepMillis what a clock step adds to the wall clock; 0 for other kinds
 * @param backupMillis the scenario time of the backup that {@link DiskState#OLD} restores
 */
public record Fault(
        int routerIndex,
        Kind kind,
        Interval interval,
        DiskState disk,
        @Nullable MisbehaviorMode mode,
        long clockStepMillis,
        long backupMillis) {
    /** What is wrong with the router. */
    public enum Kind {
        CRASH,
        PAUSE,
        SUSPEND,
        CLOCK_STEP,
        PARTITION,
        OPT_OUT,
        HOSTILE_FLOODFILL,
        HOSTILE_RELAY
    }

    public Fault(int routerIndex, Kind kind, Interval interval, DiskState disk, @Nullable MisbehaviorMode mode) {
        this(routerIndex, kind, interval, disk, mode, 0, ScenarioEvent.Crash.BACKUP_AT_WARMUP);
    }

    /** Creates a fault that has no mode and keeps the disk. */
    public static Fault of(int routerIndex, Kind kind, Interval interval) {
        return new Fault(routerIndex, kind, interval, DiskState.KEPT, null);
    }

    public static Fault ofClockStep(int routerIndex, Interval interval, long stepMillis) {
        return new Fault(
                routerIndex,
                Kind.CLOCK_STEP,
                interval,
                DiskState.KEPT,
                null,
                stepMillis,
                ScenarioEvent.Crash.BACKUP_AT_WARMUP);
    }

    public boolean isHostile() {
        return mode != null;
    }

    /** Returns whether the router leaves the network permanently. */
    public boolean isDeparture() {
        return kind == Kind.CRASH && interval.isPermanent();
    }

    /** Returns whether the router issues no lookups meanwhile. A router is unaware of a partition or a wrong clock. */
    public boolean suspendsLookups() {
        return kind != Kind.PARTITION && kind != Kind.CLOCK_STEP && kind != Kind.OPT_OUT;
    }
}
