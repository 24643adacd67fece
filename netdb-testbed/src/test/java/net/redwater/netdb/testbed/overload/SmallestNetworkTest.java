package net.redwater.netdb.testbed.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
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
            SimulatedNetwork network = SimulatedNetwork.builder()
                    .seed(seed)
                    .floodfillCount(ROUTER_COUNT - 1)
                    .relayCount(1)
                    .linkRttMillis(1, 2)
                    .customizer(new LagInjector(seed, periodMillis))
                    .start();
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

    /** Makes each router report a timer lag in a random quarter of all periods. */
    private record LagInjector(long seed, long periodMillis) implements NodeCustomizer {
        @Override
        public Environment customizeEnvironment(int routerIndex, Environment host) {
            Scheduler scheduler = new Scheduler() {
                @Override
                public Cancellable schedule(long delayMillis, Runnable task) {
                    return host.scheduler().schedule(delayMillis, task);
                }

                @Override
                public long getLagMillis() {
                    long periodIndex = host.clock().getMonotonicMillis() / periodMillis;
                    long periodSeed = seed * 1_000_003 + routerIndex * 7_919_000L + periodIndex;
                    return new SplittableRandom(periodSeed).nextInt(4) == 0 ? LAG_MILLIS : 0;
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
