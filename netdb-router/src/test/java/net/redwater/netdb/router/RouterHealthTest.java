package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.router.config.EndpointText;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.config.ServiceKeyFile;
import net.redwater.netdb.router.storage.WriteFault;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of the host and of the data directory: the router starts where it can, and says what is wrong. */
@Timeout(120)
class RouterHealthTest {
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
    void failingWritesAreAProblemUntilTheySucceed() throws Exception {
        Path stateFile = directory.resolve("disk/state.db");
        try (Router router = network.startRouter("disk")) {
            WriteFault.executeSql(
                    stateFile,
                    "CREATE TRIGGER disk_full BEFORE INSERT ON entries BEGIN SELECT RAISE(FAIL, 'disk full'); END");
            router.getOptions().replace(Map.of()).join();

            assertThat(getProblems(router)).contains("state.db cannot be written");

            WriteFault.executeSql(stateFile, "DROP TRIGGER disk_full");
            LoopbackNetwork.waitUntil(
                    "the router is healthy", () -> getProblems(router).isEmpty());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"emptied", "deleted", "restored"})
    void lostRegistrationIsAProblemUntilItIsDismissed(String fault) throws IOException {
        Path database = directory.resolve(fault).resolve("state.db");
        network.startRouter(fault).close();
        byte[] backup = Files.readAllBytes(database);
        try (Router router = network.startRouter(fault)) {
            router.getServices()
                    .register(
                            ServiceKeyFile.create(directory.resolve(fault + ".key")),
                            new ServiceRecord(List.of(), Map.of()))
                    .join();
        }
        try (Router router = network.startRouter(fault)) {
            assertThat(getProblems(router)).doesNotContain("services.lost");
        }

        Files.delete(database);
        if (!fault.equals("deleted")) {
            Files.write(database, fault.equals("restored") ? backup : new byte[0]);
        }

        network.startRouter(fault).close();
        try (Router router = network.startRouter(fault)) {
            assertThat(getProblems(router)).contains("Registered services were lost", "services.lost");
            Files.delete(database.resolveSibling("services.lost"));
            assertThat(getProblems(router)).doesNotContain("services.lost");
        }
    }

    /** Offset 0 is the file's header, and 512 the table's first page. */
    @ParameterizedTest
    @ValueSource(ints = {0, 512})
    void startsWithCorruptRecordDatabase(int offset) throws IOException {
        String name = "corrupt" + offset;
        network.startRouter(name).close();
        Path database = directory.resolve(name).resolve("records.db");
        byte[] content = Files.readAllBytes(database);
        Arrays.fill(content, offset, offset + 512, (byte) 0x55);
        Files.write(database, content);

        try (Router router = network.startRouter(name)) {
            LoopbackNetwork.waitUntil(
                    "the router is healthy", () -> getProblems(router).isEmpty());
        }
        assertThat(Files.readAllBytes(database)[offset]).isNotEqualTo((byte) 0x55);
        assertThat(database.resolveSibling("records.db.corrupt")).hasBinaryContent(content);
    }

    @Test
    void secondRouterWithTheSameIdentityIsAProblem() throws IOException {
        try (Router original = network.startRouter("original")) {
            assertThat(original.getOptions().replace(Map.of()).join()).isInstanceOf(PublishResult.Saved.class);
            Files.copy(
                    directory.resolve("original/identity.key"),
                    Files.createDirectory(directory.resolve("copy")).resolve("identity.key"));

            try (Router copy = network.startRouter("copy")) {
                LoopbackNetwork.waitUntil(
                        "the original warns", () -> getProblems(original).contains("uses this identity.key"));
                assertThat(copy.getKey()).isEqualTo(original.getKey());
            }
        }
        assertThat(network.getFounders())
                .noneMatch(founder -> getProblems(founder).contains("identity.key"));
    }

    @Test
    void wildcardSocketIsBoundToTheAdvertisedAddressOnlyIfThatIsLocal() {
        RouterConfig.Builder builder = RouterConfig.builder();

        assertThat(builder.udpAdvertise(EndpointText.parse("127.0.0.2:9000"))
                        .build()
                        .resolveUdpListen(network.getDefinition()))
                .hasToString("127.0.0.2:7650");
        assertThat(builder.udpAdvertise(EndpointText.parse("192.0.2.77:9000"))
                        .build()
                        .resolveUdpListen(network.getDefinition()))
                .hasToString("0.0.0.0:7650");
    }

    @Test
    void servicesAreCountedBesideTheirLimit() throws IOException {
        try (Router router = network.startRouter("limit")) {
            for (int index = 0; index < 3; index++) {
                byte[] seed = new ByteWriter()
                        .writeLong(index)
                        .writeBytes(new byte[24])
                        .toByteArray();
                router.publish(
                        ServiceIdentity.derive(new StandardCryptoSuite(), seed),
                        new ServiceRecord(List.of(), Map.of()),
                        PublicationObserver.NONE);
            }

            assertThat(router.getMonitor().scrapeMetrics().join())
                    .contains("netdb_services 3", "netdb_services_max 12000");
        }
    }

    private static String getProblems(Router router) {
        return String.join(" ", router.getStatus().join().problems());
    }
}
