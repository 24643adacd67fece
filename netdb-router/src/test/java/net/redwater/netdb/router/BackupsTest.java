package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.router.config.Backups;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.config.ServiceKeyFile;
import net.redwater.netdb.router.storage.SqliteDatabase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
final class BackupsTest {
    @TempDir
    private Path directory;

    @Test
    void backupOfARunningRouterRestoresItsIdentityAndServices() throws IOException {
        ServiceIdentity service = ServiceKeyFile.create(directory.resolve("service.key"));
        Path backup = directory.resolve("backups/first");
        try (LoopbackNetwork network = new LoopbackNetwork(directory)) {
            Router original = network.startRouter("host");
            assertThat(original.getServices()
                            .register(service, createRecord("first"))
                            .join())
                    .isInstanceOf(PublishResult.Saved.class);
            Backups.createBackup(directory.resolve("host"), backup);
            assertThatThrownBy(() -> Backups.restoreBackup(backup, directory.resolve("host")))
                    .hasMessageContaining("is in use");
            original.getServices().register(service, createRecord("later")).join();
            original.close();

            assertThat(Backups.restoreBackup(backup, directory.resolve("moved")))
                    .isEmpty();
            try (Router moved = Router.start(directory.resolve("moved"))) {
                assertThat(moved.getKey()).isEqualTo(original.getKey());
                assertThat(moved.getApiToken()).isEqualTo(original.getApiToken());
                assertThat(moved.getServices().list().join())
                        .extracting(RegisteredService::record)
                        .containsExactly(createRecord("first"));
            }

            Path replaced =
                    Backups.restoreBackup(backup, directory.resolve("host")).orElseThrow();
            try (Router restored = Router.start(directory.resolve("host"))) {
                assertThat(restored.getStatus().join().problems())
                        .anyMatch(problem -> problem.startsWith("Registered services were lost"));
            }
            try (Router undone = Router.start(replaced)) {
                assertThat(undone.getServices().list().join())
                        .extracting(RegisteredService::record)
                        .containsExactly(createRecord("later"));
            }
        }
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(backup)))
                .isEqualTo("rwx------");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(backup.resolve("state.db"))))
                .isEqualTo("rw-------");
    }

    @Test
    void networkWhoseFloodfillsAreAllRestoredGivesNoOutdatedAnswer() throws IOException {
        ServiceIdentity service = ServiceKeyFile.create(directory.resolve("service.key"));
        List<Router> restored = new ArrayList<>();
        try (LoopbackNetwork network = new LoopbackNetwork(directory)) {
            int founderCount = network.getFounders().size();
            try (Router publisher = network.startRouter("publisher")) {
                assertThat(publisher.publishOnce(service, createRecord("first")).join())
                        .isInstanceOf(PublishResult.Saved.class);
                for (int index = 0; index < founderCount; index++) {
                    Backups.createBackup(directory.resolve("founder" + index), directory.resolve("backup" + index));
                }
                assertThat(publisher.publishOnce(service, createRecord("later")).join())
                        .isInstanceOf(PublishResult.Saved.class);
            }
            network.getFounders().forEach(Router::close);
            for (int index = 0; index < founderCount; index++) {
                Backups.restoreBackup(directory.resolve("backup" + index), directory.resolve("founder" + index));
                restored.add(Router.start(directory.resolve("founder" + index)));
            }
            Router reader = network.startRouter("reader");
            Client client = reader.createClient("reader");
            LoopbackNetwork.waitUntil(
                    "the reader has a table and a tunnel",
                    () -> client.isReady().join() && reader.getStatus().join().isHealthy());

            // A router that lacks processor time reports the timeout of a lookup as BUSY.
            LoopbackNetwork.waitUntil("a lookup is unavailable", () -> {
                LookupResult result = client.lookup(service.address()).join();
                assertThat(result).isInstanceOfAny(Failure.Unavailable.class, Failure.Busy.class);
                return result instanceof Failure.Unavailable;
            });
        } finally {
            restored.forEach(Router::close);
        }
    }

    @Test
    void restoreOfAPlainCopyKeepsOnlyTheRetirementsOfAFloodfill() throws IOException {
        Path copy = initializeRouter("copy");
        List<Storage.Table> tables =
                List.of(Storage.Table.RECORDS, Storage.Table.REPLICA_STATE, Storage.Table.RETIREMENTS);
        try (SqliteDatabase database = SqliteDatabase.open(copy.resolve("records.db"))) {
            tables.forEach(table -> database.createStorage(0, Runnable::run)
                    .put(table, new byte[1], new byte[1], Storage.WriteCallback.NONE));
        }

        Backups.restoreBackup(copy, directory.resolve("restored"));

        List<Storage.Table> restoredTables = new ArrayList<>();
        try (SqliteDatabase database = SqliteDatabase.open(directory.resolve("restored/records.db"))) {
            tables.forEach(table ->
                    database.createStorage(0, Runnable::run).load(table, (key, value) -> restoredTables.add(table)));
        }
        assertThat(restoredTables).containsExactly(Storage.Table.RETIREMENTS);
        assertThat(new DataDirectory(directory.resolve("restored")).hasFirstStartMarker())
                .isFalse();
    }

    @Test
    void backupKeepsTheSchemaOfAnEarlierRelease() throws Exception {
        Path released = Path.of("src/test/resources/release-0.1.0/router-0");
        Path router = Files.createDirectory(directory.resolve("router"));
        for (String name : released.toFile().list()) {
            Files.copy(released.resolve(name), router.resolve(name));
        }

        Backups.createBackup(router, directory.resolve("backup"));
        Backups.restoreBackup(directory.resolve("backup"), directory.resolve("restored"));

        assertThat(dumpDatabase(directory.resolve("restored/state.db")))
                .startsWith("1")
                .hasSizeGreaterThan(3)
                .isEqualTo(dumpDatabase(router.resolve("state.db")));
    }

    @Test
    void refusedCallsChangeNothing() throws IOException {
        Path router = initializeRouter("router");
        Path other = initializeRouter("other");
        Path damaged = directory.resolve("damaged");
        Backups.createBackup(router, damaged);
        Files.writeString(damaged.resolve("state.db"), "no database ".repeat(100));
        Files.writeString(router.resolve("records.db"), "");

        assertThatThrownBy(() -> Backups.createBackup(router, other)).isInstanceOf(FileAlreadyExistsException.class);
        assertThatThrownBy(() -> Backups.createBackup(damaged, directory.resolve("second")))
                .hasMessageContaining("cannot copy");
        assertThatThrownBy(() -> Backups.restoreBackup(other, router))
                .hasMessageContaining("belongs to another router");
        assertThatThrownBy(() -> Backups.restoreBackup(router, router))
                .hasMessageContaining("expected two directories");
        assertThatThrownBy(() -> Backups.restoreBackup(directory, router)).hasMessageContaining("has no identity.key");
        assertThatThrownBy(() -> Backups.restoreBackup(damaged, router)).hasMessageContaining("cannot copy");

        assertThat(directory.toFile().list()).containsExactlyInAnyOrder("router", "other", "damaged");
        assertThat(router.toFile().list())
                .containsExactlyInAnyOrder(
                        "identity.key", "first-start", "api.token", "router.toml", "records.db", "router.lock");
    }

    /** Bug 711: {@code netdb join} would create the files that are missing, among them a new identity. */
    @Test
    void interruptedRestorePreventsAStartUntilItIsRepeated() throws IOException {
        Path router = initializeRouter("router");
        Path backup = directory.resolve("backup");
        Backups.createBackup(router, backup);
        // The deletion of a directory with a file fails, which ends the restore after its first change.
        Path blockingFile = Files.createFile(
                Files.createDirectory(router.resolve("records.db-wal")).resolve("file"));
        assertThatThrownBy(() -> Backups.restoreBackup(backup, router)).isInstanceOf(DirectoryNotEmptyException.class);

        assertThatThrownBy(() -> initializeRouter("router")).hasMessageContaining("run netdb restore again");
        assertThatThrownBy(() -> Router.start(router)).hasMessageContaining("run netdb restore again");

        Files.delete(blockingFile);
        // A killed restore also leaves its staging directory.
        Path stagingDirectory = Files.createDirectory(router.resolve("incomplete-restore"));
        Files.writeString(stagingDirectory.resolve("state.db"), "service keys");
        Backups.restoreBackup(backup, router);
        initializeRouter("router");
        assertThat(router.resolve("identity.key")).hasSameTextualContentAs(backup.resolve("identity.key"));
        assertThat(stagingDirectory).doesNotExist();
    }

    private static List<String> dumpDatabase(Path file) throws SQLException {
        List<String> lines = new ArrayList<>();
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file);
                Statement statement = connection.createStatement()) {
            for (String query : List.of(
                    "PRAGMA user_version",
                    "SELECT sql FROM sqlite_schema",
                    "SELECT namespace || table_name || hex(key) || hex(value) FROM entries ORDER BY 1")) {
                try (ResultSet rows = statement.executeQuery(query)) {
                    while (rows.next()) {
                        lines.add(rows.getString(1));
                    }
                }
            }
        }
        return lines;
    }

    private Path initializeRouter(String name) throws IOException {
        new DataDirectory(directory.resolve(name))
                .initialize(RouterConfig.builder().build());
        return directory.resolve(name);
    }

    private static ServiceRecord createRecord(String label) {
        return new ServiceRecord(List.of(), Map.of("label", label));
    }
}
