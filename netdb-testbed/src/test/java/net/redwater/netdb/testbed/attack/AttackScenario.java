package net.redwater.netdb.testbed.attack;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import net.redwater.netdb.testbed.simulator.SimulationOptions;

/**
 * A small simulated network with one service, which gets every lookup and is republished every 10 s. A fifth of the
 * routers join after the attackers, and so learn their table from a network that already lists them.
 *
 * @param events the insides of the inline tables that are added to the scenario's events
 */
record AttackScenario(long seed, int lookupsPerSecond, List<String> events) {
    /** The run lasts longer than the 60 s in which stores still reach the former replicas. */
    private static final String SYBIL_EVENT_PREFIX = "at = '0s', kind = 'sybil'";

    private static final String ROTATION_TIME = "'40s'";

    /** Returns the scenario without attackers. */
    static AttackScenario create(long seed) {
        return new AttackScenario(
                seed,
                40,
                List.of(
                        "at = '0s', kind = 'load', publish_factor = 6",
                        "at = '10s', kind = 'join', role = 'relay', count = 40"));
    }

    /** Adds Sybils next to the service's current routing key. */
    AttackScenario withSybils(int count, MisbehaviorMode mode, SybilAge age) {
        return withEvent(formatSybilEvent(count, mode, age));
    }

    /** Adds a rotation, and Sybils next to the routing key that the service has after it. */
    AttackScenario withSybilsForNextEpoch(int count, MisbehaviorMode mode, SybilAge age) {
        return withEvent("kind = 'rotate', at = " + ROTATION_TIME)
                .withEvent(formatSybilEvent(count, mode, age) + ", routing_key_at = " + ROTATION_TIME);
    }

    AttackScenario withoutSybils() {
        return new AttackScenario(
                seed,
                lookupsPerSecond,
                events.stream()
                        .filter(event -> !event.startsWith(SYBIL_EVENT_PREFIX))
                        .toList());
    }

    AttackScenario withLookupsPerSecond(int newLookupsPerSecond) {
        return new AttackScenario(seed, newLookupsPerSecond, events);
    }

    AttackScenario withEvent(String event) {
        return new AttackScenario(
                seed,
                lookupsPerSecond,
                Stream.concat(events.stream(), Stream.of(event)).toList());
    }

    Scenario toScenario() {
        return ScenarioFile.parse("attack", """
                seed = %d
                warmup = "5s"
                duration = "90s"
                event = [%s]
                [network]
                routers = 180
                floodfills = 60
                services = 1
                link_rtt_ms = [20, 200]
                loss_percent = 0.5
                clock_skew = "1s"
                [load]
                lookups_per_second = %d
                republish_interval = "60s"
                record_bytes = [700, 700]
                """.formatted(
                        seed,
                        events.stream().map(event -> "{" + event + "}").collect(Collectors.joining(",")),
                        lookupsPerSecond));
    }

    AttackResult simulate() {
        return simulate(NodeCustomizer.NONE);
    }

    AttackResult simulate(NodeCustomizer customizer) {
        return AttackResult.of(
                ScenarioSimulation.run(toScenario(), SimulationOptions.SINGLE_THREADED, customizer, line -> {})
                        .report());
    }

    private static String formatSybilEvent(int count, MisbehaviorMode mode, SybilAge age) {
        return "%s, targets = [1], count = %d, mode = '%s', %s"
                .formatted(SYBIL_EVENT_PREFIX, count, mode.name().toLowerCase(Locale.ROOT), age.getEventKeys());
    }
}
