package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import net.redwater.netdb.core.client.ClientLimits;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.router.monitoring.OperationMetrics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class LookupTimeoutHealthTest {
    /** The loop runs no task, so each lookup ends at its timeout. The windows of 10 s use the system's clock. */
    @Test
    void lookupsThatKeepReachingALongTimeoutAreAProblem() throws InterruptedException {
        CallDispatcher dispatcher = new CallDispatcher(task -> {});
        OperationMetrics metrics = new OperationMetrics();
        Client client = Client.open(dispatcher, metrics, () -> null, starter -> null, () -> {});
        try {
            for (int index = 0; index < 4; index++) {
                assertThat(client.lookup(new RecordKey(1, 2, 3, 4), CallTimeout.of(Duration.ofSeconds(5)))
                                .join())
                        .isInstanceOf(Failure.Unavailable.class);
                Thread.sleep(5100);
            }

            assertThat(metrics.findProblems()).as("problems after 3 windows").isNotEmpty();
        } finally {
            dispatcher.close();
        }
    }

    @Test
    void lookupsThatKeepExceedingTheLimitOnCallsAreAProblem() throws InterruptedException {
        CallDispatcher dispatcher = new CallDispatcher(task -> {});
        OperationMetrics metrics = new OperationMetrics();
        Client client = Client.open(dispatcher, metrics, () -> null, starter -> null, () -> {});
        try {
            for (int index = 0; index < ClientLimits.DEFAULT.maxCallCount(); index++) {
                var unused = client.lookup(new RecordKey(1, 2, 3, index));
            }
            for (int index = 0; index < 3; index++) {
                assertThat(client.lookup(new RecordKey(1, 2, 3, 4)).join()).isInstanceOf(Failure.Busy.class);
                Thread.sleep(10_100);
            }

            assertThat(metrics.findProblems()).as("problems after 3 windows").isNotEmpty();
        } finally {
            dispatcher.close();
        }
    }
}
