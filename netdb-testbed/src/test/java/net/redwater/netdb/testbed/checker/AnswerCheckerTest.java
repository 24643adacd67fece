package net.redwater.netdb.testbed.checker;

import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.CRASHED;
import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.DISK_LOSS;
import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.HOSTILE;
import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.PAUSED;
import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.ROLLBACK;
import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.WRONG_CLOCK;
import static net.redwater.netdb.testbed.history.SyntheticRecords.createFound;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.testbed.history.SyntheticRecords;
import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.FindingKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnswerCheckerTest {
    private static final OperationResult NOT_FOUND = new OperationResult.NotFound(false);
    private static final long RETIRED_VERSION = 1L << 51;
    private static final long LATER_DELEGATION_VERSION = RETIRED_VERSION + TermRules.computeFirstVersion(1);

    private final SyntheticRun run = new SyntheticRun();
    private final long oldVersion = run.addSave(1, true);
    private final long newVersion = run.addSave(10, false);

    @Test
    void rejectsUnconfirmedWrongAnswersHoweverManyReplicasAreDown() {
        run.addFault(CRASHED, 15, 30, 0, 1, 2, 3);
        run.addFault(PAUSED, 15, 30, 4, 5, 6);
        run.addLookup(20, createFound(oldVersion, false));
        run.addLookup(21, NOT_FOUND);
        run.addLookup(22, new OperationResult.Rejected(RejectionReason.EXPIRED));
        run.addLookup(23, new OperationResult.Unavailable("timeout"));
        run.addLookup(24, createFound(newVersion, false));

        assertThat(countWrongAnswers()).isEqualTo(3);
    }

    @Test
    void rejectsAStaleAnswerToAReaderThatWasCutOffBeforeTheSave() {
        run.addPartition(5, 50, 0, 1, 2, SyntheticRun.READER);
        run.addLookup(20, createFound(oldVersion, false));

        assertThat(countWrongAnswers()).isOne();
    }

    @ParameterizedTest(name = "{0} of the closest pause at {1} s")
    @CsvSource({"2, 32, 1", "3, 32, 0", "3, 15, 1", "3, 50, 1"})
    void isExcusedByAHostileReplicaOnlyWhileAThirdOfTheClosestAreFaulty(
            int pausedCount, int pauseSecond, int wrongAnswerCount) {
        run.setSeniors(16);
        run.addFault(HOSTILE, 0, 100, 20);
        run.addFault(HOSTILE, 30, 40, 16);
        run.addFault(
                PAUSED,
                pauseSecond,
                pauseSecond + 5,
                IntStream.range(0, pausedCount).toArray());
        run.addLookup(70, NOT_FOUND);

        assertThat(countWrongAnswers()).isEqualTo(wrongAnswerCount);
        assertThat(run.checkHistory(0).getCount(CheckCount.ANSWERS_AMONG_LIARS)).isEqualTo(1L - wrongAnswerCount);
    }

    @Test
    void isNotExcusedByTwoLiarsAfterDisksWereLostInTurn() {
        IntStream.range(0, 3).forEach(index -> run.addFault(DISK_LOSS, 20 + 20 * index, 21 + 20 * index, index));
        run.addFault(HOSTILE, 80, 100, 6, 7);
        run.addLookup(90, createFound(oldVersion, true));

        assertThat(countWrongAnswers()).isOne();
    }

    @Test
    void isNotExcusedByHostilityBeforeTheSaveOrDuringProbation() {
        run.addFault(HOSTILE, 0, 4, 0);
        run.addFault(HOSTILE, 0, SyntheticRun.NEVER, 1);
        run.setEstablishedSecond(100, 1);
        run.addLookup(20, NOT_FOUND);

        assertThat(countWrongAnswers()).isOne();
    }

    @Test
    void isNotExcusedByTheLossOfTheLastCopyWhichEmptyDisksShow() {
        IntStream.range(0, 4).forEach(index -> run.addAcknowledgment(10, index, newVersion));
        run.addFault(DISK_LOSS, 15, 16, 0, 1, 2);
        run.addFault(PAUSED, 15, 30, 3);
        IntStream.range(0, 3).forEach(index -> run.addSnapshot(16, index, 0));
        run.addLookup(25, NOT_FOUND);
        run.addFault(DISK_LOSS, 40, 41, 3);
        run.addSnapshot(41, 3, 0);
        run.addLookup(50, NOT_FOUND);

        assertThat(countWrongAnswers()).isEqualTo(2);
    }

    @Test
    void countsACopyThatCatchUpHasMade() {
        run.addFault(DISK_LOSS, 15, 16, 0);
        run.addSnapshot(20, 0, newVersion);
        run.addFault(DISK_LOSS, 25, 26, 1, 2, 3, 4, 5, 6, 7);
        run.addLookup(40, NOT_FOUND);

        assertThat(countWrongAnswers()).isOne();
    }

    /** Floodfill 7 is the last holder, and 23 is no replica. Each is away from the rollback until the given second. */
    @ParameterizedTest
    @CsvSource({"100, 100, 0", "46, 100, 0", "45, 100, 1", "100, 45, 1"})
    void isExcusedByARollbackOnlyUntilAFloodfillThatKnowsBetterHasReturned(
            int holderReturnSecond, int observerReturnSecond, int wrongAnswerCount) {
        run.addAcknowledgment(10, 7, newVersion);
        run.addFault(
                ROLLBACK,
                15,
                16,
                IntStream.range(0, 23).filter(index -> index != 7).toArray());
        run.addFault(PAUSED, 15, holderReturnSecond, 7);
        run.addFault(PAUSED, 15, observerReturnSecond, 23);
        run.addLookup(50, createFound(oldVersion, false));

        assertThat(countWrongAnswers()).isEqualTo(wrongAnswerCount);
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "3, 1"})
    void isExcusedByARollbackOnlyIfFewerThanAThirdOfTheClosestAreEmpty(int erasedCount, int wrongAnswerCount) {
        run.addFault(DISK_LOSS, 15, 16, IntStream.range(0, erasedCount).toArray());
        run.addFault(ROLLBACK, 15, 16, IntStream.range(erasedCount, 24).toArray());
        run.addLookup(50, NOT_FOUND);

        assertThat(countWrongAnswers()).isEqualTo(wrongAnswerCount);
    }

    @Test
    void countsExcusedAnswersByForm() {
        addDelegatedSave(12, LATER_DELEGATION_VERSION);
        run.addFault(ROLLBACK, 15, 16, IntStream.range(0, 24).toArray());
        run.addLookup(30, createFound(oldVersion, true));
        run.addLookup(31, createFound(oldVersion, false));
        run.addLookup(32, NOT_FOUND);
        run.addLookup(33, NOT_FOUND);
        run.addLookup(34, NOT_FOUND);
        addDelegatedSave(40, RETIRED_VERSION);

        assertThat(Stream.of(
                                CheckCount.ANSWERS_AFTER_DATA_LOSS,
                                CheckCount.CONFIRMED_ANSWERS_AFTER_DATA_LOSS,
                                CheckCount.DENIALS_AFTER_DATA_LOSS,
                                CheckCount.SAVES_AFTER_DATA_LOSS)
                        .map(run.checkHistory(0)::getCount))
                .containsExactly(6L, 2L, 3L, 1L);
    }

    @Test
    void rejectsARetiredKeysSaveAndItsRecordAfterALapse() {
        addDelegatedSave(20, LATER_DELEGATION_VERSION);
        run.addLookup(890, NOT_FOUND);
        SignedRecord retiredRecord = addDelegatedSave(900, RETIRED_VERSION);
        run.addLookup(
                910, new OperationResult.Found(retiredRecord, SyntheticRecords.createBody(RETIRED_VERSION), true));

        assertThat(countWrongAnswers()).isEqualTo(2);
    }

    /** The first record expires at 680 s. */
    @ParameterizedTest
    @CsvSource({"739, 1", "740, 0"})
    void rejectsTheSaveOfALowerVersionThatDoesNotResumeTheService(int second, int wrongAnswerCount) {
        addDelegatedSave(20, RETIRED_VERSION + 100);
        addDelegatedSave(second, RETIRED_VERSION + 50);

        assertThat(countWrongAnswers()).isEqualTo(wrongAnswerCount);
    }

    @ParameterizedTest(name = "the next call begins at {0} s")
    @CsvSource({"30, 0", "31, 1"})
    void acceptsTheSaveOfALowerVersionOnlyIfALaterCallHasCompletedIt(int nextCallSecond, int wrongAnswerCount) {
        addDelegatedSave(20, RETIRED_VERSION + 100);
        addDelegatedSave(30, RETIRED_VERSION + 50);
        addDelegatedSave(nextCallSecond, RETIRED_VERSION + 101);

        assertThat(countWrongAnswers()).isEqualTo(wrongAnswerCount);
    }

    /** The second save is dated 40 s before the first, which expires at 680 s. */
    @Test
    void acceptsTheDenialOfAConfirmedSaveOnceAnUnconfirmedSuccessorHasExpired() {
        long version = run.addSave(20, true) + 1;
        run.addPublish(
                22,
                version,
                new OperationResult.Saved(
                        SyntheticRecords.createRecord(version, SyntheticRun.toMicros(-20) / 1000), false));
        run.addLookup(630, new OperationResult.NotFound(true));
        run.addLookup(650, new OperationResult.NotFound(true));

        assertThat(run.countFindings(FindingKind.CONFIRMED_READ)).isOne();
    }

    /** The failed publish is dated 40 s before the save, which expires at 670 s. */
    @Test
    void isNotExcusedByTheExpiryOfAVersionThatWasNotSaved() {
        run.addPublish(12, newVersion + 1, -30, new OperationResult.Unavailable("timeout"));
        run.addLookup(650, NOT_FOUND);

        assertThat(countWrongAnswers()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "3, 0"})
    void rejectsTheRejectionOfAValidRecordUnlessAThirdOfTheSeniorsHaveWrongClocks(
            int wrongCount, int wrongAnswerCount) {
        run.addFault(WRONG_CLOCK, 15, 30, IntStream.range(0, wrongCount).toArray());
        run.addPartition(15, 30, SyntheticRun.PUBLISHER);
        run.addPublish(20, new OperationResult.Rejected(RejectionReason.FUTURE_DATED));

        assertThat(countWrongAnswers()).isEqualTo(wrongAnswerCount);
    }

    @Test
    void isNotExcusedByARollbackThatImpairedFloodfillsCouldRemember() {
        run.addAcknowledgment(10, 7, newVersion);
        run.addFault(ROLLBACK, 15, 16, 0, 1, 2);
        run.addFault(
                FaultInterval.Kind.IMPAIRED,
                0,
                SyntheticRun.NEVER,
                IntStream.range(3, 17).toArray());
        run.addLookup(25, createFound(oldVersion, false));

        assertThat(countWrongAnswers()).isOne();
    }

    @Test
    void isNotExcusedByARollbackThatLeavesAThirdOfAGroupWithTheRecord() {
        IntStream.range(5, 8).forEach(index -> run.addAcknowledgment(10, index, newVersion));
        run.addFault(ROLLBACK, 15, 16, 0, 1, 2, 3, 4);
        run.addFault(PAUSED, 15, 30, IntStream.range(5, 24).toArray());
        run.addLookup(25, createFound(oldVersion, false));

        assertThat(countWrongAnswers()).isOne();
    }

    @Test
    void countsWrongAnswersUnderPromise1ApartFromFailedCalls() {
        run.addLookup(20, createFound(oldVersion, true));
        run.addLookup(21, NOT_FOUND);
        run.addLookup(22, new OperationResult.Unavailable("timeout"));

        assertThat(run.countFindings(FindingKind.PROMISE_1)).isEqualTo(3);
        assertThat(run.checkHistory(0).getCount(CheckCount.PROMISE_1_WRONG_ANSWERS))
                .isEqualTo(2);
    }

    @Test
    void rejectsASaveByARetiredKeyButNotItsRejection() {

        OperationResult rejection = new OperationResult.Rejected(RejectionReason.DELEGATION_SUPERSEDED);
        run.addPublish(15, RETIRED_VERSION, rejection);
        run.addPublish(
                20,
                LATER_DELEGATION_VERSION,
                new OperationResult.Saved(SyntheticRecords.createRecord(LATER_DELEGATION_VERSION), true));
        run.addPublish(30, RETIRED_VERSION + 1, rejection);
        run.addPublish(
                40,
                RETIRED_VERSION + 2,
                new OperationResult.Saved(SyntheticRecords.createRecord(RETIRED_VERSION + 2), true));

        assertThat(run.checkHistory(0).findings().getDescriptions(FindingKind.WRONG_ANSWER))
                .satisfiesExactly(
                        description -> assertThat(description).contains("false REJECTED", "from 15.000 s"),
                        description -> assertThat(description).contains("false SAVED", "from 40.000 s"));
        assertThat(run.countFindings(FindingKind.PUBLISH_AVAILABILITY))
                .as("the rejection before the new delegation")
                .isOne();
    }

    @Test
    void acceptsARejectionOnlyAfterAClaimOfALaterDelegation() {
        OperationResult rejection = new OperationResult.Rejected(RejectionReason.DELEGATION_SUPERSEDED);
        run.addFailedClaim(10, TermRules.convertVersion(RETIRED_VERSION).generation());
        run.addPublish(15, RETIRED_VERSION, rejection);
        run.addFailedClaim(
                20, TermRules.convertVersion(LATER_DELEGATION_VERSION).generation());
        run.addPublish(30, RETIRED_VERSION + 1, rejection);

        assertThat(run.checkHistory(0).findings().getDescriptions(FindingKind.WRONG_ANSWER))
                .satisfiesExactly(description -> assertThat(description).contains("false REJECTED", "from 15.000 s"));
    }

    @Test
    void isNotExcusedByARollbackThatLeavesASave() {
        IntStream.range(0, 8).forEach(index -> run.addAcknowledgment(10, index, newVersion));
        run.addFault(ROLLBACK, 15, 16, 0);
        run.addSnapshot(16, 0, oldVersion);
        run.addFault(PAUSED, 15, 30, IntStream.range(1, 24).toArray());
        run.addLookup(25, createFound(oldVersion, false));

        assertThat(countWrongAnswers()).isOne();
    }

    @Test
    void countsACopyOfAReplicaThatNeverReturns() {
        IntStream.range(0, 4).forEach(index -> run.addAcknowledgment(10, index, newVersion));
        run.addFault(PAUSED, 15, SyntheticRun.NEVER, 0, 1, 2, 3);
        run.addLookup(25, NOT_FOUND);

        assertThat(countWrongAnswers()).isOne();
    }

    @Test
    void acceptsNoExpiryByAClockThatIsAnHourAhead() {
        run.addFault(WRONG_CLOCK, 15, 700, SyntheticRun.READER);
        run.setReaderClockOffset(3600);
        run.addLookup(20, NOT_FOUND);
        run.addLookup(22, new OperationResult.Unavailable("wrong clock"));
        run.addLookup(620, NOT_FOUND);

        assertThat(countWrongAnswers()).isOne();
        assertThat(run.countFindings(FindingKind.PROMISE_1)).isOne();
    }

    @Test
    void acceptsNoExpiredRecordFromAClockThatIsAnHourBehind() {
        run.setReaderClockOffset(-3600);
        run.addLookup(700, createFound(newVersion, true));
        run.addLookup(740, createFound(newVersion, true));

        assertThat(run.countFindings(FindingKind.PROMISE_2)).isOne();
    }

    @Test
    void measuresTheAgeOfARecordFromAClockThatIsAnHourBehindInTrueTime() {
        long version = SyntheticRun.toMicros(20 - 3600) / 1000;
        run.addPublish(20, version, new OperationResult.Saved(SyntheticRecords.createRecord(version), true));
        run.setReaderClockOffset(-3700);
        run.addLookup(30, createFound(version, true));
        run.addLookup(739.5, createFound(version, true));

        assertThat(run.checkHistory(0).findings().getDescriptions(FindingKind.PROMISE_2))
                .singleElement()
                .asString()
                .contains("expired record", "from 739.500 s");
    }

    @Test
    void coversConfirmedAnswersWhileSybilsOwnTheClosestGroup() {
        run.setSeniors(IntStream.range(16, 24).toArray());
        run.addSave(20, true);
        run.addFault(HOSTILE, 0, 100, IntStream.range(0, 8).toArray());
        run.addLookup(30, createFound(oldVersion, true));
        run.addFault(HOSTILE, 40, 100, 16);
        run.addLookup(50, createFound(oldVersion, true));

        assertThat(run.countFindings(FindingKind.CONFIRMED_READ)).isOne();
    }

    @Test
    void judgesASybilTargetByTheVersionThatTheSeniorsHold() {
        run.addFault(HOSTILE, 30, 100, IntStream.range(0, 8).toArray());
        for (int second : List.of(20, 40)) {
            run.addPublish(
                    second,
                    new OperationResult.Unavailable(
                            "held", null, SyntheticRecords.createRecord(SyntheticRun.toMicros(second) / 1000)));
            run.addLookup(second + 1, createFound(newVersion, false));
        }

        assertThat(run.countFindings(FindingKind.STALE_LOOKUP)).isOne();
        assertThat(run.countFindings(FindingKind.PROMISE_1)).isZero();
    }

    @Test
    void appliesPromise2ToTheRecordOfAnUnavailableLookup() {
        run.addFault(PAUSED, 15, 100, 0, 1, 2, 3, 4);
        for (long version : List.of(oldVersion, newVersion, oldVersion, newVersion + 1)) {
            run.addLookup(
                    20,
                    new OperationResult.Unavailable(
                            "timeout", (OperationResult.Found) createFound(version, false), null));
        }

        assertThat(run.countFindings(FindingKind.PROMISE_2)).isEqualTo(2);
        assertThat(countWrongAnswers()).isZero();
    }

    private SignedRecord addDelegatedSave(int second, long version) {
        SignedRecord record = SyntheticRecords.createRecord(version, SyntheticRun.toMicros(second) / 1000);
        run.addPublish(second, version, new OperationResult.Saved(record, true));
        return record;
    }

    private long countWrongAnswers() {
        return run.countFindings(FindingKind.WRONG_ANSWER);
    }
}
