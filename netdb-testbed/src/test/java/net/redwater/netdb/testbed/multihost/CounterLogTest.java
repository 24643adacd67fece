package net.redwater.netdb.testbed.multihost;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import net.redwater.netdb.core.runtime.Metrics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CounterLogTest {
    @Test
    void appendsTheIncreaseOfAllRoutersOncePerInterval(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("counters.log");
        Metrics first = new Metrics();
        Metrics second = new Metrics();
        CounterLog log = new CounterLog(file, Map.of(0, first, 7, second), routerIndex -> Runnable::run);

        first.getCounter("cells", "").increment();
        log.appendIfDue(9);
        second.getCounter("cells", "").increment();
        second.getCounter("builds", "").increment();
        log.appendIfDue(10);
        first.getCounter("cells", "").increment();
        log.appendIfDue(11);
        log.appendIfDue(21);

        assertThat(Files.readAllLines(file)).containsExactly("10 builds=1 cells=2", "21 cells=1");
    }
}
