package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The two fastest replicas offer attachments that fail decryption or never arrive, or refuse. */
class InvalidAttachmentTest {
    private static final int MAX_ATTACHMENT_BYTES = 6144;
    private static final long HONEST_DELAY_MILLIS = 30;

    enum Behavior {
        LARGE,
        SMALL,
        ANNOUNCED,
        /** It sends the reply, but no fragment of the attachment. */
        WITHHELD,
        BUSY
    }

    private final Map<Integer, Behavior> behaviorsByIndex = new HashMap<>();

    @ParameterizedTest
    @CsvSource({
        "LARGE, LARGE",
        "SMALL, BUSY",
        "LARGE, BUSY",
        "ANNOUNCED, BUSY",
        "WITHHELD, BUSY",
        "ANNOUNCED, ANNOUNCED",
        "ANNOUNCED, LARGE"
    })
    void twoReplicasHideNoRecord(Behavior first, Behavior second) {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(8)
                .relayCount(32)
                .linkRttMillis(2, 4)
                .customizer(new Replicas())
                .start();
        network.advanceTime(60_000);
        ServiceIdentity service = network.createService();
        ServiceRecord body = new ServiceRecord(network.createRecord().entryPoints(), Map.of("a", "x".repeat(3800)));
        assertSaved(network.getRouter(8), service, body);
        List<SimulatedRouter> readers = network.getRouters().subList(9, 14);
        readers.forEach(reader -> assertFound(reader, service, body));

        behaviorsByIndex.putAll(Map.of(6, first, 7, second));

        assertThat(readers.stream()
                        .map(reader -> reader.lookup(service.address()).getStatus()))
                .as("lookups beside 2 hostile replicas")
                .containsOnly(OperationResult.Status.FOUND);
    }

    private final class Replicas implements NodeCustomizer {
        @Override
        public Environment customizeEnvironment(int routerIndex, Environment environment) {
            return environment.withTransport((destination, datagram) -> {
                Behavior behavior = behaviorsByIndex.get(routerIndex);
                DatagramType type = DatagramType.of(datagram);
                if (behavior == Behavior.WITHHELD && type == DatagramType.ATTACHMENT) {
                    return;
                }
                byte[] sent = datagram.clone();
                if (behavior != null && (type == DatagramType.REPLY || type == DatagramType.ATTACHMENT)) {
                    sent[sent.length - 1] ^= 1;
                } else if (behavior != null && type == DatagramType.BUSY) {
                    sent[sent.length - 1] = 0; // Clears the flag of a hot key.
                }
                environment
                        .scheduler()
                        .schedule(
                                routerIndex < 6 ? HONEST_DELAY_MILLIS : 0,
                                () -> environment.transport().send(destination, sent));
            });
        }

        @Override
        public Interceptors createInterceptors(int routerIndex, Environment environment) {
            return new Interceptors() {
                @Override
                public RequestHandler interceptHandler(RequestType type, RequestHandler handler) {
                    if (type != RequestType.LOOKUP) {
                        return handler;
                    }
                    return request -> {
                        Behavior behavior = behaviorsByIndex.get(routerIndex);
                        if (behavior == null) {
                            handler.handleRequest(request);
                            return;
                        }
                        switch (behavior) {
                            case LARGE, WITHHELD -> request.reply(new byte[1], new byte[MAX_ATTACHMENT_BYTES]);
                            case SMALL -> request.reply(new byte[1], new byte[1]);
                            case ANNOUNCED -> request.announceAttachment(4000);
                            case BUSY -> request.shedHotKeyQuery();
                        }
                    };
                }
            };
        }
    }
}
