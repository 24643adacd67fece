import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.Publication;
import net.redwater.netdb.router.PublicationObserver;
import net.redwater.netdb.router.PublishResult;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.config.EndpointText;
import net.redwater.netdb.router.config.NetworkFile;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.config.ServiceKeyFile;

/**
 * Publishes a service for one client, and then updates it with a record that has no list of clients. Prints each result as a
 * line of JSON. Arguments: data directory, network file, service key file, the client's public key.
 */
public final class EmbeddedHost {
    private static final long HEALTH_TIMEOUT_NANOS = 120_000_000_000L;

    private EmbeddedHost() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        RouterConfig config = RouterConfig.builder()
                .udpListen(EndpointText.parse("127.0.0.1:0"))
                .floodfill(FloodfillMode.OFF)
                .build();
        try (Router router = Router.start(Path.of(arguments[0]), NetworkFile.read(Path.of(arguments[1])), config)) {
            waitUntilHealthy(router);
            ServiceRecord record = createRecord(router, 1).withAuthorizedClients(List.of(new ClientPublicKey(arguments[3])));
            try (Publication publication =
                    router.publish(ServiceKeyFile.read(Path.of(arguments[2])), record, new PublicationObserver() {})) {
                printResult(publication.getFirstResult());
                printResult(publication.update(createRecord(router, 2)));
            }
        }
    }

    private static void waitUntilHealthy(Router router) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!router.getStatus().join().isHealthy()) {
            if (System.nanoTime() - startNanos > HEALTH_TIMEOUT_NANOS) {
                throw new IllegalStateException("expected a healthy router, got " + router.getStatus().join());
            }
            Thread.sleep(100);
        }
    }

    private static ServiceRecord createRecord(Router router, int tunnelId) {
        return new ServiceRecord(List.of(new EntryPoint(router.getKey(), tunnelId, EntryPoint.RECORD_EXPIRY)), Map.of());
    }

    private static void printResult(CompletableFuture<PublishResult> future) {
        double startTime = System.currentTimeMillis() / 1e3;
        PublishResult result = future.join();
        PublishResult.Saved saved = result instanceof PublishResult.Saved each ? each : null;
        System.out.printf(
                Locale.ROOT,
                "{\"start_time\": %.3f, \"end_time\": %.3f, \"status\": \"%s\", \"version\": %d, \"expiry_time\": %.3f}%n",
                startTime,
                System.currentTimeMillis() / 1e3,
                result.getClass().getSimpleName().toUpperCase(Locale.ROOT),
                saved == null ? 0 : saved.version(),
                saved == null ? 0 : saved.expiresAt().toEpochMilli() / 1e3);
    }
}
