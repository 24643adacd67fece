package net.redwater.netdb.testbed.rotation;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.testbed.plan.Plan;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

class RotationTest {
    private static final long ROTATION_MILLIS = Plan.START_MILLIS + 60_000;

    @Test
    void versionPublishedOneSecondBeforeARotationReplacesTheOlderOnOldAndNewReplicas() {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(60)
                .relayCount(20)
                .lossPercent(0.5)
                .epochSchedule((key, wallTimeMillis) -> wallTimeMillis < ROTATION_MILLIS ? 0 : 1)
                .build();
        SimulatedRouter publisher = network.getRouter(60);
        List<SimulatedRouter> readers = network.getRouters().subList(61, 63);
        readers.get(0).setClockOffsetMillis(-20_000);
        readers.get(1).setClockOffsetMillis(20_000);
        network.getRouters().forEach(SimulatedRouter::start);
        network.runUntilHealthy();
        ServiceIdentity service = network.createService();
        SignedRecord older = assertSaved(publisher, service, network.createRecord());
        network.advanceTime(ROTATION_MILLIS - 1000 - network.getTimeMillis());
        assertThat(listReplicaStamps(network, older)).hasSizeGreaterThan(16).containsOnly(older.getStamp());

        SignedRecord newer = assertSaved(publisher, service, network.createRecord());

        // One reader's clock is still in the old epoch, and the other's is in the new one.
        for (SimulatedRouter reader : readers) {
            assertThat(reader.lookup(service.address()))
                    .isInstanceOfSatisfying(
                            OperationResult.Found.class,
                            found -> assertThat(found.record().getStamp()).isEqualTo(newer.getStamp()));
        }
        network.advanceTime(ROTATION_MILLIS + 59_000 - network.getTimeMillis());
        assertThat(listReplicaStamps(network, newer)).hasSizeGreaterThan(16).containsOnly(newer.getStamp());
    }

    @Test
    void readerKeepsFindingAVersionThatAFailedPublishStoredOnlyInTheOldEpoch() {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(60)
                .relayCount(20)
                .epochSchedule((key, wallTimeMillis) -> wallTimeMillis < ROTATION_MILLIS ? 0 : 1)
                .start();
        SimulatedRouter publisher = network.getRouter(60);
        SimulatedRouter reader = network.getRouter(61);
        ServiceIdentity service = network.createService();
        assertSaved(publisher, service, network.createRecord());
        List<SimulatedRouter> newReplicas = new ArrayList<>(network.resolveContacts(FloodfillTable.of(
                        network.getDefinition().founders())
                .getReplicas(network.getDefinition()
                        .getRoutingKey(network.getCrypto(), service.address().getKey(), 1))
                .getMembers()));
        ServiceRecord update = network.createRecord();
        network.partitionRouters(newReplicas);
        assertThat(publisher.publish(service, update)).isInstanceOf(OperationResult.Unavailable.class);
        network.removePartitions();
        network.advanceTime(ROTATION_MILLIS - 2000 - network.getTimeMillis());
        assertFound(reader, service, update);

        network.advanceTime(3000);

        assertFound(reader, service, update);
    }

    /** Returns the version that each replica of epochs 0 and 1 holds for the key of {@code record}. */
    private static List<VersionStamp> listReplicaStamps(SimulatedNetwork network, SignedRecord record) {
        FloodfillTable table = FloodfillTable.of(network.getDefinition().founders());
        List<VersionStamp> stamps = new ArrayList<>();
        for (int epoch = 0; epoch <= 1; epoch++) {
            RoutingKey routingKey = network.getDefinition().getRoutingKey(network.getCrypto(), record.getKey(), epoch);
            for (SimulatedRouter replica :
                    network.resolveContacts(table.getReplicas(routingKey).getMembers())) {
                SignedRecord stored = replica.getNode().getStoredRecords().get(routingKey);
                stamps.add(stored == null ? VersionStamp.NONE : stored.getStamp());
            }
        }
        return stamps;
    }
}
