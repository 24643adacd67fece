package net.redwater.netdb.testbed.exploration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.scenario.NetworkSettings;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import org.junit.jupiter.api.Test;

class ScenarioExplorerTest {
    @Test
    void generatedScenariosAreReproducibleDistinctAndValid() {
        Set<NetworkSettings> networks = new HashSet<>();
        for (long seed = -100; seed < 100; seed++) {
            String text = ScenarioGenerator.generateScenario(seed);
            assertThat(ScenarioGenerator.generateScenario(seed)).isEqualTo(text);
            networks.add(ScenarioFile.parse("seed " + seed, text).network());
        }

        assertThat(networks)
                .hasSize(200)
                .extracting(NetworkSettings::floodfillCount)
                .contains(3, 4, 5, 6, 7, 8);
    }

    @Test
    void everyPatternYieldsValidPlans() {
        Set<FaultPattern> patterns = EnumSet.noneOf(FaultPattern.class);
        for (long seed : LongStream.concat(LongStream.range(257, 757), LongStream.range(1_000_001, 1_000_257))
                .toArray()) {
            patterns.add(FaultPattern.fromSeed(seed));
            Plan.createWithoutEndpoints(
                    ScenarioFile.parse("seed " + seed, ScenarioGenerator.generateScenario(seed)), List.of());
        }

        assertThat(patterns).containsExactly(FaultPattern.values());
    }

    @Test
    void seedsAboveTenMillionDrawEveryHostileMode() {
        String scenarios = LongStream.rangeClosed(10_000_001, 10_000_640)
                .mapToObj(ScenarioGenerator::generateScenario)
                .collect(Collectors.joining());

        assertThat(MisbehaviorMode.values())
                .filteredOn(mode -> !mode.isEvasive())
                .allMatch(mode -> scenarios.contains("mode = \"" + mode.name().toLowerCase(Locale.ROOT) + "\""));
    }

    @Test
    void firstSeedsOfTheTargetedPatternsHaveNoViolation() {
        assertThat(ScenarioExplorer.exploreSeeds(LongStream.range(17, 25).toArray(), 2, (completedCount, failure) -> {})
                        .failures())
                .extracting(SeedFailure::formatLine)
                .isEmpty();
    }

    @Test
    void firstSeedsOfEveryPatternHaveNoViolation() {
        int seedCount = 16;
        List<Integer> completedCounts = new ArrayList<>();

        List<SeedFailure> failures = ScenarioExplorer.exploreSeeds(
                        LongStream.rangeClosed(1, seedCount).toArray(),
                        2,
                        (completedCount, failure) -> completedCounts.add(completedCount))
                .failures();

        assertThat(completedCounts).hasSize(seedCount).isSorted();
        assertThat(failures).isEmpty();
    }
}
