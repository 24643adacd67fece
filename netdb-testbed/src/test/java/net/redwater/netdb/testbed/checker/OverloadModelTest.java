package net.redwater.netdb.testbed.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.ExcusedCounts;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadModelTest {
    private static final OperationResult BUSY = new OperationResult.Busy(100);
    private static final OperationResult UNAVAILABLE = new OperationResult.Unavailable("timeout");
    private static final OperationResult NOT_FOUND = new OperationResult.NotFound(true);

    private final SyntheticRun run = new SyntheticRun();

    OverloadModelTest() {
        run.addSave(1, true);
        run.setSurge(20, 30, 3);
    }

    @Test
    void excusesOnlyBusyResultsUntilThreeSecondsAfterASurge() {
        run.addProcessorLoad(0, 20, 30);
        run.addProcessorLoad(20, 60, 100);
        run.addLookup(25, BUSY);
        run.addPublish(25, BUSY);
        run.addLookup(KeyId.ofMissing(0), 25, 26, BUSY);
        run.addLookup(32.9, BUSY);
        run.addLookup(26, new OperationResult.Unavailable("timeout"));
        run.addLookup(33, BUSY);
        run.addLookup(KeyId.ofService(0), 21, 31.1, BUSY);

        assertCounts(4, 3);
        assertThat(run.countFindings(FindingKind.PUBLISH_AVAILABILITY)).isZero();
        assertThat(run.countFindings(FindingKind.LOOKUP_AVAILABILITY)).isZero();
    }

    /** The record expires at 661 s. */
    @ParameterizedTest
    @CsvSource({"611, 660, 0", "611, 661, 1", "612, 661, 0"})
    void excusesNoLapseOfAServiceWhoseRenewalsBeganInTime(int firstSecond, int lastSecond, int violationCount) {
        run.setSurge(600, 700, 3);
        run.addProcessorLoad(0, 600, 30);
        run.addProcessorLoad(600, 700, 100);
        run.addPublish(firstSecond, BUSY);
        run.addPublish(lastSecond, BUSY);

        assertThat(run.countFindings(FindingKind.PUBLISH_AVAILABILITY)).isEqualTo(violationCount);
    }

    @Test
    void excusesBusyBeforeTheSteadyLoadByUsageAlone() {
        run.addProcessorLoad(-20, -10, 69);
        run.addProcessorLoad(-10, 10, 100);
        run.addProcessorLoad(10, 100, 20);
        run.addPublish(-15, BUSY);
        run.addPublish(-5, BUSY);
        run.addPublish(5, BUSY);

        assertCounts(1, 0);
        assertThat(run.countFindings(FindingKind.PUBLISH_AVAILABILITY)).isEqualTo(2);
    }

    @Test
    void rejectsBusyFromAnIdleProcessorDuringASurge() {
        run.addProcessorLoad(0, 20, 30);
        run.addProcessorLoad(20, 30, 69);
        run.addLookup(25, BUSY);

        assertCounts(0, 1);
    }

    @Test
    void rejectsBusyFromASaturationThatTheOfferedLoadDoesNotExplain() {
        run.addProcessorLoad(0, 20, 23);
        run.addProcessorLoad(20, 30, 100);
        run.addLookup(25, BUSY);

        assertCounts(0, 1);
    }

    @Test
    void needsAThirdOfAGroupToHaveFullUplinks() {
        run.addUplinkLoad(0, 20, 30, 0, 1, 2);
        run.addUplinkLoad(20, 30, 90, 0, 1);
        run.addUplinkLoad(25, 30, 90, 2);
        run.addLookup(21, BUSY);
        run.addLookup(26, BUSY);

        assertCounts(1, 1);
    }

    @Test
    void needsAThirdOfAllTunnelsToPassAFullUplink() {
        int[] relayIndexes = IntStream.range(10, 13).toArray();
        run.addUplinkLoad(0, 20, 30, IntStream.range(10, 14).toArray());
        run.addUplinkLoad(20, 30, 90, relayIndexes);
        run.addUplinkLoad(25, 30, 90, 13);
        run.addLookup(21, BUSY);
        run.addLookup(26, BUSY);

        assertCounts(1, 1);
    }

    @Test
    void rejectsBusyLaterThanTenSecondsAfterAnOverload() {
        run.addProcessorLoad(0, 20, 30);
        run.addProcessorLoad(20, 30, 100);
        run.addLookup(KeyId.ofService(0), 30.6, 39.9, BUSY);
        run.addLookup(KeyId.ofService(0), 30.8, 40.1, BUSY);

        assertCounts(1, 1);
    }

    @Test
    void rejectsBusyOfACallThatOnlyEndedDuringAnOverload() {
        run.addProcessorLoad(0, 20, 30);
        run.addProcessorLoad(20, 30, 100);
        run.addLookup(KeyId.ofService(0), 13.6, 22.9, BUSY);
        run.addLookup(KeyId.ofService(0), 13.8, 23.1, BUSY);

        assertCounts(1, 1);
    }

    @ParameterizedTest
    @CsvSource({"10, 5, true", "10, 4, false", "10, 0, false", "4, 2, true", "4, 1, false", "0, 0, false"})
    void excusesBusyOnlyAtHalfOfTheGoodputOfTheLowestLoad(int baseGoodput, int surgeGoodput, boolean excused) {
        run.addProcessorLoad(0, 20, 30);
        run.addProcessorLoad(20, 30, 100);
        for (int second = 0; second < 1000; second++) {
            boolean surging = second >= 20 && second < 30;
            for (int index = 0; index < 10; index++) {
                boolean answered = index < (surging ? surgeGoodput : baseGoodput);
                run.addLookup(KeyId.ofMissing(0), second, second + 0.5, answered ? NOT_FOUND : UNAVAILABLE);
            }
        }
        run.addLookup(KeyId.ofService(0), 20.2, 29.5, BUSY);

        assertCounts(excused ? 1 : 0, excused ? 0 : 1);
        assertThat(run.checkHistory(0).getCount(CheckCount.REFUSALS_BELOW_GOODPUT_FLOOR))
                .isEqualTo(excused ? 0 : 1);
    }

    @Test
    @KnownIssue(bug = "1171", failure = "violations of the starved key")
    void rejectsBusyForEveryLookupOfOneKeyWhileOtherKeysAreAnswered() {
        run.setSurge(20, 320, 3);
        run.addProcessorLoad(0, 20, 30);
        run.addProcessorLoad(20, 320, 100);
        for (int second = 0; second < 1000; second++) {
            run.addLookup(KeyId.ofMissing(0), second, second + 0.5, NOT_FOUND);
            if (second >= 20 && second < 320) {
                run.addLookup(KeyId.ofService(0), second, second + 0.6, BUSY);
            }
        }

        assertThat(run.countFindings(FindingKind.PROMISE_1))
                .as("violations of the starved key")
                .isPositive();
    }

    @Test
    void countsOnlyFailuresWithoutAViolationAsExcused() {
        run.addProcessorLoad(0, 20, 30);
        run.addProcessorLoad(20, 30, 100);
        run.addFault(FaultInterval.Kind.PAUSED, 50, 60, 0, 1, 2);
        run.addLookup(25, BUSY);
        run.addLookup(40, BUSY);
        run.addPublish(40, BUSY);
        run.addLookup(55, UNAVAILABLE);
        run.addPublish(55, UNAVAILABLE);

        assertThat(ExcusedCounts.of(run.checkHistory(0))).isEqualTo(new ExcusedCounts(3, 1, 0, 0, 0, 0, 0));
    }

    @Test
    void goodputIsCountedInTheIntervalInWhichALookupEnds() {
        run.addLookup(KeyId.ofMissing(0), -1, 1, NOT_FOUND);
        run.addLookup(KeyId.ofMissing(0), 8, 12, NOT_FOUND);
        run.addLookup(KeyId.ofMissing(0), 9, 13, NOT_FOUND);
        run.addLookup(KeyId.ofMissing(0), 9, 13, BUSY);

        assertThat(run.checkHistory(0).timeline().intervals().subList(0, 3))
                .extracting("completedLookupCount")
                .containsExactly(1L, 2L, 0L);
    }

    private void assertCounts(long excusedCount, long violationCount) {
        assertThat(run.checkHistory(0).getCount(CheckCount.OVERLOAD_REFUSALS)).isEqualTo(excusedCount);
        assertThat(run.countFindings(FindingKind.PROMISE_1)).isEqualTo(violationCount);
    }
}
