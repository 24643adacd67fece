package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.routing.NetworkRecovery;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedNetworkBuilder;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** Lookups and publishes after the table has lost most of its members, by opt-outs or a recovery. */
class ShrinkingTableTest {
    @Test
    void readerThatIsSeparatedWithRestartedOptOutsMissesNoSave() {
        SimulatedNetwork network = startNetwork(8);
        List<SimulatedRouter> leaving = network.getRouters().subList(0, 5);
        List<SimulatedRouter> staying = network.getRouters().subList(5, 8);
        List<SimulatedRouter> readers = network.getRouters().subList(8, 14);
        SimulatedRouter publisher = network.getRouter(15);
        leaving.forEach(ShrinkingTableTest::restartOptedOut);
        network.advanceTime(45_000);
        leaving.forEach(SimulatedRouter::start);
        network.runUntil(() -> staying.stream().allMatch(router -> getTableSize(router) == 3), 150_000);
        network.partitionRouters(
                Stream.concat(leaving.stream(), readers.stream()).toList());
        network.advanceTime(120_000);

        for (int index = 0; index < 16; index++) {
            ServiceIdentity service = network.createService();
            if (publisher.publish(service, network.createRecord()) instanceof OperationResult.Saved) {
                SimulatedRouter reader = readers.stream()
                        .max(Comparator.comparingInt(ShrinkingTableTest::getTableSize))
                        .orElseThrow();
                assertThat(reader.lookup(service.address()).getStatus())
                        .as(
                                "lookups of saved records, with a table of %d at the reader and %s at the opted-out floodfills",
                                getTableSize(reader),
                                leaving.stream()
                                        .map(ShrinkingTableTest::getTableSize)
                                        .toList())
                        .isNotEqualTo(OperationResult.Status.NOT_FOUND);
            }
        }
    }

    @Test
    void recoveryWhoseSurvivorsAreAllFoundersRestoresService() {
        SimulatedNetwork network = startNetwork(3);
        List<SimulatedRouter> founders = network.getRouters().subList(0, 3);
        addFloodfills(network, 4).forEach(SimulatedRouter::crash);
        network.advanceTime(30_000);
        NetworkDefinition recovered = declareRecovery(network, founders);

        founders.forEach(router -> router.start(recovered));
        network.advanceTime(180_000);

        assertThat(publishNewService(network)).as("publish after the recovery").isEqualTo(OperationResult.Status.SAVED);
    }

    @Test
    void recoveryAppliesAlthoughTheFoundersHaveStoredRecordsSinceItsTime() {
        SimulatedNetwork network = startNetwork(3);
        List<SimulatedRouter> founders = network.getRouters().subList(0, 3);
        List<SimulatedRouter> volunteers = addFloodfills(network, 4);
        NetworkDefinition recovered = declareRecovery(network, founders);
        network.advanceTime(120_000);
        assertThat(publishNewService(network)).isEqualTo(OperationResult.Status.SAVED);
        volunteers.forEach(SimulatedRouter::crash);

        founders.forEach(router -> router.start(recovered));
        network.advanceTime(180_000);

        assertThat(publishNewService(network)).isEqualTo(OperationResult.Status.SAVED);
    }

    /** Returns the network file with a recovery at the current time. */
    static NetworkDefinition declareRecovery(SimulatedNetwork network, List<SimulatedRouter> survivors) {
        NetworkDefinition original = network.getDefinition();
        return new NetworkDefinition(
                original.parameters(),
                original.epochSchedule(),
                original.founders(),
                survivors.stream().map(SimulatedRouter::getContact).toList(),
                new NetworkRecovery(
                        network.getTimeMillis(),
                        survivors.stream()
                                .map(router -> router.getIdentity().key())
                                .collect(Collectors.toSet())));
    }

    private static OperationResult.Status publishNewService(SimulatedNetwork network) {
        return network.getRouter(3)
                .publish(network.createService(), network.createRecord())
                .getStatus();
    }

    static void restartOptedOut(SimulatedRouter router) {
        router.updateOptions(options -> new NodeOptions(
                options.endpoint(),
                options.reachability(),
                FloodfillMode.OFF,
                options.bandwidthBytesPerSecond(),
                options.maxRecordCount(),
                options.membershipCache()));
        router.start();
    }

    /** Returns {@code count} volunteers once they are established and hold the founders' backups. */
    private static List<SimulatedRouter> addFloodfills(SimulatedNetwork network, int count) {
        List<SimulatedRouter> volunteers = IntStream.range(0, count)
                .mapToObj(index -> network.addRouter(Reachability.PUBLIC, FloodfillMode.ON))
                .toList();
        volunteers.forEach(SimulatedRouter::start);
        awaitTableSize(network, network.getDefinition().founders().size() + count);
        network.advanceTime(10_000);
        return volunteers;
    }

    private static void awaitTableSize(SimulatedNetwork network, int tableSize) {
        network.runUntil(
                () -> network.getRouters().stream()
                        .filter(SimulatedRouter::isActive)
                        .allMatch(router -> getTableSize(router) == tableSize),
                150_000);
    }

    private static int getTableSize(SimulatedRouter router) {
        return router.getNode().getMembership().getTable().size();
    }

    private static SimulatedNetwork startNetwork(int founderCount) {
        return configureNetwork(founderCount).start();
    }

    /** Returns the settings of a network with a probation of 1 s. */
    static SimulatedNetworkBuilder configureNetwork(int founderCount) {
        NetworkParameters defaults = NetworkParameters.createDefault(1);
        return SimulatedNetwork.builder()
                .floodfillCount(founderCount)
                .parameters(new NetworkParameters(
                        1,
                        1000,
                        defaults.serviceLifetimeMillis(),
                        defaults.routerLifetimeMillis(),
                        defaults.maxClockSkewMillis(),
                        false));
    }
}
