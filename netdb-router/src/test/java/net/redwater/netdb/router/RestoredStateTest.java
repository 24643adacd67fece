package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.config.ServiceKeyFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A router whose {@code state.db} is restored or deleted keeps its confirmed changes, or reports their loss. */
@Timeout(120)
class RestoredStateTest {
    @TempDir
    private static Path directory;

    private static LoopbackNetwork network;
    private static int routerCount;

    private final String routerName = "router" + routerCount++;
    private final Path stateFile = directory.resolve(routerName).resolve("state.db");
    private final Path stopFile = stateFile.resolveSibling("last-stop");
    private final Path alarmFile = stateFile.resolveSibling("services.lost");

    @BeforeAll
    static void startNetwork() throws IOException {
        network = new LoopbackNetwork(directory);
    }

    @AfterAll
    static void stopNetwork() {
        network.close();
    }

    @Test
    void backupFromBeforeARepairedLossIsReported() throws IOException {
        registerServices("a", "b", "c");
        byte[] backup = Files.readAllBytes(stateFile);
        Files.delete(stateFile);
        registerServices("d");
        Files.delete(alarmFile);

        Files.write(stateFile, backup);

        assertLossIsReported();
    }

    @Test
    void lossAfterARestoredBackupIsReported() throws IOException {
        registerServices("a");
        byte[] backup = Files.readAllBytes(stateFile);
        Files.delete(stateFile);
        assertLossIsReported();
        Files.write(stateFile, backup);
        network.startRouter(routerName).close();
        Files.delete(alarmFile);
        network.startRouter(routerName).close();
        assertThat(alarmFile).doesNotExist();

        Files.delete(stateFile);

        assertLossIsReported();
    }

    /** A snapshot of a running router differs from a stopped router's directory by its empty {@code last-stop}. */
    @ParameterizedTest(name = "snapshot of a running router: {0}")
    @ValueSource(booleans = {false, true})
    void restoreOfTheWholeDirectoryIsReported(boolean isSnapshot) throws IOException {
        registerServices("a");
        setOption("old");
        if (isSnapshot) {
            Files.write(stopFile, new byte[0]);
        }
        Map<Path, byte[]> backup = readFiles();
        registerServices("b");
        setOption("new");

        for (Map.Entry<Path, byte[]> file : backup.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }

        try (Router router = network.startRouter(routerName)) {
            LoopbackNetwork.waitUntil(
                    "the loss is reported",
                    () -> router.getStatus().join().problems().stream()
                            .anyMatch(problem -> problem.contains("lost or reverted")));
        }
    }

    @ParameterizedTest(name = "after crashes: {0}")
    @ValueSource(booleans = {false, true})
    void restartsAreNotReportedAsARestore(boolean isCrash) throws IOException {
        registerServices("a");
        for (int startCount = 0; startCount < 4; startCount++) {
            if (isCrash) {
                Files.write(stopFile, new byte[0]);
            }
            setOption("value" + startCount);
            network.startRouter(routerName).close();
        }

        assertThat(alarmFile).doesNotExist();
    }

    @Test
    void confirmedOptionsOutlastARestoredDatabase() throws IOException {
        setOption("old");
        byte[] backup = Files.readAllBytes(stateFile);
        setOption("new");

        Files.write(stateFile, backup);

        for (int startCount = 0; startCount < 2; startCount++) {
            try (Router router = network.startRouter(routerName)) {
                assertThat(router.getOptions().get().join()).isEqualTo(Map.of("tcp", "new"));
            }
        }
    }

    private Map<Path, byte[]> readFiles() throws IOException {
        Map<Path, byte[]> contents = new HashMap<>();
        try (Stream<Path> files = Files.list(directory.resolve(routerName))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                contents.put(file, Files.readAllBytes(file));
            }
        }
        return contents;
    }

    private void setOption(String value) throws IOException {
        try (Router router = network.startRouter(routerName)) {
            assertThat(router.getOptions().replace(Map.of("tcp", value)).join())
                    .isInstanceOf(PublishResult.Saved.class);
        }
    }

    private void registerServices(String... keyNames) throws IOException {
        try (Router router = network.startRouter(routerName)) {
            for (String keyName : keyNames) {
                ServiceIdentity service = ServiceKeyFile.create(directory.resolve(routerName + keyName + ".key"));
                assertThat(router.getServices()
                                .register(service, new ServiceRecord(List.of(), Map.of()))
                                .join())
                        .isInstanceOf(PublishResult.Saved.class);
            }
        }
    }

    private void assertLossIsReported() throws IOException {
        try (Router router = network.startRouter(routerName)) {
            assertThat(router.getStatus().join().problems())
                    .as("problems after the loss")
                    .anyMatch(problem -> problem.contains("lost or reverted"));
        }
    }
}
