package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.ClientLimits;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.config.ServiceKeyFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The limit on calls and a call's timeout may fail a call, but must not end the hosting of its service. */
@Timeout(180)
class HostingCallLimitsTest {
    private static final ServiceRecord RECORD = new ServiceRecord(
            List.of(new EntryPoint(new RecordKey(1, 2, 3, 4), 1, EntryPoint.RECORD_EXPIRY)), Map.of());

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
    void publicationThatStartsAtTheCallLimitIsSavedLater() throws Exception {
        Router host = network.getFounders().get(0);
        // Public calls end within 10 s, so only the dispatcher holds a router at its limit on a machine of any speed.
        CallDispatcher dispatcher = RouterInternals.getDispatcher(host);
        AtomicBoolean saved = new AtomicBoolean();
        List<CompletableFuture<PublishResult>> pendingCalls = Stream.generate(
                        () -> dispatcher.submitPublish(callback -> {}))
                .limit(ClientLimits.DEFAULT.maxCallCount())
                .toList();

        try (Publication publication = host.publish(createService("limit"), RECORD, new PublicationObserver() {
            @Override
            public void handleResult(PublishResult result) {
                saved.compareAndSet(false, result instanceof PublishResult.Saved);
            }
        })) {
            publication.getFirstResult().join();
            pendingCalls.forEach(call -> call.cancel(false));

            LoopbackNetwork.waitUntil("the publication is saved", saved::get);
        }
    }

    @Test
    void timeoutDoesNotLetARetiredKeyReplaceTheRegistration() throws IOException {
        ServiceRegistry services = network.getFounders().get(1).getServices();
        ServiceIdentity master = createService("timeout");
        Instant now = Instant.now();
        ServiceIdentity retired =
                master.delegate(new StandardCryptoSuite(), now.minusSeconds(60), now.plusSeconds(3600));
        assertThat(services.register(master, RECORD).join()).isInstanceOf(PublishResult.Saved.class);
        assertThat(network.getFounders().get(2).withdraw(master).join()).isInstanceOf(PublishResult.Saved.class);

        CallTimeout timeout = CallTimeout.of(Duration.ofMillis(1));
        services.register(retired, RECORD, HostRole.PRIMARY, ReaderPolicy.KEEP_RESTRICTION, timeout)
                .join();

        // This call runs after the previous one, and is rejected if a delegated key is registered.
        assertThat(services.register(master, RECORD).join())
                .as("update with the master key")
                .isInstanceOf(PublishResult.Saved.class);
    }

    private static ServiceIdentity createService(String name) throws IOException {
        return ServiceKeyFile.create(directory.resolve(name + ".key"));
    }
}
