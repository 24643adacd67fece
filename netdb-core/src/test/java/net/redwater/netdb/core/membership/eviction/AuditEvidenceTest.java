package net.redwater.netdb.core.membership.eviction;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.membership.probe.SampleProof;
import net.redwater.netdb.core.membership.state.Electorate;
import net.redwater.netdb.core.membership.state.TableReachability;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.wire.ByteReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditEvidenceTest {
    private static final int VOTER_COUNT = 20;
    private static final long RETENTION_MILLIS = 3_600_000;
    private static final long INTERVAL_MILLIS = 20_000;

    private final AuditEvidence evidence = new AuditEvidence();
    private long nowMillis;

    @Test
    void sevenLastRelaysConvictNoOneInASmallTable() {
        for (int index = 0; index < 1000; index++) {
            addFailure(AuditFailure.NO_REPLY, index % 7);
        }
        assertThat(evidence.isConvicted()).isFalse();

        addFailure(AuditFailure.NO_REPLY, 7);
        assertThat(evidence.isConvicted()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"RECORD_MISSING, 8", "NO_REPLY, 8", "OVERLOADED, 32", "NOT_READY, 211"})
    void oneExcuseSetsTheLengthOfTheWholeSeries(AuditFailure firstFailure, int expectedFailureCount) {
        int failureCount = 0;
        while (!evidence.isConvicted()) {
            addFailure(failureCount == 0 ? firstFailure : AuditFailure.NO_REPLY, failureCount++);
        }
        assertThat(failureCount).isEqualTo(expectedFailureCount);
    }

    @Test
    void evictionIsDueOnlyALeaseAfterTheNoticeAndWhileFailuresContinue() {
        for (int index = 0; index < 20; index++) {
            addFailure(AuditFailure.NO_REPLY, index);
        }
        assertThat(evidence.isDue(nowMillis)).as("due without a notice").isFalse();

        evidence.recordNotice(nowMillis);
        assertThat(evidence.isDue(nowMillis + EvictionRules.NOTICE_MILLIS - 1)).isFalse();
        assertThat(evidence.isDue(nowMillis + EvictionRules.NOTICE_MILLIS)).isTrue();
        assertThat(evidence.isDue(nowMillis + 241_000)).isFalse();

        addFailure(AuditFailure.OVERLOADED, 0);
        assertThat(evidence.isConvicted()).as("convicted after an excuse").isFalse();
    }

    /** Liars confirm every eviction, and each hostile last relay fails every audit of the honest member. */
    @Test
    void minoritiesOfVotersAndRelaysEvictAnHonestMemberLessThanOnceInABillionCounts() {
        for (int voterCount = Electorate.MIN_VOTER_COUNT; voterCount <= 300; voterCount++) {
            int liarCount = (voterCount - 1) / 2;
            int honestCount = voterCount - liarCount - 1;
            int neededCount = SampleProof.findQuorumSize(voterCount, TableReachability::hasOverTwoThirds) - liarCount;
            double dueProbability = Math.pow(
                    0.5, EvictionRules.getMinRelayCount(voterCount) + EvictionRules.MIN_FAILURE_COUNT_AFTER_CONVICTION);
            double unionBound = 1;
            for (int index = 0; index < neededCount; index++) {
                unionBound *= dueProbability * (honestCount - index) / (index + 1);
            }
            assertThat(unionBound)
                    .as("probability among %d voters", voterCount)
                    .isLessThan(SampleProof.MAX_ERROR_PROBABILITY);
        }
    }

    private void addFailure(AuditFailure failure, int relayIndex) {
        byte[] key = new byte[RecordKey.BYTES];
        key[0] = (byte) relayIndex;
        nowMillis += INTERVAL_MILLIS;
        evidence.addFailure(failure, RecordKey.read(new ByteReader(key)), nowMillis, VOTER_COUNT, RETENTION_MILLIS);
    }
}
