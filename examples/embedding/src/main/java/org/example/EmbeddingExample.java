package org.example;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.router.Client;
import net.redwater.netdb.router.LookupResult.Found;
import net.redwater.netdb.router.LookupResult.NotFound;
import net.redwater.netdb.router.Publication;
import net.redwater.netdb.router.PublicationObserver;
import net.redwater.netdb.router.PublishResult.Saved;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.config.EndpointText;
import net.redwater.netdb.router.config.NetworkFile;
import net.redwater.netdb.router.config.RouterConfig;
import net.redwater.netdb.router.config.ServiceKeyFile;

/** Joins a network, then publishes, looks up, updates and withdraws a service. */
public final class EmbeddingExample {
    private static final PublicationObserver LAPSE_LOGGER = new PublicationObserver() {
        @Override
        public void handleLapseWarning(Instant expiresAt) {
            System.err.println("Republishing is failing; the record expires at " + expiresAt);
        }
    };

    private EmbeddingExample() {}

    public static void main(String[] arguments) throws IOException {
        if (arguments.length != 2) {
            System.err.println("Usage: java -jar embedding-example.jar NETWORK_FILE DATA_DIRECTORY");
            System.exit(2);
        }
        NetworkDefinition network = NetworkFile.read(Path.of(arguments[0]));
        Path dataDirectory = Path.of(arguments[1]);
        RouterConfig config = RouterConfig.builder()
                .udpListen(EndpointText.parse("0.0.0.0:0"))
                .floodfill(FloodfillMode.OFF)
                .build();

        try (Router router = Router.start(dataDirectory, network, config);
                Client client = router.createClient("example")) {
            Path keyFile = dataDirectory.resolve("service.key");
            ServiceIdentity service =
                    Files.exists(keyFile) ? ServiceKeyFile.read(keyFile) : ServiceKeyFile.create(keyFile);

            ServiceRecord record = createRecord(network, 1);
            try (Publication publication = router.publish(service, record, LAPSE_LOGGER)) {
                runStep("publish", publication.getFirstResult(), Saved.class);
                runStep("lookup", client.lookup(service.address()), Found.class);

                ServiceRecord newRecord = createRecord(network, 2);
                runStep("update", publication.update(newRecord), Saved.class);
                runStep("lookup", client.lookup(service.address()), Found.class);

                runStep("withdraw", publication.withdraw(), Saved.class);
                runStep("lookup", client.lookup(service.address()), NotFound.class);
            }
        }
    }

    /** An overlay would list the gateways of the service's inbound tunnels, never the router that hosts it. */
    private static ServiceRecord createRecord(NetworkDefinition network, long tunnelId) {
        RecordKey gateway = network.seeds().get(0).routerKey();
        EntryPoint entryPoint = new EntryPoint(gateway, tunnelId, EntryPoint.RECORD_EXPIRY);
        return new ServiceRecord(List.of(entryPoint), Map.of("protocol", "http"));
    }

    /** A call waits for tunnels and for capacity by itself, for up to 10 s. */
    private static void runStep(String step, CompletableFuture<?> call, Class<?> expectedType) {
        Object result = call.join();
        System.out.println(step + ": " + result);
        if (!expectedType.isInstance(result)) {
            throw new IllegalStateException(step + ": expected " + expectedType.getSimpleName() + ", got " + result);
        }
    }
}
