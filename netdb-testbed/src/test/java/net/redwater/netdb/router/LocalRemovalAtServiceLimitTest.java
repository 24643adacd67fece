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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A publication that waits at the limit on services must not undo a later removal of a client on its own router. */
class LocalRemovalAtServiceLimitTest {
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

    @ParameterizedTest(name = "that call is a publication that has ended: {0}")
    @ValueSource(booleans = {false, true})
    void waitingPublicationDoesNotReadmitAClientThatALaterCallRemoved(boolean isEndedPublication) {
        PublisherTable table = new PublisherTable(
                network.getRouter(HOST_INDEX).getNode()::createPublisher,
                hostScheduler,
                StoreLimits.DEFAULT_HEAP_BYTES);
        for (int count = 0; count < PublisherTable.MAX_SERVICE_COUNT; count++) {
            ServiceIdentity recentService = network.createService();
            table.acquirePublisher(recentService);
            table.releasePublisher(recentService);
        }
        network.advanceTime(20_000);
        List<PublishResult> results = new ArrayList<>();
        createPublisher(table).keepAlive(wideRecord, HostRole.PRIMARY, ReaderPolicy.WIDEN, results::add);
        assertThat(results).singleElement().isInstanceOf(Failure.Busy.class);
        // The other services leave the table after 30 s, and the retry comes after 50 s.
        network.advanceTime(15_000);

        ServicePublisher removingPublisher = createPublisher(table);
        if (isEndedPublication) {
            removingPublisher.keepAlive(narrowRecord, HostRole.PRIMARY, ReaderPolicy.KEEP_RESTRICTION, results::add);
            network.runUntil(() -> results.size() == 2, 10_000);
            removingPublisher.close();
        } else {
            removingPublisher.publishOnce(narrowRecord, ReaderPolicy.KEEP_RESTRICTION, results::add);
        }
        network.advanceTime(25_000);

        assertThat(results.get(1)).isInstanceOf(PublishResult.Saved.class);
        assertThat(network.getRouter(22).lookup(new AuthorizedAddress(service.address(), client)))
                .as("lookup of the removed client")
                .isInstanceOf(OperationResult.Rejected.class);
    }

    private ServicePublisher createPublisher(PublisherTable table) {
        return new ServicePublisher(
                table,
                network.getRouter(HOST_INDEX).getNode().getClock(),
                network.getDefinition().parameters(),
                new OperationMetrics(),
                service,
                PublicationObserver.NONE);
    }
}
