package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Scheduler;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** A publisher whose processor has a standing queue. */
class BusyPublisherTest {
    private static final int PUBLISHER_INDEX = 3;

    private long lagMillis;

    /** With 3 floodfills, each first hop is a needed replica that its own tunnel may not ask (R11). */
    @Test
    void busyRouterBuildsTheSecondTunnelThatItsPublishNeeds() {
        lagMillis = 10;
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(3)
                .relayCount(1)
                .customizer(new LaggingPublisher())
                .start();
        network.advanceTime(1000);

        assertSaved(network.getRouter(PUBLISHER_INDEX), network.createService(), network.createRecord());
    }

    /** At the deadline the queue has been gone for over 2 s, so only the deferral shows that overload took the call's time. */
    @Test
    void deferredPublishThatTimesOutAfterTheQueueHasEndedIsBusy() {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .linkRttMillis(300, 400)
                .customizer(new LaggingPublisher())
                .start();
        SimulatedRouter publisher = network.getRouter(PUBLISHER_INDEX);
        assertSaved(publisher, network.createService(), network.createRecord());
        List<OperationResult> results = new ArrayList<>();

        lagMillis = 30;
        network.advanceTime(1000);
        publisher.getPublisher(network.createService()).publish(network.createRecord(), results::add);
        network.advanceTime(7000);
        lagMillis = 0;
        network.advanceTime(3000);

        assertThat(results).singleElement().isInstanceOf(OperationResult.Busy.class);
    }

    private final class LaggingPublisher implements NodeCustomizer {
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

    private final class LaggingScheduler implements Scheduler {
        private final Scheduler delegate;

        LaggingScheduler(Scheduler delegate) {
            this.delegate = delegate;
        }

        @Override
        public Cancellable schedule(long delayMillis, Runnable task) {
            return delegate.schedule(delayMillis, task);
        }

        @Override
        public long getLagMillis() {
            return lagMillis;
        }
    }
}
