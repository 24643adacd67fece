package net.redwater.netdb.router.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopDelayEstimatorTest {
    private final LoopDelayEstimator estimator = new LoopDelayEstimator(0);
    private long nowMillis;

    @Test
    void punctualLoopAddsOnlyTheWaitOfTheCurrentTask() {
        runTasks(1000, 10, 1);

        assertThat(estimator.estimateCallDelayMillis()).isEqualTo(1);
    }

    @Test
    void saturatedLoopAddsAPauseUntilItRecovers() {
        runTasks(1000, 20, 50);
        assertThat(estimator.estimateCallDelayMillis()).isEqualTo(50 + LoopDelayEstimator.SATURATED_PAUSE_MILLIS);

        runTasks(10, 1000, 0);
        assertThat(estimator.estimateCallDelayMillis()).isLessThan(10);
    }

    @Test
    void singlePauseAddsLessThanItsLengthToLaterCalls() {
        runTasks(1, 5000, 300);
        runTasks(1, 1, 0);

        assertThat(estimator.estimateCallDelayMillis()).isBetween(1L, 150L);
    }

    @Test
    void delayAfterAStopOfTheProcessIsBounded() {
        runTasks(1, 60_000, 60_000);

        assertThat(estimator.estimateCallDelayMillis()).isEqualTo(LoopDelayEstimator.MAX_DELAY_MILLIS);
    }

    private void runTasks(int taskCount, long intervalMillis, long waitMillis) {
        for (int index = 0; index < taskCount; index++) {
            nowMillis += intervalMillis;
            estimator.recordTaskStart(nowMillis - waitMillis, nowMillis);
        }
    }
}
