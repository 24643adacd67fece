package net.redwater.netdb.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import net.redwater.netdb.cli.common.ExitCodes;
import net.redwater.netdb.cli.router.NetworkOptions;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.http.HttpApiServer;
import net.redwater.netdb.router.runtime.LoopbackPorts;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class ListCommandFailureTest {
    /** A closed router fails a query in the same way as one at its limit on calls. */
    @ParameterizedTest
    @ValueSource(strings = {"service", "options"})
    void failedQueryIsNoEmptyList(String command, @TempDir Path directory) throws IOException {
        DataDirectory dataDirectory = new DataDirectory(directory);
        dataDirectory.createMissingSecrets();
        Contact founder = Contact.of(dataDirectory.loadIdentity(), LoopbackPorts.reserveEndpoint());
        Router router = Router.start(
                directory,
                new NetworkOptions().createNetwork(List.of(founder), false),
                RouterConfig.builder()
                        .udpListen(founder.endpoint())
                        .apiListen(Endpoint.ofLoopback(0))
                        .build());
        try (HttpApiServer server = HttpApiServer.start(router)) {
            router.close();
            dataDirectory.initialize(
                    RouterConfig.builder().apiListen(server.getEndpoint()).build());

            NetdbCommandTest.runCommand(command, "list", "--data-dir", directory)
                    .assertExitCode(ExitCodes.UNAVAILABLE);
        }
    }
}
