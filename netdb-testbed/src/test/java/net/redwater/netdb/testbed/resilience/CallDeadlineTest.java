package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.OPERATION_TIMEOUT_MILLIS;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Calls that must not spend their time on a backoff, or on a result that will be discarded. */
class CallDeadlineTest {
    @Test
    void publishWithTheMaximumBackoffIsSavedIfReplicasReturnDuringTheCall() {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(4)
                .linkRttMillis(300, 400)
                .start();
        ServiceIdentity service = network.createService();
        SimulatedRouter publisher = network.getRouter(10);
        for (int roundIndex = 0; roundIndex < 12; roundIndex++) {
            assertSaved(publisher, service, network.createRecord());
            List<SimulatedRouter> replicas = network.getRouters().subList(0, 2);
            replicas.forEach(replica -> replica.setPaused(true));
            for (int failureIndex = 0; failureIndex < 2; failureIndex++) {
                assertThat(publisher.publish(service, network.createRecord()))
                        .isInstanceOf(OperationResult.Unavailable.class);
            }
            List<OperationResult> results = new ArrayList<>();
            publisher.getPublisher(service).publish(network.createRecord(), results::add);
            network.advanceTime(3000);
            replicas.forEach(replica -> replica.setPaused(false));
            network.advanceTime(60_000);

            assertThat(results).singleElement().isInstanceOf(OperationResult.Saved.class);
        }
    }

    @Test
    void lookupThatAwaitsFurtherTunnelsRestartsWhenTheClockSteps() {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(40)
                .linkRttMillis(400, 450)
                .start();
        ServiceIdentity service = network.createService();
        ServiceRecord body = network.createRecord();
        SimulatedRouter reader = network.getRouter(41);
        assertSaved(network.getRouter(40), service, body);
        assertFound(reader, service, body);
        ReplicaGroups groups = reader.getNode().getReplicas(service.address().getKey());
        network.resolveContacts(groups.getWitnesses()).forEach(witness -> witness.setPaused(true));

        long baselineMillis = measureLookupMillis(network, reader, service, () -> {});
        assertThat(2 * baselineMillis)
                .as("two complete lookups exceed the timeout")
                .isGreaterThan(OPERATION_TIMEOUT_MILLIS);

        long steppedMillis = measureLookupMillis(network, reader, service, () -> reader.stepClock(-50_000));
        assertThat(steppedMillis).isLessThan(OPERATION_TIMEOUT_MILLIS);
    }

    @Test
    @KnownIssue(bug = "1148", failure = "time until the result")
    void lookupEndsInTimeAlthoughItsProcessIsPausedAtTheDeadline() {
        SimulatedNetwork network = SimulatedNetwork.builder().start();
        SimulatedRouter reader = network.getRouter(20);
        long startMillis = network.getTimeMillis();

        List<Long> endTimesMillis = new ArrayList<>();
        reader.getClient()
                .lookup(network.createService().address(), result -> endTimesMillis.add(reader.getTimeMillis()));
        reader.setPaused(true);
        network.advanceTime(OPERATION_TIMEOUT_MILLIS + 1000);
        reader.setPaused(false);
        network.runUntil(() -> !endTimesMillis.isEmpty(), OPERATION_TIMEOUT_MILLIS);

        assertThat(endTimesMillis.get(0) - startMillis)
                .as("time until the result")
                .isLessThanOrEqualTo(OPERATION_TIMEOUT_MILLIS);
    }

    /** Returns the virtual duration of a successful lookup, during which {@code fault} runs at 100 ms. */
    private static long measureLookupMillis(
            SimulatedNetwork network, SimulatedRouter reader, ServiceIdentity service, Runnable fault) {
        List<OperationResult> results = new ArrayList<>();
        reader.getClient().lookup(service.address(), results::add);
        network.advanceTime(100);
        fault.run();
        long elapsedMillis = 100;
        for (; results.isEmpty() && elapsedMillis < OPERATION_TIMEOUT_MILLIS; elapsedMillis += 100) {
            network.advanceTime(100);
        }
        assertThat(results).singleElement().isInstanceOf(OperationResult.Found.class);
        return elapsedMillis;
    }
}
