package net.redwater.netdb.core.overload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetransmissionBudgetTest {
    @Test
    void retransmissionsAreABurstPlusAnEighthOfTheTransmissions() {
        RetransmissionBudget budget = new RetransmissionBudget();
        int retransmissionCount = 0;
        for (int index = 0; index <= 8000; index++) {
            budget.recordTransmission();
            retransmissionCount += budget.acquireRetransmission() ? 1 : 0;
        }

        assertThat(retransmissionCount).isEqualTo(64 + 1000);
    }
}
