package net.redwater.netdb.router.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitPacerTest {
    private final CommitPacer pacer = new CommitPacer(0);

    @Test
    void delaysNeitherABurstNorALowerRateAfterIt() {
        for (int commitIndex = 0; commitIndex < CommitPacer.BURST_COUNT; commitIndex++) {
            assertThat(pacer.recordCommit(0)).isZero();
        }
        for (int commitNumber = 1; commitNumber <= 1000; commitNumber++) {
            assertThat(pacer.recordCommit(commitNumber * CommitPacer.INTERVAL_MILLIS))
                    .isZero();
        }
    }

    @Test
    void limitsTheSustainedRateWithDelaysOfAtMostOneInterval() {
        long nowMillis = 0;
        for (int commitIndex = 0; commitIndex < CommitPacer.BURST_COUNT + 1000; commitIndex++) {
            long delayMillis = pacer.recordCommit(nowMillis);
            assertThat(delayMillis).isLessThanOrEqualTo(CommitPacer.INTERVAL_MILLIS);
            nowMillis += delayMillis;
        }

        assertThat(nowMillis).isEqualTo(1000 * CommitPacer.INTERVAL_MILLIS);
    }
}
