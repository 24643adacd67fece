package net.redwater.netdb.testbed.checker;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.testbed.history.SyntheticRecords;
import net.redwater.netdb.testbed.report.FindingKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A delegated key's version expires, and a lower one resumes the service. */
class ResumedVersionCheckTest {
    private static final long EXPIRED_VERSION = (1L << 51) + 100;
    private static final long LOWER_VERSION = EXPIRED_VERSION - 50;

    private final SyntheticRun run = new SyntheticRun();
    private final SignedRecord expiredRecord = addSave(1, EXPIRED_VERSION);

    @Test
    void requiresTheResumedRecord() {
        addSave(800, LOWER_VERSION);
        run.addLookup(810, new OperationResult.NotFound(true));

        assertThat(run.countFindings(FindingKind.WRONG_ANSWER)).isEqualTo(1);
    }

    @Test
    void acceptsTheResumedRecordAfterTheExpiredOne() {
        addLookup(10, expiredRecord);
        addLookup(810, addSave(800, LOWER_VERSION));

        assertThat(run.listFindings()).isEmpty();
    }

    @ParameterizedTest(name = "second {0}, {1} versions lower")
    @CsvSource({"720, 50", "800, 101"})
    void rejectsALowerVersionWithinTheSkewOfTheExpiryOrOfARetiredKey(int second, long versionDifference) {
        addLookup(10, expiredRecord);
        addLookup(810, addSave(second, EXPIRED_VERSION - versionDifference));

        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_2);
    }

    @Test
    void rejectsAReplicaThatReturnsToTheExpiredVersion() {
        addSave(800, LOWER_VERSION);
        run.addAcknowledgment(800, 8, LOWER_VERSION);
        run.addSnapshot(810, 8, EXPIRED_VERSION);

        assertThat(run.listFindings()).containsExactly(FindingKind.PROMISE_4);
    }

    private SignedRecord addSave(int second, long version) {
        SignedRecord record = SignedRecord.sign(
                SyntheticRecords.CRYPTO,
                SyntheticRecords.PARAMETERS,
                ServiceIdentity.derive(SyntheticRecords.CRYPTO, new byte[32]),
                version,
                SyntheticRun.toMicros(second) / 1000,
                SyntheticRecords.createBody(version).encode());
        run.addPublish(second, version, new OperationResult.Saved(record, true));
        return record;
    }

    private void addLookup(int second, SignedRecord record) {
        run.addLookup(
                second,
                new OperationResult.Found(
                        record, SyntheticRecords.createBody(record.getHeader().version()), true));
    }
}
