package net.redwater.netdb.testbed.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import net.redwater.netdb.testbed.report.FindingKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaCheckerTest {
    private final SyntheticRun run = new SyntheticRun();
    private final long oldVersion = run.addSave(1, true);
    private final long newVersion = run.addSave(10, true);

    @Test
    void allowsSixtySecondsForAReplacement() {
        run.addSnapshot(69, 0, oldVersion);
        run.addSnapshot(71, 0, newVersion);
        run.addSnapshot(71, 1, oldVersion);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_3);
        assertThat(run.checkHistory(0)
                        .findings()
                        .getDescriptions(FindingKind.PROMISE_3)
                        .get(0))
                .contains("floodfill 1 holds version " + oldVersion + " at 71.000 s");
    }

    @Test
    void sideEffectOfAToleratedClockStepDoesNotExtendTheSixtySeconds() {
        run.addFault(FaultInterval.Kind.APPARENT_SUSPEND, 50, 50, 0);
        run.addSnapshot(71, 0, oldVersion);

        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_3);
    }

    @Test
    void requiresTheRecordOnOldAndNewReplicasAcrossARotationButNotOnOthers() {
        run.addSave(SyntheticRun.ROTATION_SECOND - 1, true);
        run.addSnapshot(SyntheticRun.ROTATION_SECOND + 60, 0, newVersion);
        run.addSnapshot(SyntheticRun.ROTATION_SECOND + 60, 8, 0);
        run.addSnapshot(SyntheticRun.ROTATION_SECOND + 60, 16, 0);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_3, FindingKind.PROMISE_3);
    }

    @Test
    void countsTheSixtySecondsFromAReplicasRecovery() {
        run.addFault(FaultInterval.Kind.CRASHED, 5, 30, 0);
        run.addSnapshot(94, 0, oldVersion);
        run.addSnapshot(96, 0, oldVersion);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_3);
    }

    @ParameterizedTest
    @CsvSource({"DISK_LOSS, 6, 0", "DISK_LOSS, 7, 1", "CRASHED, 6, 1"})
    void countsTheSixtySecondsOfAnErasedReplicaFromWhenThreeFoundersCanGiveItATable(
            FaultInterval.Kind kind, int runningFounderCount, int expectedViolationCount) {
        run.addFault(kind, 20, 21, 0, 1, 2, 3);
        run.addFault(
                FaultInterval.Kind.PAUSED,
                20,
                100,
                IntStream.range(runningFounderCount, 20).toArray());
        run.addSnapshot(90, 0, 0);
        assertThat(run.countFindings(FindingKind.PROMISE_3)).isEqualTo(expectedViolationCount);

        run.addSnapshot(161, 0, 0);
        assertThat(run.countFindings(FindingKind.PROMISE_3)).isEqualTo(expectedViolationCount + 1);
    }

    @Test
    void rejectsTheLossOfAnAcknowledgedRecordInACrash() {
        run.addFault(FaultInterval.Kind.CRASHED, 11, 12, 0);
        run.addAcknowledgment(10, 0, newVersion);
        run.addSnapshot(13, 0, oldVersion);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_4);
    }

    @Test
    void rejectsTheLossOfAnAcknowledgedRecordWhosePublishFailed() {
        run.addFailedPublish(15, newVersion + 1);
        run.addAcknowledgment(15, 0, newVersion + 1);
        run.addSnapshot(20, 0, newVersion);

        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_4);
    }

    @Test
    void rejectsADeletionOnlyBeforeExpiry() {
        run.addAcknowledgment(10, 0, newVersion);
        run.addSnapshot(20, 0, newVersion);
        run.addSnapshot(30, 0, 0);
        run.addSnapshot(671, 0, 0);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_4);
    }

    @Test
    void rejectsADeletionByAClockThatIsAnHourAhead() {
        run.addAcknowledgment(10, 0, newVersion);
        run.addFault(FaultInterval.Kind.WRONG_CLOCK, 15, 40, 0);
        run.setClockOffset(0, 3600);
        run.addSnapshot(30, 0, 0);

        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_4);
    }

    @Test
    void countsTheSixtySecondsFromTheReadmissionOfARemovedReplica() {
        run.addFault(FaultInterval.Kind.CRASHED, 5, 100, 0);
        run.addSnapshot(249, 0, oldVersion);
        run.addSnapshot(251, 0, oldVersion);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_3);
    }

    @Test
    void requiresASaveFromTheOtherSideOfAPartitionOnlyAfterItsEnd() {
        run.addFault(FaultInterval.Kind.CRASHED, 5, 50, 0, 1, 2, SyntheticRun.PUBLISHER);
        run.addSnapshot(110, 3, oldVersion);
        run.addSnapshot(120, 3, oldVersion);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_3);
    }

    @Test
    void assumesNoRemovalDuringAnEvenSplit() {
        run.addPartition(5, 100, IntStream.range(7, 19).toArray());
        run.addSnapshot(166, 7, oldVersion);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_3);
    }

    @Test
    void requiresACopyFromTheOnlyReplicaThatTheStoreReached() {
        run.addFault(FaultInterval.Kind.CRASHED, 5, 15, 0);
        run.addFault(FaultInterval.Kind.HOSTILE, 0, SyntheticRun.NEVER, 2, 3, 4, 5, 6, 7);
        run.addSnapshot(90, 0, oldVersion);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_3);
    }

    @Test
    void replicaThatMissedTheStoreIsNoSource() {
        run.addFault(FaultInterval.Kind.PAUSED, 15, SyntheticRun.NEVER, 2, 3, 4, 5, 6, 7);
        run.addSnapshot(80, 1, oldVersion);
        run.addSnapshot(80, 0, oldVersion);
        assertThat(run.listFindings()).isEmpty();

        run.addSnapshot(90, 1, newVersion);
        run.addSnapshot(91, 0, oldVersion);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_3);
    }

    @Test
    void rejectsASaveThatNoneOfEightHealthyReplicasHolds() {
        for (int floodfillIndex = 0; floodfillIndex < 8; floodfillIndex++) {
            run.addSnapshot(71, floodfillIndex, oldVersion);
        }

        assertThat(run.listFindings()).hasSize(8).containsOnly(FindingKind.PROMISE_3);
    }

    @Test
    void countsTheSixtySecondsFromWhenAnHonestReplicaHoldsTheRecord() {
        run.addFault(FaultInterval.Kind.CRASHED, 5, 15, 0, 1);
        run.addFault(FaultInterval.Kind.HOSTILE, 0, SyntheticRun.NEVER, 2, 3, 4, 5, 6, 7);
        run.addSnapshot(40, 1, newVersion);
        run.addSnapshot(99, 0, oldVersion);
        run.addSnapshot(101, 0, oldVersion);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_3);
    }

    @Test
    void exemptsLostDisksAndHostileReplicas() {
        run.addFault(FaultInterval.Kind.DISK_LOSS, 11, 12, 0);
        run.addFault(FaultInterval.Kind.HOSTILE, 0, 12, 1);
        for (int floodfillIndex : new int[] {0, 1}) {
            run.addAcknowledgment(10, floodfillIndex, newVersion);
            run.addSnapshot(30, floodfillIndex, 0);
        }
        assertThat(run.listFindings()).isEmpty();
    }
}
