package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;

import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import org.junit.jupiter.api.Test;

/** With 3 floodfills, each first hop is a needed replica that its own tunnel may not ask (R11). */
class BusyPublisherTest {
    private static final int PUBLISHER_INDEX = 3;
    private static final long LAG_MILLIS = 10;

    @Test
    void busyRouterBuildsTheSecondTunnelThatItsPublishNeeds() {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(3)
                .relayCount(1)
                .customizer(new LaggingPublisher())
                .start();
        network.advanceTime(1000);

        assertSaved(network.getRouter(PUBLISHER_INDEX), network.createService(), network.createRecord());
    }

    private static final class LaggingPublisher implements NodeCustomizer {
        @Override
        public Environment customizeEnvironment(int routerIndex, Environment host) {
            Scheduler scheduler =
                    routerIndex == PUBLISHER_INDEX ? new LaggingScheduler(host.scheduler()) : host.scheduler();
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

    private record LaggingScheduler(Scheduler delegate) implements Scheduler {
        @Override
        public Cancellable schedule(long delayMillis, Runnable task) {
            return delegate.schedule(delayMillis, task);
        }

        @Override
        public long getLagMillis() {
            return LAG_MILLIS;
        }
    }
}
