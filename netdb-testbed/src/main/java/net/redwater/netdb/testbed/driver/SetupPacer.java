package net.redwater.netdb.testbed.driver;

import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.plan.SetupSchedule;

/**
 * Slows the setup down while the host is overloaded. Starting more routers then would time out the running ones, whose
 * retries add to the load. In the simulator, timers are late only under a processor model.
 */
final class SetupPacer {
    private static final long MAX_LATENESS_MICROS = 20_000;
    private static final long MAX_POSTPONEMENT_MICROS = 10_000_000;

    private SetupPacer() {}

    /** Runs {@code step} at {@code timeMicros}, or later if that timer is late and the setup leaves time for that. */
    static void scheduleStep(SetupSchedule setup, RouterHost host, long timeMicros, Runnable step) {
        host.scheduleAt(timeMicros, () -> {
            long nowMicros = host.getTimeMicros();
            if (nowMicros - timeMicros <= MAX_LATENESS_MICROS || !mayPostpone(setup, nowMicros)) {
                step.run();
            } else {
                scheduleStep(setup, host, nowMicros + host.getRandom().nextLong(MAX_POSTPONEMENT_MICROS), step);
            }
        });
    }

    /** A postponed publish must still end within a setup of fixed length. */
    private static boolean mayPostpone(SetupSchedule setup, long nowMicros) {
        return !setup.isFixed()
                || nowMicros + MAX_POSTPONEMENT_MICROS + Operation.DEADLINE_MICROS
                        <= Plan.START_MICROS + setup.getDurationMillis() * 1000;
    }
}
