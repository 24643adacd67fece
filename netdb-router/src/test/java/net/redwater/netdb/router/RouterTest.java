package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.config.ServiceKeyFile;
import net.redwater.netdb.router.monitoring.Monitor;
import net.redwater.netdb.router.storage.DatabaseFiles;
import net.redwater.netdb.router.storage.SqliteDatabase;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RouterTest {
    private static final AtomicInteger SERVICE_COUNT = new AtomicInteger();

    @TempDir
    static Path directory;

    private static LoopbackNetwork network;
    private static Router router;
    private static Client client;

    private ServiceIdentity service;

    @BeforeAll
    static void startNetwork() throws IOException {
        network = new LoopbackNetwork(directory);
        router = network.getFounders().get(0);
        client = network.startRouter("reader").createClient("test");
    }

    @AfterAll
    static void stopNetwork() {
        network.close();
    }

    @BeforeEach
    void createService() throws IOException {
        service = ServiceKeyFile.create(directory.resolve(SERVICE_COUNT.incrementAndGet() + ".key"));
    }

    @Test
    void limitsTheNumberOfOpenClients() throws IOException {
        try (Router limited = network.startRouter("limited")) {
            Client first = limited.createClient("first");
            for (int index = 1; index < Router.MAX_CLIENT_COUNT; index++) {
                limited.createClient("client" + index);
            }
            first.close();
            first.close();
            limited.createClient("replacement");

            assertThatThrownBy(() -> limited.createClient("excess"))
                    .isInstanceOf(IllegalStateException.class)
                    .hasMessageContainingAll("excess", "limit of 256");
        }
    }

    /** The files are as release 0.1.0 or a crash leaves them: a deleted key is in the log, a marked one in the table. */
    @Test
    void erasesWithdrawnKeysAtStart() throws IOException {
        Path file = Files.createDirectory(directory.resolve("upgraded")).resolve("state.db");
        try (SqliteDatabase database = SqliteDatabase.open(file)) {
            Storage storage = database.createStorage(1, Runnable::run);
            for (boolean deleted : new boolean[] {true, false}) {
                CompletableFuture<Boolean> durable = new CompletableFuture<>();
                storage.put(Storage.Table.ROUTER_STATE, service.seed(), new byte[0], Storage.WriteCallback.NONE);
                database.copyNamespace(9, 10).join();
                if (deleted) {
                    storage.delete(Storage.Table.ROUTER_STATE, service.seed());
                }
                storage.put(Storage.Table.VERSIONS, new byte[1], new byte[1], durable::complete);
                assertThat(durable.join()).isTrue();
                String keyText = DatabaseFiles.toText(service.seed());
                assertThat(DatabaseFiles.readContents(file)).contains(keyText);

                network.startRouter("upgraded").close();

                assertThat(DatabaseFiles.readContents(file)).doesNotContain(keyText);
            }
        }
    }

    @Test
    void findsPublishedRecordFromAnotherRouter() {
        PublishResult.Saved saved = assertSaved(router.publishOnce(service, createRecord(1)));

        EntryPoint entryPoint =
                new EntryPoint(router.getKey(), 1, saved.expiresAt().toEpochMilli());
        LookupResult.Found found =
                (LookupResult.Found) client.lookup(service.address()).join();
        ServiceRecord body = new ServiceRecord(List.of(entryPoint), Map.of());
        assertThat(found)
                .isEqualTo(
                        new LookupResult.Found(true, saved.version(), saved.expiresAt(), body, found.signedRecord()));
        assertThat(found.getPublicKey()).isEqualTo(service.signingKeyPair().publicKey());
        try (Client peer = router.createClient("peer")) {
            assertThat(peer.verifyRecord(service.address(), found.signedRecord())
                            .join())
                    .isEqualTo(new LookupResult.Found(
                            false, saved.version(), saved.expiresAt(), body, found.signedRecord()));
        }
    }

    @Test
    void updatesWithdrawsAndResumesPublication() {
        try (Publication publication = router.publish(service, createRecord(1), PublicationObserver.NONE)) {
            assertSaved(publication.getFirstResult());
            assertSaved(publication.update(createRecord(2)));
            assertFoundTunnelId(2);

            assertSaved(publication.withdraw());
            assertThat(client.lookup(service.address()).join()).isInstanceOf(LookupResult.NotFound.class);

            assertSaved(publication.update(createRecord(3)));
            assertFoundTunnelId(3);
        }
    }

    @Test
    void rejectsSecondOwnerUntilPublicationIsClosed() {
        Publication publication = router.publish(service, createRecord(1), PublicationObserver.NONE);
        assertSaved(publication.getFirstResult());

        assertThat(router.publishOnce(service, createRecord(2)).join()).isInstanceOf(Failure.Rejected.class);
        assertThat(router.getServices().register(service, createRecord(2)).join())
                .isInstanceOf(Failure.Rejected.class);
        assertThat(router.getServices().list().join()).isEmpty();

        publication.close();
        assertThat(publication.update(createRecord(3)).join()).isInstanceOf(Failure.Rejected.class);
        assertSaved(router.publishOnce(service, createRecord(4)));
        assertSaved(router.publishOnce(service, createRecord(5)));
        assertFoundTunnelId(5);
    }

    @Test
    void republishesRegisteredServiceAcrossRestartsUntilUnregistered() throws Exception {
        long firstVersion;
        try (Router host = network.startRouter("host")) {
            assertSaved(host.getServices().register(service, createRecord(1)));
            firstVersion = assertSaved(host.getServices().register(service, createRecord(2)))
                    .version();
        }
        DatabaseFiles.deleteSchedules(directory.resolve("host/state.db"));
        try (Router host = network.startRouter("host")) {
            assertThat(host.getServices().list().join())
                    .extracting(RegisteredService::record)
                    .containsExactly(createRecord(2));
            LoopbackNetwork.waitForResult(
                    "the service is republished",
                    () -> client.lookup(service.address()),
                    result -> result instanceof LookupResult.Found found && found.version() > firstVersion);

            assertThat(host.getServices().unregister(service.address()).join())
                    .containsInstanceOf(PublishResult.Saved.class);
            assertThat(host.getServices().unregister(service.address()).join()).isEmpty();
            assertThat(client.lookup(service.address()).join()).isInstanceOf(LookupResult.NotFound.class);
            assertThat(DatabaseFiles.readContents(directory.resolve("host/state.db")))
                    .doesNotContain(DatabaseFiles.toText(service.seed()));
        }
        try (Router host = network.startRouter("host")) {
            assertThat(host.getServices().list().join()).isEmpty();
        }
    }

    @Test
    void keepsWorkingWhileObserverBlocks() {
        Semaphore observerEntered = new Semaphore(0);
        Semaphore observerReleased = new Semaphore(0);
        PublicationObserver observer = new PublicationObserver() {
            @Override
            public void handleResult(PublishResult result) {
                observerEntered.release();
                observerReleased.acquireUninterruptibly();
            }
        };
        try (Publication publication = router.publish(service, createRecord(1), observer)) {
            observerEntered.acquireUninterruptibly();

            assertSaved(publication.update(createRecord(2)));
            assertFoundTunnelId(2);
        } finally {
            observerReleased.release(100);
        }
    }

    @Test
    void refusesSecondRouterOnSameDirectoryOrPort() throws IOException {
        RouterConfig samePort =
                RouterConfig.builder().udpListen(router.getEndpoint()).build();

        assertThatThrownBy(() -> network.startRouter("reader"))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("in use by another router");
        assertThatThrownBy(() -> Router.start(directory.resolve("second"), network.getDefinition(), samePort))
                .isInstanceOf(IOException.class)
                .hasMessageStartingWith("cannot listen on UDP " + router.getEndpoint());
        // The failed start has released its directory.
        network.startRouter("second").close();
    }

    @Test
    void completesEveryCallWhenClosed() throws IOException {
        Router closingRouter = network.startRouter("closing");
        Client closingClient = closingRouter.createClient("test");
        CompletableFuture<LookupResult> pendingLookup = closingClient.lookup(service.address());

        closingRouter.getStatus().thenRun(closingRouter::close).join();

        assertThat(pendingLookup.join()).isInstanceOfAny(Failure.Unavailable.class, LookupResult.NotFound.class);
        assertThat(closingClient.lookup(service.address()).join())
                .isEqualTo(new Failure.Unavailable("the router is closed"));
        assertThatThrownBy(() -> closingRouter.getStatus().join())
                .isInstanceOf(CompletionException.class)
                .hasCauseInstanceOf(IllegalStateException.class);
    }

    @Test
    void returnsReplicasFromLocalTable() {
        assertThat(router.getReplicas(service.address().key()).join().closest())
                .extracting(Contact::routerKey)
                .containsExactlyInAnyOrderElementsOf(
                        network.getFounders().stream().map(Router::getKey).toList());
    }

    @Test
    void monitoringCountsOperationsButRevealsNoKeyAddressOrSecret() {
        Router monitored = network.getFounders().get(1);
        assertSaved(monitored.getServices().register(service, createRecord(1)));
        try (Client ownClient = monitored.createClient("private-name")) {
            ownClient.lookup(service.address()).join();
        }
        Monitor monitor = monitored.getMonitor();

        String metrics = monitor.scrapeMetrics().join();

        assertThat(metrics)
                .contains(
                        "netdb_lookups_total{status=\"found\"} 1.0",
                        "netdb_publishes_total{status=\"saved\"} 1.0",
                        "netdb_lookup_duration_seconds_count 1",
                        "netdb_role{role=\"floodfill\"} 1.0",
                        "netdb_floodfill_answers_total",
                        "netdb_floodfill_busy_replies_total");
        for (String cause : List.of("response", "version_fsync")) {
            assertThat(metrics).containsPattern("netdb_wait_seconds_total.cause=\"" + cause + "\". [0-9.]*[1-9]");
        }
        assertThat(monitor.getLoad().join().lookupsPerSecond()).isPositive();
        assertThat(metrics + monitor.getConsoleState().join())
                .doesNotContain(
                        service.address().toString().substring(0, 16),
                        service.address().key().toString().substring(0, 16),
                        HexFormat.of().formatHex(service.seed()),
                        monitored.getApiToken(),
                        "private-name",
                        "127.0.0.1");
    }

    private static ServiceRecord createRecord(long tunnelId) {
        return new ServiceRecord(
                List.of(new EntryPoint(router.getKey(), tunnelId, EntryPoint.RECORD_EXPIRY)), Map.of());
    }

    private static PublishResult.Saved assertSaved(CompletableFuture<PublishResult> future) {
        assertThat(future.join()).isInstanceOf(PublishResult.Saved.class);
        return (PublishResult.Saved) future.join();
    }

    private void assertFoundTunnelId(long expectedTunnelId) {
        assertThat(client.lookup(service.address()).join())
                .isInstanceOfSatisfying(
                        LookupResult.Found.class,
                        found -> assertThat(((ServiceRecord) found.body()).entryPoints())
                                .extracting(EntryPoint::tunnelId)
                                .containsExactly(expectedTunnelId));
    }
}
