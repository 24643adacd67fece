package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import net.redwater.netdb.core.client.ClientLimits;
import net.redwater.netdb.router.monitoring.OperationMetrics;
import org.junit.jupiter.api.Test;

/** Clients that are opened and closed faster than the loop runs do not grow its queue without a bound. */
class ClientBacklogTest {
    @Test
    void closedClientsAreBoundedInTheLoopQueue() {
        AtomicInteger queuedTaskCount = new AtomicInteger();
        CallDispatcher stalledDispatcher = new CallDispatcher(task -> queuedTaskCount.incrementAndGet());
        Semaphore permits = new Semaphore(Router.MAX_CLIENT_COUNT);
        OperationMetrics metrics = new OperationMetrics();
        try {
            assertThatThrownBy(() -> {
                        for (int count = 0;
                                count < 2 * ClientLimits.DEFAULT.maxCallCount() && permits.tryAcquire();
                                count++) {
                            Client.open(stalledDispatcher, metrics, () -> null, starter -> null, permits::release)
                                    .close();
                        }
                    })
                    .isInstanceOf(IllegalStateException.class)
                    .hasMessageContaining("backlog");

            assertThat(queuedTaskCount.get())
                    .as("tasks in the loop's queue")
                    .isLessThanOrEqualTo(ClientLimits.DEFAULT.maxCallCount());
        } finally {
            stalledDispatcher.close();
        }
    }
}
