package net.redwater.netdb.testbed.checker;

import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.CRASHED;
import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.DISCARDING;
import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.DISK_LOSS;
import static net.redwater.netdb.testbed.checker.FaultInterval.Kind.HOSTILE;
import static net.redwater.netdb.testbed.history.SyntheticRecords.createFound;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.SyntheticRecords;
import net.redwater.netdb.testbed.report.CheckCount;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.Target;
import net.redwater.netdb.testbed.report.TargetStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreshnessCheckerTest {
    private static final OperationResult UNAVAILABLE = new OperationResult.Unavailable("timeout");

    private final SyntheticRun run = new SyntheticRun();
    private final long oldVersion = run.addSave(1, true);
    private final long newVersion = run.addSave(10, true);

    @Test
    void acceptsTheOlderVersionFromALookupThatBeganBeforeTheSave() {
        run.addLookup(9.5, createFound(oldVersion, true));
        run.addLookup(11, createFound(newVersion, true));
        assertThat(run.listFindings()).isEmpty();
        assertThat(run.checkHistory(0).getCount(CheckCount.PROMISE_1_LOOKUPS)).isEqualTo(2);
    }

    @Test
    void describesAStaleAnswerWithTwoFaultyReplicas() {
        run.addFault(HOSTILE, 0, SyntheticRun.NEVER, 0, 7, 8);
        run.addLookup(20, createFound(oldVersion, true));

        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1, FindingKind.CONFIRMED_READ);
        assertThat(run.checkHistory(0)
                        .findings()
                        .getDescriptions(FindingKind.PROMISE_1)
                        .get(0))
                .contains(
                        "stale record for service key 0",
                        "from 20.000 s to 21.000 s",
                        "version " + oldVersion,
                        "version " + newVersion,
                        "6, 7 [HOSTILE from 0.000 s]");
    }

    @Test
    void countsMissingRefusedLateAndUnfinishedLookupsAsViolations() {
        run.addLookup(20, new OperationResult.NotFound(false));
        run.addLookup(22, new OperationResult.Busy(100));
        run.addLookup(SyntheticRecords.KEY, 24, 34.001, createFound(newVersion, true));
        run.getRecorderAt(40, SyntheticRun.READER).beginLookup(SyntheticRecords.KEY, SyntheticRun.toMicros(40));
        assertThat(run.listFindings()).hasSize(4).containsOnly(FindingKind.PROMISE_1);
    }

    @Test
    void countsAReplicaAsFaultyForFiveSecondsAfterItReturns() {
        run.addFault(CRASHED, 15, 20, 0, 1, 2);
        run.addLookup(24.9, createFound(oldVersion, false));
        run.addLookup(24.9, UNAVAILABLE);
        run.addLookup(25, UNAVAILABLE);
        assertThat(run.listFindings())
                .containsExactly(FindingKind.PROMISE_1, FindingKind.FAILED_LOOKUP, FindingKind.STALE_LOOKUP);
    }

    @Test
    void exemptsThreeLostDisksOnlyUntilTheNextSave() {
        run.addFault(DISK_LOSS, 15, 20, 0, 1, 2);
        run.addLookup(30, new OperationResult.NotFound(true));
        run.addSave(40, false);
        run.addLookup(50, new OperationResult.NotFound(true));
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1, FindingKind.FAILED_LOOKUP);
    }

    @Test
    void ignoresSybilsDuringTheirProbation() {
        run.addFault(HOSTILE, 0, SyntheticRun.NEVER, 0, 1, 2);
        run.setEstablishedSecond(100, 0, 1, 2);
        run.addLookup(50, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1);
    }

    @Test
    void replacesFloodfillsThatHaveQuitOnceNoTableListsThem() {
        run.addFault(CRASHED, 0, SyntheticRun.NEVER, 0, 1, 2);
        run.addLookup(100, UNAVAILABLE);
        run.addLookup(130, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1, FindingKind.FAILED_LOOKUP);
    }

    @Test
    void keepsSilentFloodfillsListedWhileAThirdOfAllAreSilent() {
        run.addFault(CRASHED, 0, SyntheticRun.NEVER, 0, 1, 2, 19, 20, 21, 22, 23);
        run.addLookup(130, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.FAILED_LOOKUP);
    }

    @Test
    void judgesALookupByTheReplicasOfItsEpoch() {
        run.addFault(HOSTILE, 0, SyntheticRun.NEVER, 0, 1, 2);
        run.addLookup(SyntheticRun.ROTATION_SECOND + 1, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1);
    }

    @Test
    void exemptsADisconnectedReader() {
        run.addFault(CRASHED, 15, 30, SyntheticRun.READER);
        run.addLookup(20, UNAVAILABLE);
        assertThat(run.listFindings()).isEmpty();
        assertThat(run.checkHistory(0).getCount(CheckCount.DISCONNECTED_LOOKUPS))
                .isOne();
    }

    @Test
    void coversAReaderFromTheMomentOfItsRestart() {
        run.addFault(CRASHED, 15, 30, SyntheticRun.READER);
        run.addLookup(30, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1);
    }

    @Test
    void excusesARestartWithOneReplicaMissingAndNoneReady() {
        addRestartOfTheClosest(17);
        run.addFault(FaultInterval.Kind.PAUSED, 15, 60, 16);
        run.addLookup(30, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.FAILED_LOOKUP);
    }

    @Test
    void coversARestartWithNoneReadyFromTenSecondsAfterTheMissingReplicaReturns() {
        addRestartOfTheClosest(17);
        run.addFault(FaultInterval.Kind.PAUSED, 15, 60, 16);
        run.addLookup(59, UNAVAILABLE);
        run.addLookup(71, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1, FindingKind.FAILED_LOOKUP);
    }

    @Test
    void coversARestartWithOneReplicaMissingAndOneReady() {
        addRestartOfTheClosest();
        run.addFault(FaultInterval.Kind.PAUSED, 15, 60, 16);
        run.addLookup(30, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1);
    }

    @ParameterizedTest
    @CsvSource({"5, FAILED_LOOKUP", "8, PROMISE_1"})
    void diskThatWasLostJustBeforeAnotherCrashIsNotKept(int crashSecond, FindingKind expectedKind) {
        run.addFault(FaultInterval.Kind.DISK_LOSS, 1, 2, 0, 1);
        run.addFault(CRASHED, crashSecond, 20, 0, 1);
        run.addFault(FaultInterval.Kind.PAUSED, 21, 60, 2, 3);
        run.addLookup(30, UNAVAILABLE);

        assertThat(run.listFindings()).containsExactly(expectedKind);
    }

    @Test
    void coversARestartWithNoReplicaMissingAndNoneReady() {
        addRestartOfTheClosest(16, 17);
        run.addFault(FaultInterval.Kind.PAUSED, 15, 60, 18);
        run.addLookup(30, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1);
    }

    @Test
    void coversARestartOfTheNetworkWithAThirdOfTheSeniorsMissing() {
        run.setSeniors(0, 1, 2, 3, 4, 17, 18, 19);
        run.addFault(CRASHED, 15, 20, IntStream.range(0, 17).toArray());
        run.addFault(CRASHED, 16, 60, 17, 18, 19);
        run.addLookup(30, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1);
    }

    @Test
    void floodfillThatAnotherCrashKeepsDownIsNoPartOfARestartOfTheNetwork() {
        run.setSeniors(0, 1, 2, 3, 4, 12, 13, 14);
        run.addFault(CRASHED, 15, 20, IntStream.range(0, 17).toArray());
        run.addFault(CRASHED, 16, 60, 12, 13, 14);
        run.addLookup(30, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.FAILED_LOOKUP);
    }

    @ParameterizedTest
    @CsvSource({"16, FAILED_LOOKUP", "21, PROMISE_1"})
    void floodfillThatRestartsPausedIsNoPartOfARestartOfTheNetwork(int pauseSecond, FindingKind expectedKind) {
        run.setSeniors(0, 1, 2, 3, 4, 12, 13, 14);
        run.addFault(CRASHED, 15, 20, IntStream.range(0, 17).toArray());
        run.addFault(FaultInterval.Kind.PAUSED, pauseSecond, 60, 12, 13, 14);
        run.addLookup(30, UNAVAILABLE);

        assertThat(run.listFindings()).containsExactly(expectedKind);
    }

    /** The replicas are the routers 0 to 7, 16 and 17. */
    private void addRestartOfTheClosest(int... restartedSeniorIndexes) {
        run.setSeniors(0, 1, 2, 3, 4, 5, 16, 17);
        run.addFault(CRASHED, 15, 20, IntStream.range(0, 8).toArray());
        run.addFault(CRASHED, 15, 20, restartedSeniorIndexes);
    }

    @Test
    void countsNoDataLossForHostileReplicasThatStoredTheRecord() {
        run.addFault(HOSTILE, 5, 20, 0, 1, 2);
        run.addFault(DISCARDING, 15, 20, 3, 4, 5);
        run.addLookup(30, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1);
    }

    @Test
    void countsDataLossForReplicasThatDiscardedTheStore() {
        run.addFault(DISCARDING, 5, 20, 0, 1, 2);
        run.addLookup(30, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.FAILED_LOOKUP);
    }

    @Test
    void requiresReplicationBetweenSuccessiveDepartures() {
        for (int index = 0; index < 3; index++) {
            run.addFault(CRASHED, 20 + 70 * index, SyntheticRun.NEVER, index);
        }
        run.addLookup(300, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1);
    }

    /** A repair beside a liar may give a stale answer, but no confirmed one (bug 961). */
    @ParameterizedTest
    @CsvSource({"true, 1", "false, 0"})
    void rejectsAConfirmedStaleAnswerBesideALiarAfterTheHoldersAreRemoved(boolean isConfirmed, int expectedCount) {
        run.addFault(HOSTILE, 0, SyntheticRun.NEVER, 7);
        run.addFault(CRASHED, 20, SyntheticRun.NEVER, 0, 1, 2, 3, 4);
        run.addLookup(300, createFound(oldVersion, isConfirmed));
        assertThat(run.countFindings(FindingKind.CONFIRMED_READ)).isEqualTo(expectedCount);
    }

    @Test
    void exemptsThreeSimultaneousDeparturesButNoConfirmedStaleAnswer() {
        run.addFault(CRASHED, 20, SyntheticRun.NEVER, 0, 1, 2);
        run.addLookup(300, createFound(oldVersion, true));
        assertThat(run.listFindings()).containsExactly(FindingKind.CONFIRMED_READ, FindingKind.STALE_LOOKUP);
    }

    @Test
    void countsNoRemovedFloodfillTowardAMassOutage() {
        run.addFault(CRASHED, 0, SyntheticRun.NEVER, 19, 20, 21, 22, 23);
        run.addFault(CRASHED, 150, SyntheticRun.NEVER, 0, 1, 2);
        run.addSave(200, false);
        run.addLookup(280, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1);
    }

    @Test
    void countsNoNewReplicaAsFaulty() {
        run.setEstablishedSecond(100, 0, 1, 2);
        run.addLookup(100, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1);
    }

    @Test
    void assumesNoAdmissionWhileHalfOfTheFloodfillsAreSilent() {
        run.setJoinSecond(0, IntStream.range(4, SyntheticRun.PUBLISHER).toArray());
        run.addFault(CRASHED, 30, 120, 0, 1);
        run.addFault(CRASHED, 215, 240, 0, 1);
        run.addLookup(100, UNAVAILABLE);
        run.addLookup(220, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1, FindingKind.FAILED_LOOKUP);
    }

    @Test
    void exemptsOnlyTheRefusalsOfANewReaderUntilASecondFounderReturns() {
        run.setEstablishedSecond(0, IntStream.range(0, 21).toArray());
        run.addFault(CRASHED, 15, 40, 21, 22);
        run.setReaderJoinSecond(20);
        run.addLookup(25, UNAVAILABLE);
        run.addLookup(30, new OperationResult.NotFound(false));
        run.addLookup(45, UNAVAILABLE);
        assertThat(run.listFindings())
                .containsExactly(FindingKind.PROMISE_1, FindingKind.PROMISE_1, FindingKind.FAILED_LOOKUP);
    }

    @Test
    void coversACutOffReaderOnlyIfItReachesSixOfTheClosest() {
        run.addPartition(15, 30, 0, 1, 2, 3, 4, 5, SyntheticRun.READER);
        run.addPartition(45, 60, 0, 1, 2, 3, 4, SyntheticRun.READER);
        run.addLookup(20, UNAVAILABLE);
        run.addLookup(50, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1);
    }

    @Test
    void coversALongEvenSplitButNotALongPartitionOfUnderAThird() {
        run.addPartition(15, 130, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, SyntheticRun.READER);
        run.addPartition(300, 415, 0, 1, 2, 3, 4, 5, 6, SyntheticRun.READER);
        run.addLookup(120, UNAVAILABLE);
        run.addLookup(405, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1);
    }

    @Test
    void exemptsAReaderOnlyIfItWasInterruptedWithinThirtySecondsOfItsIsolation() {
        run.addFault(CRASHED, 20, 21, SyntheticRun.READER);
        run.addPartition(55, 70, 0, 1, 2, 3, 4, 5, SyntheticRun.READER);
        run.addFault(CRASHED, 220, 221, SyntheticRun.READER);
        run.addPartition(257, 270, 0, 1, 2, 3, 4, 5, SyntheticRun.READER);
        run.addLookup(60, UNAVAILABLE);
        run.addLookup(260, UNAVAILABLE);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1);
    }

    @Test
    void requiresOfACutOffReaderOnlyTheSavesBeforeThePartition() {
        run.addPartition(15, 50, 0, 1, 2, 3, 4, 5, SyntheticRun.READER);
        run.addSave(20, false);
        run.addLookup(25, createFound(oldVersion, false));
        run.addLookup(30, createFound(newVersion, false));
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1);
    }

    @Test
    void requiresAnEarlierSaveOfACutOffReaderOnlyIfAReplicaOnItsSideCouldHaveIt() {
        run.addFault(CRASHED, 15, 35, 0, 1, 2, 3, 4, 5);
        run.addSave(20, false);
        run.addPartition(30, 50, 0, 1, 2, 3, 4, 5, SyntheticRun.READER);
        run.addPartition(60, 80, 0, 1, 2, 3, 4, 5, SyntheticRun.READER);
        run.addLookup(45, createFound(newVersion, false));
        run.addLookup(70, createFound(newVersion, false));
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_1);
    }

    @Test
    void exemptsOnlyTheRefusalsOfAReaderWithoutThreeRelays() {
        int[] otherIndexes = IntStream.range(2, SyntheticRun.READER).toArray();
        run.setEstablishedSecond(SyntheticRun.NEVER, otherIndexes);
        run.setEstablishedSecond(0, SyntheticRun.READER);
        run.addPartition(15, 30, otherIndexes);
        run.addPartition(45, 60, IntStream.range(3, SyntheticRun.READER).toArray());
        run.addLookup(20, UNAVAILABLE);
        run.addLookup(22, new OperationResult.NotFound(false));
        run.addLookup(24, createFound(oldVersion, false));
        run.addLookup(50, UNAVAILABLE);
        assertThat(run.listFindings())
                .containsExactly(
                        FindingKind.PROMISE_1, FindingKind.PROMISE_1, FindingKind.PROMISE_1, FindingKind.FAILED_LOOKUP);
    }

    @Test
    void acceptsNotFoundForARecordThatExpiresDuringTheLookup() {
        run.addLookup(669.5, new OperationResult.NotFound(true));
        assertThat(run.listFindings()).isEmpty();
        assertThat(run.checkHistory(0).missingKeyLookups().getCount()).isOne();
    }

    @Test
    void rejectsAConfirmedStaleAnswerHoweverManyReplicasCrash() {
        run.addFault(CRASHED, 15, 30, 0, 1, 2, 3, 4, 5);
        run.addLookup(20, createFound(oldVersion, true));
        assertThat(run.listFindings()).containsExactly(FindingKind.CONFIRMED_READ, FindingKind.STALE_LOOKUP);
    }

    @Test
    void treatsEventsWithinTheClockAllowanceAsConcurrent() {
        run.addLookup(10.05, createFound(oldVersion, false));
        assertThat(run.checkHistory(40_000).findings().getCount(FindingKind.PROMISE_1))
                .isOne();
        assertThat(run.checkHistory(60_000).findings().getCount(FindingKind.PROMISE_1))
                .isZero();
    }

    @Test
    void countsATargetAndTheOtherKeysOnItsReplicasWhileItsEventLasts() {
        OperationResult notFound = new OperationResult.NotFound(true);
        run.addLookup(15, UNAVAILABLE);
        run.addLookup(KeyId.ofMissing(1), 15, 16, notFound);
        run.addLookup(20, UNAVAILABLE);
        run.addLookup(22, createFound(oldVersion, true));
        run.addLookup(KeyId.ofMissing(1), 24, 26, notFound);
        run.addLookup(KeyId.ofMissing(16), 24, 29, notFound);
        run.addLookup(30, UNAVAILABLE);
        TargetStatistics target =
                run.checkHistory(0, new Target(1, true, 20, 30)).targets().get(0);
        assertThat(target.lookups().getCount()).isEqualTo(2);
        assertThat(target.getFailedCount()).isOne();
        assertThat(target.staleLookups().getCount()).isOne();
        assertThat(target.neighborsBefore().getLatencyMillis(100)).isEqualTo(1000);
        assertThat(target.neighborsDuring().getLatencyMillis(100)).isEqualTo(2000);
    }
}
