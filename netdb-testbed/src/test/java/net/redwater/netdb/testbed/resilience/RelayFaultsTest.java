package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.OPERATION_TIMEOUT_MILLIS;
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
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.tunnel.link.CellSizes;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Faults that follow the origin's choice of relays, on links of 400 ms. No floodfill is faulty, and no datagram is lost at random. */
class RelayFaultsTest {
    private static final int FLOODFILL_COUNT = 12;

    private final List<TunnelPool> originPools = new ArrayList<>();
    private final Set<Integer> discardingIndexes = new HashSet<>();
    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(FLOODFILL_COUNT)
            .relayCount(40)
            .linkRttMillis(400, 400)
            .customizer(new Customizer())
            .start();
    private final SimulatedRouter origin = network.getRouter(FLOODFILL_COUNT);
    private final ServiceIdentity service = network.createService();

    RelayFaultsTest() {
        // Tunnels built at a cold start use floodfills as relays.
        network.advanceTime(60_000);
    }

    @Test
    void publishIsSavedAlthoughTwoLastRelaysCrashAfterTheirBuilds() {
        assertThat(publishWhileLastRelaysCrash(2)).isInstanceOf(OperationResult.Saved.class);
    }

    @Test
    @KnownIssue(bug = "1145", failure = "publish after two waves of crashes")
    void publishIsSavedAlthoughFourLastRelaysCrashAfterTheirBuilds() {
        assertThat(publishWhileLastRelaysCrash(4))
                .as("publish after two waves of crashes")
                .isInstanceOf(OperationResult.Saved.class);
    }

    @Test
    void lookupSucceedsAlthoughOneFirstHopReturnsOnlyTheSmallestCells() {
        assertThat(lookupBehindDiscardingFirstHops(1)).isInstanceOf(OperationResult.Found.class);
    }

    @Test
    @KnownIssue(bug = "1150", failure = "lookup behind hostile first hops")
    void lookupSucceedsAlthoughBothFirstHopsReturnOnlyTheSmallestCells() {
        assertThat(lookupBehindDiscardingFirstHops(2))
                .as("lookup behind hostile first hops")
                .isInstanceOf(OperationResult.Found.class);
    }

    /** Updates a record, and crashes the last relay of each of the publisher's new tunnels as soon as it is built, until {@code crashCount} are down. */
    private OperationResult publishWhileLastRelaysCrash(int crashCount) {
        assertThat(origin.publish(service, network.createRecord())).isInstanceOf(OperationResult.Saved.class);
        network.runUntil(() -> listRelays(2).isEmpty(), 600_000);
        List<OperationResult> results = new ArrayList<>();
        Set<SimulatedRouter> crashedRelays = new HashSet<>();
        origin.getPublisher(service).publish(network.createRecord(), results::add);
        network.runUntil(
                () -> {
                    for (SimulatedRouter relay : listRelays(2)) {
                        if (crashedRelays.size() < crashCount && crashedRelays.add(relay)) {
                            relay.crash();
                        }
                    }
                    return !results.isEmpty();
                },
                OPERATION_TIMEOUT_MILLIS);
        assertThat(crashedRelays).hasSize(crashCount).allMatch(relay -> relay.getIndex() >= FLOODFILL_COUNT);
        return results.get(0);
    }

    private OperationResult lookupBehindDiscardingFirstHops(int hostileCount) {
        DirectoryAssertions.assertSaved(network.getRouter(0), service, network.createRecord());
        DirectoryClient client = origin.getNode().createClient("reader");
        network.advanceTime(10_000);
        listRelays(0).stream().limit(hostileCount).forEach(relay -> discardingIndexes.add(relay.getIndex()));
        assertThat(discardingIndexes).hasSize(hostileCount);
        return network.awaitResult(callback -> client.lookup(service.address(), callback));
    }

    /** Returns the distinct relays at {@code hopIndex} of the tunnels in the origin's latest pool. */
    private List<SimulatedRouter> listRelays(int hopIndex) {
        List<RecordKey> keys = originPools.get(originPools.size() - 1).getAllTunnels().stream()
                .map(tunnel -> tunnel.getRelayKeys().get(hopIndex))
                .toList();
        return network.getRouters().stream()
                .filter(router -> keys.contains(router.getIdentity().key()))
                .toList();
    }

    /** Collects the origin's pools, and makes {@code discardingIndexes} drop their cells to the origin, except those of the smallest size. */
    private final class Customizer implements NodeCustomizer {
        @Override
        public Interceptors createInterceptors(int routerIndex, Environment environment) {
            return new Interceptors() {
                @Override
                public TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
                    if (routerIndex == FLOODFILL_COUNT) {
                        originPools.add(pool);
                    }
                    return pool;
                }
            };
        }

        @Override
        public Environment customizeEnvironment(int routerIndex, Environment host) {
            return host.withTransport((destination, datagram) -> {
                if (!discardingIndexes.contains(routerIndex)
                        || !destination.equals(origin.getContact().endpoint())
                        || DatagramType.of(datagram) != DatagramType.CELL
                        || datagram.length == CellSizes.getDatagramBytes(CellSizes.MIN_BODY_BYTES)) {
                    host.transport().send(destination, datagram);
                }
            });
        }
    }
}
