package net.redwater.netdb.router.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.client.OperationResult;
import org.junit.jupiter.api.Test;

class CallFailureRecoveryTest {
    @Test
    void reportEndsOneWindowAfterTheLookupThatFollowsAnOutage() {
        CallFailureMonitor monitor = new CallFailureMonitor("lookups");
        for (long nowMillis = 0; nowMillis <= 34_000; nowMillis += 2000) {
            monitor.recordResult(new OperationResult.Unavailable("outage"), nowMillis);
        }

        monitor.recordResult(new OperationResult.NotFound(true), 36_000);

        assertThat(monitor.findProblem(56_000))
                .as("problem after a successful lookup")
                .isEmpty();
    }
}
