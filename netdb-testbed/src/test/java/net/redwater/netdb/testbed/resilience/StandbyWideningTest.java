package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.AuthorizedAddress;
import net.redwater.netdb.core.record.ClientKey;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** A widening of a service without a live record, followed by an update with the same readers before it has a result. */
class StandbyWideningTest {
    private final SimulatedNetwork network =
            SimulatedNetwork.builder().floodfillCount(12).start();
    private final ServiceIdentity service = network.createService();
    private final SimulatedRouter host = network.getRouter(20);

    @Test
    void updateKeepsTheWideningOfAPrimary() {
        assertWideningIsPublished(HostRole.PRIMARY);
    }

    @Test
    void updateKeepsTheWideningOfAStandby() {
        assertWideningIsPublished(HostRole.STANDBY);
    }

    private void assertWideningIsPublished(HostRole role) {
        ClientKey addedClient = createClientKey("added");
        ServiceRecord narrowRecord = createRestrictedRecord(createClientKey("first"));
        ServiceRecord wideRecord = createRestrictedRecord(createClientKey("first"), addedClient);
        assertThat(host.publish(service, narrowRecord)).isInstanceOf(OperationResult.Saved.class);
        OperationResult withdrawal = network.awaitResult(host.getPublisher(service)::withdraw);
        assertThat(withdrawal).isInstanceOf(OperationResult.Saved.class);

        RecordedPublication.start(host, service, wideRecord, role, ReaderPolicy.WIDEN);
        RecordedPublication.start(host, service, wideRecord, role);
        network.advanceTime(20_000);

        assertThat(network.getRouter(21).lookup(new AuthorizedAddress(service.address(), addedClient)))
                .as("lookup of the added client")
                .isInstanceOf(OperationResult.Found.class);
    }

    private ClientKey createClientKey(String name) {
        return ClientKey.of(network.getCrypto().deriveKey(service.seed(), "test client " + name));
    }

    private ServiceRecord createRestrictedRecord(ClientKey... clients) {
        return network.createRecord()
                .withAuthorizedClients(List.of(clients).stream()
                        .map(client -> client.derivePublicKey(network.getCrypto()))
                        .toList());
    }
}
