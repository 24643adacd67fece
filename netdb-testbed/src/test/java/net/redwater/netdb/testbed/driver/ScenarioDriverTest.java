package net.redwater.netdb.testbed.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.Outcome;
import net.redwater.netdb.testbed.history.ReplicaLog;
import net.redwater.netdb.testbed.plan.Fault;
import net.redwater.netdb.testbed.plan.ServiceKeys;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Observes in the recorded history that the driver applies each kind of event. */
class ScenarioDriverTest {
    @Test
    void loadEventMultipliesBothRatesWhileItLasts() {
        RunResult result = simulateEvents("at='10s', duration='10s', kind='load', lookup_factor=3, publish_factor=4");

        assertThat(findLookups(result, 0, 10).size()).isCloseTo(500, withinPercentage(15));
        assertThat(findLookups(result, 10, 20).size()).isCloseTo(1500, withinPercentage(15));
        assertPublishIntervals(findPublishes(result, 0, 10), 1, 9000, 10_000);
        assertPublishIntervals(findPublishes(result, 10, 20), 4, 2500, 2500);
        assertPublishIntervals(findPublishes(result, 20, 30), 1, 9000, 10_000);
    }

    @Test
    void updateOfAPublicServiceTakesNoFurtherClaim() {
        Scenario scenario = ScenarioFile.parse("test.toml", """
                duration = "30s"
                network = { routers = 50, floodfills = 20, services = 20, link_rtt_ms = [100, 100] }
                load = { lookups_per_second = 0, republish_interval = "10s" }
                """);

        List<Operation> publishes =
                findPublishes(ScenarioSimulation.run(scenario).run(), 0, 30);

        assertThat(publishes).hasSizeGreaterThanOrEqualTo(60).allMatch(publish -> publish.outcome() == Outcome.SAVED);
        assertThat(publishes.stream()
                        .map(publish -> List.of(publish.key(), publish.term()))
                        .distinct())
                .as("terms of the services")
                .hasSize(20);
    }

    @Test
    void retiredServiceExpiresAndPublishesAtOnceWhenItReturns() {
        RunResult result = simulateEvents("at='0s', duration='20s', kind='retire', targets=[1]");
        Predicate<Operation> isRetired = operation -> operation.key().equals(KeyId.ofService(0));

        assertThat(findPublishes(result, 0, 20)).isNotEmpty().noneMatch(isRetired);
        assertThat(findPublishes(result, 20, 20.001)).anyMatch(isRetired);
        assertThat(findLookups(result, 14, 19).stream().filter(isRetired))
                .extracting(Operation::version)
                .containsOnly(0L);
    }

    @Test
    void crashedAndPausedRoutersIssueNoLookupsUntilTheyReturn() {
        RunResult result = simulateEvents(
                "at='5s', duration='10s', kind='crash', role='floodfill', count=1, disk='old'",
                "at='5s', duration='10s', kind='pause', role='relay', count=1");
        List<Integer> faultyIndexes =
                result.plan().getFaults().stream().map(Fault::routerIndex).toList();

        assertThat(findLookups(result, 5, 15))
                .extracting(Operation::routerIndex)
                .doesNotContainAnyElementsOf(faultyIndexes);
        assertThat(findLookups(result, 15, 30))
                .extracting(Operation::routerIndex)
                .containsAll(faultyIndexes);
        assertThat(result.createReport("simulator", "stand-in").getViolationCount())
                .isZero();
    }

    @ParameterizedTest(name = "restarts into a pause: {0}")
    @ValueSource(booleans = {false, true})
    void oldDiskHasTheRecordsOfItsBackupTime(boolean paused) {
        String target = "role='floodfill', count=1, closest_to=1";
        String crash = "at='18s', duration='1s', kind='crash', disk='old', backup_at='12s', " + target;
        RunResult result = paused
                ? simulateEvents(crash, "at='18s', duration='5s', kind='pause', " + target)
                : simulateEvents(crash);
        assertThat(result.plan().getFaults().stream().map(Fault::routerIndex).distinct())
                .hasSize(1);
        long restartMicros = result.measuredStartMicros() + 19_000_000;
        List<Long> restoredVersions = new ArrayList<>();
        result.history()
                .getRecorders()
                .get(result.plan().getFaults().get(0).routerIndex())
                .getReplicaLog()
                .replay(new ReplicaLog.Visitor() {
                    @Override
                    public void handleAcknowledgment(long position, long version, long timeMicros) {}

                    @Override
                    public void handleSnapshot(
                            Map<Long, Long> versionsByPosition, long timeMicros, long wallTimeMillis) {
                        if (timeMicros == restartMicros) {
                            restoredVersions.addAll(versionsByPosition.values());
                        }
                    }
                });

        assertThat(findPublishes(result, 5, 11)).extracting(Operation::version).containsAnyElementsOf(restoredVersions);
        assertThat(findPublishes(result, 12, 18))
                .extracting(Operation::version)
                .isNotEmpty()
                .doesNotContainAnyElementsOf(restoredVersions);
    }

    @Test
    void serviceMovesToANewDelegationAndItsRetiredKeyIsRejected() {
        RunResult result = simulateEvents(
                "at='10s', kind='delegate', targets=[1]",
                "at='15s', duration='10s', kind='retired_key', target=1, role='relay', count=1");
        Predicate<Operation> isTarget = operation -> operation.key().equals(KeyId.ofService(0));
        Rank oldRank = findPublishes(result, 0, 10).stream()
                .filter(isTarget)
                .findFirst()
                .orElseThrow()
                .getRank();

        assertThat(findPublishes(result, 10, 10.001).stream().filter(isTarget))
                .singleElement()
                .matches(publish -> publish.outcome() == Outcome.SAVED
                        && ServiceKeys.isLaterDelegation(publish.getRank(), oldRank));
        assertThat(findPublishes(result, 15, 30).stream().filter(isTarget))
                .filteredOn(publish -> !ServiceKeys.isLaterDelegation(publish.getRank(), oldRank))
                .extracting(Operation::outcome)
                .containsExactly(Outcome.REJECTED, Outcome.REJECTED);
        assertThat(result.createReport("simulator", "stand-in").getViolationCount())
                .isZero();
    }

    @Test
    void refusesARetiredKeyWithoutAnEarlierDelegation() {
        assertThatThrownBy(() -> simulateEvents(
                        "at='10s', kind='delegate', targets=[1]",
                        "at='5s', kind='retired_key', target=1, role='relay', count=1"))
                .hasMessageContaining("retired_key event at 5s is 1");
    }

    @Test
    void refusesABackupTimeAfterTheCrashOrWithoutAnOldDisk() {
        for (String keys : List.of("disk='old', backup_at='6s'", "disk='empty', backup_at='4s'")) {
            assertThatThrownBy(() -> simulateEvents("at='5s', kind='crash', role='floodfill', count=1, " + keys))
                    .hasMessageContaining("backup_at");
        }
    }

    @Test
    void joinedRouterFindsRecordsStartingFromTheSeeds() {
        RunResult result = simulateEvents("at='10s', kind='join', role='relay', count=1");

        assertThat(findLookups(result, 0, 10))
                .extracting(Operation::routerIndex)
                .doesNotContain(50);
        assertThat(findLookups(result, 10, 30))
                .filteredOn(lookup -> lookup.routerIndex() == 50)
                .isNotEmpty()
                .allMatch(lookup -> lookup.version() > 0);
    }

    /** A router renews a record up to a tenth of the republish interval early. */
    private static void assertPublishIntervals(
            List<Operation> publishes, int minCount, long minMillis, long maxMillis) {
        Map<KeyId, List<Long>> timesByKey = publishes.stream()
                .collect(Collectors.groupingBy(
                        Operation::key,
                        Collectors.mapping(publish -> publish.scheduledMicros() / 1000, Collectors.toList())));
        assertThat(timesByKey.values()).hasSize(20).allSatisfy(times -> {
            assertThat(times).hasSizeGreaterThanOrEqualTo(minCount);
            for (int index = 1; index < times.size(); index++) {
                assertThat(times.get(index) - times.get(index - 1)).isBetween(minMillis, maxMillis);
            }
        });
    }

    private static RunResult simulateEvents(String... events) {
        String eventTables = "{" + String.join("}, {", events) + "}";
        Scenario scenario = ScenarioFile.parse("test.toml", """
                duration = "30s"
                network = { routers = 50, floodfills = 20, services = 20, link_rtt_ms = [5, 20] }
                load = { lookups_per_second = 50, republish_interval = "10s" }
                event = [%s]
                """.formatted(eventTables));
        return ScenarioSimulation.run(scenario).run();
    }

    private static List<Operation> findLookups(RunResult result, double fromSecond, double untilSecond) {
        List<Operation> lookups = new ArrayList<>();
        result.history().getRecorders().forEach(recorder -> recorder.forEachLookup(lookups::add));
        return filterOperations(result, lookups, fromSecond, untilSecond);
    }

    private static List<Operation> findPublishes(RunResult result, double fromSecond, double untilSecond) {
        return filterOperations(result, result.history().getPublishes().publishes(), fromSecond, untilSecond);
    }

    private static List<Operation> filterOperations(
            RunResult result, List<Operation> operations, double fromSecond, double untilSecond) {
        return operations.stream()
                .filter(operation -> {
                    double second = (operation.scheduledMicros() - result.measuredStartMicros()) / 1e6;
                    return operation.key().kind() == KeyId.Kind.SERVICE && second >= fromSecond && second < untilSecond;
                })
                .toList();
    }
}
