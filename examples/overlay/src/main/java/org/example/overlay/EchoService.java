package org.example.overlay;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.router.Publication;
import net.redwater.netdb.router.PublicationObserver;
import net.redwater.netdb.router.Router;
import net.redwater.netdb.router.SampleResult;
import net.redwater.netdb.router.SampledRouter;

/** Opens a tunnel at a random gateway, publishes it as its entry point, and returns each message that arrives. */
final class EchoService {
    private static final long SAMPLE_INTERVAL_MILLIS = 1000;

    private record GatewayConnection(RecordKey key, Transport transport) {}

    private EchoService() {}

    /** Prints the service's address once clients can find it. */
    static void serveMessages(Router router, ServiceIdentity service) throws IOException, InterruptedException {
        GatewayConnection gateway = connectToGateway(router);
        try (Transport tunnel = gateway.transport()) {
            long tunnelId = Long.parseLong(tunnel.exchangeMessages(Transport.OPEN_TUNNEL));
            ServiceRecord record = new ServiceRecord(
                    List.of(new EntryPoint(gateway.key(), tunnelId, EntryPoint.RECORD_EXPIRY)), Map.of());
            try (Publication publication = router.publish(service, record, PublicationObserver.NONE)) {
                System.err.println("publish: " + publication.getFirstResult().join());
                System.out.println(service.address());
                while (true) {
                    tunnel.sendMessage(tunnel.receiveMessage());
                }
            }
        }
    }

    /** A record outlives its router, so a sampled gateway may have stopped or moved. Later samples have its new record. */
    private static GatewayConnection connectToGateway(Router router) throws InterruptedException {
        while (true) {
            SampledRouter gateway = selectGateway(router);
            try {
                return new GatewayConnection(gateway.key(), Transport.connect(gateway.record()));
            } catch (IOException exception) {
                System.err.println("Gateway " + gateway.key() + " is unreachable: " + exception);
                Thread.sleep(SAMPLE_INTERVAL_MILLIS);
            }
        }
    }

    private static SampledRouter selectGateway(Router router) throws InterruptedException {
        while (true) {
            SampleResult result = router.sampleRouters(
                            1, record -> record.options().containsKey(Transport.OPTION))
                    .join();
            if (result instanceof SampleResult.Sampled sampled
                    && !sampled.routers().isEmpty()) {
                return sampled.routers().get(0);
            }
            System.err.println("No gateway yet: " + result);
            Thread.sleep(SAMPLE_INTERVAL_MILLIS);
        }
    }
}
