package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.node.RunMarker;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.config.DataDirectory;
import net.redwater.netdb.router.config.ServiceKeyFile;
import net.redwater.netdb.router.storage.DatabaseFiles;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A restart changes no public version, and the router still reports its services' results and a restore (R12). */
@Timeout(120)
class RestartScheduleTest {
    private static final ServiceRecord RECORD = new ServiceRecord(List.of(), Map.of("port", "80"));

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
    void registeredServiceKeepsItsVersionAndItsResult() throws IOException {
        PublishResult result;
        try (Router router = network.startRouter("registry")) {
            result = registerService(router, "registered.key");
        }

        try (Router router = network.startRouter("registry")) {
            LoopbackNetwork.waitUntil(
                    "the service has a result",
                    () -> router.getServices().list().join().get(0).lastResult().isPresent());

            assertThat(router.getServices().list().join().get(0).lastResult()).contains(result);
        }
    }

    @Test
    void resumedPublicationKeepsItsVersionUnlessItsRecordDiffers() throws IOException {
        ServiceIdentity service = ServiceKeyFile.create(directory.resolve("resumed.key"));
        PublishResult.Saved first = resumePublication(service, RECORD);

        assertThat(resumePublication(service, RECORD)).isEqualTo(first);
        assertThat(resumePublication(service, new ServiceRecord(List.of(), Map.of("port", "81")))
                        .version())
                .isGreaterThan(first.version());
    }

    @Test
    void explicitPublishAfterARestartSignsAtOnce() throws IOException {
        ServiceIdentity service = ServiceKeyFile.create(directory.resolve("explicit.key"));
        PublishResult.Saved first = resumePublication(service, RECORD);

        try (Router router = network.startRouter("publisher")) {
            assertThat(router.publish(service, RECORD, PublicationObserver.NONE)
                            .getFirstResult()
                            .join())
                    .isInstanceOfSatisfying(
                            PublishResult.Saved.class,
                            saved -> assertThat(saved.version()).isGreaterThan(first.version()));
        }
    }

    @Test
    void restoreIsReportedAlthoughTheLaterRunKeptTheRoutersRecord() throws IOException {
        long version;
        try (Router router = network.startRouter("restored")) {
            registerService(router, "first.key");
            version = lookUpVersion(router);
        }
        Map<String, byte[]> backup = readDataDirectory("restored");
        try (Router router = network.startRouter("restored")) {
            registerService(router, "second.key");
            assertThat(lookUpVersion(router)).isEqualTo(version);
            waitForRunMarker("restored");
        }

        writeDataDirectory("restored", backup);

        try (Router router = network.startRouter("restored")) {
            LoopbackNetwork.waitUntil(
                    "the loss is reported",
                    () -> router.getStatus().join().problems().stream()
                            .anyMatch(problem -> problem.contains("lost or reverted")));
        }
    }

    @Test
    void restoredRouterRepublishesAServiceThatTheLaterRunHasWithdrawn() throws IOException {
        ServiceIdentity service = ServiceKeyFile.create(directory.resolve("withdrawn.key"));
        try (Router router = network.startRouter("withdrawing")) {
            assertThat(router.getServices().register(service, RECORD).join()).isInstanceOf(PublishResult.Saved.class);
        }
        Map<String, byte[]> backup = readDataDirectory("withdrawing");
        try (Router router = network.startRouter("withdrawing")) {
            assertThat(router.getServices().unregister(service.address()).join())
                    .containsInstanceOf(PublishResult.Saved.class);
            waitForRunMarker("withdrawing");
        }

        writeDataDirectory("withdrawing", backup);

        network.startRouter("withdrawing");
        try (Client client = network.getFounders().get(0).createClient("reader")) {
            LoopbackNetwork.waitForResult(
                    "the registered service is found",
                    () -> client.lookup(service.address()),
                    result -> result instanceof LookupResult.Found);
        }
    }

    @Test
    void secondProcessWithAnEqualRecordIsReported() throws IOException {
        try (Router router = network.startRouter("original")) {
            assertThat(router.getOptions().replace(Map.of()).join()).isInstanceOf(PublishResult.Saved.class);
            // A registration is durable, and so is the schedule of the router's record, which was written before it.
            registerService(router, "original.key");
            writeDataDirectory("copy", readDataDirectory("original"));

            network.startRouter("copy");

            LoopbackNetwork.waitUntil(
                    "the copy is reported",
                    () -> router.getStatus().join().problems().stream()
                            .anyMatch(problem -> problem.contains("uses this identity.key")));
        }
    }

    @Test
    void onlyARegisteredServiceKeepsItsDueTime() throws IOException, SQLException {
        ServiceIdentity service = ServiceKeyFile.create(directory.resolve("unregistered.key"));
        try (Router router = network.startRouter("unregistering")) {
            registerService(router, "remaining.key");
            assertThat(router.getServices().register(service, RECORD).join()).isInstanceOf(PublishResult.Saved.class);
            router.getServices().unregisterWithoutWithdrawal(service.address()).join();
        }

        assertThat(DatabaseFiles.countSchedulesWithDueTime(directory.resolve("unregistering/state.db")))
                .isOne();
    }

    @Test
    void publicationThatResumesAnUnregisteredServiceRestoresItsDueTime() throws IOException, SQLException {
        ServiceIdentity service = ServiceKeyFile.create(directory.resolve("handed-over.key"));
        try (Router router = network.startRouter("handing-over")) {
            PublishResult saved = router.getServices().register(service, RECORD).join();
            router.getServices().unregisterWithoutWithdrawal(service.address()).join();

            assertThat(router.resumePublication(service, RECORD, HostRole.PRIMARY, PublicationObserver.NONE)
                            .getFirstResult()
                            .join())
                    .isInstanceOf(PublishResult.Saved.class)
                    .isEqualTo(saved);
        }

        assertThat(DatabaseFiles.countSchedulesWithDueTime(directory.resolve("handing-over/state.db")))
                .isOne();
    }

    private static Map<String, byte[]> readDataDirectory(String name) throws IOException {
        Map<String, byte[]> contents = new HashMap<>();
        try (Stream<Path> files = Files.list(directory.resolve(name))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                contents.put(file.getFileName().toString(), Files.readAllBytes(file));
            }
        }
        return contents;
    }

    private static void writeDataDirectory(String name, Map<String, byte[]> contents) throws IOException {
        Path dataDirectory = Files.createDirectories(directory.resolve(name));
        for (Map.Entry<String, byte[]> file : contents.entrySet()) {
            Path path = Files.write(dataDirectory.resolve(file.getKey()), file.getValue());
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-------"));
        }
    }

    private static PublishResult registerService(Router router, String keyName) throws IOException {
        PublishResult result = router.getServices()
                .register(ServiceKeyFile.create(directory.resolve(keyName)), RECORD)
                .join();
        assertThat(result).isInstanceOf(PublishResult.Saved.class);
        return result;
    }

    private static PublishResult.Saved resumePublication(ServiceIdentity service, ServiceRecord record)
            throws IOException {
        try (Router router = network.startRouter("publisher")) {
            return (PublishResult.Saved)
                    router.resumePublication(service, record, HostRole.PRIMARY, PublicationObserver.NONE)
                            .getFirstResult()
                            .join();
        }
    }

    /** The first marker is that of the second run. It is published beside the services, so their results do not imply it. */
    private static void waitForRunMarker(String routerName) throws IOException {
        RouterIdentity identity = new DataDirectory(directory.resolve(routerName)).loadIdentity();
        waitForVersion(
                RunMarker.deriveIdentity(new StandardCryptoSuite(), identity).getLookupTarget());
    }

    private static long lookUpVersion(Router router) {
        return waitForVersion(router.getKey());
    }

    private static long waitForVersion(LookupTarget target) {
        try (Client client = network.getFounders().get(0).createClient("observer")) {
            LoopbackNetwork.waitForResult(
                    "the record is found", () -> client.lookup(target), result -> result instanceof LookupResult.Found);
            return ((LookupResult.Found) client.lookup(target).join()).version();
        }
    }
}
