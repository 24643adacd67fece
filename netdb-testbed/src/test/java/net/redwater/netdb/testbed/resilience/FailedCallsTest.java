package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Lookups of a saved record on an idle network, while fewer than a third of its replicas are unreachable. */
class FailedCallsTest {
    @Test
    @KnownIssue(bug = "1139", failure = "lookup with one replica down")
    void replicasThatRestartWithTheirDisksAnswerWhileOneIsDown() {
        SimulatedNetwork network =
                SimulatedNetwork.builder().floodfillCount(30).relayCount(20).start();
        network.advanceTime(60_000);
        ServiceIdentity service = network.createService();
        DirectoryAssertions.assertSaved(network.getRouter(40), service, network.createRecord());
        network.advanceTime(60_000);
        List<SimulatedRouter> replicas = Stream.concat(
                        network.getClosestReplicas(service.address()).stream(),
                        network.getSeniorReplicas(service.address()).stream())
                .distinct()
                .toList();

        replicas.forEach(SimulatedRouter::crash);
        replicas.stream().skip(1).forEach(SimulatedRouter::start);
        network.advanceTime(30_000);

        assertThat(network.getRouter(41).lookup(service.address()))
                .as("lookup with one replica down")
                .isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void readersThatLoseMostRelaysBuildTunnelsBeforeTheDeadline() {
        List<OperationResult> results = LongStream.of(1, 2, 3, 4, 5, 23, 38, 46)
                .boxed()
                .flatMap(seed -> runLookupsAfterPartition(seed).stream())
                .toList();

        assertThat(results).hasSize(64);
        assertThat(results)
                .filteredOn(result -> !(result instanceof OperationResult.Found))
                .as("failed lookups after the partition")
                .isEmpty();
    }

    /** Separates all 3 floodfills and 8 readers from the other 22 relays. */
    private static List<OperationResult> runLookupsAfterPartition(long seed) {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .seed(seed)
                .floodfillCount(3)
                .relayCount(30)
                .linkRttMillis(400, 400)
                .lossPercent(2)
                .start();
        network.advanceTime(30_000);
        ServiceIdentity service = network.createService();
        DirectoryAssertions.assertSaved(network.getRouter(20), service, network.createRecord());
        List<SimulatedRouter> readers = network.getRouters().subList(3, 11);
        readers.forEach(reader -> reader.lookup(service.address()));
        List<OperationResult> results = new ArrayList<>();

        network.partitionRouters(network.getRouters().subList(0, 11));
        readers.forEach(reader -> reader.getClient().lookup(service.address(), results::add));
        network.advanceTime(10_000);
        return results;
    }
}
