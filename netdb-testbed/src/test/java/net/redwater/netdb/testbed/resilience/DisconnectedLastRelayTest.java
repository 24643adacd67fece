package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.tunnel.PoolKind;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.FailureRate;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A last relay that reaches no floodfill answers every request with an empty response, although its tunnel works. */
class DisconnectedLastRelayTest {
    private static final int FLOODFILL_COUNT = 10;
    private static final int FAULTY_RELAY_COUNT = 5;

    /** Between the size of a ping and that of a lookup's query. */
    private static final int MAX_PING_DATAGRAM_BYTES = 90;

    private final Set<Endpoint> unreachableEndpoints = new HashSet<>();

    private final Set<Integer> faultyIndexes = new HashSet<>();
    private final List<TunnelPool> pools = new ArrayList<>();
    private int maxForwardedBytes;
    private int reachableFloodfillCount;

    @Test
    @FailureRate(runCount = 10, maxFailureCount = 6, failure = "usual number of failures")
    void publishesSucceedWhileAMinorityOfTheRelaysReachesNoFloodfill() {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(FLOODFILL_COUNT)
                .relayCount(12)
                .customizer(new LinkFilter())
                .start();
        network.advanceTime(40_000);
        SimulatedRouter publisher = network.getRouter(FLOODFILL_COUNT + FAULTY_RELAY_COUNT);
        disconnectRelays(network, network.getRouters().subList(FLOODFILL_COUNT, publisher.getIndex()));

        List<OperationResult> results = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            publisher.getPublisher(network.createService()).publish(network.createRecord(), results::add);
            network.advanceTime(500);
        }
        network.advanceTime(DirectoryAssertions.OPERATION_TIMEOUT_MILLIS);

        assertThat(results).hasSize(200);
        assertThat(results)
                .filteredOn(result -> !(result instanceof OperationResult.Saved))
                .as("failed publishes")
                .hasSizeLessThanOrEqualTo(5)
                .as("usual number of failures")
                .isEmpty();
    }

    @Test
    void lookupSucceedsAlthoughAllTunnelsEndAtRelaysThatReachNoFloodfill() {
        assertThatLookupSurvivesFaultyLastRelays();
    }

    @Test
    @KnownIssue(bug = "275", failure = "lookup through faulty last relays")
    void lookupSucceedsAlthoughAllTunnelsEndAtRelaysThatForwardOnlyPings() {
        maxForwardedBytes = MAX_PING_DATAGRAM_BYTES;
        assertThatLookupSurvivesFaultyLastRelays();
    }

    /** Every ping of 8 floodfills includes one of the 3, which are no quorum. */
    @Test
    @KnownIssue(bug = "82", failure = "lookup through faulty last relays")
    void lookupSucceedsAlthoughAllTunnelsEndAtRelaysThatReachThreeFloodfills() {
        reachableFloodfillCount = 3;
        assertThatLookupSurvivesFaultyLastRelays();
    }

    private void assertThatLookupSurvivesFaultyLastRelays() {
        SimulatedNetwork network = startNetwork();
        ServiceIdentity service = network.createService();
        ServiceRecord record = network.createRecord();
        DirectoryAssertions.assertSaved(network.getRouter(0), service, record);
        SimulatedRouter reader = network.getRouter(FLOODFILL_COUNT);
        DirectoryClient client = createClient(network, reader);
        List<RecordKey> lastRelayKeys = getLastRelayKeys();
        disconnectRelays(
                network,
                network.getRouters().stream()
                        .filter(router ->
                                lastRelayKeys.contains(router.getIdentity().key()))
                        .toList());

        assertThat(network.awaitResult(callback -> client.lookup(service.address(), callback)))
                .as("lookup through faulty last relays")
                .isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void silentReplicasCauseNoRebuild() {
        SimulatedNetwork network = startNetwork();
        ServiceIdentity service = network.createService();
        DirectoryClient client = createClient(network, network.getRouter(FLOODFILL_COUNT));
        List<RecordKey> lastRelayKeys = getLastRelayKeys();
        network.getRouters()
                .subList(0, FLOODFILL_COUNT)
                .forEach(floodfill -> floodfill.getMisbehavior().setFloodfillMode(MisbehaviorMode.DROP));

        assertThat(network.awaitResult(callback -> client.lookup(service.address(), callback)))
                .isInstanceOf(OperationResult.Unavailable.class);

        assertThat(getLastRelayKeys()).containsExactlyInAnyOrderElementsOf(lastRelayKeys);
    }

    private SimulatedNetwork startNetwork() {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(FLOODFILL_COUNT)
                .relayCount(40)
                .customizer(new LinkFilter())
                .start();
        network.advanceTime(120_000);
        return network;
    }

    private DirectoryClient createClient(SimulatedNetwork network, SimulatedRouter router) {
        DirectoryClient client = router.getNode().createClient("reader");
        network.advanceTime(5000);
        assertThat(getLastRelayKeys()).hasSize(PoolKind.CLIENT.getMaxTunnelCount());
        return client;
    }

    /** Returns the last relays of the pool that was created last. */
    private List<RecordKey> getLastRelayKeys() {
        return pools.get(pools.size() - 1).getAllTunnels().stream()
                .map(tunnel -> tunnel.getRelayKeys().get(2))
                .toList();
    }

    private void disconnectRelays(SimulatedNetwork network, List<SimulatedRouter> relays) {
        relays.forEach(relay -> faultyIndexes.add(relay.getIndex()));
        network.getRouters()
                .subList(reachableFloodfillCount, FLOODFILL_COUNT)
                .forEach(floodfill ->
                        unreachableEndpoints.add(floodfill.getContact().endpoint()));
    }

    /** Drops the datagrams of the faulty relays to {@code unreachableEndpoints}, if they exceed {@code maxForwardedBytes}. */
    private final class LinkFilter implements NodeCustomizer {
        @Override
        public Interceptors createInterceptors(int routerIndex, Environment environment) {
            return new Interceptors() {
                @Override
                public TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
                    pools.add(pool);
                    return pool;
                }
            };
        }

        @Override
        public Environment customizeEnvironment(int routerIndex, Environment host) {
            Transport transport = (destination, datagram) -> {
                if (!faultyIndexes.contains(routerIndex)
                        || !unreachableEndpoints.contains(destination)
                        || datagram.length <= maxForwardedBytes) {
                    host.transport().send(destination, datagram);
                }
            };
            return new Environment(
                    host.clock(),
                    host.scheduler(),
                    host.random(),
                    host.crypto(),
                    transport,
                    host.storage(),
                    host.metrics());
        }
    }
}
