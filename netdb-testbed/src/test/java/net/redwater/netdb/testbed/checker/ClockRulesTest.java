package net.redwater.netdb.testbed.checker;

import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.APPARENT_SUSPEND;
import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.CRASHED;
import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.DISK_LOSS;
import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.PAUSED;
import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.REPLAY_WINDOW;
import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.WRONG_CLOCK;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The failures that clock steps excuse, on both sides of each boundary. Keys rotate at 500 s, and the retention is 200 s. */
class ClockRulesTest {
    private static final OperationResult UNAVAILABLE = new OperationResult.Unavailable("timeout");

    private final SyntheticRun run = new SyntheticRun();

    @Test
    void lostSaveExcusesNoFailureIfALiveOneSurvives() {
        run.addSave(1, true);
        run.addAcknowledgment(500, 15, run.addSave(500, true));
        run.addSave(600, true);
        run.addFault(
                FaultInterval.Kind.DISK_LOSS, 605, 606, IntStream.range(8, 15).toArray());
        run.setReaderClockOffset(50);
        run.addLookup(630, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY)).isOne();
    }

    /** The first record expires at 661 s. A reader that is 50 s ahead cannot deny it, and would find the second if that had survived. */
    @ParameterizedTest
    @CsvSource({"8, 50, 0", "8, 0, 1", "2, 50, 1"})
    void lostSaveExcusesAFailureOnlyIfItsPredecessorHasExpiredByTheReadersClockAlone(
            int erasedCount, int readerOffsetSeconds, int violationCount) {
        run.addSave(1, true);
        run.addSave(600, true);
        run.addFault(
                FaultInterval.Kind.DISK_LOSS,
                605,
                606,
                IntStream.range(8, 8 + erasedCount).toArray());
        run.setReaderClockOffset(readerOffsetSeconds);
        run.addLookup(630, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY) + run.countFindings(FindingKind.PROMISE_1))
                .isEqualTo(violationCount);
    }

    @ParameterizedTest
    @CsvSource({
        "12, 900, 20, 100, 0",
        "11, 900, 20, 100, 1",
        "12, 399, 20, 100, 1",
        "12, 900, 9, 100, 1",
        "12, 900, 31, 100, 1",
        "12, 900, 20, 231, 1"
    })
    void excusesAReaderThatStartedInALaterEpochWithHalfOfTheFloodfills(
            int steppedCount, long stepSeconds, int restartSecond, int lookupSecond, int expectedViolationCount) {
        run.addClockStep(stepSeconds, 10, 30, IntStream.range(0, steppedCount).toArray());
        run.addClockStep(stepSeconds, 10, 30, SyntheticRun.READER);
        run.addFault(CRASHED, restartSecond - 1, restartSecond, SyntheticRun.READER);
        run.addLookup(KeyId.ofMissing(0), lookupSecond, lookupSecond + 1, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY)).isEqualTo(expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({"-101, 0", "-99, 1", "900, 1"})
    void excusesAPublisherThatStartedInAnEarlierEpoch(long stepSeconds, int expectedViolationCount) {
        run.addClockStep(
                stepSeconds,
                510,
                530,
                IntStream.rangeClosed(0, SyntheticRun.PUBLISHER).toArray());
        run.addFault(CRASHED, 519, 520, SyntheticRun.PUBLISHER);
        run.addPublish(600, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.PUBLISH_AVAILABILITY)).isEqualTo(expectedViolationCount);
    }

    /** The key's replicas are 0 to 7, of 24 floodfills and 25 relays. */
    @ParameterizedTest
    @CsvSource({"12, true, 0", "12, false, 1", "11, true, 1"})
    void excusesAReaderAmongRelaysThatFollowAWrongMajority(
            int steppedCount, boolean relaySteps, int expectedViolationCount) {
        run.addSave(1, true);
        run.addFault(WRONG_CLOCK, 10, 30, IntStream.range(8, 8 + steppedCount).toArray());
        if (relaySteps) {
            run.addFault(WRONG_CLOCK, 10, 30, SyntheticRun.PUBLISHER);
        }
        run.addLookup(20, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.PROMISE_1)).isEqualTo(expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({"8, 12, 0", "7, 12, 1", "8, 9, 1"})
    void excusesAReaderThatStartsWhileOnlyAThirdCanConfirmItsClock(
            int pausedCount, int restartSecond, int expectedViolationCount) {
        run.addSave(1, true);
        run.addFault(WRONG_CLOCK, 10, 30, IntStream.range(8, 16).toArray());
        run.addFault(PAUSED, 10, 30, IntStream.range(16, 16 + pausedCount).toArray());
        run.addFault(CRASHED, restartSecond - 1, restartSecond, SyntheticRun.READER);
        run.addLookup(20, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.PROMISE_1)).isEqualTo(expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({"5, 0", "4, 1"})
    void excusesReplicasThatRestartWhileOnlyAThirdCanConfirmTheirClocks(int pausedCount, int expectedViolationCount) {
        run.addSave(1, true);
        run.addFault(WRONG_CLOCK, 10, 30, IntStream.range(8, 16).toArray());
        run.addFault(PAUSED, 10, 30, IntStream.range(16, 16 + pausedCount).toArray());
        run.addFault(CRASHED, 11, 12, 0, 1, 2);
        run.addLookup(20, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.PROMISE_1)).isEqualTo(expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({"40, 0", "5, 1"})
    void excusesAFloodfillThatRestartsWithRecordsOfALaterEpoch(int restartSecond, int expectedViolationCount) {
        run.setEstablishedSecond(0, SyntheticRun.READER);
        run.addClockStep(
                900, 10, 30, IntStream.rangeClosed(0, SyntheticRun.READER).toArray());
        run.addFault(CRASHED, restartSecond - 1, restartSecond, SyntheticRun.READER);
        run.addLookup(KeyId.ofMissing(0), 100, 101, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY)).isEqualTo(expectedViolationCount);
    }

    /** The reader and the key's replicas are cut off, after 3 of those have shared a wrong clock with further floodfills until 30 s. */
    @ParameterizedTest
    @CsvSource({"12, 29, 0", "11, 29, 1", "12, 40, 1", "12, 5, 1"})
    void excusesReplicasThatAreCutOffWhenTheErrorOfAMajorityIsCorrected(
            int steppedCount, int partitionSecond, int expectedViolationCount) {
        run.addSave(1, true);
        run.addFault(WRONG_CLOCK, 10, 30, IntStream.range(5, 5 + steppedCount).toArray());
        run.addPartition(
                partitionSecond,
                100,
                IntStream.concat(IntStream.range(0, 8), IntStream.of(20, 21, 22, SyntheticRun.READER))
                        .toArray());
        run.addLookup(60, UNAVAILABLE);
        assertThat(run.countFindings(FindingKind.PROMISE_1)).isEqualTo(expectedViolationCount);
    }

    @Test
    void apparentSuspendExcusesFailuresForFiveSecondsAndNoAnswer() {
        run.addSave(1, true);
        run.addFault(
                APPARENT_SUSPEND,
                10,
                10,
                IntStream.rangeClosed(0, SyntheticRun.READER).toArray());
        run.addLookup(11, new OperationResult.NotFound(true));
        run.addLookup(14, UNAVAILABLE);
        run.addLookup(15, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.PROMISE_1)).isOne();
        assertThat(run.countFindings(FindingKind.WRONG_ANSWER)).isOne();
    }

    @ParameterizedTest
    @CsvSource({"11, 0", "1, 1"})
    void excusesAReaderWhoseWrongClockWithheldAVersionThatIsLostSince(int withheldSecond, int expectedViolationCount) {
        run.addFault(WRONG_CLOCK, 0, 15, SyntheticRun.READER);
        run.addSave(5, true);
        run.addLookup(withheldSecond, UNAVAILABLE);
        // In two steps, because the loss of all disks at once excuses every failure.
        run.addFault(DISK_LOSS, 20, 21, IntStream.range(0, 4).toArray());
        run.addFault(DISK_LOSS, 35, 36, IntStream.range(4, 8).toArray());
        run.addLookup(50, UNAVAILABLE);
        run.addLookup(60, new OperationResult.Busy(100));

        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY))
                .as("BUSY is never excused")
                .isEqualTo(1L + expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({"4, forward, 10", "4, backward, 30"})
    void toleratedAdvanceOfAThirdOfTheFloodfillsIsAnApparentSuspend(
            int steppedCount, String direction, long expectedSecond) {
        assertThat(translateFaults("10m", formatStep(steppedCount, direction), APPARENT_SUSPEND))
                .hasSize(steppedCount)
                .containsOnly(Period.at(expectedSecond * 1_000_000));
        assertThat(translateFaults("10m", formatStep(steppedCount - 1, direction), APPARENT_SUSPEND))
                .isEmpty();
    }

    @Test
    void restartDuringASharedToleratedStepHasAReplayWindowOfItsSize() {
        String crash = ", { at = '19s', kind = 'crash', duration = '1s', role = 'floodfill', count = 1 }";

        assertThat(translateFaults("10m", formatStep(4, "backward") + crash, REPLAY_WINDOW))
                .containsExactly(new Period(20_000_000, 70_000_000));
        assertThat(translateFaults("10m", formatStep(3, "backward") + crash, REPLAY_WINDOW))
                .isEmpty();
    }

    @Test
    void stepWhileAllFloodfillsAreDownIsSharedByThoseThatRestart() {
        String crash = ", { at = '9s', kind = 'crash', duration = '2s', role = 'floodfill', percent = 100 }";

        assertThat(translateFaults("10m", formatStep(4, "backward") + crash, REPLAY_WINDOW))
                .containsOnly(new Period(11_000_000, 61_000_000));
        assertThat(translateFaults("10m", formatStep(3, "backward") + crash, REPLAY_WINDOW))
                .isEmpty();
    }

    /** A record lives for 1.1 republish intervals. */
    @Test
    void stepThatCanExpireARecordDuringItsPublishIsAWrongClock() {
        assertThat(translateFaults("54s", formatStep(1, "forward"), WRONG_CLOCK))
                .hasSize(1);
        assertThat(translateFaults("55s", formatStep(1, "forward"), WRONG_CLOCK))
                .isEmpty();
    }

    private static String formatStep(int steppedCount, String direction) {
        return "{ at = '10s', kind = 'clock_step', duration = '20s', role = 'floodfill', count = %d, %s = '50s' }"
                .formatted(steppedCount, direction);
    }

    private static List<Period> translateFaults(String republishInterval, String events, FaultInterval.Kind kind) {
        String scenario = """
                duration = "2m"
                event = [%s]
                network = { routers = 30, floodfills = 12, services = 2, clock_skew = "0s" }
                load = { lookups_per_second = 10, republish_interval = "%s" }
                """.formatted(events, republishInterval);
        Plan plan = Plan.createWithoutEndpoints(ScenarioFile.parse("test", scenario), List.of());
        return new PlanTranslator(plan, 0)
                .createTimelines(routerIndex -> false).stream()
                        .flatMap(router -> router.faults().stream())
                        .filter(fault -> fault.kind() == kind)
                        .map(fault -> new Period(fault.fromMicros(), fault.untilMicros()))
                        .toList();
    }
}
