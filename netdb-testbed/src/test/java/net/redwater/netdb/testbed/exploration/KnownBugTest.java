package net.redwater.netdb.testbed.exploration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.driver.RunResult;
import net.redwater.netdb.testbed.history.HostHistory;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.Operation;
import net.redwater.netdb.testbed.history.Outcome;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.plan.PlannedRouter;
import net.redwater.netdb.testbed.report.ExcusedCounts;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.Violation;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.SimulationOptions;
import org.junit.jupiter.api.Test;

/** Each history is constructed, so that no test depends on the timing of a simulation. */
class KnownBugTest {
    private static final int READER_INDEX = 45;

    private final TableHistory tables = new TableHistory();
    private Plan plan;

    @Test
    void returnAfterRemovalNeedsARecentRemovalThatTheReaderLacks() {
        createPlan("{at = '10s', kind = 'pause', role = 'floodfill', closest_to = 1, count = 8, duration = '140s'}");
        Violation lookup = createCall(FindingKind.LOOKUP_AVAILABILITY, 160, Outcome.UNAVAILABLE);
        assertThat(recognize(FaultPattern.REMOVED_REPLICAS, lookup)).isEmpty();

        setTables(
                149,
                observer -> observer != READER_INDEX,
                member -> plan.getFaults(member).isEmpty());

        assertThat(recognize(FaultPattern.REMOVED_REPLICAS, lookup)).contains(KnownBug.RETURN_AFTER_REMOVAL);
        assertThat(recognize(FaultPattern.MASS_OUTAGE, lookup)).isEmpty();
        assertThat(List.of(
                        createCall(FindingKind.LOOKUP_AVAILABILITY, 175, Outcome.UNAVAILABLE),
                        createCall(FindingKind.PROMISE_1, 160, Outcome.NOT_FOUND),
                        createCall(FindingKind.PUBLISH_AVAILABILITY, 160, Outcome.UNAVAILABLE),
                        createCall(FindingKind.LATE_CALL, 160, Outcome.UNAVAILABLE)))
                .allMatch(other ->
                        recognize(FaultPattern.REMOVED_REPLICAS, lookup, other).isEmpty());

        setTables(155, observer -> true, member -> plan.getFaults(member).isEmpty());
        assertThat(recognize(FaultPattern.REMOVED_REPLICAS, lookup)).isEmpty();
    }

    @Test
    void restoreExplainsViolationsOnlyWhileAMemberIsDropped() {
        createPlan(
                "{at = '0s', kind = 'join', role = 'floodfill', count = 2},"
                        + "{at = '120s', kind = 'crash', role = 'floodfill', closest_to = 1, group = 'founders', percent = 100, disk = 'old', duration = '2s'}");
        Violation save = createCall(FindingKind.SAVE_QUORUM, 130, Outcome.SAVED);
        setTables(100, observer -> true, member -> true);
        assertThat(recognize(FaultPattern.ERASED_FOUNDERS, save)).isEmpty();

        setTables(122, observer -> true, this::isInitial);
        setTables(180, observer -> true, member -> true);

        assertThat(recognize(FaultPattern.ERASED_FOUNDERS, save)).contains(KnownBug.RESTORE_DROPS_MEMBERS);
        assertThat(List.of(
                        createCall(FindingKind.SAVE_QUORUM, 110, Outcome.SAVED),
                        createCall(FindingKind.SAVE_QUORUM, 190, Outcome.SAVED),
                        createCall(FindingKind.PROMISE_1, 130, Outcome.FOUND),
                        new Violation(FindingKind.PROMISE_4, save.timeMicros(), null)))
                .allMatch(
                        other -> recognize(FaultPattern.ERASED_FOUNDERS, other).isEmpty());
    }

    @Test
    void listingByOneSideNeedsADisputedVolunteer() {
        createPlan("{at = '5s', kind = 'partition', role = 'any', percent = 45, duration = '150s'},"
                + "{at = '10s', kind = 'join', role = 'floodfill', count = 8}");
        Violation publish = createCall(FindingKind.PUBLISH_AVAILABILITY, 165, Outcome.HELD_BY_SENIORS);
        setTables(160, observer -> observer == READER_INDEX, member -> true);
        assertThat(recognize(FaultPattern.GROWTH_DURING_PARTITION, publish)).contains(KnownBug.LISTING_BY_ONE_SIDE);

        setTables(162, observer -> true, member -> true);

        assertThat(recognize(FaultPattern.GROWTH_DURING_PARTITION, publish)).isEmpty();
    }

    @Test
    void lateProofExplainsNothingWithoutASaveBeforeIt() {
        createPlan(
                "{at = '30s', kind = 'partition', role = 'floodfill', closest_to = 1, group = 'all', skip = 8, percent = 100, duration = '14s'},"
                        + "{at = '30s', kind = 'crash', role = 'floodfill', closest_to = 1, count = 8, disk = 'old', duration = '2s'}");

        assertThat(recognize(FaultPattern.ROLLBACK, createCall(FindingKind.PROMISE_1, 60, Outcome.UNAVAILABLE)))
                .isEmpty();
    }

    @Test
    void erasedFoundersExplainLookupsOnlyWhileTheyAreDown() {
        createPlan(
                "{at = '120s', kind = 'crash', role = 'floodfill', closest_to = 1, group = 'founders', percent = 100, disk = 'empty', duration = '9s'}");

        assertThat(recognize(FaultPattern.ERASED_FOUNDERS, createCall(FindingKind.PROMISE_1, 124, Outcome.LAST_KNOWN)))
                .contains(KnownBug.ERASED_FOUNDERS);
        assertThat(recognize(FaultPattern.ERASED_FOUNDERS, createCall(FindingKind.PROMISE_1, 135, Outcome.LAST_KNOWN)))
                .isEmpty();
    }

    @Test
    void sharedBackwardStepExplainsPublishesOnlyJustAfterItsEnd() {
        createPlan("{at = '50s', kind = 'clock_step', role = 'any', percent = 100, backward = '2h', duration = '30s'}");
        FindingKind kind = FindingKind.PUBLISH_AVAILABILITY;

        assertThat(recognize(FaultPattern.MAJORITY_CLOCK_STEP, createCall(kind, 89, Outcome.UNAVAILABLE)))
                .contains(KnownBug.SHARED_BACKWARD_STEP);
        assertThat(recognize(FaultPattern.MAJORITY_CLOCK_STEP, createCall(kind, 115, Outcome.UNAVAILABLE)))
                .isEmpty();
        assertThat(recognize(FaultPattern.MAJORITY_CLOCK_STEP, createCall(kind, 89, Outcome.BUSY)))
                .isEmpty();
    }

    @Test
    void unrecognizedFailureAndExcessiveRateAreUnexpected() {
        long[] seeds = LongStream.rangeClosed(1, 1536).toArray();

        assertThat(createResult(2, KnownBug.RETURN_AFTER_REMOVAL).listUnexpectedFailures(seeds))
                .isEmpty();
        assertThat(createResult(3, KnownBug.RETURN_AFTER_REMOVAL).listUnexpectedFailures(seeds))
                .containsExactly("known issue 463 failed 3 seeds, expected at most 2");
        assertThat(createResult(1, null).listUnexpectedFailures(seeds)).hasSize(1);
    }

    private static ScenarioExplorer.Result createResult(int failureCount, KnownBug bug) {
        SeedFailure failure = new SeedFailure(
                17, FaultPattern.REMOVED_REPLICAS, List.of(FailureClass.FAILED_CALL), Map.of(), "", bug);
        return new ScenarioExplorer.Result(Collections.nCopies(failureCount, failure), ExcusedCounts.NONE);
    }

    private void createPlan(String events) {
        plan = Plan.create(
                ScenarioFile.parse("test", """
                        duration = "240s"
                        event = [%s]
                        network = { routers = 50, floodfills = 24, services = 1 }
                        load = { lookups_per_second = 1 }
                        """.formatted(events)),
                SimulationOptions.SINGLE_THREADED::createCrypto,
                index -> Endpoint.ofIpv4(0x0a000001 + index, 7000));
        setTables(0, observer -> true, this::isInitial);
    }

    private boolean isInitial(int routerIndex) {
        return plan.getRouters().get(routerIndex).joinMillis() == PlannedRouter.DURING_SETUP;
    }

    private void setTables(long seconds, IntPredicate isObserver, IntPredicate isMember) {
        FloodfillTable table = FloodfillTable.of(plan.getRouters().stream()
                .filter(router -> router.isFloodfill() && isMember.test(router.index()))
                .map(router -> new Floodfill(plan.getContact(router.index()), router.optInTimeMillis()))
                .toList());
        plan.getRouters().stream()
                .mapToInt(PlannedRouter::index)
                .filter(isObserver)
                .forEach(index -> tables.recordTables(index, toMicros(seconds), new TableHistory.Tables(table, table)));
    }

    private Violation createCall(FindingKind kind, long seconds, Outcome outcome) {
        long micros = toMicros(seconds);
        return new Violation(
                kind,
                micros,
                new Operation(
                        READER_INDEX, KeyId.ofService(0), micros, micros, micros + 9_000_000, outcome, 0, 0, 0, 0, ""));
    }

    private Optional<KnownBug> recognize(FaultPattern pattern, Violation... violations) {
        RunResult run = new RunResult(plan, toMicros(0), new HostHistory(() -> 0), new TreeMap<>());
        return KnownBug.recognizeViolations(pattern, new ObservedRun(run, tables), Arrays.asList(violations));
    }

    private long toMicros(long seconds) {
        return Plan.START_MICROS
                + (plan.getSetup().getDurationMillis() + plan.getScenario().warmupMillis() + seconds * 1000) * 1000;
    }
}
