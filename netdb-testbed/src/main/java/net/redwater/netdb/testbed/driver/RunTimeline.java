package net.redwater.netdb.testbed.driver;

import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.plan.SetupSchedule;
import net.redwater.netdb.testbed.scenario.Scenario;

/** Converts between scenario time and true time, once the start of the measured part is decided. */
public record RunTimeline(Scenario scenario, long measuredStartMicros) {
    /** Every operation ends within 10 s, so one that is still pending this long after the load has stopped is a bug. */
    private static final long DRAIN_MILLIS = 11_000;

    /** Returns the timeline of a run whose setup takes {@code setupMillis}, rounded up by less than a second. */
    static RunTimeline afterSetup(Scenario scenario, long setupMillis) {
        long leadMillis = SetupSchedule.alignDuration(setupMillis, scenario.warmupMillis()) + scenario.warmupMillis();
        return new RunTimeline(scenario, Plan.START_MICROS + leadMillis * 1000);
    }

    public static RunTimeline ofFixedSetup(Plan plan) {
        return afterSetup(plan.getScenario(), plan.getSetup().getDurationMillis());
    }

    public long toMicros(long scenarioMillis) {
        return measuredStartMicros + scenarioMillis * 1000;
    }

    public long toScenarioMillis(long timeMicros) {
        return Math.floorDiv(timeMicros - measuredStartMicros, 1000);
    }

    public long getWarmupStartMicros() {
        return toMicros(-scenario.warmupMillis());
    }

    long getMeasuredEndMicros() {
        return toMicros(scenario.durationMillis());
    }

    public long getRunEndMicros() {
        return toMicros(scenario.durationMillis() + DRAIN_MILLIS);
    }
}
