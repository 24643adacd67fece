package net.redwater.netdb.core.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import org.junit.jupiter.api.Test;

class PublishWindowTest {
    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private final Environment environment = network.addHost().getEnvironment();
    private final PublishWindow window = new PublishWindow(environment.clock(), environment.scheduler());
    private int runningCount;
    private int maxRunningCount;
    private int finishedCount;
    private long maxDurationMillis;

    @Test
    void promptOperationsOpenTheWindowUntilTheBacklogEnds() {
        submitOperations(10_000, () -> 1500, false);
        network.getScheduler().advanceTime(60_000);

        assertThat(finishedCount).isEqualTo(10_000);
        assertThat(maxRunningCount).isEqualTo(PublishWindow.MAX_SIZE);
        submitOperations(1000, () -> 1500, false);
        assertThat(runningCount).isEqualTo(PublishWindow.MIN_SIZE);
    }

    @Test
    void operationsBehindABottleneckEndWithinTheirTimeout() {
        // The bottleneck serves 20 a second.
        submitOperations(5000, () -> 50L * runningCount, false);
        network.getScheduler().advanceTime(300_000);

        assertThat(finishedCount).isEqualTo(5000);
        assertThat(maxDurationMillis).isLessThan(10_000);
    }

    @Test
    void failuresKeepTheWindowAtItsMinimum() {
        submitOperations(1000, () -> 10, true);
        network.getScheduler().advanceTime(1000);

        assertThat(finishedCount).isEqualTo(1000);
        assertThat(maxRunningCount).isEqualTo(PublishWindow.MIN_SIZE);
    }

    @Test
    void recordThatLapsesFirstStartsFirstAndACancelledOneNever() {
        submitOperations(PublishWindow.MIN_SIZE, () -> 10, false);
        List<String> startedNames = new ArrayList<>();

        window.submitOperation(Long.MAX_VALUE, ticket -> startedNames.add("lapsed"));
        window.submitOperation(30_000, ticket -> startedNames.add("later"));
        window.submitOperation(1000, ticket -> startedNames.add("cancelled")).stopWaiting();
        window.submitOperation(5000, ticket -> startedNames.add("sooner"));
        network.getScheduler().advanceTime(100);

        assertThat(startedNames).containsExactly("sooner", "later", "lapsed");
    }

    private void submitOperations(int count, LongSupplier durationSupplier, boolean fails) {
        for (int index = 0; index < count; index++) {
            window.submitOperation(Long.MAX_VALUE, ticket -> {
                maxRunningCount = Math.max(maxRunningCount, ++runningCount);
                long durationMillis = durationSupplier.getAsLong();
                maxDurationMillis = Math.max(maxDurationMillis, durationMillis);
                environment.scheduler().schedule(durationMillis, () -> {
                    runningCount--;
                    finishedCount++;
                    ticket.finishOperation(fails);
                });
            });
        }
    }
}
