package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An earlier release has set the options in {@code state.db}, and {@code options.changes} has older ones. */
class DisputedOptionsTest {
    @Test
    void changeBeforeTheLookupOfThePreviousRecordKeepsTheOtherOptions(@TempDir Path directory)
            throws IOException, SQLException {
        try (LoopbackNetwork network = new LoopbackNetwork(directory)) {
            Path optionsFile = directory.resolve("host/options.changes");
            updateOptions(network, Map.of("tcp", "older"));
            byte[] olderOptionsFile = Files.readAllBytes(optionsFile);
            updateOptions(network, Map.of("tcp", "newer"));
            Files.write(optionsFile, olderOptionsFile);
            deleteChangeCount(directory.resolve("host/state.db"));

            List<Router> founders = network.getFounders();
            founders.forEach(Router::close);
            try (Router router = network.startRouter("host")) {
                assertThat(router.getOptions()
                                .update(Map.of("udp", "other"), Set.of())
                                .join())
                        .isInstanceOf(Failure.Unavailable.class);
            }
            for (int index = 0; index < founders.size(); index++) {
                network.startRouter("founder" + index);
            }

            assertThat(updateOptions(network, Map.of()))
                    .as("options after the restart")
                    .containsEntry("tcp", "newer");
        }
    }

    /** Starts the router, waits until {@code changes} are saved, and returns its options. */
    private static Map<String, String> updateOptions(LoopbackNetwork network, Map<String, String> changes)
            throws IOException {
        try (Router router = network.startRouter("host")) {
            LoopbackNetwork.waitForResult(
                    "the options are saved",
                    () -> router.getOptions().update(changes, Set.of()),
                    PublishResult.Saved.class::isInstance);
            return router.getOptions().get().join();
        }
    }

    /** Earlier releases store no change count. */
    private static void deleteChangeCount(Path stateFile) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + stateFile);
                Statement statement = connection.createStatement()) {
            assertThat(
                            statement.executeUpdate(
                                    "DELETE FROM entries WHERE table_name = 'VERSIONS' AND key = CAST('router-options' AS BLOB)"))
                    .isOne();
        }
    }
}
