package net.redwater.netdb.router.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import net.redwater.netdb.core.node.NodeStatus;
import net.redwater.netdb.router.LoopbackNetwork;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.config.EndpointText;
import net.redwater.netdb.router.monitoring.Load;
import net.redwater.netdb.router.monitoring.Monitor;
import net.redwater.netdb.router.monitoring.OperationMetrics;
import net.redwater.netdb.router.monitoring.RouterSnapshot;
import net.redwater.netdb.router.monitoring.TableSnapshot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StatusJsonTest {
    @Test
    void onlyResponsesThatNeedTheTokenShowAddresses(@TempDir Path directory) throws IOException {
        String ipv4 = EndpointText.parse("192.0.2.7:7650").toString();
        String ipv6 = EndpointText.parse("[2001:db8::7]:7650").toString();
        try (LoopbackNetwork network = new LoopbackNetwork(directory)) {
            Router router = network.getFounders().get(0);
            NodeStatus status =
                    router.getStatus().join().withProblems(List.of("No answer from " + ipv4 + ", or " + ipv6 + "."));
            Load load = router.getMonitor().getLoad().join();
            Monitor monitor = new Monitor(
                    new OperationMetrics(),
                    () -> CompletableFuture.completedFuture(new RouterSnapshot(
                            new TableSnapshot(status, position -> null, List.of(), Map.of()),
                            List.of(),
                            load,
                            new RouterSnapshot.ServiceCounts(0, 1),
                            1)));

            assertThat(List.of(
                            StatusJson.encodeHealth(status, true).toString(),
                            monitor.getConsoleState().join()))
                    .allSatisfy(text ->
                            assertThat(text).contains("No answer from").doesNotContain("192.0.2.7", "2001:db8"));
            assertThat(StatusJson.encodeStatus(router, status, true, load).toString())
                    .contains(ipv4, ipv6);
        }
    }
}
