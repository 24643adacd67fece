package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedNetworkBuilder;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Routers must leave relays that stay reachable but are useless, before any lookup fails. */
class HostileRelayTest {
    private static final int FLOODFILL_COUNT = 12;
    private static final int RELAY_COUNT = 40;

    private final Map<Integer, TunnelPool> firstPoolByRouterIndex = new HashMap<>();
    private final Set<Integer> refusingRouterIndexes = new HashSet<>();
    private final List<OperationResult.Status> statuses = new ArrayList<>();
    private SimulatedNetwork network;
    private List<SimulatedRouter> readers;
    private ServiceIdentity service;

    /** In about 1 run of 30, a loss on the honest tunnel ranks an idle hostile one first at the moment of the check. */
    @Test
    void readerLeavesTwoFirstHopsThatDropStallAndAlterCellsOnTheWorstLinks() {
        assertThat(LongStream.rangeClosed(1, 20).filter(this::isHostileFirstHopPreferredAfterLookups))
                .as("seeds that end on a hostile first hop")
                .hasSizeLessThanOrEqualTo(3);
    }

    private boolean isHostileFirstHopPreferredAfterLookups(long seed) {
        firstPoolByRouterIndex.clear();
        statuses.clear();
        startNetwork(
                SimulatedNetwork.builder().seed(seed).linkRttMillis(400, 400).lossPercent(2), 1);
        TunnelPool pool = firstPoolByRouterIndex.get(readers.get(0).getIndex());
        List<RecordKey> hostileKeys = getFirstHopKeys(pool);
        network.getRouters().stream()
                .filter(router -> hostileKeys.contains(router.getIdentity().key()))
                .forEach(router -> router.getMisbehavior().setRelayMode(MisbehaviorMode.MIXED));
        network.getClosestReplicas(service.address())
                .subList(0, 2)
                .forEach(replica -> replica.getMisbehavior().setFloodfillMode(MisbehaviorMode.MIXED));

        Set<RecordKey> preferredKeys = new HashSet<>();
        for (int count = 0; count < 30; count++) {
            startLookups(1, 1_000);
            preferredKeys.add(getFirstHopKeys(pool).get(0));
        }
        network.advanceTime(DirectoryAssertions.OPERATION_TIMEOUT_MILLIS);
        preferredKeys.add(getFirstHopKeys(pool).get(0));

        assertThat(preferredKeys)
                .as("preferred first hops with seed %d", seed)
                .anyMatch(key -> !hostileKeys.contains(key));
        assertThat(statuses).as("lookups with seed %d", seed).hasSize(30).containsOnly(OperationResult.Status.FOUND);
        return hostileKeys.contains(getFirstHopKeys(pool).get(0));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void lookupsSurviveALoadStepWhileAQuarterOfTheRelaysRefuse(long seed) {
        startNetwork(
                SimulatedNetwork.builder().seed(seed).linkRttMillis(20, 200).lossPercent(0.5), 10);
        IntStream.range(0, RELAY_COUNT / 4).forEach(index -> refusingRouterIndexes.add(FLOODFILL_COUNT + index));

        startLookups(40, 500);
        startLookups(150, 20);
        network.advanceTime(DirectoryAssertions.OPERATION_TIMEOUT_MILLIS);

        assertThat(statuses).hasSize(190 * readers.size()).containsOnly(OperationResult.Status.FOUND);
        assertThat(refusingRouterIndexes)
                .anyMatch(index -> network.getRouter(index)
                                .getMetrics()
                                .getCounter("relay_cells_refused", "")
                                .getValue()
                        > 0);
    }

    private void startNetwork(SimulatedNetworkBuilder builder, int readerCount) {
        network = builder.floodfillCount(FLOODFILL_COUNT)
                .relayCount(RELAY_COUNT)
                .customizer(new Customizer())
                .build();
        readers = Stream.generate(() -> network.addRouter(Reachability.FIREWALLED, FloodfillMode.OFF))
                .limit(readerCount)
                .toList();
        network.getRouters().forEach(SimulatedRouter::start);
        network.runUntilHealthy();
        // Tunnels built at a cold start use floodfills as relays.
        network.advanceTime(40_000);
        service = network.createService();
        assertSaved(network.getRouter(FLOODFILL_COUNT), service, network.createRecord());
    }

    private void startLookups(int countPerReader, long intervalMillis) {
        for (int count = 0; count < countPerReader; count++) {
            readers.forEach(
                    reader -> reader.getClient().lookup(service.address(), result -> statuses.add(result.getStatus())));
            network.advanceTime(intervalMillis);
        }
    }

    private static List<RecordKey> getFirstHopKeys(TunnelPool pool) {
        return pool.getTunnels().stream()
                .map(tunnel -> tunnel.getRelayKeys().get(0))
                .toList();
    }

    /** Collects the pools, and makes routers refuse by reporting a lag that their timers do not have. */
    private final class Customizer implements NodeCustomizer {
        @Override
        public Environment customizeEnvironment(int routerIndex, Environment host) {
            Scheduler scheduler = new Scheduler() {
                @Override
                public Cancellable schedule(long delayMillis, Runnable task) {
                    return host.scheduler().schedule(delayMillis, task);
                }

                @Override
                public long getLagMillis() {
                    return refusingRouterIndexes.contains(routerIndex) ? 500 : 0;
                }
            };
            return new Environment(
                    host.clock(),
                    scheduler,
                    host.random(),
                    host.crypto(),
                    host.transport(),
                    host.storage(),
                    host.metrics());
        }

        @Override
        public Interceptors createInterceptors(int routerIndex, Environment environment) {
            return new Interceptors() {
                @Override
                public TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
                    firstPoolByRouterIndex.putIfAbsent(routerIndex, pool);
                    return pool;
                }
            };
        }
    }
}
