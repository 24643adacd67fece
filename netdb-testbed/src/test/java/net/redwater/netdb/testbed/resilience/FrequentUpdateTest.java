package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.record.ClientKey;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** Updates of a service's record that start before the preceding update has ended. */
class FrequentUpdateTest {
    /** Shorter than one round trip through a tunnel. */
    private static final long UPDATE_INTERVAL_MILLIS = 500;

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(12)
            .linkRttMillis(200, 200)
            .start();
    private final ServiceIdentity service = network.createService();
    private final ServiceRecord record = network.createRecord();
    private final SimulatedRouter host = network.getRouter(20);

    @Test
    void frequentlyUpdatedStandbyTakesOver() {
        assertThat(network.getRouter(19).publish(service, network.createRecord()))
                .isInstanceOf(OperationResult.Saved.class);

        updateRecordForOneLifetime(HostRole.STANDBY);

        assertThat(network.getRouter(21).lookup(service.address()))
                .as("lookup after the primary's expiry")
                .isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void savedUpdatesCauseNoLapseWarning() {
        RecordedPublication first = RecordedPublication.start(host, service, record, HostRole.PRIMARY);
        network.runUntil(() -> !first.results.isEmpty(), 10_000);

        List<RecordedPublication> updates = updateRecordForOneLifetime(HostRole.PRIMARY);
        network.advanceTime(10_000);

        assertThat(updates.stream().map(update -> update.results.get(0)))
                .hasOnlyElementsOfType(OperationResult.Saved.class);
        assertThat(updates.stream().flatMap(update -> update.warnedExpiries.stream()))
                .as("expiries in lapse warnings")
                .isEmpty();
    }

    @Test
    void removalThatOverlapsAWideningIsSaved() {
        Publisher publisher = host.getPublisher(service);
        assertThat(host.publish(service, createRestrictedRecord(1))).isInstanceOf(OperationResult.Saved.class);

        publisher.publishService(createRestrictedRecord(3), ReaderPolicy.WIDEN, result -> {});
        OperationResult removal = network.awaitResult(callback ->
                publisher.publishService(createRestrictedRecord(2), ReaderPolicy.KEEP_RESTRICTION, callback));

        assertThat(removal).matches(OperationResult.Saved.class::isInstance);
    }

    private List<RecordedPublication> updateRecordForOneLifetime(HostRole role) {
        long endMillis =
                network.getTimeMillis() + network.getDefinition().parameters().serviceLifetimeMillis() + 5000;
        List<RecordedPublication> updates = new ArrayList<>();
        while (network.getTimeMillis() < endMillis) {
            updates.add(RecordedPublication.start(host, service, record, role));
            network.advanceTime(UPDATE_INTERVAL_MILLIS);
        }
        return updates;
    }

    /** The clients of a smaller {@code clientCount} are a subset of those of a larger one. */
    private ServiceRecord createRestrictedRecord(int clientCount) {
        List<ClientPublicKey> clients = new ArrayList<>();
        for (int index = 0; index < clientCount; index++) {
            byte[] privateKey = network.getCrypto().deriveKey(service.seed(), "test client " + index);
            clients.add(ClientKey.of(privateKey).derivePublicKey(network.getCrypto()));
        }
        return record.withAuthorizedClients(clients);
    }
}
