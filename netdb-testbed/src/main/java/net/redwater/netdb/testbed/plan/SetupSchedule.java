package net.redwater.netdb.testbed.plan;

import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.testbed.scenario.NetworkSettings;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioEvent;

/**
 * Paces the time before the warmup: floodfills start, then the other routers, then services publish for the first time.
 * Times count from the start of the run.
 */
public final class SetupSchedule {
    private static final long MIN_START_RAMP_MILLIS = 500;
    private static final long MAX_START_RAMP_MILLIS = 30_000;
    private static final long START_RAMP_MILLIS_PER_ROUTER = 8;

    /** Floodfills start close together: one that finds most of its peers silent assumes that it is cut off (R15). */
    private static final double FLOODFILL_RAMP_SHARE = 0.1;

    /** Floodfills refuse requests until they have caught up (R7). */
    private static final long CATCH_UP_MILLIS = 5000;

    /** Four times the store rate of the target network, which the thinnest uplinks still carry. */
    private static final long FIRST_PUBLISHES_PER_FLOODFILL_SECOND = 2;

    /** Leaves the last first publish time to fail and be retried. */
    private static final long RETRY_MILLIS = 25_000;

    private final NetworkSettings network;
    private final boolean fixed;
    private final long durationMillis;
    private final long startRampMillis;
    private final long publishRampMillis;
    private final double scale;

    SetupSchedule(Scenario scenario) {
        network = scenario.network();
        startRampMillis = Math.min(
                MAX_START_RAMP_MILLIS, MIN_START_RAMP_MILLIS + network.routerCount() * START_RAMP_MILLIS_PER_ROUTER);
        publishRampMillis =
                network.serviceCount() * 1000L / (network.floodfillCount() * FIRST_PUBLISHES_PER_FLOODFILL_SECOND);
        long defaultMillis = startRampMillis + CATCH_UP_MILLIS + publishRampMillis + RETRY_MILLIS;
        long requestedMillis = scenario.setupMillis() > 0 ? scenario.setupMillis() : defaultMillis;
        // The first publishes must cover a rotation, so its time cannot depend on when they finish.
        fixed = scenario.setupMillis() > 0
                || !network.rotation().equals(EpochSchedule.DEFAULT)
                || !scenario.getEvents(ScenarioEvent.Rotate.class).isEmpty();
        scale = (double) requestedMillis / defaultMillis;
        durationMillis = alignDuration(requestedMillis, scenario.warmupMillis());
    }

    /** Returns {@code scenario} with a fixed setup time: its own, or else one that suits its size. */
    public static Scenario fixDuration(Scenario scenario) {
        return scenario.withSetupMillis(new SetupSchedule(scenario).durationMillis);
    }

    /** Lengthens a setup so that the measured part starts on a whole second, the unit in which traffic is counted. */
    public static long alignDuration(long setupMillis, long warmupMillis) {
        return setupMillis + Math.floorMod(-(setupMillis + warmupMillis), 1000);
    }

    /** Returns whether the warmup begins after {@link #getDurationMillis}, instead of once every service is saved. */
    public boolean isFixed() {
        return fixed;
    }

    public long getDurationMillis() {
        return durationMillis;
    }

    /** Returns when an initial router starts. Floodfills have the lowest indexes. */
    public long getRouterStartMillis(int routerIndex) {
        double rampShare = routerIndex < network.floodfillCount()
                ? FLOODFILL_RAMP_SHARE * routerIndex / network.floodfillCount()
                : (double) routerIndex / network.routerCount();
        return (long) (scale * startRampMillis * rampShare);
    }

    public long getFirstPublishMillis(int serviceIndex) {
        double offsetMillis = (double) publishRampMillis * serviceIndex / network.serviceCount();
        return (long) (scale * (startRampMillis + CATCH_UP_MILLIS + offsetMillis));
    }
}
