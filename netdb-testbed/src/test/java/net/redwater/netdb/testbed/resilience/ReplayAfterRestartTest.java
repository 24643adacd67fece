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
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A query from a tunnel is answered once, also if its target restarts (R13). */
class ReplayAfterRestartTest {
    private record SentDatagram(int senderIndex, Endpoint destination, byte[] bytes) {}

    private final List<SentDatagram> sentDatagrams = new ArrayList<>();

    @Test
    void replayedLookupIsDroppedIfOneOtherClockIsSlow() {
        assertReplayedLookupsAreDropped(4, 1);
    }

    @Test
    @KnownIssue(bug = "203", failure = "answers to replayed lookups")
    void replayedLookupIsDroppedIfTwoOtherClocksAreSlow() {
        assertReplayedLookupsAreDropped(5, 2);
    }

    @Test
    void replayedLookupIsDroppedIfAllClocksAreEqual() {
        assertReplayedLookupsAreDropped(4, 0);
    }

    private void assertReplayedLookupsAreDropped(int floodfillCount, int slowClockCount) {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(floodfillCount)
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
        for (int index = floodfillCount - slowClockCount; index < floodfillCount; index++) {
            network.getRouter(index).setClockOffsetMillis(-25_000);
        }
        network.getRouters().forEach(SimulatedRouter::start);
        network.runUntilHealthy();
        ServiceIdentity service = network.createService();
        ServiceRecord record = network.createRecord();
        assertSaved(network.getRouter(floodfillCount), service, record);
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
