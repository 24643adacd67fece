package net.redwater.netdb.testbed.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.testbed.history.SyntheticRecords;
import net.redwater.netdb.testbed.report.FindingKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The limits of what a clock error that half of the floodfills share excuses. */
class MajorityClockErrorTest {
    private static final OperationResult UNAVAILABLE = new OperationResult.Unavailable("timeout");

    private final SyntheticRun run = new SyntheticRun();

    @ParameterizedTest
    @CsvSource({"12, 0", "11, 1"})
    void excusesNotFoundOnlyIfHalfOfTheFloodfillsShareTheReadersError(int floodfillCount, int wrongAnswerCount) {
        run.addSave(1, true);
        stepClocks(SyntheticRun.READER, floodfillCount, 3600);
        run.setReaderClockOffset(3600);
        run.addLookup(15, new OperationResult.NotFound(true));

        assertThat(run.countFindings(FindingKind.WRONG_ANSWER)).isEqualTo(wrongAnswerCount);
    }

    /** The second version has expired by the true time when it is saved, and the first is live. */
    @ParameterizedTest
    @CsvSource({"false, 0", "true, 1"})
    void versionOfASlowTimeExcusesAFailureButNoDenialOfItsPredecessor(boolean denied, int violationCount) {
        long version = run.addSave(800, true) + 1;
        run.addClockStep(-810, 810, 820, SyntheticRun.PUBLISHER);
        run.addClockStep(-810, 810, 820, IntStream.range(0, 12).toArray());
        run.addPublish(
                815,
                version,
                new OperationResult.Saved(
                        SyntheticRecords.createRecord(version, SyntheticRun.toMicros(5) / 1000), true));
        run.addLookup(860, denied ? new OperationResult.NotFound(true) : UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.WRONG_ANSWER) + run.countFindings(FindingKind.LOOKUP_AVAILABILITY))
                .isEqualTo(violationCount);
    }

    /** The record has expired at 675 s. */
    @ParameterizedTest
    @CsvSource({"12, -3600, false, 0", "11, -3600, false, 1", "12, -400, false, 1", "12, -3600, true, 1"})
    void expiredVersionExcusesAFailureOnlyIfItIsTheNewestAndMayStateARewind(
            int floodfillCount, int stepSeconds, boolean replaced, int violationCount) {
        stepClocks(SyntheticRun.PUBLISHER, floodfillCount, stepSeconds);
        run.addSave(15, true);
        if (replaced) {
            run.addSave(40, true);
        }
        run.addLookup(800, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY)).isEqualTo(violationCount);
    }

    /** The record is dated 5 s, so it expires at 665 s, and states a step of less than 620 s. */
    @ParameterizedTest
    @CsvSource({"1284, 0", "1286, 1"})
    void rewindExcusesAFailureUntilTheExpiryPlusTwiceTheStep(int lookupSecond, int violationCount) {
        run.addClockStep(
                -310,
                900,
                1000,
                IntStream.rangeClosed(0, SyntheticRun.PUBLISHER).toArray());
        addSaveWithDate(950, 5);
        run.addLookup(lookupSecond, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY)).isEqualTo(violationCount);
    }

    @Test
    void excusesNoDenialIfTheFloodfillsHaveAnotherErrorThanTheReader() {
        run.addSave(1, true);
        run.addClockStep(3600, 10, 20, SyntheticRun.READER);
        run.addClockStep(-3600, 10, 20, IntStream.range(0, 12).toArray());
        run.setReaderClockOffset(3600);
        run.addLookup(15, new OperationResult.NotFound(true));

        assertThat(run.countFindings(FindingKind.WRONG_ANSWER)).isOne();
    }

    @Test
    void excusesNoRejection() {
        run.addSave(1, true);
        stepClocks(SyntheticRun.READER, 12, 3600);
        run.setReaderClockOffset(3600);
        run.addLookup(15, new OperationResult.Rejected(RejectionReason.EXPIRED));

        assertThat(run.countFindings(FindingKind.WRONG_ANSWER)).isOne();
    }

    @ParameterizedTest
    @CsvSource({"120, 60, 0", "120, 90, 1", "-120, 60, 1"})
    void excusesAFailureOnlyWhileAVersionSignedAtTheCorrectionMayBeFutureDated(
            int stepSeconds, int lookupSecond, int violationCount) {
        stepClocks(SyntheticRun.PUBLISHER, 12, stepSeconds);
        addSaveWithDate(20, 20 + Math.max(0, stepSeconds));
        run.addLookup(lookupSecond, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.PROMISE_1)).isEqualTo(violationCount);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 1"})
    void futureDatedVersionExcusesAFailureOnlyUntilANewerOneIsSaved(boolean saved, int violationCount) {
        run.addSave(1, true);
        stepClocks(SyntheticRun.PUBLISHER, 12, 3600);
        run.addPublish(20, SyntheticRun.toMicros(20) / 1000, 3620, UNAVAILABLE);
        if (saved) {
            run.addSave(40, true);
        } else {
            run.addPublish(40, SyntheticRun.toMicros(40) / 1000, UNAVAILABLE);
        }
        run.addLookup(60, UNAVAILABLE);
        assertThat(run.countFindings(FindingKind.PROMISE_1)).isEqualTo(violationCount);
    }

    /** The publisher's system clock is right, and the floodfills outvote it only if half of them are ahead. */
    @ParameterizedTest
    @CsvSource({"12, 3600, 0", "11, 3600, 1", "12, 0, 1"})
    void publisherWhoseTwoStepsCancelEachOtherMayKeepTheMajoritysTime(
            int floodfillCount, int dateOffsetSeconds, int violationCount) {
        stepClocks(SyntheticRun.PUBLISHER, floodfillCount, 3600);
        stepClocks(SyntheticRun.PUBLISHER, 0, -3600);
        addSaveWithDate(15, 15 + dateOffsetSeconds);
        run.addLookup(60, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.PROMISE_1)).isEqualTo(violationCount);
    }

    /** The failed publish at 20 s is dated 140 s. */
    @ParameterizedTest
    @CsvSource({"140, 12, 60, 0", "140, 12, 90, 1", "40, 12, 60, 1", "140, 11, 60, 1"})
    void saveThatInheritsAFutureDateExcusesAFailureWhileThatDateIsAhead(
            int dateSecond, int floodfillCount, int lookupSecond, int violationCount) {
        stepClocks(SyntheticRun.PUBLISHER, floodfillCount, 120);
        run.addPublish(20, SyntheticRun.toMicros(20) / 1000, 140, UNAVAILABLE);
        long version = SyntheticRun.toMicros(dateSecond) / 1000;
        run.addPublish(40, version, new OperationResult.Saved(SyntheticRecords.createRecord(version), true));
        run.addLookup(lookupSecond, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.PROMISE_1)).isEqualTo(violationCount);
    }

    /** The publisher's clock is 40 s ahead when it signs at 20 s. */
    @ParameterizedTest
    @CsvSource({"-30, false, 22, 0", "-30, false, 31, 1", "-30, true, 22, 1", "-30, false, 15, 0", "-18, false, 15, 1"})
    void toleratedErrorsExcuseAFailureOnlyIfTheyAddUpToMoreThanTheSkew(
            int readerOffsetSeconds, boolean publisherClockWrong, int lookupSecond, int violationCount) {
        run.addSave(1, true);
        if (publisherClockWrong) {
            run.addFault(FaultInterval.Kind.WRONG_CLOCK, 10, 30, SyntheticRun.PUBLISHER);
        }
        run.setClockOffset(SyntheticRun.PUBLISHER, 40);
        run.addSave(20, true);
        run.setReaderClockOffset(readerOffsetSeconds);
        run.addLookup(SyntheticRecords.KEY, lookupSecond, lookupSecond + 9, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.PROMISE_1)).isEqualTo(violationCount);
    }

    /** The publisher's clock is right again when its publish ends at 20 s. */
    @ParameterizedTest
    @CsvSource({"40, -30, 0", "25, -30, 1", "70, 0, 1"})
    void recordDateExcusesAFailureOnlyIfThePublishersErrorWasTolerated(
            int publisherOffsetSeconds, int readerOffsetSeconds, int violationCount) {
        long version = SyntheticRun.toMicros(20 + publisherOffsetSeconds) / 1000;
        run.addPublish(20, version, new OperationResult.Saved(SyntheticRecords.createRecord(version), true));
        run.setReaderClockOffset(readerOffsetSeconds);
        run.addLookup(22, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.PROMISE_1)).isEqualTo(violationCount);
    }

    /** The record expires at 661 s, and the suspend ends at 700 s. */
    @ParameterizedTest
    @CsvSource({"12, 80, 706, 0", "11, 80, 706, 1", "12, 55, 706, 1", "12, 80, 745, 1"})
    void sharedSuspendExcusesNoAnswerOnlyWhileTheRecordIsLiveByTheFormerTime(
            int floodfillCount, int suspendSeconds, int lookupSecond, int violationCount) {
        run.addSave(1, true);
        run.addSuspend(700 - suspendSeconds, 700, SyntheticRun.READER);
        run.addSuspend(680, 700, IntStream.range(0, floodfillCount).toArray());
        run.addLookup(lookupSecond, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY)).isEqualTo(violationCount);
    }

    @ParameterizedTest
    @CsvSource({"87, 0", "86, 1"})
    void sharedSuspendExcusesNoAnswerOnlyIfTheRotationIsOverOneSkewAfterTheFormerTime(
            int suspendSeconds, int violationCount) {
        run.addSuspend(520 - suspendSeconds, 520, SyntheticRun.READER);
        run.addSuspend(500, 520, IntStream.range(0, 12).toArray());
        run.addLookup(526, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY)).isEqualTo(violationCount);
    }

    @ParameterizedTest
    @CsvSource({"40, 200, 0", "20, 200, 1", "40, 0, 1"})
    void publisherKeepsASharedTimeUntilTheFloodfillsCorrectIt(
            int correctionSecond, int dateOffsetSeconds, int violationCount) {
        run.addClockStep(200, 10, 20, SyntheticRun.PUBLISHER);
        run.addClockStep(200, 10, correctionSecond, IntStream.range(0, 16).toArray());
        long version = SyntheticRun.toMicros(30 + dateOffsetSeconds) / 1000;
        run.addPublish(30, version, new OperationResult.Saved(SyntheticRecords.createRecord(version), true));
        run.addLookup(50, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.PROMISE_1)).isEqualTo(violationCount);
    }

    @Test
    void laterErrorOfTheFloodfillsDoesNotRestoreThePublishersFormerTime() {
        run.addSave(1, true);
        run.addClockStep(200, 10, 20, SyntheticRun.PUBLISHER);
        run.addClockStep(200, 10, 40, IntStream.range(0, 16).toArray());
        run.addClockStep(-200, 100, 120, IntStream.range(0, 16).toArray());
        run.addPublish(110, UNAVAILABLE);
        run.addLookup(130, UNAVAILABLE);

        assertThat(run.countFindings(FindingKind.PROMISE_1)).isOne();
    }

    @Test
    void extendsNoExpiryForAPublisherWithinTheToleratedError() {
        long version = SyntheticRun.toMicros(20 - 30) / 1000;
        run.addPublish(20, version, new OperationResult.Saved(SyntheticRecords.createRecord(version), true));
        run.setReaderClockOffset(-3700);
        run.addLookup(708.5, SyntheticRecords.createFound(version, true));
        run.addLookup(709.5, SyntheticRecords.createFound(version, true));

        assertThat(run.countFindings(FindingKind.PROMISE_2)).isOne();
    }

    private void addSaveWithDate(int second, int dateSecond) {
        long version = SyntheticRun.toMicros(dateSecond) / 1000;
        run.addPublish(second, version, new OperationResult.Saved(SyntheticRecords.createRecord(version), true));
    }

    /** Steps the clocks of a router and of the first floodfills from 10 s until 20 s. */
    private void stepClocks(int routerIndex, int floodfillCount, int stepSeconds) {
        run.addClockStep(stepSeconds, 10, 20, routerIndex);
        run.addClockStep(stepSeconds, 10, 20, IntStream.range(0, floodfillCount).toArray());
    }
}
