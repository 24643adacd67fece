package net.redwater.netdb.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.floodfill.StoreLimits;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.record.AuthorizedAddress;
import net.redwater.netdb.core.record.ClientKey;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.router.monitoring.OperationMetrics;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** The permission to widen the readers has the same rules while its publication waits at the limit on services. */
class WideningAtServiceLimitTest {
    private static final int HOST_INDEX = 20;

    private Scheduler hostScheduler;
    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .customizer(new NodeCustomizer() {
                @Override
                public Interceptors createInterceptors(int routerIndex, Environment environment) {
                    if (routerIndex == HOST_INDEX) {
                        hostScheduler = environment.scheduler();
                    }
                    return new Interceptors() {};
                }
            })
            .start();
    private final ServiceIdentity service = network.createService();
    private final ClientKey client = ClientKey.of(network.getCrypto().hash(new byte[] {1}));
    private final ServiceRecord narrowRecord = network.createRecord().withAuthorizedClients(List.of());
    private final ServiceRecord wideRecord =
            network.createRecord().withAuthorizedClients(List.of(client.derivePublicKey(network.getCrypto())));

    @Test
    void updateInheritsTheWideningOfAWaitingPublication() {
        publishOnOtherHost(narrowRecord);
        // The host has not seen this record, so only its date shows that it precedes the call (T4).
        network.advanceTime(network.getDefinition().parameters().maxClockSkewMillis() + 2000);
        ServicePublisher publisher = startWideningAtServiceLimit();

        publisher.keepAlive(wideRecord, HostRole.PRIMARY, ReaderPolicy.KEEP_RESTRICTION, result -> {});
        network.advanceTime(45_000);

        assertThat(lookupAsClient()).as("lookup of the added client").isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void waitingPublicationDoesNotReadmitAClientThatWasRemovedAfterItsCall() {
        startWideningAtServiceLimit();
        network.advanceTime(20_000);

        publishOnOtherHost(narrowRecord);
        network.advanceTime(25_000);

        assertThat(lookupAsClient()).as("lookup of the removed client").isInstanceOf(OperationResult.Rejected.class);
    }

    private ServicePublisher startWideningAtServiceLimit() {
        SimulatedRouter host = network.getRouter(HOST_INDEX);
        PublisherTable table =
                new PublisherTable(host.getNode()::createPublisher, hostScheduler, StoreLimits.DEFAULT_HEAP_BYTES);
        for (int count = 0; count < PublisherTable.MAX_SERVICE_COUNT; count++) {
            ServiceIdentity recentService = network.createService();
            table.acquirePublisher(recentService);
            table.releasePublisher(recentService);
        }
        ServicePublisher publisher = new ServicePublisher(
                table,
                host.getNode().getClock(),
                network.getDefinition().parameters(),
                new OperationMetrics(),
                service,
                PublicationObserver.NONE);
        List<PublishResult> results = new ArrayList<>();
        publisher.keepAlive(wideRecord, HostRole.PRIMARY, ReaderPolicy.WIDEN, results::add);
        assertThat(results).singleElement().isInstanceOf(Failure.Busy.class);
        return publisher;
    }

    private void publishOnOtherHost(ServiceRecord record) {
        assertThat(network.getRouter(21).publish(service, record)).isInstanceOf(OperationResult.Saved.class);
    }

    private OperationResult lookupAsClient() {
        return network.getRouter(22).lookup(new AuthorizedAddress(service.address(), client));
    }
}
