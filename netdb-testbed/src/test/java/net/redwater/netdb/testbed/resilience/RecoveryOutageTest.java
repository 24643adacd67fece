package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether the survivors serve their records after the operators have declared 8 of 16 floodfills lost. */
class RecoveryOutageTest {
    private static final int FLOODFILL_COUNT = 16;
    private static final int SERVICE_COUNT = 8;

    private final SimulatedNetwork network =
            SimulatedNetwork.builder().floodfillCount(FLOODFILL_COUNT).start();
    private final SimulatedRouter reader = network.getRouter(FLOODFILL_COUNT);
    private final List<ServiceIdentity> services =
            Stream.generate(network::createService).limit(SERVICE_COUNT).toList();

    @ParameterizedTest(name = "{0} seniors are lost")
    @ValueSource(ints = {4, 5})
    void survivorsServeTheirRecords(int lostSeniorCount) {
        List<SimulatedRouter> survivors = saveAndCrashHalf(lostSeniorCount);
        NetworkDefinition recovered = ShrinkingTableTest.declareRecovery(network, survivors);
        survivors.forEach(router -> router.start(recovered));
        network.advanceTime(180_000);

        assertThat(reader.getNode().getMembership().getTable().size()).isEqualTo(survivors.size());
        assertThat(services.stream()
                        .map(service -> reader.lookup(service.address()).getStatus()))
                .containsOnly(OperationResult.Status.FOUND);
        assertThat(survivors).allMatch(router -> router.getNode().getStatus().isHealthy());
        DirectoryAssertions.assertSaved(reader, network.createService(), network.createRecord());
    }

    @Test
    void recoveryAwaitsEverySurvivor() {
        List<SimulatedRouter> survivors = saveAndCrashHalf(5);
        NetworkDefinition recovered = ShrinkingTableTest.declareRecovery(network, survivors);
        survivors.get(0).crash();
        survivors.subList(1, survivors.size()).forEach(router -> router.start(recovered));
        network.advanceTime(150_000);

        assertThat(reader.lookup(network.createService().address())).isInstanceOf(OperationResult.Unavailable.class);
    }

    @Test
    void completedRecoveryExcusesNoLaterLoss() {
        List<SimulatedRouter> survivors = saveAndCrashHalf(5);
        NetworkDefinition recovered = ShrinkingTableTest.declareRecovery(network, survivors);
        survivors.forEach(router -> router.start(recovered));
        network.advanceTime(180_000);
        ServiceIdentity service = network.createService();
        survivors.get(0).crash();
        DirectoryAssertions.assertSaved(reader, service, network.createRecord());

        survivors.subList(1, survivors.size()).forEach(SimulatedRouter::eraseDisk);
        survivors.forEach(router -> router.start(recovered));
        network.advanceTime(20_000);
        survivors.forEach(router -> router.start(recovered));
        network.advanceTime(20_000);

        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.Unavailable.class);
    }

    /** Returns the survivors. */
    private List<SimulatedRouter> saveAndCrashHalf(int lostSeniorCount) {
        services.forEach(service -> DirectoryAssertions.assertSaved(reader, service, network.createRecord()));
        network.advanceTime(5000);
        List<SimulatedRouter> floodfills = network.getRouters().subList(0, FLOODFILL_COUNT);
        List<SimulatedRouter> survivors = floodfills.subList(lostSeniorCount, lostSeniorCount + FLOODFILL_COUNT / 2);
        floodfills.stream().filter(router -> !survivors.contains(router)).forEach(SimulatedRouter::crash);
        network.advanceTime(60_000);
        return survivors;
    }
}
