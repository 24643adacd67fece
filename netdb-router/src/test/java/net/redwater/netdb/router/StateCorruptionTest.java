package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.config.ServiceKeyFile;
import net.redwater.netdb.router.storage.DatabaseFiles;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row of {@code state.db} with a flipped bit must not be used as if it were intact. */
@Timeout(120)
class StateCorruptionTest {
    private static final ServiceRecord RECORD = new ServiceRecord(
            List.of(new EntryPoint(new RecordKey(1, 2, 3, 4), 5, EntryPoint.RECORD_EXPIRY)), Map.of());

    /** Inside the seed in a registration's key, and inside the gateway in its value. */
    private static final int REGISTRATION_BIT_INDEX = 20 * Byte.SIZE;

    /** A version row starts with a nonce and the version, of 64 bits each. */
    private static final int LAST_VERSION_BIT_INDEX = 2 * Long.SIZE - 1;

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

    @ParameterizedTest
    @ValueSource(strings = {"key", "value"})
    void corruptRegistrationIsNotResumed(String column) throws Exception {
        String name = "host-" + column;
        ServiceIdentity service = ServiceKeyFile.create(directory.resolve(name + ".key"));
        try (Router router = network.startRouter(name)) {
            registerService(router, service);
        }
        flipBit(name, "namespace = 1 AND table_name = 'ROUTER_STATE'", column, REGISTRATION_BIT_INDEX);

        try (Router router = network.startRouter(name)) {
            assertThat(router.getServices().list().join())
                    .as("registrations after the corruption")
                    .allMatch(registered -> registered.address().equals(service.address())
                            && registered.record().equals(RECORD));
            assertThat(router.getStatus().join().problems()).anyMatch(problem -> problem.contains("services.lost"));
        }
    }

    @Test
    void corruptVersionDoesNotSilentlyHideALiveRecord() throws Exception {
        ServiceIdentity service = ServiceKeyFile.create(directory.resolve("service.key"));
        Router host = network.startRouter("host");
        registerService(host, service);
        try (Router reader = network.startRouter("reader");
                Client client = reader.createClient("client")) {
            LoopbackNetwork.waitForResult(
                    "the record is found",
                    () -> client.lookup(service.address()),
                    LookupResult.Found.class::isInstance);
        }
        // Adds 2^44 to a version in milliseconds.
        flipBit("reader", "namespace = 0 AND table_name = 'VERSIONS'", "value", LAST_VERSION_BIT_INDEX - 44);

        try (Router reader = network.startRouter("reader");
                Client client = reader.createClient("client")) {
            LoopbackNetwork.waitUntil(
                    "the client is ready", () -> client.isReady().join());
            LookupResult result = client.lookup(service.address()).join();

            assertThat(result instanceof LookupResult.Found
                            || !reader.getStatus().join().isHealthy())
                    .as("lookup after the corruption is %s, expected Found or an unhealthy router", result)
                    .isTrue();
        }
    }

    @Test
    void corruptRestrictionKeepsItsServicePrivate() throws Exception {
        ServiceIdentity service = ServiceKeyFile.create(directory.resolve("private.key"));
        ServiceRecord restrictedRecord = RECORD.withAuthorizedClients(List.of());
        // The record is saved in another network, so that no lookup can restore the row.
        try (LoopbackNetwork otherNetwork = new LoopbackNetwork(Files.createDirectory(directory.resolve("other")));
                Router router = otherNetwork.startRouter("private")) {
            LoopbackNetwork.waitForResult(
                    "the record is saved",
                    () -> router.publishOnce(service, restrictedRecord),
                    PublishResult.Saved.class::isInstance);
        }
        network.startRouter("private").close();
        DatabaseFiles.copyRows(
                directory.resolve("other/private/state.db"),
                directory.resolve("private/state.db"),
                "table_name = 'RESTRICTIONS'");
        flipBit("private", "table_name = 'RESTRICTIONS' AND length(key) = 32", "value", 0);

        try (Router router = network.startRouter("private")) {
            LoopbackNetwork.waitForResult(
                    "the publish is rejected", () -> router.publishOnce(service, RECORD), result -> {
                        assertThat(result).as("publish without the list").isNotInstanceOf(PublishResult.Saved.class);
                        return result instanceof Failure.Rejected;
                    });
        }
    }

    private static void registerService(Router router, ServiceIdentity service) {
        LoopbackNetwork.waitForResult(
                "the registration is saved",
                () -> router.getServices().register(service, RECORD),
                PublishResult.Saved.class::isInstance);
    }

    /** Flips one bit in each row that meets {@code condition}. Bit 0 is the most significant one of the first byte. */
    private static void flipBit(String routerName, String condition, String column, int bitIndex) throws SQLException {
        Path file = directory.resolve(routerName).resolve("state.db");
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file);
                Statement query = connection.createStatement();
                PreparedStatement update =
                        connection.prepareStatement("UPDATE entries SET " + column + " = ? WHERE rowid = ?")) {
            Map<Long, byte[]> bytesByRowId = new HashMap<>();
            try (ResultSet rows = query.executeQuery("SELECT rowid, " + column + " FROM entries WHERE " + condition)) {
                while (rows.next()) {
                    bytesByRowId.put(rows.getLong(1), rows.getBytes(2));
                }
            }
            assertThat(bytesByRowId).as("rows with %s", condition).isNotEmpty();
            for (Map.Entry<Long, byte[]> row : bytesByRowId.entrySet()) {
                row.getValue()[bitIndex / Byte.SIZE] ^= (byte) (0x80 >>> (bitIndex % Byte.SIZE));
                update.setBytes(1, row.getValue());
                update.setLong(2, row.getKey());
                update.executeUpdate();
            }
        }
    }
}
