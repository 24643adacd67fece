package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.record.ClientKey;
import net.redwater.netdb.core.record.ClientPublicKey;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The host's uplink delays every datagram, so that a call has no time for three round trips. */
class SlowRemovalTest {
    private static final int HOST_INDEX = 20;

    private long uplinkDelayMillis;

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .customizer(new NodeCustomizer() {
                @Override
                public Environment customizeEnvironment(int routerIndex, Environment environment) {
                    return routerIndex != HOST_INDEX
                            ? environment
                            : environment.withTransport((destination, datagram) -> environment
                                    .scheduler()
                                    .schedule(
                                            uplinkDelayMillis,
                                            () -> environment.transport().send(destination, datagram)));
                }
            })
            .start();

    @ParameterizedTest
    @ValueSource(longs = {2700, 3000, 4000})
    void removalIsSavedIfTwoRoundTripsFit(long delayMillis) {
        assertRemovalIsSavedWhereAnUpdateIs(delayMillis);
    }

    @Test
    void removalIsSavedIfOnlyOneRoundTripFits() {
        assertRemovalIsSavedWhereAnUpdateIs(5000);
    }

    private void assertRemovalIsSavedWhereAnUpdateIs(long delayMillis) {
        ClientPublicKey client =
                ClientKey.of(network.getCrypto().hash(new byte[1])).derivePublicKey(network.getCrypto());
        ServiceRecord record = network.createRecord().withAuthorizedClients(List.of(client));
        Publisher publisher = network.getRouter(HOST_INDEX).getPublisher(network.createService());
        assertThat(publishRecord(publisher, record)).isInstanceOf(OperationResult.Saved.class);
        uplinkDelayMillis = delayMillis;
        network.advanceTime(200_000);
        // The first call builds the tunnels.
        publishRecord(publisher, record);
        assertThat(publishRecord(publisher, record))
                .as("result of the update")
                .isInstanceOf(OperationResult.Saved.class);

        assertThat(publishRecord(publisher, record.withAuthorizedClients(List.of())))
                .as("result of the removal")
                .isInstanceOf(OperationResult.Saved.class);
    }

    private OperationResult publishRecord(Publisher publisher, ServiceRecord record) {
        return network.awaitResult(
                callback -> publisher.publishService(record, ReaderPolicy.KEEP_RESTRICTION, callback));
    }
}
