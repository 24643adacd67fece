package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.config.ServiceKeyFile;
import net.redwater.netdb.router.storage.DatabaseFiles;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Options, samples, watches and cancellation through the Java API. */
@Timeout(120)
class OverlayApiTest {
    @TempDir
    private static Path directory;

    private static LoopbackNetwork network;

    @BeforeAll
    static void startNetwork() throws IOException {
        network = new LoopbackNetwork(directory, "127.0.0.1", Duration.ofSeconds(5));
    }

    @AfterAll
    static void stopNetwork() {
        network.close();
    }

    @Test
    void optionsAreMergedLimitedAndPublishedAfterRestart() throws Exception {
        long version;
        try (Router router = network.startRouter("options")) {
            assertThat(router.getOptions().replace(Map.of("a", "1", "b", "2")).join())
                    .isInstanceOf(PublishResult.Saved.class);
            version = ((PublishResult.Saved) router.getOptions()
                            .update(Map.of("c", "3"), Set.of("a"))
                            .join())
                    .version();
            assertThat(router.getOptions()
                            .update(Map.of("d", "x".repeat(784)), Set.of())
                            .join())
                    .isInstanceOfSatisfying(
                            Failure.Rejected.class,
                            rejected -> assertThat(rejected.message()).contains("801", "800"));
        }
        DatabaseFiles.deleteSchedules(directory.resolve("options/state.db"));
        try (Router router = network.startRouter("options");
                Client client = router.createClient("reader")) {
            LoopbackNetwork.waitForResult(
                    "the record is republished",
                    () -> client.lookup(router.getKey()),
                    result -> result instanceof LookupResult.Found found && found.version() > version);

            LookupResult.Found found =
                    (LookupResult.Found) client.lookup(router.getKey()).join();
            assertThat(((RouterRecord) found.body()).options()).isEqualTo(Map.of("b", "2", "c", "3"));
        }
    }

    @Test
    void sampleIsFilteredByOption() throws IOException {
        Router gateway = network.getFounders().get(0);
        gateway.getOptions().replace(Map.of("tcp", "127.0.0.1:1")).join();
        try (Router router = network.startRouter("sampler")) {
            LoopbackNetwork.waitUntil(
                    "only the gateway is sampled",
                    () -> sampleKeys(router, record -> record.options().containsKey("tcp"))
                            .equals(List.of(gateway.getKey())));

            assertThat(sampleKeys(router, record -> true)).hasSize(3).doesNotHaveDuplicates();
            assertThatThrownBy(() -> router.sampleRouters(33, record -> true)).hasMessageContaining("count is 33");
        }
    }

    @Test
    void watchDeliversRepublishedVersionsAndTheWithdrawal(@TempDir Path keyDirectory) throws Exception {
        ServiceIdentity service = ServiceKeyFile.create(keyDirectory.resolve("key"));
        BlockingQueue<LookupResult> results = new LinkedBlockingQueue<>();
        Watch watch;
        try (Router router = network.startRouter("watcher");
                Client client = router.createClient("watcher");
                Publication publication =
                        router.publish(service, new ServiceRecord(List.of(), Map.of()), PublicationObserver.NONE)) {
            watch = client.watch(service.address(), results::add);

            long firstVersion = takeResult(results, LookupResult.Found.class).version();
            assertThat(takeResult(results, LookupResult.Found.class).version()).isGreaterThan(firstVersion);

            publication.withdraw().join();
            assertThat(watch.refresh().join()).isInstanceOf(LookupResult.NotFound.class);
            takeResult(results, LookupResult.NotFound.class);
        }
        assertThat(watch.getCloseFuture()).isDone();
    }

    @Test
    void closingTheRouterEndsItsWatchesAndTellsItsPublications(@TempDir Path keyDirectory) throws Exception {
        ServiceIdentity service = ServiceKeyFile.create(keyDirectory.resolve("key"));
        List<PublishResult> results = new CopyOnWriteArrayList<>();
        Router router = network.startRouter("closing");
        Client client = router.createClient("watcher");
        Watch watch = client.watch(service.address(), result -> {});
        router.publish(service, new ServiceRecord(List.of(), Map.of()), new PublicationObserver() {
                    @Override
                    public void handleResult(PublishResult result) {
                        results.add(result);
                    }
                })
                .getFirstResult()
                .join();

        CompletableFuture<Void> unblocked = new CompletableFuture<>();
        var unused =
                client.watch(service.address(), result -> {}).getCloseFuture().thenRun(unblocked::join);

        try {
            assertThat(CompletableFuture.runAsync(router::close)).succeedsWithin(Duration.ofSeconds(30));
            assertThat(watch.getCloseFuture()).succeedsWithin(Duration.ofSeconds(30));
        } finally {
            unblocked.complete(null);
        }
        for (Client closedClient : List.of(client, router.createClient("late"))) {
            assertThatThrownBy(() -> closedClient.watch(service.address(), result -> {}))
                    .isInstanceOf(IllegalStateException.class);
            assertThat(closedClient.lookup(service.address()).join()).isInstanceOf(Failure.Unavailable.class);
        }
        LoopbackNetwork.waitUntil(
                "the observer is told", () -> results.contains(new Failure.Unavailable("the router is closed")));
    }

    @Test
    void cancelledLookupsLeaveNoClientBusy() throws IOException {
        try (Router router = network.startRouter("canceller");
                Client client = router.createClient("canceller")) {
            RecordKey key = new RecordKey(1, 2, 3, 4);
            for (int count = 0; count < 5000; count++) {
                client.lookup(key).cancel(false);
            }

            assertThat(client.lookup(key).join()).isInstanceOf(LookupResult.NotFound.class);
        }
    }

    private static List<RecordKey> sampleKeys(Router router, Predicate<RouterRecord> filter) {
        SampleResult result = router.sampleRouters(3, filter).join();
        assertThat(result).isNotInstanceOf(Failure.Busy.class);
        return result instanceof SampleResult.Sampled sampled
                ? sampled.routers().stream().map(SampledRouter::key).toList()
                : List.of();
    }

    private static <T> T takeResult(BlockingQueue<LookupResult> results, Class<T> type) throws InterruptedException {
        LookupResult result = results.take();
        while (!type.isInstance(result)) {
            result = results.take();
        }
        return type.cast(result);
    }
}
