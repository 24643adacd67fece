package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** A smaller {@code max_clock_skew} moves no record, so no key depends on the replicas of another. */
class SmallerSkewTest {
    private static final int FLOODFILL_COUNT = 48;
    private static final int ABSENT_COUNT_PER_GROUP = 5;

    private final SimulatedNetwork network =
            SimulatedNetwork.builder().floodfillCount(FLOODFILL_COUNT).start();

    @Test
    void recordWithRunningReplicasIsFoundAfterTheSkewIsReduced() {
        assertFoundAfterRestart(50_000);
    }

    @Test
    void recordWithRunningReplicasIsFoundWithTheSameSkew() {
        assertFoundAfterRestart(network.getDefinition().parameters().maxClockSkewMillis());
    }

    private void assertFoundAfterRestart(long maxClockSkewMillis) {
        LookupTarget otherTarget = network.createService().address();
        List<SimulatedRouter> absentFloodfills = Stream.concat(
                        network.getClosestReplicas(otherTarget).stream().limit(ABSENT_COUNT_PER_GROUP),
                        network.getSeniorReplicas(otherTarget).stream().limit(ABSENT_COUNT_PER_GROUP))
                .toList();
        ServiceIdentity service = Stream.generate(network::createService)
                .limit(1000)
                .filter(candidate -> Collections.disjoint(
                                network.getClosestReplicas(candidate.address()), absentFloodfills)
                        && Collections.disjoint(network.getSeniorReplicas(candidate.address()), absentFloodfills))
                .findFirst()
                .orElseThrow();
        assertSaved(network.getRouter(FLOODFILL_COUNT), service, network.createRecord());

        NetworkDefinition definition = createDefinition(maxClockSkewMillis);
        network.getRouters().forEach(SimulatedRouter::crash);
        network.getRouters().stream()
                .filter(router -> !absentFloodfills.contains(router))
                .forEach(router -> router.start(definition));
        network.advanceTime(40_000);

        assertThat(network.getRouter(FLOODFILL_COUNT + 1).lookup(service.address()))
                .as("lookup of a record whose replicas run")
                .isInstanceOf(OperationResult.Found.class);
    }

    private NetworkDefinition createDefinition(long maxClockSkewMillis) {
        NetworkDefinition previous = network.getDefinition();
        NetworkParameters parameters = previous.parameters();
        return new NetworkDefinition(
                new NetworkParameters(
                        parameters.networkId(),
                        parameters.probationMillis(),
                        parameters.serviceLifetimeMillis(),
                        parameters.routerLifetimeMillis(),
                        maxClockSkewMillis,
                        parameters.addressPrefixRules()),
                previous.epochSchedule(),
                previous.founders(),
                previous.seeds());
    }
}
