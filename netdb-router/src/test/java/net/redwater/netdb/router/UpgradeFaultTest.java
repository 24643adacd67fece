package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import net.redwater.netdb.core.record.RecordOptions;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The first start with a {@code state.db} of schema version 1, after a downgrade or on a disk that takes no writes. */
@Timeout(120)
class UpgradeFaultTest {
    @TempDir
    private static Path directory;

    private static LoopbackNetwork network;

    @BeforeAll
    static void startNetwork() throws IOException {
        network = new LoopbackNetwork(directory);
    }

    @AfterAll
    static void stopNetwork() {
        network.close();
    }

    @Test
    @KnownIssue(bug = "160", failure = "options after the second upgrade")
    void optionsThatWereSetDuringADowngradeOutlastTheNextUpgrade() throws Exception {
        Path stateFile = createVersion1State("downgraded");
        byte[] backup = Files.readAllBytes(stateFile);
        try (Router router = network.startRouter("downgraded")) {
            LoopbackNetwork.waitForResult(
                    "the options are saved",
                    () -> router.getOptions().replace(Map.of("tcp", "older")),
                    PublishResult.Saved.class::isInstance);
        }

        Files.write(stateFile, backup);
        writeVersion1Options(stateFile, Map.of("tcp", "newer"));

        try (Router router = network.startRouter("downgraded")) {
            assertThat(router.getOptions().get().join())
                    .as("options after the second upgrade")
                    .isEqualTo(Map.of("tcp", "newer"));
        }
    }

    @Test
    @KnownIssue(bug = "166", failure = "exception of the start")
    void startsAlthoughTheMigrationCannotBeWritten() throws Exception {
        Path stateFile = createVersion1State("unwritable");

        // Mounting a full file system needs privileges. Another connection's lock also fails every write, and no read.
        try (Connection connection = openConnection(stateFile);
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN IMMEDIATE");

            Throwable exception = catchThrowable(() -> network.startRouter("unwritable"));

            assertThat(exception).as("exception of the start").isNull();
        }
    }

    private static Path createVersion1State(String routerName) throws IOException, SQLException {
        network.startRouter(routerName).close();
        Path stateFile = directory.resolve(routerName).resolve("state.db");
        try (Connection connection = openConnection(stateFile);
                Statement statement = connection.createStatement()) {
            statement.execute("ALTER TABLE entries DROP COLUMN checksum");
            statement.execute("PRAGMA user_version = 1");
        }
        return stateFile;
    }

    /** Stores {@code options} as an earlier release does: without a change count, and without {@code options.changes}. */
    private static void writeVersion1Options(Path stateFile, Map<String, String> options) throws SQLException {
        ByteWriter writer = new ByteWriter();
        RecordOptions.write(options, writer);
        try (Connection connection = openConnection(stateFile);
                PreparedStatement statement = connection.prepareStatement(
                        "REPLACE INTO entries VALUES (0, 'ROUTER_STATE', CAST('router-options' AS BLOB), ?)")) {
            statement.setBytes(1, writer.toByteArray());
            statement.executeUpdate();
        }
    }

    private static Connection openConnection(Path file) throws SQLException {
        return DriverManager.getConnection("jdbc:sqlite:" + file);
    }
}
