package net.redwater.netdb.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import java.util.zip.CRC32;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import org.junit.jupiter.api.Test;

class RandomStreamsTest {
    @Test
    void drawsOutsideOfTheComponentsChangeNoDatagram() {
        long checksum = computeTrafficChecksum(environment -> {});

        assertThat(computeTrafficChecksum(environment -> {
                    environment.random().nextLong();
                    environment.withRandomStream("unused").random().nextLong();
                }))
                .isEqualTo(checksum);
        assertThat(computeTrafficChecksum(environment ->
                        environment.withRandomStream("tunnel").random().nextLong()))
                .as("checksum after a draw from a component's own stream")
                .isNotEqualTo(checksum);
    }

    private static long computeTrafficChecksum(Consumer<Environment> startAction) {
        CRC32 checksum = new CRC32();
        SimulatedNetwork network = SimulatedNetwork.builder()
                .customizer(new NodeCustomizer() {
                    @Override
                    public Environment customizeEnvironment(int routerIndex, Environment environment) {
                        startAction.accept(environment);
                        return environment.withTransport((destination, datagram) -> {
                            checksum.update(datagram);
                            environment.transport().send(destination, datagram);
                        });
                    }
                })
                .start();
        ServiceIdentity service = network.createService();
        network.getRouter(20).publish(service, network.createRecord());
        network.getRouter(21).lookup(service.address());
        network.advanceTime(60_000);
        return checksum.getValue();
    }
}
