package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import net.redwater.netdb.testbed.driver.RunResult;
import net.redwater.netdb.testbed.plan.Fault;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.plan.PlannedRouter;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A smaller scenarios/removal-collapse.toml: a tenth of the routers crash, and the load rises while they are removed (O4). */
@Execution(ExecutionMode.CONCURRENT)
class RemovalStormTest {
    private static final int FLOODFILL_COUNT = 320;

    /** {@code -Dstorm.seed=N} runs the tests with another network. */
    private static final long SEED = Long.getLong("storm.seed", 1);

    @Test
    void removalsLeaveTheHostsTimeForALoadStep() {
        ScenarioSimulation.Result result = runScenario(1.5, 40);

        assertThat(result.run().counters().get("served_membership_queries") / FLOODFILL_COUNT)
                .as("membership queries served per floodfill")
                .isLessThan(1000);
        assertThat(result.report()
                        .toJson()
                        .requiredAt("/lookups/failures_on_other_hosts_until_s")
                        .asDouble())
                .as("second from which no lookup fails")
                .isLessThanOrEqualTo(120);
        assertOnlyCrashedFloodfillsAreRemoved(result.run());
    }

    @Test
    void removalsCompleteOnOverloadedHosts() {
        ScenarioSimulation.Result result = runScenario(5, 120);

        assertThat(result.report()
                        .toJson()
                        .requiredAt("/lookups/by_status/BUSY")
                        .asLong())
                .as("lookups that overload has refused")
                .isGreaterThan(5000);
        assertOnlyCrashedFloodfillsAreRemoved(result.run());
    }

    private static ScenarioSimulation.Result runScenario(double lookupFactor, int stepSeconds) {
        return ScenarioSimulation.run(
                ScenarioFile.parse("storm", """
                seed = %d
                setup = "25s"
                warmup = "10s"
                duration = "190s"
                event = [
                  { at = "10s", kind = "crash", role = "any", percent = 10 },
                  { at = "70s", kind = "load", lookup_factor = %s, publish_factor = 1.0, duration = "%ds" },
                ]
                [network]
                routers = 480
                floodfills = %d
                services = 400
                link_rtt_ms = [20, 200]
                loss_percent = 0.5
                clock_skew = "20s"
                [load]
                lookups_per_second = 320
                zipf_exponent = 0.6
                missing_key_percent = 30
                [processor]
                hosts = 16
                datagram_us = 300
                key_agreement_us = 60
                speed_ratio = 1.5
                link_timers = true
                """.formatted(SEED, lookupFactor, stepSeconds, FLOODFILL_COUNT)));
    }

    private static void assertOnlyCrashedFloodfillsAreRemoved(RunResult run) {
        Plan plan = run.plan();
        Set<Long> crashedPositions = plan.getFaults().stream()
                .map(Fault::routerIndex)
                .map(plan.getRouters()::get)
                .filter(PlannedRouter::isFloodfill)
                .map(router -> plan.getRouterKey(router.index()).getPosition())
                .collect(Collectors.toSet());
        Map<Long, Integer> removalCounts = new HashMap<>();
        run.history().getPublishes().removals().replay((routerIndex, timeMicros, positions) -> {
            for (long position : positions) {
                removalCounts.merge(position, 1, Integer::sum);
            }
        });

        assertThat(removalCounts.keySet()).as("removed floodfills").isEqualTo(crashedPositions);
        assertThat(removalCounts.values())
                .as("floodfills that have removed each within 180 s")
                .allMatch(count -> count >= 0.99 * (FLOODFILL_COUNT - crashedPositions.size()));
    }
}
