package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.node.NodeStatus;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

class RestartHealthTest {
    private record ReceivedStore(int routerIndex, StoreQuery query) {}

    @Test
    void restartedFloodfillsAcceptStoresOnceTheyAreHealthy() {
        SimulatedNetwork network =
                SimulatedNetwork.builder().linkRttMillis(2, 4).start();
        ServiceIdentity service = publishAndRestartFloodfills(network);
        long startMillis = network.getTimeMillis();

        DirectoryAssertions.assertSaved(network.getRouter(20), service, network.createRecord());

        assertThat(network.getTimeMillis() - startMillis)
                .as("duration of a publish once all routers are healthy")
                .isLessThan(200);
    }

    /** On links of 20 to 200 ms the duration of any publish varies by more than a retry takes, so this counts the queries. */
    @Test
    void storeNeedsNoRetryOnDefaultLinksOnceTheFloodfillsAreHealthy() {
        List<ReceivedStore> stores = new ArrayList<>();
        SimulatedNetwork network = SimulatedNetwork.builder()
                .customizer(createStoreRecorder(stores))
                .start();
        ServiceIdentity service = publishAndRestartFloodfills(network);

        SignedRecord record = DirectoryAssertions.assertSaved(network.getRouter(20), service, network.createRecord());

        assertThat(stores)
                .filteredOn(store -> store.query().stamp().equals(record.getStamp()))
                .extracting(store -> List.of(store.routerIndex(), store.query().routingKey()))
                .as("replicas that were asked to store the record")
                .hasSizeGreaterThanOrEqualTo(6)
                .doesNotHaveDuplicates();
    }

    private static ServiceIdentity publishAndRestartFloodfills(SimulatedNetwork network) {
        ServiceIdentity service = network.createService();
        DirectoryAssertions.assertSaved(network.getRouter(20), service, network.createRecord());
        List<SimulatedRouter> floodfills = network.getRouters().stream()
                .filter(router -> router.getNode().getStatus().role() == NodeStatus.Role.FLOODFILL)
                .toList();
        floodfills.forEach(SimulatedRouter::crash);
        floodfills.forEach(SimulatedRouter::start);
        network.runUntilHealthy();
        return service;
    }

    private static NodeCustomizer createStoreRecorder(List<ReceivedStore> stores) {
        return new NodeCustomizer() {
            @Override
            public Interceptors createInterceptors(int routerIndex, Environment environment) {
                return new Interceptors() {
                    @Override
                    public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
                        return request -> {
                            if (type == RequestType.STORE) {
                                stores.add(new ReceivedStore(routerIndex, StoreQuery.decode(request.getPayload())));
                            }
                            handler.handleRequest(request);
                        };
                    }
                };
            }
        };
    }
}
