package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.config.ServiceKeyFile;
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
        Path dataDirectory = directory.resolve("restored");
        long version;
        try (Router router = network.startRouter("restored")) {
            registerService(router, "first.key");
            version = lookUpVersion(router);
        }
        Map<Path, byte[]> backup = new HashMap<>();
        try (Stream<Path> files = Files.list(dataDirectory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                backup.put(file, Files.readAllBytes(file));
            }
        }
        try (Router router = network.startRouter("restored")) {
            registerService(router, "second.key");
            assertThat(lookUpVersion(router)).isEqualTo(version);
        }

        for (Map.Entry<Path, byte[]> file : backup.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }

        try (Router router = network.startRouter("restored")) {
            LoopbackNetwork.waitUntil(
                    "the loss is reported",
                    () -> router.getStatus().join().problems().stream()
                            .anyMatch(problem -> problem.contains("lost or reverted")));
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

    private static long lookUpVersion(Router router) {
        try (Client client = network.getFounders().get(0).createClient("observer")) {
            LoopbackNetwork.waitForResult(
                    "the router's record is found",
                    () -> client.lookup(router.getKey()),
                    result -> result instanceof LookupResult.Found);
            return ((LookupResult.Found) client.lookup(router.getKey()).join()).version();
        }
    }
}
