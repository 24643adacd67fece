package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.config.ClientKeyFile;
import net.redwater.netdb.router.config.ServiceKeyFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Java API widens a service's readers, and undoes a withdrawal, only when told to. */
@Timeout(120)
class RestrictedServiceTest {
    private static final ServiceRecord PUBLIC_RECORD = new ServiceRecord(
            List.of(new EntryPoint(new RecordKey(1, 2, 3, 4), 1, EntryPoint.RECORD_EXPIRY)), Map.of());

    @TempDir
    private static Path directory;

    private static LoopbackNetwork network;
    private static Router host;

    private ServiceIdentity service;
    private ServiceRecord privateRecord;

    @BeforeAll
    static void startNetwork() throws IOException {
        network = new LoopbackNetwork(directory);
        host = network.startRouter("host");
    }

    @AfterAll
    static void stopNetwork() {
        network.close();
    }

    @BeforeEach
    void createKeys(@TempDir Path keyDirectory) throws IOException {
        service = ServiceKeyFile.create(keyDirectory.resolve("service.key"));
        privateRecord =
                PUBLIC_RECORD.withAuthorizedClients(List.of(ClientKeyFile.create(keyDirectory.resolve("client.key"))));
    }

    @Test
    void updateWithoutTheListIsRejectedUnlessItWidensExplicitly() {
        try (Publication publication = host.publish(service, privateRecord, PublicationObserver.NONE)) {
            assertThat(publication.getFirstResult().join()).isInstanceOf(PublishResult.Saved.class);

            assertWideningRejected(publication.update(PUBLIC_RECORD).join());
            assertThat(lookupAsStranger()).isInstanceOf(Failure.Rejected.class);
            assertThat(host.getStatus().join().problems()).noneMatch(problem -> problem.contains("authorized clients"));

            assertThat(publication.update(PUBLIC_RECORD, ReaderPolicy.WIDEN).join())
                    .isInstanceOf(PublishResult.Saved.class);
            assertThat(lookupAsStranger()).isInstanceOf(LookupResult.Found.class);
        }
    }

    @Test
    void standbyWithoutTheListIsUnhealthyAlsoAfterTheRecordIsGoneAndARestart() throws IOException {
        assertThat(host.publishOnce(service, privateRecord).join()).isInstanceOf(PublishResult.Saved.class);
        try (Router standby = network.startRouter("standby")) {
            assertWideningRejected(standby.publishOnce(service, PUBLIC_RECORD).join());
            assertWideningRejected(standby.getServices()
                    .register(service, PUBLIC_RECORD, HostRole.STANDBY)
                    .join());
            assertThat(standby.getStatus().join().problems()).anyMatch(problem -> problem.contains("--widen-readers"));
        }
        assertThat(host.withdraw(service).join()).isInstanceOf(PublishResult.Saved.class);

        try (Router standby = network.startRouter("standby")) {
            LoopbackNetwork.waitUntil(
                    "the standby has checked the record",
                    () -> standby.getServices()
                                    .list()
                                    .join()
                                    .get(0)
                                    .lastResult()
                                    .orElse(null)
                            instanceof Failure.Rejected);
            assertThat(standby.getStatus().join().isHealthy()).isFalse();
            assertThat(lookupAsStranger()).isInstanceOf(LookupResult.NotFound.class);

            assertThat(standby.getServices()
                            .register(service, privateRecord, HostRole.STANDBY)
                            .join())
                    .isInstanceOf(PublishResult.Saved.class);
            LoopbackNetwork.waitUntil(
                    "the standby is healthy", () -> standby.getStatus().join().isHealthy());
        }
    }

    @Test
    void delegatedKeyCannotUndoTheMasterKeysWithdrawal(@TempDir Path keyDirectory) throws Exception {
        ServiceIdentity key =
                ServiceKeyFile.createDelegated(keyDirectory.resolve("host.key"), service, Duration.ofDays(1));
        assertThat(host.publishOnce(key, PUBLIC_RECORD).join()).isInstanceOf(PublishResult.Saved.class);
        assertThat(host.withdraw(service).join()).isInstanceOf(PublishResult.Saved.class);

        for (ReaderPolicy policy : ReaderPolicy.values()) {
            assertThat(host.publishOnce(key, PUBLIC_RECORD, policy).join())
                    .isEqualTo(new Failure.Rejected(RejectionReason.DELEGATION_SUPERSEDED.getDescription()));
        }
        assertThat(lookupAsStranger()).isInstanceOf(LookupResult.NotFound.class);
    }

    private LookupResult lookupAsStranger() {
        try (Client client = host.createClient("stranger")) {
            return client.lookup(service.address()).join();
        }
    }

    private static void assertWideningRejected(PublishResult result) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        Failure.Rejected.class,
                        rejected ->
                                assertThat(rejected.message()).contains("authorized clients", "ReaderPolicy.WIDEN"));
    }
}
