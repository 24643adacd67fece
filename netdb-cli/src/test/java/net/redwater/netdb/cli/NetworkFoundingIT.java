package net.redwater.netdb.cli;

import static net.redwater.netdb.cli.NetdbProcess.runCommand;
import static net.redwater.netdb.cli.NetdbProcess.runJsonCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.runtime.LoopbackPorts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The steps of docs/operations.md on loopback: found a network, join it, opt in as a floodfill, stop. */
final class NetworkFoundingIT {
    private static final int FOUNDER_COUNT = 4;
    private static final int SIGTERM_EXIT_CODE = 143;

    private final List<NetdbProcess> routers = new ArrayList<>();

    @TempDir
    private Path directory;

    @AfterEach
    void stopRouters() throws Exception {
        for (NetdbProcess router : routers) {
            router.close();
        }
    }

    @Test
    void volunteerJoinsWithOneCommandAndStartsProbation() throws Exception {
        Path networkFile = directory.resolve("network.toml");
        List<Object> createNetwork = new ArrayList<>(
                List.of("create-network", "--no-address-prefix-rules", "--out", networkFile, "--founder"));
        for (int index = 0; index < FOUNDER_COUNT; index++) {
            Endpoint endpoint = LoopbackPorts.reserveEndpoint();
            createNetwork.add(runJsonCommand(
                            "init",
                            "--data-dir",
                            getFounderDirectory(index),
                            "--udp-listen",
                            endpoint,
                            "--api-listen",
                            endpoint)
                    .get("contact")
                    .asText());
        }
        runJsonCommand(createNetwork.toArray());
        for (int index = 0; index < FOUNDER_COUNT; index++) {
            routers.add(NetdbProcess.start("join", "--data-dir", getFounderDirectory(index), "--network", networkFile));
        }
        for (int index = 0; index < FOUNDER_COUNT; index++) {
            routers.get(index).waitUntilHealthy(getFounderDirectory(index));
        }

        Path volunteerDirectory = directory.resolve("volunteer");
        Endpoint volunteerEndpoint = LoopbackPorts.reserveEndpoint();
        NetdbProcess volunteer = NetdbProcess.start(
                "join",
                "--data-dir",
                volunteerDirectory,
                "--network",
                networkFile,
                "--floodfill",
                "on",
                "--udp-listen",
                volunteerEndpoint,
                "--api-listen",
                volunteerEndpoint);
        routers.add(volunteer);
        volunteer.waitUntilHealthy(volunteerDirectory);
        TestService service = TestService.create(directory);
        service.assertLookupReturns(getFounderDirectory(0), service.publishRecord(volunteerDirectory, 1, ""));

        volunteer.waitUntil(
                "it is a candidate",
                () -> runJsonCommand("status", "--data-dir", volunteerDirectory)
                        .get("role")
                        .asText()
                        .equals("candidate"));
        assertThat(runCommand("status", "--data-dir", volunteerDirectory).stdout())
                .containsPattern("Probation: +(24 h 0|23 h 5\\d) min");
        assertThat(volunteer
                        .terminateProcess()
                        .assertExitCode(SIGTERM_EXIT_CODE)
                        .stderr())
                .contains("Stopping")
                .doesNotContain("ERROR", "WARNING:", "Exception", service.address());
    }

    private Path getFounderDirectory(int index) {
        return directory.resolve("founder-" + index);
    }
}
