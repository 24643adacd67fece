package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.testbed.driver.ForwardingStorage;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** A network of 3 founders and 12 relays gains 5 floodfills. Then floodfills lose {@code state.db}, and keep {@code records.db}. */
class LostStateDatabaseTest {
    private static final String DENIED_LOOKUP = "lookup beside the founders";
    private static final String FAILED_PUBLISH = "publish after the restart of all floodfills";
    private static final int LATER_FLOODFILL_COUNT = 5;
    private static final Set<Storage.Table> RECORD_TABLES =
            EnumSet.of(Storage.Table.RECORDS, Storage.Table.REPLICA_STATE, Storage.Table.RETIREMENTS);

    /** Whether routers that start find no row of {@code state.db}. */
    private boolean stateDatabaseLost;

    private final SimulatedNetwork network = ShrinkingTableTest.configureNetwork(3)
            .customizer(new StateDatabaseEraser())
            .start();
    private final List<SimulatedRouter> founders =
            List.copyOf(network.getRouters().subList(0, 3));

    @Test
    void foundersWithoutARecoveryDenyNoSave() {
        assertSeparatedFoundersDenyNoSave(network.getDefinition());
    }

    @Test
    void foundersWithARecoveryFromBeforeTheGrowthDenyNoSave() {
        assertSeparatedFoundersDenyNoSave(ShrinkingTableTest.declareRecovery(network, founders));
    }

    @Test
    void networkRecoversAfterAllFloodfillsLoseBothDatabases() {
        admitLaterFloodfills(network.getDefinition());

        for (SimulatedRouter floodfill : getFloodfills()) {
            floodfill.crash();
            floodfill.eraseDisk();
            floodfill.start();
        }

        assertPublishesResume();
    }

    @Test
    void networkRecoversAfterAllFloodfillsLoseOnlyTheStateDatabase() {
        admitLaterFloodfills(network.getDefinition());

        restartWithoutStateDatabase(getFloodfills(), network.getDefinition());

        assertPublishesResume();
    }

    private void assertSeparatedFoundersDenyNoSave(NetworkDefinition definition) {
        network.getRouters().forEach(router -> router.start(definition));
        network.runUntilHealthy();
        admitLaterFloodfills(definition);
        List<SimulatedRouter> founderSide = network.getRouters().subList(0, 9);
        network.partitionRouters(founderSide);

        restartWithoutStateDatabase(founderSide, definition);
        advancePastServiceRetention();
        ServiceIdentity service = network.createService();
        DirectoryAssertions.assertSaved(network.getRouter(14), service, network.createRecord());

        assertThat(network.getRouter(3).lookup(service.address()).getStatus())
                .as(DENIED_LOOKUP)
                .isNotEqualTo(OperationResult.Status.NOT_FOUND);
    }

    private void assertPublishesResume() {
        advancePastServiceRetention();
        advancePastServiceRetention();

        assertThat(network.getRouter(3)
                        .publish(network.createService(), network.createRecord())
                        .getStatus())
                .as(FAILED_PUBLISH)
                .isEqualTo(OperationResult.Status.SAVED);
    }

    private void admitLaterFloodfills(NetworkDefinition definition) {
        for (int index = 0; index < LATER_FLOODFILL_COUNT; index++) {
            network.addRouter(Reachability.PUBLIC, FloodfillMode.ON).start(definition);
        }
        network.runUntil(
                () -> network.getRouters().stream()
                        .allMatch(router ->
                                router.getNode().getMembership().getTable().size()
                                        == founders.size() + LATER_FLOODFILL_COUNT),
                200_000);
        network.advanceTime(70_000);
    }

    private List<SimulatedRouter> getFloodfills() {
        return network.getRouters().stream()
                .filter(router -> router.getIndex() < 3 || router.getIndex() >= 15)
                .toList();
    }

    private void restartWithoutStateDatabase(List<SimulatedRouter> routers, NetworkDefinition definition) {
        stateDatabaseLost = true;
        routers.forEach(router -> router.start(definition));
        stateDatabaseLost = false;
    }

    private void advancePastServiceRetention() {
        network.advanceTime(network.getDefinition().parameters().getRetentionMillis(RecordType.SERVICE) + 60_000);
    }

    private final class StateDatabaseEraser implements NodeCustomizer {
        @Override
        public Environment customizeEnvironment(int routerIndex, Environment environment) {
            boolean hidesState = stateDatabaseLost;
            return environment.withStorage(new ForwardingStorage(environment.storage()) {
                @Override
                public void load(Table table, BiConsumer<byte[], byte[]> visitor) {
                    if (!hidesState || RECORD_TABLES.contains(table)) {
                        super.load(table, visitor);
                    }
                }
            });
        }
    }
}
