package net.redwater.netdb.testbed.checker;

import static net.redwater.netdb.testbed.history.SyntheticRecords.createFound;
import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.testbed.history.KeyId;
import net.redwater.netdb.testbed.history.SyntheticRecords;
import net.redwater.netdb.testbed.report.FindingKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IntegrityCheckerTest {
    private final SyntheticRun run = new SyntheticRun();
    private final long oldVersion = run.addSave(1, false);
    private final long newVersion = run.addSave(10, false);

    @Test
    void rejectsAVersionThatWasNeverPublished() {
        run.addLookup(20, createFound(newVersion + 1, true));
        run.addLookup(KeyId.ofMissing(3), 22, 23, createFound(newVersion, true));
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_2, FindingKind.PROMISE_2);
    }

    @Test
    void rejectsOtherEntryPointsThanWerePublished() {
        run.addLookup(
                20,
                new OperationResult.Found(
                        SyntheticRecords.createRecord(newVersion), SyntheticRecords.createBody(oldVersion), true));
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_2);
    }

    @Test
    void acceptsTheContentOfEachPublishOfAVersion() {
        run.getRecorderAt(15, SyntheticRun.PUBLISHER)
                .recordPublish(
                        SyntheticRecords.KEY,
                        SyntheticRun.toMicros(15),
                        SyntheticRecords.createBody(oldVersion),
                        (versionListener, callback) ->
                                versionListener.handleSignature(SyntheticRecords.createRecord(newVersion)));
        run.getRecorderAt(15, SyntheticRun.PUBLISHER).recordStop();
        for (long bodyVersion : new long[] {newVersion, oldVersion, newVersion + 1}) {
            run.addLookup(
                    20,
                    new OperationResult.Found(
                            SyntheticRecords.createRecord(newVersion), SyntheticRecords.createBody(bodyVersion), true));
        }
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_2);
    }

    @Test
    void rejectsAnExpiredRecord() {
        run.addLookup(669.5, createFound(newVersion, true));
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_2);
    }

    @Test
    void rejectsARollbackAcrossARestartOfTheReader() {
        addRollbackAcross(FaultInterval.Kind.CRASHED);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_2, FindingKind.STALE_LOOKUP);
    }

    @Test
    void exemptsARollbackAfterTheReaderLostItsDisk() {
        addRollbackAcross(FaultInterval.Kind.DISK_LOSS);
        assertThat(run.listFindings()).containsExactly(FindingKind.STALE_LOOKUP);
    }

    @ParameterizedTest
    @CsvSource({"22, 1", "19, 0"})
    void exemptsARollbackOnlyIfTheReadersBackupLacksTheVersion(int backupSecond, int violationCount) {
        run.addRollback(backupSecond, 30, 35, SyntheticRun.READER);
        run.addLookup(20, createFound(newVersion, true));
        run.addLookup(25, createFound(newVersion, true));
        run.addLookup(50, createFound(oldVersion, true));

        assertThat(run.countFindings(FindingKind.PROMISE_2)).isEqualTo(violationCount);
    }

    @Test
    void exemptsAnUnknownVersionOnlyIfThePublishersHistoryCanBeIncomplete() {
        run.addFault(FaultInterval.Kind.CRASHED, 15, 18, SyntheticRun.PUBLISHER);
        run.addLookup(20, createFound(newVersion + 4500, true));
        assertThat(run.checkImportedHistory().findings().getCount(FindingKind.PROMISE_2))
                .isZero();
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_2);
    }

    @Test
    void rejectsAnUnknownVersionThatWasNotSignedJustBeforeACrash() {
        run.addFault(FaultInterval.Kind.CRASHED, 20, 22, SyntheticRun.PUBLISHER);
        run.addFault(FaultInterval.Kind.PAUSED, 30, 32, SyntheticRun.PUBLISHER);
        run.addPartition(40, 42, SyntheticRun.PUBLISHER);
        for (long offsetMillis : new long[] {4500, 19_500, 29_500}) {
            run.addLookup(50, createFound(newVersion + offsetMillis, true));
        }
        assertThat(run.checkImportedHistory().findings().getCount(FindingKind.PROMISE_2))
                .isEqualTo(3);
    }

    @Test
    void acceptsAllVersionsThatAFailedPublishHasSigned() {
        run.addFailedPublish(15, newVersion - 500, newVersion + 1, newVersion + 3);
        addLookupOfVersion(newVersion + 1, newVersion - 500);
        addLookupOfVersion(newVersion + 3, newVersion - 500);
        assertThat(run.listFindings()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2, -500", "4, -500", "1, -499", "3, -499"})
    void rejectsOtherVersionsAndBodiesOfAFailedPublish(long versionOffset, long bodyVersionOffset) {
        run.addFailedPublish(15, newVersion - 500, newVersion + 1, newVersion + 3);
        addLookupOfVersion(newVersion + versionOffset, newVersion + bodyVersionOffset);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_2);
    }

    @Test
    void rejectsTheSuccessorOfAHigherVersionUnlessItWasSigned() {
        run.addFailedPublish(15, newVersion - 500);
        addLookupOfVersion(newVersion + 1, newVersion - 500);
        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_2);
    }

    @Test
    void rejectsASecondSignatureBelowAVersionThatTheReaderHasAccepted() {
        run.addFailedPublish(11, newVersion + 1);
        run.addFailedPublish(11.5, newVersion + 2);
        run.addLookup(12, createFound(newVersion + 2, true));
        run.addFault(FaultInterval.Kind.ROLLBACK, 12, 14, SyntheticRun.PUBLISHER);
        run.addFailedPublish(15, newVersion - 500, newVersion + 1);
        addLookupOfVersion(newVersion + 1, newVersion - 500);
        assertThat(run.countFindings(FindingKind.PROMISE_2)).isEqualTo(1);
    }

    private void addLookupOfVersion(long version, long bodyVersion) {
        run.addLookup(
                20,
                new OperationResult.Found(
                        SyntheticRecords.createRecord(version), SyntheticRecords.createBody(bodyVersion), true));
    }

    private void addRollbackAcross(FaultInterval.Kind readerFault) {
        run.addFault(FaultInterval.Kind.HOSTILE, 0, SyntheticRun.NEVER, 0, 1, 2);
        run.addFault(readerFault, 30, 35, SyntheticRun.READER);
        run.addLookup(20, createFound(newVersion, true));
        run.addLookup(50, createFound(oldVersion, true));
    }
}
