package net.redwater.netdb.testbed.driver;

import java.util.List;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.plan.Fault;
import net.redwater.netdb.testbed.scenario.DiskState;
import org.jspecify.annotations.Nullable;

/**
 * The combined effect of a router's faults at one time. Recomputing it, instead of applying and undoing each fault,
 * handles faults that overlap and a host process that restarts in mid-run.
 *
 * @param diskIndex the number of crashes so far that have replaced the disk
 * @param clockStepMillis the sum of the clock steps in effect
 */
record FaultState(
        boolean crashed,
        boolean paused,
        boolean suspended,
        boolean optedOut,
        long clockStepMillis,
        int diskIndex,
        @Nullable MisbehaviorMode floodfillMode,
        @Nullable MisbehaviorMode relayMode) {
    /** {@code faults} are in the order of their starts, so the latest mode wins. */
    static FaultState compute(List<Fault> faults, long millis) {
        boolean crashed = false;
        boolean paused = false;
        boolean suspended = false;
        boolean optedOut = false;
        long clockStepMillis = 0;
        int diskIndex = 0;
        MisbehaviorMode floodfillMode = null;
        MisbehaviorMode relayMode = null;
        for (Fault fault : faults) {
            if (fault.disk() != DiskState.KEPT && fault.interval().fromMillis() <= millis) {
                diskIndex++;
            }
            if (fault.interval().contains(millis)) {
                switch (fault.kind()) {
                    case CRASH -> crashed = true;
                    case PAUSE -> paused = true;
                    case OPT_OUT -> optedOut = true;
                    case SUSPEND -> suspended = true;
                    case CLOCK_STEP -> clockStepMillis += fault.clockStepMillis();
                    case HOSTILE_FLOODFILL -> floodfillMode = fault.mode();
                    case HOSTILE_RELAY -> relayMode = fault.mode();
                    case PARTITION -> {} // Applied by the link model.
                }
            }
        }
        return new FaultState(
                crashed, paused, suspended, optedOut, clockStepMillis, diskIndex, floodfillMode, relayMode);
    }
}
