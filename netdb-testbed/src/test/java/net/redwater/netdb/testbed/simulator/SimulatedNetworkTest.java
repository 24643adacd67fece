package net.redwater.netdb.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceAddress;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulatedNetworkTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firewalledRouterJoinsAndFindsAPublishedRecord(boolean realCrypto) {
        SimulatedNetwork network =
                SimulatedNetwork.builder().realCrypto(realCrypto).start();
        ServiceIdentity service = network.createService();
        ServiceRecord record = network.createRecord();
        assertThat(network.getRouter(20).publish(service, record)).isInstanceOf(OperationResult.Saved.class);

        SimulatedRouter reader = network.addRouter(Reachability.FIREWALLED, FloodfillMode.OFF);
        reader.start();

        assertThat(reader.lookup(service.address()))
                .isInstanceOfSatisfying(
                        OperationResult.Found.class,
                        found -> assertThat(found.body()).isEqualTo(record));
    }

    @Test
    void restartLoadsTheKeptErasedOrRestoredDisk() {
        SimulatedNetwork network = SimulatedNetwork.builder().start();
        ServiceIdentity service = network.createService();
        network.getRouter(20).publish(service, network.createRecord());
        network.advanceTime(1000);
        SimulatedRouter replica = network.getClosestReplicas(service.address()).get(0);
        int backupId = replica.createBackup();

        assertThat(restartAndLoadKeys(replica)).contains(service.address().getKey());
        replica.eraseDisk();
        assertThat(restartAndLoadKeys(replica)).isEmpty();
        replica.restoreBackup(backupId);
        assertThat(restartAndLoadKeys(replica)).contains(service.address().getKey());
    }

    @Test
    void pausedRouterCompletesItsLookupOnlyAfterItResumes() {
        SimulatedNetwork network = SimulatedNetwork.builder().start();
        SimulatedRouter reader = network.getRouter(20);
        List<OperationResult> results = new ArrayList<>();
        reader.getClient().lookup(network.createService().address(), results::add);

        reader.setPaused(true);
        network.advanceTime(2000);
        assertThat(results).isEmpty();
        reader.setPaused(false);
        network.advanceTime(8000);

        assertThat(results).singleElement().isInstanceOf(OperationResult.NotFound.class);
    }

    @Test
    void partitionedRouterGetsNoAnswerUntilThePartitionIsRemoved() {
        SimulatedNetwork network = SimulatedNetwork.builder().start();
        SimulatedRouter reader = network.getRouter(20);
        ServiceAddress address = network.createService().address();

        network.partitionRouters(List.of(reader));
        assertThat(reader.lookup(address)).isInstanceOf(OperationResult.Unavailable.class);
        network.removePartitions();
        network.runUntilHealthy();

        assertThat(reader.lookup(address)).isInstanceOf(OperationResult.NotFound.class);
    }

    private static List<RecordKey> restartAndLoadKeys(SimulatedRouter router) {
        router.start();
        return router.getNode().getStoredRecords().values().stream()
                .map(SignedRecord::getKey)
                .toList();
    }
}
