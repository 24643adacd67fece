package net.redwater.netdb.core.membership.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class LossDiscoveryTest {
    @Test
    void churnOfFivePercentDelaysNoRemoval() {
        assertThat(countDelayedSeconds(second -> 2500 / 20 / 2)).isZero();
    }

    @Test
    void removalsWaitForOneSlotAfterTheDiscovery() {
        assertThat(countDelayedSeconds(second -> second <= 40 ? 400 : 0)).isEqualTo(50);
    }

    @Test
    void membersThatKeepFallingSilentLeaveHalfOfTheTimeToRemovals() {
        assertThat(countDelayedSeconds(second -> 400)).isBetween(4900, 5100);
        assertThat(countDelayedSeconds(second -> second % 12 == 0 ? 400 : 0)).isLessThan(5100);
    }

    private static int countDelayedSeconds(IntUnaryOperator recentSilenceCountBySecond) {
        LossDiscovery discovery = new LossDiscovery();
        int delayedCount = 0;
        for (int second = 0; second < 10_000; second++) {
            discovery.handleTick(1000L * second, recentSilenceCountBySecond.applyAsInt(second), 2500);
            delayedCount += discovery.delaysRemovals() ? 1 : 0;
        }
        return delayedCount;
    }
}
