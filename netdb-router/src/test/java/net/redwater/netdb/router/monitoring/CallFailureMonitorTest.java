package net.redwater.netdb.router.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.core.client.OperationResult;
import org.junit.jupiter.api.Test;

class CallFailureMonitorTest {
    private static final OperationResult ANSWER = new OperationResult.NotFound(true);

    private final CallFailureMonitor monitor = new CallFailureMonitor("lookups");
    private long nowMillis = 1_000_000;

    @Test
    void reportsAFifthOfBusyResultsAfterThreeWindowsUntilOnePasses() {
        runLoad(20, 5);
        assertThat(monitor.findProblem(nowMillis)).isEmpty();
        runLoad(10, 5);
        assertThat(monitor.findProblem(nowMillis)).get().asString().contains("BUSY", "bandwidth_kbytes_per_second");
        runLoad(10, 20);
        assertThat(monitor.findProblem(nowMillis)).isEmpty();
    }

    @Test
    void reportsSparseRetriesUntilTheyEnd() {
        for (int count = 0; count < 3; count++) {
            monitor.recordResult(new OperationResult.Unavailable("test"), nowMillis);
            nowMillis += 40_000;
        }

        assertThat(monitor.findProblem(nowMillis)).get().asString().contains("UNAVAILABLE");
        assertThat(monitor.findProblem(nowMillis + 30_000)).isEmpty();
    }

    private void runLoad(int seconds, int callsPerFailure) {
        for (int index = 0; index < 10 * seconds; index++) {
            monitor.recordResult(index % callsPerFailure == 0 ? new OperationResult.Busy(1000) : ANSWER, nowMillis);
            nowMillis += 100;
        }
    }
}
