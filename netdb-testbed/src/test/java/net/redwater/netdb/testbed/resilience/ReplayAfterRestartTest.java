package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** A query from a tunnel is answered once, also if its target restarts (R13). */
class ReplayAfterRestartTest {
    private static final int FLOODFILL_COUNT = 4;

    private record SentDatagram(int senderIndex, Endpoint destination, byte[] bytes) {}

    private final List<SentDatagram> sentDatagrams = new ArrayList<>();

    @Test
    void replayedLookupIsDroppedIfOneOtherClockIsSlow() {
        assertReplayedLookupsAreDropped(-25_000);
    }

    @Test
    void replayedLookupIsDroppedIfAllClocksAreEqual() {
        assertReplayedLookupsAreDropped(0);
    }

    private void assertReplayedLookupsAreDropped(long clockOffsetMillis) {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(FLOODFILL_COUNT)
                .relayCount(8)
                .linkRttMillis(2, 4)
                .customizer(new NodeCustomizer() {
                    @Override
                    public Environment customizeEnvironment(int routerIndex, Environment environment) {
                        return environment.withTransport((destination, datagram) -> {
                            sentDatagrams.add(new SentDatagram(routerIndex, destination, datagram.clone()));
                            environment.transport().send(destination, datagram);
                        });
                    }
                })
                .build();
        network.getRouter(FLOODFILL_COUNT - 1).setClockOffsetMillis(clockOffsetMillis);
        network.getRouters().forEach(SimulatedRouter::start);
        network.runUntilHealthy();
        ServiceIdentity service = network.createService();
        ServiceRecord record = network.createRecord();
        assertSaved(network.getRouter(FLOODFILL_COUNT), service, record);
        sentDatagrams.clear();
        network.getRouters().forEach(reader -> assertFound(reader, service, record));
        SimulatedRouter target = network.getRouter(0);
        List<SentDatagram> queries = sentDatagrams.stream()
                .filter(datagram ->
                        datagram.destination().equals(target.getContact().endpoint())
                                && !DatagramType.of(datagram.bytes()).isTunnelTraffic())
                .toList();
        assertThat(queries).isNotEmpty();
        target.crash();
        target.start();
        network.runUntilHealthy();
        long answerCount = getAnswerCount(target);

        queries.forEach(query -> target.getNode()
                .handleDatagram(
                        network.getRouter(query.senderIndex()).getContact().endpoint(), query.bytes()));
        network.advanceTime(100);

        assertThat(getAnswerCount(target) - answerCount)
                .as("answers to replayed lookups")
                .isZero();
    }

    private static long getAnswerCount(SimulatedRouter floodfill) {
        return floodfill
                .getMetrics()
                .getCounter("floodfill_answers", "Lookup queries answered.")
                .getValue();
    }
}
