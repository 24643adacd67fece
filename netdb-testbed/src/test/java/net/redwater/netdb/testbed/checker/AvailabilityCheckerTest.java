package net.redwater.netdb.testbed.checker;

import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.CRASHED;
import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.DISK_LOSS;
import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.PAUSED;
import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.WRONG_CLOCK;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.RouterRecorder;
import net.redwater.netdb.testbed.history.SyntheticRecords;
import net.redwater.netdb.testbed.report.FindingKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AvailabilityCheckerTest {
    private static final OperationResult UNAVAILABLE = new OperationResult.Unavailable("timeout");
    private static final OperationResult BUSY = new OperationResult.Busy(100);

    private final SyntheticRun run = new SyntheticRun();

    AvailabilityCheckerTest() {
        run.setSeniors(IntStream.range(16, 24).toArray());
    }

    @Test
    void rejectsFailuresWithTwoFaultsInEachGroup() {
        run.addFault(CRASHED, 10, 40, 0, 1, 16, 17);
        addFailures(20, UNAVAILABLE);
        addFailures(25, BUSY);

        assertViolationCounts(2);
    }

    @Test
    void excusesFailuresWithThreeFaultsInEitherGroup() {
        run.addFault(CRASHED, 10, 20, 0, 1, 2);
        addFailures(15, UNAVAILABLE);
        run.addFault(PAUSED, 40, 50, 16, 17, 18);
        addFailures(45, UNAVAILABLE);

        assertViolationCounts(0);
        assertThat(run.countFindings(FindingKind.FAILED_PUBLISH)).isEqualTo(2);
    }

    @Test
    void replacesSeniorsThatHaveQuit() {
        run.addFault(CRASHED, 0, SyntheticRun.NEVER, 16, 17, 18);
        addFailures(100, UNAVAILABLE);
        addFailures(200, UNAVAILABLE);

        assertViolationCounts(1);
    }

    @Test
    void excusesARouterThatIsCutOffOrHasAWrongClock() {
        run.addPartition(10, 20, SyntheticRun.PUBLISHER, SyntheticRun.READER);
        addFailures(15, UNAVAILABLE);
        run.addFault(WRONG_CLOCK, 40, 50, SyntheticRun.PUBLISHER, SyntheticRun.READER);
        addFailures(45, UNAVAILABLE);
        addFailures(55, UNAVAILABLE);

        assertViolationCounts(1);
    }

    @Test
    void excusesAPublishByTheFaultsOfItsNextEpoch() {
        run.addFault(CRASHED, 10, 20, 8, 9, 10);
        run.addPublish(15, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.PUBLISH_AVAILABILITY)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"119, 0", "120, 1"})
    void excusesAPublishByTheFaultsOfItsFormerEpochForTwoSkews(int secondsAfterRotation, int violationCount) {
        run.addFault(CRASHED, 610, 630, 0, 1, 2);
        run.addPublish(SyntheticRun.ROTATION_SECOND + secondsAfterRotation, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.PUBLISH_AVAILABILITY)).isEqualTo(violationCount);
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "2, 1"})
    void lostDisksExcuseAPublishOnlyIfTheSeniorsWereNoSource(int pausedSeniorCount, int violationCount) {
        run.addFault(DISK_LOSS, 10, 11, 0, 1, 2);
        run.addFault(PAUSED, 10, 60, 3);
        run.addFault(PAUSED, 10, 30, IntStream.range(16, 16 + pausedSeniorCount).toArray());
        run.addPublish(36, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.PUBLISH_AVAILABILITY)).isEqualTo(violationCount);
    }

    @Test
    void requiresAnswersTenSecondsAfterTheLastReplicaReturnsToLostDisks() {
        run.addSave(1, true);
        run.addFault(DISK_LOSS, 10, 11, 0, 1, 2, 3, 4, 5);
        run.addFault(PAUSED, 10, 40, 6, 7);
        run.addLookup(30, UNAVAILABLE);
        run.addLookup(49, UNAVAILABLE);
        run.addLookup(50, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY)).isOne();
        assertThat(run.countFindings(FindingKind.PROMISE_1)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"8, 100, 0", "7, 100, 1", "8, 802, 1"})
    void lossOfEveryDiskExcusesFailuresForOneRetention(int lostSeniorCount, int second, int violationCount) {
        run.addFault(DISK_LOSS, 10, 11, IntStream.range(0, 16 + lostSeniorCount).toArray());
        run.addLookup(KeyId.ofMissing(0), second, second + 1, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY)).isEqualTo(violationCount);
    }

    @ParameterizedTest
    @CsvSource({"CRASHED, 5, 0", "CRASHED, 3, 1", "PAUSED, 5, 1"})
    void lostDisksOfASaveExcuseFailuresOnlyIfTheOtherReplicasRestart(
            FaultInterval.Kind kind, int lostSeniorCount, int violationCount) {
        run.addFault(DISK_LOSS, 10, 11, IntStream.range(0, 16 + lostSeniorCount).toArray());
        run.addFault(kind, 10, 11, IntStream.range(16 + lostSeniorCount, 24).toArray());
        run.addLookup(KeyId.ofMissing(0), 100, 101, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY)).isEqualTo(violationCount);
    }

    @Test
    void requiresTheSaveOfARoutersRecordUnlessTheRunEndsFirst() {
        RouterRecorder recorder = run.getRecorderAt(20, SyntheticRun.PUBLISHER);
        recorder.recordPublish(
                KeyId.ofRouter(0),
                SyntheticRun.toMicros(20),
                SyntheticRecords.createBody(1),
                (versionListener, callback) -> callback.accept(UNAVAILABLE));
        recorder.recordPublish(
                KeyId.ofRouter(0),
                SyntheticRun.toMicros(20),
                SyntheticRecords.createBody(1),
                (versionListener, callback) -> {});

        assertThat(run.listFindings()).containsExactly(FindingKind.PUBLISH_AVAILABILITY);
    }

    @Test
    void lossOfEveryDiskInTurnExcusesNoFailure() {
        IntStream.range(0, 24).forEach(index -> run.addFault(DISK_LOSS, 10 + 8 * index, 11 + 8 * index, index));
        run.addLookup(KeyId.ofMissing(0), 250, 251, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY)).isOne();
    }

    @Test
    void lossOfEveryDiskExcusesNoFailureAfterALaterSave() {
        run.addFault(DISK_LOSS, 10, 11, IntStream.range(0, 24).toArray());
        run.addLookup(20, UNAVAILABLE);
        run.addSave(30, true);
        run.addLookup(45, UNAVAILABLE);

        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1, FindingKind.FAILED_MISSING_KEY_LOOKUP);
    }

    @ParameterizedTest
    @CsvSource({"PAUSED, 10.1, 0", "CUT_OFF, 10.1, 1", "WRONG_CLOCK, 10.1, 1", "CUT_OFF, 10, 0"})
    void onlyAPauseOfItsOwnRouterExcusesALateCall(FaultInterval.Kind kind, double durationSeconds, int violationCount) {
        run.addFault(kind, 21, 25, SyntheticRun.READER);
        run.addLookup(KeyId.ofMissing(0), 20, 20 + durationSeconds, new OperationResult.NotFound(true));

        assertThat(run.countFindings(FindingKind.LATE_CALL)).isEqualTo(violationCount);
    }

    @Test
    void excusesTwoLostDisksAndTwoFaultsOnlyIfTheFaultsBeganWithinTheRecovery() {
        run.addFault(DISK_LOSS, 10, 11, 0, 1);
        run.addFault(PAUSED, 13, 40, 2, 3);
        run.addLookup(KeyId.ofMissing(0), 30, 31, UNAVAILABLE);
        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY)).isZero();

        run.addFault(DISK_LOSS, 110, 111, 0, 1);
        run.addFault(PAUSED, 117, 140, 2, 3);
        run.addLookup(KeyId.ofMissing(0), 130, 131, UNAVAILABLE);
        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY)).isOne();
    }

    @Test
    void excusesTheSuccessorsOfRemovedReplicasUntilTenSecondsAfterTheirReturn() {
        run.setSeniors(0, 1, 2, 3, 4, 5, 6, 7);
        run.addSave(1, true);
        run.addFault(PAUSED, 10, 230, 0, 1, 2, 3, 4);
        run.addLookup(200, UNAVAILABLE);
        run.addLookup(239, UNAVAILABLE);
        run.addLookup(240, UNAVAILABLE);

        assertThat(run.listFindings())
                .containsExactly(FindingKind.PROMISE_1, FindingKind.FAILED_LOOKUP, FindingKind.FAILED_LOOKUP);
        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY)).isZero();
    }

    @Test
    void excusesTheSuccessorsOfRemovedReplicasUntilASaveOneClockSkewAfterTheRemoval() {
        run.setSeniors(0, 1, 2, 3, 4, 5, 6, 7);
        run.addFault(PAUSED, 10, 400, 0, 1, 2, 3, 4);
        run.addSave(170, false);
        run.addLookup(180, UNAVAILABLE);
        run.addSave(300, false);
        run.addLookup(310, UNAVAILABLE);

        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1, FindingKind.FAILED_LOOKUP);
    }

    @Test
    void excusesNoWrongAnswerForASaveJustAfterARemoval() {
        run.setSeniors(0, 1, 2, 3, 4, 5, 6, 7);
        run.addFault(PAUSED, 10, 400, 0, 1, 2, 3, 4);
        run.addSave(170, false);
        run.addLookup(180, new OperationResult.NotFound(false));

        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1);
        assertThat(run.countFindings(FindingKind.WRONG_ANSWER)).isOne();
    }

    @Test
    void excusesNoRefusalOfASaveJustAfterTheRemovalOfLessThanHalfOfTheClosest() {
        run.setSeniors(0, 1, 2, 3, 4, 5, 6, 7);
        run.addFault(PAUSED, 10, 400, 0, 1, 2);
        run.addSave(170, false);
        run.addLookup(180, UNAVAILABLE);

        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1);
    }

    @Test
    void excusesRestartedReplicasWithKeptDisksOnlyUntilTheirSourcesReturn() {
        run.setSeniors(16, 17, 18, 19, 20, 21, 22, 23);
        run.addSave(1, true);
        run.addFault(PAUSED, 10, 300, 16);
        run.addFault(PAUSED, 10, 30, 17, 18);
        run.addFault(FaultInterval.Kind.CRASHED, 11, 12, 0, 1, 2, 3);
        run.addLookup(39, UNAVAILABLE);
        run.addLookup(41, UNAVAILABLE);

        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1, FindingKind.FAILED_LOOKUP);
    }

    @Test
    void excusesOnlyTheRejectionOfARetiredKeyAsSuperseded() {
        long retiredVersion = 1L << 51;
        long currentVersion = retiredVersion + TermRules.computeFirstVersion(1);
        run.addPublish(
                20, currentVersion, new OperationResult.Saved(SyntheticRecords.createRecord(currentVersion), true));
        run.addPublish(30, retiredVersion, new OperationResult.Rejected(RejectionReason.DELEGATION_SUPERSEDED));
        run.addPublish(40, retiredVersion + 1, new OperationResult.Rejected(RejectionReason.EXPIRED));

        assertThat(run.countFindings(FindingKind.PUBLISH_AVAILABILITY)).isOne();
    }

    @Test
    void excusesReplicasWithoutACatchUpSourceUntilASaveOneClockSkewAfterTheirLoss() {
        run.addFault(DISK_LOSS, 10, 11, 0, 1, 2, 3, 4, 5);
        run.addFault(PAUSED, 10, 200, 6, 7);
        run.addSave(20, false);
        run.addLookup(30, UNAVAILABLE);
        run.addSave(77, false);
        run.addLookup(80, UNAVAILABLE);

        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1, FindingKind.FAILED_LOOKUP);
    }

    private void addFailures(double second, OperationResult result) {
        run.addPublish(second, result);
        run.addLookup(KeyId.ofMissing(0), second, second + 1, result);
    }

    private void assertViolationCounts(long expectedCount) {
        assertThat(run.countFindings(FindingKind.PUBLISH_AVAILABILITY))
                .as("publishes")
                .isEqualTo(expectedCount);
        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY))
                .as("lookups")
                .isEqualTo(expectedCount);
    }
}
