package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.runtime.LoopbackPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The first-start marker lasts until a router has had a floodfill table. */
@Timeout(120)
class FirstStartMarkerTest {
    @Test
    void markerOutlastsOnlyARunWithoutATable(@TempDir Path directory) throws IOException {
        try (LoopbackNetwork network = new LoopbackNetwork(directory)) {
            Path joinedMarker = directory.resolve("joined").resolve("first-start");
            Router joined = network.startRouter("joined");
            LoopbackNetwork.waitUntil("the marker is deleted", () -> Files.notExists(joinedMarker));
            joined.close();
            network.getFounders().forEach(Router::close);

            Path loneDirectory = directory.resolve("lone");
            Router.start(
                            loneDirectory,
                            network.getDefinition(),
                            RouterConfig.builder()
                                    .udpListen(LoopbackPorts.reserveEndpoint())
                                    .apiListen(LoopbackPorts.reserveEndpoint())
                                    .build())
                    .close();

            assertThat(loneDirectory.resolve("first-start")).exists();
        }
    }
}
