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
    void allowsABurstAndThenOneRetryEveryFiveSeconds() {
        assertThat(countAdmittedAttempts(100)).isEqualTo(10);

        nowMillis = 11_000;
        assertThat(countAdmittedAttempts(100)).isEqualTo(2);
    }

    @Test
    void failingOperationsEarnFewerRetriesThanSuccessfulOnes() {
        countAdmittedAttempts(100);
        assertThat(countRetriesOfHundredOperations(false)).isBetween(9, 10);
        assertThat(countRetriesOfHundredOperations(true)).isBetween(69, 71);
    }

    private int countRetriesOfHundredOperations(boolean successful) {
        int retryCount = 0;
        for (int index = 0; index < 100; index++) {
            budget.recordOperationStart();

            if (successful) {
                budget.recordSuccess(false);
            }
            retryCount += countAdmittedAttempts(5);
        }
        return retryCount;
    }

    private int countAdmittedAttempts(int attemptCount) {
        int admittedCount = 0;
        for (int index = 0; index < attemptCount; index++) {
            admittedCount += budget.acquireRetryAfterBusy() ? 1 : 0;
        }
        return admittedCount;
    }
}
