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
    void retriesAreLimitedOnlyForThirtySecondsAfterOverload() {
        assertThat(countAdmittedAttempts(100)).isEqualTo(100);
        budget.recordOverload();
        assertThat(countAdmittedAttempts(100)).isZero();
        nowMillis = 11_000;
        assertThat(countAdmittedAttempts(100)).isEqualTo(2);
        nowMillis = 30_000;
        assertThat(countAdmittedAttempts(100)).isEqualTo(100);
    }

    @Test
    void failingOperationsEarnFewerRetriesThanSuccessfulOnes() {
        budget.recordOverload();
        assertThat(countAdmittedAttempts(100)).isEqualTo(3);
        assertThat(countRetriesOfHundredOperations(false)).isBetween(9, 10);
        assertThat(countRetriesOfHundredOperations(true)).isBetween(69, 71);
    }

    private int countRetriesOfHundredOperations(boolean successful) {
        int retryCount = 0;
        for (int index = 0; index < 100; index++) {
            budget.recordOperationStart();
            budget.recordOperationEnd();
            if (successful) {
                budget.recordSuccess(false);
            }
            retryCount += countAdmittedAttempts(5);
        }
        return retryCount;
    }

    @Test
    void operationThatHasWaitedLongPrecedesNewerOnes() {
        budget.recordOverload();
        countAdmittedAttempts(100);

        assertThat(budget.acquireRetry(3000)).isTrue();
        budget.recordSuccess(false);
        budget.recordSuccess(false);
        assertThat(budget.acquireRetry(0)).isFalse();
    }

    private int countAdmittedAttempts(int attemptCount) {
        int admittedCount = 0;
        for (int index = 0; index < attemptCount; index++) {
            admittedCount += budget.acquireRetry(0) ? 1 : 0;
        }
        return admittedCount;
    }
}
