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
import java.util.Set;
import net.redwater.netdb.core.record.RecordOptions;
import net.redwater.netdb.core.wire.ByteWriter;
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

    private static final Map<String, String> OLDER_OPTIONS = Map.of("tcp", "older");
    private static final Map<String, String> NEWER_OPTIONS = Map.of("tcp", "newer");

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
    void optionsThatWereSetDuringADowngradeOutlastTheNextUpgrade() throws Exception {
        Path stateFile = createVersion1State("downgraded");
        Path optionsFile = stateFile.resolveSibling("options.changes");
        byte[] backup = Files.readAllBytes(stateFile);
        saveOptions("downgraded", OLDER_OPTIONS);
        byte[] olderOptionsFile = Files.readAllBytes(optionsFile);

        // An earlier release publishes its options, and changes only the database.
        saveOptions("downgraded", NEWER_OPTIONS);
        Files.write(optionsFile, olderOptionsFile);
        Files.write(stateFile, backup);
        writeVersion1Options(stateFile, NEWER_OPTIONS);

        assertThat(publishCurrentOptions("downgraded")).isEqualTo(NEWER_OPTIONS);
    }

    @Test
    void optionsOutlastTheRestoreOfABackupFromBeforeTheUpgrade() throws Exception {
        Path stateFile = createVersion1State("restored");
        writeVersion1Options(stateFile, OLDER_OPTIONS);
        byte[] backup = Files.readAllBytes(stateFile);
        saveOptions("restored", NEWER_OPTIONS);

        Files.write(stateFile, backup);

        assertThat(publishCurrentOptions("restored")).isEqualTo(NEWER_OPTIONS);
    }

    @Test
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

    private static void saveOptions(String routerName, Map<String, String> options) throws Exception {
        try (Router router = network.startRouter(routerName)) {
            LoopbackNetwork.waitForResult(
                    "the options are saved",
                    () -> router.getOptions().replace(options),
                    PublishResult.Saved.class::isInstance);
        }
    }

    /** Starts the router, changes no option, and returns its options once its record is saved. */
    private static Map<String, String> publishCurrentOptions(String routerName) throws Exception {
        try (Router router = network.startRouter(routerName)) {
            LoopbackNetwork.waitForResult(
                    "the record is saved",
                    () -> router.getOptions().update(Map.of(), Set.of()),
                    PublishResult.Saved.class::isInstance);
            return router.getOptions().get().join();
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
