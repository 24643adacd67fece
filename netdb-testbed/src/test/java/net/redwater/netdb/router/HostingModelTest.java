package net.redwater.netdb.router;

import static net.redwater.netdb.router.HostingHistory.NEVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import net.redwater.netdb.router.HostingOracle.Rule;
import net.redwater.netdb.router.HostingOracle.Violation;
import org.junit.jupiter.api.Test;

/**
 * Runs the production hosting code under random calls and faults, and checks each history with {@link HostingOracle}.
 * {@code -Dnetdb.test.hosting_seeds=100-999} selects other seeds.
 */
class HostingModelTest {
    private static final String DEFAULT_SEEDS = "1-10";

    @Test
    void randomHistoriesKeepThePromisesOfHosting() {
        String seeds = System.getProperty("netdb.test.hosting_seeds", DEFAULT_SEEDS);
        assertThat(seeds).as("netdb.test.hosting_seeds").matches("\\d+(-\\d+)?");
        String[] bounds = seeds.split("-", -1);
        Map<String, Integer> counts = new TreeMap<>();

        LongStream.rangeClosed(Long.parseLong(bounds[0]), Long.parseLong(bounds[bounds.length - 1]))
                .forEach(seed -> checkSeed(seed, counts));

        System.out.println("Hosting seeds " + seeds + ": " + counts);
        assertThat(counts).as("checks of the seeds " + seeds).isNotEmpty();
        if (seeds.equals(DEFAULT_SEEDS)) {
            // Too few calls meet the precondition of that rule.
            assertThat(EnumSet.complementOf(EnumSet.of(Rule.CURRENT_READERS_ARE_ACCEPTED)))
                    .allSatisfy(rule -> assertThat(counts).containsKey("checks of " + rule));
        }
    }

    @Test
    void seedDeterminesTheHistory() {
        assertThat(checkSeed(1, new HashMap<>()).formatEvents(NEVER))
                .isEqualTo(checkSeed(1, new HashMap<>()).formatEvents(NEVER));
    }

    private static HostingHistory checkSeed(long seed, Map<String, Integer> counts) {
        HostingWorkload workload = HostingWorkload.create(seed);
        HostingCluster cluster = workload.getCluster();
        List<Violation> violations;
        try {
            workload.runSteps();
            violations = new HostingOracle(cluster.history, cluster.parameters, counts).findViolations();
        } catch (RuntimeException | AssertionError error) {
            throw new AssertionError(
                    "seed " + seed + " throws after this history:\n" + cluster.history.formatEvents(NEVER), error);
        }
        if (!violations.isEmpty()) {
            Violation first = violations.get(0);
            fail("seed " + seed + " has " + violations.size() + " violations, first " + first
                    + ", after this history:\n" + cluster.history.formatEvents(first.millis()));
        }
        return cluster.history;
    }
}
