package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.Publisher;
import net.redwater.netdb.core.record.ClientKey;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lookup of a withdrawal takes over 3 s, because the host's uplink delays every datagram. */
class SlowWithdrawalTest {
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
    @ValueSource(longs = {1600, 2000})
    void privateServiceResumesWithItsList(long delayMillis) {
        ServiceRecord record = network.createRecord()
                .withAuthorizedClients(List.of(
                        ClientKey.of(network.getCrypto().hash(new byte[1])).derivePublicKey(network.getCrypto())));
        Publisher publisher = network.getRouter(HOST_INDEX).getPublisher(network.createService());
        assertThat(publishRecord(publisher, record)).isInstanceOf(OperationResult.Saved.class);
        uplinkDelayMillis = delayMillis;
        network.advanceTime(200_000);

        assertThat(network.awaitResult(publisher::withdraw)).isInstanceOf(OperationResult.Saved.class);
        uplinkDelayMillis = 0;

        assertThat(publishRecord(publisher, record)).isInstanceOf(OperationResult.Saved.class);
    }

    private OperationResult publishRecord(Publisher publisher, ServiceRecord record) {
        return network.awaitResult(
                callback -> publisher.publishService(record, ReaderPolicy.KEEP_RESTRICTION, callback));
    }
}
