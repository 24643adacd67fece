package net.redwater.netdb.core.client;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.runtime.Clock;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
    private long nowMillis;
    private final RetryBudget budget = new RetryBudget(new Clock() {
        @Override
        public long getWallTimeMillis() {
            return nowMillis;
        }

        @Override
        public long getMonotonicMillis() {
            return nowMillis;
        }
    });

    @Test
    void furtherAttemptsCostTokensOnlyForThirtySecondsAfterLag() {
        assertThat(countAdmittedAttempts(100)).isEqualTo(100);
        budget.recordLag();
        assertThat(countAdmittedAttempts(100)).isEqualTo(10);
        nowMillis = 11_000;
        assertThat(countAdmittedAttempts(100)).isEqualTo(2);
        nowMillis = 30_000;
        assertThat(countAdmittedAttempts(100)).isEqualTo(100);
    }

    private int countAdmittedAttempts(int attemptCount) {
        int admittedCount = 0;
        for (int index = 0; index < attemptCount; index++) {
            admittedCount += budget.acquireFurtherAttempt() ? 1 : 0;
        }
        return admittedCount;
    }
}
