package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** 3 floodfills and 1 relay, as in the smallest devnet on a busy machine. Every tunnel needs all other routers, and a save needs two tunnels. */
class SmallestNetworkTest {
    private static final int ROUTER_COUNT = 4;
    private static final long LAG_MILLIS = 80;

    @ParameterizedTest
    @ValueSource(longs = {1000, 5000})
    void callsSucceedWhileEachRouterLagsForAQuarterOfTheTime(long periodMillis) {
        for (long seed = 1; seed <= 100; seed++) {
            long runSeed = seed;
            SimulatedNetwork network = startNetwork(seed, (routerIndex, timeMillis) -> {
                long periodSeed = runSeed * 1_000_003 + routerIndex * 7_919_000L + timeMillis / periodMillis;
                return new SplittableRandom(periodSeed).nextInt(4) == 0 ? LAG_MILLIS : 0;
            });
            for (int routerIndex = ROUTER_COUNT - 1; routerIndex >= 0; routerIndex--) {
                ServiceIdentity service = network.createService();
                assertThat(network.getRouter(routerIndex).publish(service, network.createRecord()))
                        .as("publish with seed %d", seed)
                        .isInstanceOf(OperationResult.Saved.class);
                assertThat(network.getRouter((routerIndex + 1) % ROUTER_COUNT).lookup(service.address()))
                        .as("lookup with seed %d", seed)
                        .isInstanceOf(OperationResult.Found.class);
            }
        }
    }

    /** About 3 in 10 of these publishes fail, with every seed. */
    @Test
    @KnownIssue(bug = "1149", failure = "publishes among lagging routers")
    void publishesSucceedWhileTheRoutersLagInTurn() {
        AtomicBoolean lagging = new AtomicBoolean();
        SimulatedNetwork network = startNetwork(
                1,
                (routerIndex, timeMillis) ->
                        lagging.get() && timeMillis / 5000 % ROUTER_COUNT == routerIndex ? 300 : 0);
        lagging.set(true);

        List<OperationResult.Status> statuses = IntStream.range(0, 60)
                .mapToObj(index -> network.getRouter(index % ROUTER_COUNT)
                        .publish(network.createService(), network.createRecord())
                        .getStatus())
                .toList();

        assertThat(statuses).isSubsetOf(OperationResult.Status.SAVED, OperationResult.Status.BUSY);
        assertThat(statuses).as("publishes among lagging routers").containsOnly(OperationResult.Status.SAVED);
    }

    private static SimulatedNetwork startNetwork(long seed, LongBinaryOperator lagFunction) {
        return SimulatedNetwork.builder()
                .seed(seed)
                .floodfillCount(ROUTER_COUNT - 1)
                .relayCount(1)
                .linkRttMillis(1, 2)
                .customizer(new LagInjector(lagFunction))
                .start();
    }

    /** Makes each router report the timer lag that {@code lagFunction} gives for its index and monotonic time, both times in ms. */
    private record LagInjector(LongBinaryOperator lagFunction) implements NodeCustomizer {
        @Override
        public Environment customizeEnvironment(int routerIndex, Environment host) {
            Scheduler scheduler = new Scheduler() {
                @Override
                public Cancellable schedule(long delayMillis, Runnable task) {
                    return host.scheduler().schedule(delayMillis, task);
                }

                @Override
                public long getLagMillis() {
                    return lagFunction.applyAsLong(routerIndex, host.clock().getMonotonicMillis());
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
    }
}
