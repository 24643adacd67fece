package net.redwater.netdb.core.tunnel;

import static net.redwater.netdb.core.tunnel.TunnelTestNetwork.CLIENT_TUNNEL_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What probes, receipts and replacements cost and achieve when relays are slow or discard cells. */
class TunnelUpkeepTest {
    private static final long DELAY_MILLIS = 55;

    private TunnelTestNetwork fixture;
    private long delaySeed;
    private TunnelPool pool;

    @BeforeEach
    void createPool() {
        fixture = new TunnelTestNetwork(30);
        fixture.network.setDelayMillis(DELAY_MILLIS);
        pool = fixture.createClientPool();
        fixture.network.getCapturedDatagrams().clear();
    }

    /** The delays depend on the datagrams' bytes, so any change of the wire format draws them anew. */
    @Test
    void lastingQueueingDelayCausesFewProbesAndNoRebuild() {
        int runCount = 8;
        long probeCount = 0;
        for (delaySeed = 0; delaySeed < runCount; delaySeed++) {
            createPool();
            addQueueingDelay();
            sendRequests(60);
            long cellCount = fixture.countOriginMessages(DatagramType.CELL);
            long buildCount = fixture.getStartedBuildCount();

            sendRequests(240);

            long drawProbeCount = fixture.countOriginMessages(DatagramType.CELL) - cellCount - 240;
            assertThat(4 * drawProbeCount / CLIENT_TUNNEL_COUNT)
                    .as("probes per 4 tunnels with delaySeed %d", delaySeed)
                    .isLessThan(35);
            probeCount += drawProbeCount;
            assertThat(fixture.getStartedBuildCount()).isEqualTo(buildCount);
        }
        assertThat(4 * probeCount / CLIENT_TUNNEL_COUNT / runCount)
                .as("probes per 4 tunnels; an idle pool sends 21")
                .isLessThan(28);
    }

    @Test
    void firstHopThatBecomesSlowCausesNoRebuildAndIsKept() {
        Set<RecordKey> firstHopKeys = TunnelTestNetwork.getFirstHopKeys(pool);
        Endpoint slowHop = fixture.getRelay(pool.getTunnels().get(0), 0).contact.endpoint();
        fixture.network.setDelayFunction(
                datagram -> DELAY_MILLIS + (datagram.destination().equals(slowHop) ? 800 : 0));

        sendRequests(400);

        assertThat(fixture.getStartedBuildCount()).isEqualTo(CLIENT_TUNNEL_COUNT);
        assertThat(fixture.origin.manager.getStatus().firstHopCount()).isEqualTo(2);
        assertThat(TunnelTestNetwork.getFirstHopKeys(fixture.createClientPool()))
                .isEqualTo(firstHopKeys);
    }

    @Test
    void suddenDelayOnAllLinksCausesNoRebuild() {
        fixture.network.setDelayMillis(3 * DELAY_MILLIS);

        sendRequests(400);

        assertThat(fixture.getStartedBuildCount()).isEqualTo(CLIENT_TUNNEL_COUNT);
        assertThat(fixture.origin.manager.getStatus().firstHopCount()).isEqualTo(2);
    }

    @Test
    void failoverIsFastAgainAfterTheDelayHasEnded() {
        addQueueingDelay();
        sendRequests(60);
        fixture.network.setDelayMillis(DELAY_MILLIS);
        fixture.scheduler.advanceTime(13 * 60_000);

        pool.getTunnels().forEach(tunnel -> fixture.getRelay(tunnel, 2).host.crashProcess());

        assertThat(fixture.measureRecoveryMillis(pool)).isLessThan(3_000);
    }

    @Test
    void roundTripFollowsTheRelaysWithinSecondsAndIgnoresSlowFloodfills() {
        Tunnel tunnel = pool.getTunnels().get(0);
        fixture.floodfill.host.crashProcess();
        Request request = Request.createSingle(
                fixture.floodfill.contact,
                fixture.createRequest().targets().get(0).payload(),
                800);

        for (long delayMillis : List.of(DELAY_MILLIS, 3 * DELAY_MILLIS)) {
            fixture.network.setDelayMillis(delayMillis);
            fixture.awaitResponse(tunnel, request);
            fixture.awaitResponse(tunnel, request);

            assertThat(tunnel.getRoundTripMillis()).isEqualTo(6 * delayMillis);
        }
    }

    @Test
    void answerToAnEarlierRequestDoesNotEndTheTimeoutOfALaterOne() {
        Tunnel tunnel = pool.getTunnels().get(0);
        // Links without slack report no stall.
        fixture.scheduler.setLagMillis(10);
        sendRequests(5);
        tunnel.send(fixture.createRequest(), response -> fixture.network.setLossProbability(1));
        fixture.scheduler.advanceTime(6 * DELAY_MILLIS);

        tunnel.send(fixture.createRequest(), response -> {});
        fixture.scheduler.advanceTime(1_200);

        assertThat(tunnel.isWorking()).isFalse();
    }

    @Test
    void overlappingRequestsToASilentFloodfillCauseNoProbe() {
        Tunnel tunnel = pool.getTunnels().get(0);
        fixture.floodfill.host.crashProcess();
        fixture.network.getCapturedDatagrams().clear();

        for (int index = 0; index < 25; index++) {
            tunnel.send(fixture.createRequest(), response -> {});
            fixture.scheduler.advanceTime(30L * index);
        }

        assertThat(fixture.getOriginDatagrams(DatagramType.CELL)).hasSize(25);
    }

    @Test
    void timeoutNotifiesOperationsAndWithholdsTheTunnelEvenAfterItsLateAnswer() {
        Tunnel tunnel = pool.getTunnels().get(0);
        List<Boolean> offeredAtNotification = new ArrayList<>();
        pool.addDemand(() -> offeredAtNotification.add(pool.getTunnels().contains(tunnel)));
        fixture.network.setLossProbability(1);
        tunnel.send(fixture.createRequest(), response -> {});
        fixture.scheduler.runUntil(() -> !pool.getTunnels().contains(tunnel), 1_000);
        assertThat(offeredAtNotification).containsExactly(false);

        fixture.network.setLossProbability(0);
        fixture.scheduler.advanceTime(5_000);
        assertThat(pool.getTunnels()).doesNotContain(tunnel);
        fixture.scheduler.advanceTime(15_000);
        assertThat(pool.getTunnels()).contains(tunnel);
    }

    @Test
    void concurrentSlowRequestsShareOneReceipt() {
        Tunnel tunnel = pool.getTunnels().get(0);
        fixture.floodfill.host.crashProcess();

        for (int index = 0; index < 3; index++) {
            tunnel.send(fixture.createRequest(), response -> {});
            fixture.scheduler.advanceTime(50);
        }
        fixture.scheduler.advanceTime(2_000);

        assertThat(fixture.getDatagrams(DatagramType.CELL))
                .filteredOn(datagram -> datagram.destination().equals(fixture.origin.contact.endpoint()))
                .hasSize(1);
    }

    @Test
    void replacementThatEchoesItsProbeDisplacesThoseThatHaveNot() {
        Set<RecordKey> hostileKeys = TunnelTestNetwork.getFirstHopKeys(pool);
        fixture.relays.subList(0, 6).forEach(relay -> hostileKeys.add(relay.identity.key()));
        Set<Endpoint> hostileEndpoints = hostileKeys.stream()
                .map(key -> fixture.getRelay(key).contact.endpoint())
                .collect(Collectors.toSet());
        fixture.network.setFilter(datagram ->
                datagram.getType() != DatagramType.CELL || !hostileEndpoints.contains(datagram.destination()));

        pool.getTunnels().get(0).send(fixture.createRequest(), response -> {});
        fixture.scheduler.runUntil(
                () -> fixture.getDatagrams(DatagramType.CELL).stream()
                        .anyMatch(datagram -> datagram.destination().equals(fixture.origin.contact.endpoint())),
                10_000);
        fixture.scheduler.advanceTime(DELAY_MILLIS);

        assertThat(pool.getTunnels())
                .isNotEmpty()
                .flatMap(Tunnel::getRelayKeys)
                .doesNotContainAnyElementsOf(hostileKeys);
    }

    @Test
    void replacementsOnStandbysAvoidTheRelaysOfSuspectTunnels() {
        List<Tunnel> tunnels = pool.getTunnels();
        fixture.network.setFilter(datagram -> datagram.getType() != DatagramType.CELL);

        tunnels.get(0).send(fixture.createRequest(), response -> {});
        fixture.scheduler.runUntil(() -> Collections.disjoint(pool.getTunnels(), tunnels), 5_000);
        fixture.scheduler.advanceTime(DELAY_MILLIS);

        assertThat(pool.getTunnels())
                .hasSize(4)
                .flatMap(Tunnel::getRelayKeys)
                .noneMatch(key -> tunnels.stream()
                        .anyMatch(tunnel -> tunnel.getRelayKeys().contains(key)));
    }

    @Test
    void tunnelThatLosesPartsOfItsResponsesIsReplaced() {
        Tunnel tunnel = pool.getTunnels().get(0);
        fixture.handler = request -> request.reply(new byte[1], new byte[1_500]);
        fixture.network.setFilter(datagram -> !datagram.destination().equals(fixture.origin.contact.endpoint())
                || datagram.bytes().length < Transport.MAX_DATAGRAM_BYTES);

        for (int index = 0; index < 2; index++) {
            assertThat(pool.getTunnels()).contains(tunnel);
            tunnel.send(fixture.createRequest(), response -> {});
            fixture.scheduler.advanceTime(1_500);
        }

        assertThat(pool.getTunnels()).doesNotContain(tunnel);
    }

    /** Makes one in 20 datagrams wait, together with its retransmissions. */
    private void addQueueingDelay() {
        fixture.network.setDelayFunction(datagram -> DELAY_MILLIS
                + (new SplittableRandom(delaySeed + Arrays.hashCode(datagram.bytes())).nextInt(20) == 0 ? 700 : 0));
    }

    private void sendRequests(int requestCount) {
        for (int index = 0; index < requestCount; index++) {
            pool.getTunnels().get(0).send(fixture.createRequest(), response -> {});
            fixture.scheduler.advanceTime(500);
        }
    }
}
