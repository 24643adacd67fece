package net.redwater.netdb.testbed.multihost;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.history.PublishHistory;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class HostRunTest {
    /** A host's ports are fixed, so it takes a loopback address that no other test uses. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void publishesFileHasTheRemovalLogOfEveryFloodfill(@TempDir Path directory) throws IOException {
        Scenario scenario = ScenarioFile.parse("host", """
                setup = "10s"
                warmup = "1s"
                duration = "1s"
                [network]
                routers = 12
                floodfills = 8
                services = 2
                [load]
                lookups_per_second = 1
                """);
        HostsFile hosts = new HostsFile(List.of(Endpoint.of(new InetSocketAddress("127.39.0.1", 14_390))), 0);
        Path file = directory.resolve("publishes");

        new HostRun(scenario, List.of(), directory.resolve("data"))
                .runRouters(hosts, Instant.now().plusSeconds(2), 1, message -> {})
                .write(file);

        Set<Integer> observerIndexes = new HashSet<>();
        PublishHistory.read(file)
                .removals()
                .replay((routerIndex, timeMicros, positions) -> observerIndexes.add(routerIndex));
        assertThat(observerIndexes).hasSize(8);
    }
}
