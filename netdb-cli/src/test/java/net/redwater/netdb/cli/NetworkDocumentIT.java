package net.redwater.netdb.cli;

import static net.redwater.netdb.cli.MixedNetwork.THIS_RELEASE;
import static net.redwater.netdb.cli.NetdbCommandTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.cli.MixedNetwork.Node;
import net.redwater.netdb.cli.api.ServiceRecordOptions;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.router.CallTimeout;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.NetworkFile;
import net.redwater.netdb.router.config.ServiceKeyFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes adopt operator keys, and one document changes their rotation and lifetimes under load. The notice makes that take 5 minutes. */
final class NetworkDocumentIT {
    private static final long CALL_INTERVAL_MILLIS = 500;
    private static final Duration NEW_LIFETIME = Duration.ofSeconds(40);

    /** Every key rotates by the new period within this time. */
    private static final Duration NEW_PERIOD = Duration.ofSeconds(45);

    @TempDir
    private Path directory;

    @Test
    void noCallFailsWhileADocumentChangesRotationAndLifetimes() throws Exception {
        try (MixedNetwork network = new MixedNetwork(directory.resolve("network"), 4, 4)) {
            Node absent = network.relays.get(0);
            Node host = network.relays.get(3);
            OperatorFiles operators = OperatorFiles.create(directory.resolve("operators"));
            startWithShortLifetimes(network);
            adoptKeys(network, operators, absent);

            Instant effectiveTime = submitChange(host, operators);
            runCalls(host, network.floodfills, effectiveTime.plusSeconds(5));
            absent.startProcess(THIS_RELEASE);
            absent.waitUntilHealthy();
            JsonNode lastSave = runCalls(
                    absent, network.getNodes(), effectiveTime.plus(NEW_PERIOD).plusSeconds(5));

            assertThat(Instant.parse(lastSave.path("expires_at").asText()))
                    .as("expiry by the new lifetime")
                    .isAfter(effectiveTime.plus(NEW_PERIOD).plus(NEW_LIFETIME).minusSeconds(10));
            assertThat(runCommand("status", "--data-dir", absent.directory).stdout())
                    .contains("Document:  version 1\n");
            assertThat(absent.readOutput()).contains("Network document 1 is in force");
            Path exported = directory.resolve("exported.toml");
            runCommand("export-network", "--data-dir", absent.directory, "--out", exported)
                    .assertExitCode(0);
            assertThat(runCommand("document", "inspect", "--network", exported).stdout())
                    .contains("rotation_period 45s");
        }
    }

    private static void startWithShortLifetimes(MixedNetwork network) throws Exception {
        for (Node node : network.getNodes()) {
            DataDirectory files = new DataDirectory(node.directory);
            NetworkDefinition file = files.readNetwork();
            NetworkFile.replace(
                    files.getNetworkFile(),
                    new NetworkDefinition(
                            new NetworkParameters(file.parameters().networkId(), 0, 25_000, 25_000, 2000, false),
                            EpochSchedule.DEFAULT,
                            file.founders(),
                            file.seeds()));
        }
        network.startRouters(node -> THIS_RELEASE);
        for (Node node : network.getNodes()) {
            node.waitUntilHealthy();
        }
    }

    /** Restarts the routers one at a time, but only stops {@code absent}. */
    private void adoptKeys(MixedNetwork network, OperatorFiles operators, Node absent) throws Exception {
        Path file = directory.resolve("operated.toml");
        runCommand(operators.appendKeys("export-network", "--data-dir", network.relays.get(0).directory, "--out", file))
                .assertExitCode(0);
        for (Node node : network.getNodes()) {
            runCommand("init", "--data-dir", node.directory, "--network", file).assertExitCode(0);
            if (node.equals(absent)) {
                node.stopProcess();
            } else {
                node.restartAs(THIS_RELEASE);
            }
        }
    }

    private Instant submitChange(Node node, OperatorFiles operators) throws IOException {
        Path file = directory.resolve("document.toml");
        runCommand(
                        "document",
                        "create",
                        "--data-dir",
                        node.directory,
                        "--out",
                        file,
                        "--submit-within",
                        "10s",
                        "--service-lifetime",
                        NEW_LIFETIME.toSeconds() + "s",
                        "--rotation-period",
                        NEW_PERIOD.toSeconds() + "s")
                .assertExitCode(0);
        Path copy = Files.copy(file, directory.resolve("copy.toml"));
        runCommand("document", "sign", file, "--key", operators.getKeyFile(0)).assertExitCode(0);
        runCommand("document", "sign", copy, "--key", operators.getKeyFile(2)).assertExitCode(0);
        runCommand("document", "submit", file, "--data-dir", node.directory).assertBadInput("1 of the 2 signatures");
        assertThat(runCommand("document", "submit", file, copy, "--data-dir", node.directory)
                        .assertExitCode(0)
                        .stdout())
                .contains("on 4 of the 4 floodfills");
        return Instant.parse(node.api.getStatus().at("/document/next_change_at").asText());
    }

    /** Publishes one of 8 services in turn, and reads the one that was published longest ago. Returns the last save. */
    private JsonNode runCalls(Node host, List<Node> readers, Instant endTime) throws Exception {
        Map<Path, JsonNode> savesByKeyFile = new HashMap<>();
        JsonNode saved;
        int index = 0;
        do {
            Path keyFile = directory.resolve(index % 8 + ".key");
            ServiceAddress address =
                    (Files.exists(keyFile) ? ServiceKeyFile.read(keyFile) : ServiceKeyFile.create(keyFile)).address();
            JsonNode previous = savesByKeyFile.get(keyFile);
            if (previous != null) {
                JsonNode found =
                        readers.get(index % readers.size()).api.lookupRecord(address, null, CallTimeout.DEFAULT);
                assertThat(found.path("version")).as("lookup %s", found).isEqualTo(previous.path("version"));
            }
            saved = host.api.publishRecord(
                    ServiceRecordOptions.createRequest(
                            keyFile, new ServiceRecord(List.of(), Map.of("index", String.valueOf(index++)))),
                    CallTimeout.DEFAULT);
            assertThat(saved.path("status").asText()).as("publish %s", saved).isEqualTo("SAVED");
            savesByKeyFile.put(keyFile, saved);
            Thread.sleep(CALL_INTERVAL_MILLIS);
        } while (Instant.now().isBefore(endTime));
        System.out.println(index + " publishes and " + (index - savesByKeyFile.size()) + " lookups");
        return saved;
    }
}
