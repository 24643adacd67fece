package net.redwater.netdb.testbed.report;

import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.redwater.netdb.testbed.network.LinkModel;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.scenario.NetworkSettings;
import net.redwater.netdb.testbed.scenario.Range;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioEvent;

/**
 * What a report says about the scenario and how it was run.
 *
 * @param mode "sockets" or "simulator"
 * @param crypto "real" or "stand-in"
 * @param baselineLatency round trips over 4 random links of the scenario
 */
record RunSummary(
        String mode,
        String crypto,
        long seed,
        int routerCount,
        int floodfillCount,
        int serviceCount,
        LatencyHistogram baselineLatency,
        List<EventMarker> events,
        List<SettingDifference> settings) {

    private static final int BASELINE_SAMPLE_COUNT = 20_000;
    private static final int BASELINE_LINK_COUNT = 4;

    /** A scenario event, which lasts until it is undone or the run ends. A rotation or a join has no duration. */
    record EventMarker(double atSeconds, double untilSeconds, String description) {}

    static RunSummary create(Plan plan, String mode, String crypto) {
        Scenario scenario = plan.getScenario();
        NetworkSettings network = scenario.network();
        return new RunSummary(
                mode,
                crypto,
                scenario.seed(),
                network.routerCount(),
                network.floodfillCount(),
                network.serviceCount(),
                sampleBaselineLatency(scenario),
                scenario.events().stream()
                        .map(event -> createMarker(scenario, event))
                        .toList(),
                SettingDifference.findAll(plan));
    }

    private static EventMarker createMarker(Scenario scenario, ScenarioEvent event) {
        long fromMillis = event.interval().fromMillis();
        boolean instantaneous = event instanceof ScenarioEvent.Rotate
                || event instanceof ScenarioEvent.ChangeParameters
                || event instanceof ScenarioEvent.Join;
        long untilMillis =
                instantaneous ? fromMillis : Math.min(event.interval().untilMillis(), scenario.durationMillis());
        return new EventMarker(fromMillis / 1000.0, untilMillis / 1000.0, EventLabels.formatEvent(event));
    }

    private static LatencyHistogram sampleBaselineLatency(Scenario scenario) {
        Range roundTripMillis = scenario.network().linkRttMillis();
        LinkModel links = new LinkModel(scenario.seed(), roundTripMillis.min(), roundTripMillis.max(), 0);
        int routerCount = scenario.network().routerCount();
        RandomGenerator random = new SplittableRandom(scenario.seed());
        LatencyHistogram histogram = new LatencyHistogram(3);
        for (int sample = 0; sample < BASELINE_SAMPLE_COUNT; sample++) {
            long oneWayMicros = 0;
            for (int link = 0; link < BASELINE_LINK_COUNT; link++) {
                int source = random.nextInt(routerCount);
                oneWayMicros +=
                        links.getOneWayDelayMicros(source, (source + random.nextInt(1, routerCount)) % routerCount);
            }
            histogram.addLatency(2 * oneWayMicros);
        }
        return histogram;
    }

    String formatHeadline() {
        return String.format(
                Locale.ROOT,
                "%,d routers, %,d floodfills, %,d services (%s, %s cryptography, seed %d)",
                routerCount,
                floodfillCount,
                serviceCount,
                mode,
                crypto,
                seed);
    }
}
