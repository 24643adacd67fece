package net.redwater.netdb.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.testing.FailureRate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TunnelDeliveryTest {
    private final TunnelTestNetwork fixture = new TunnelTestNetwork(20);
    private final List<Response> responses = new ArrayList<>();

    @Test
    void floodfillSeesOnlyTheLastRelay() {
        Tunnel tunnel = buildTunnel();

        Response response = fixture.awaitResponse(tunnel, fixture.createRequest());

        assertThat(response.replies().get(0).payload()).containsExactly(1);
        assertThat(fixture.servedRequests)
                .extracting(IncomingRequest::getSource)
                .containsExactly(fixture.getRelay(tunnel, 2).contact.endpoint());
    }

    @Test
    void buildTakesOneRoundTrip() {
        assertThat(buildTunnel().getRoundTripMillis()).isEqualTo(60);
    }

    @Test
    void largestUploadAndAttachmentSurviveReordering() {
        Tunnel tunnel = buildTunnel();
        RandomGenerator random = new SplittableRandom(3);
        fixture.network.setDelayFunction(datagram -> random.nextInt(1, 20));
        fixture.handler = request -> request.requestUpload(upload -> request.reply(new byte[1], upload));
        byte[] blob = new byte[Request.MAX_BLOB_BYTES];
        random.nextBytes(blob);

        Response response = fixture.awaitResponse(
                tunnel, new Request(fixture.createRequest().targets(), List.of(), 1, blob, true, 3000));

        assertThat(response.replies().get(0).attachment()).isEqualTo(blob);
    }

    @Test
    void lossOnAnyLinkCostsOneLinkTimeout() {
        fixture.network.setDelayMillis(50);
        Tunnel tunnel = buildTunnel();
        long losslessMillis = measureRequestMillis(tunnel);
        for (int linkIndex = 0; linkIndex < 6; linkIndex++) {
            // A lost response is overdue by the usual response time, which the links learn from these requests.
            for (int index = 0; index < 20; index++) {
                measureRequestMillis(tunnel);
            }
            int[] cellsUntilLoss = {linkIndex};
            fixture.network.setFilter(datagram -> datagram.getType() != DatagramType.CELL || cellsUntilLoss[0]-- != 0);

            assertThat(measureRequestMillis(tunnel) - losslessMillis).isBetween(100L, 150L);
        }
        assertThat(fixture.servedRequests).hasSize(1 + 6 * 21);
    }

    /** A link repeats a datagram only once, so a few are lost. Without that, 11% of the builds and 15% of the requests would be. */
    @Test
    void buildsAndRequestsSurviveLossOnSlowLinks() {
        fixture.network.setDelayMillis(200);
        fixture.network.setLossProbability(0.02);
        int requestCount = 0;
        int answeredCount = 0;
        for (int poolIndex = 0; poolIndex < 100; poolIndex++) {
            TunnelPool pool = fixture.createClientPool();
            for (Tunnel tunnel : pool.getTunnels()) {
                responses.clear();
                Cancellable request = tunnel.send(fixture.createRequest(), responses::add);
                fixture.scheduler.advanceTime(3_999);
                request.cancel();
                requestCount++;
                answeredCount += responses.stream()
                                .anyMatch(response -> response.replies().size() == 1)
                        ? 1
                        : 0;
            }
            pool.close();
        }
        assertThat(answeredCount).isGreaterThan(requestCount * 975 / 1000);
        assertThat(fixture.origin.host.getCounterValue("tunnel_builds_completed"))
                .isGreaterThan(fixture.getStartedBuildCount() * 985 / 1000);
        assertThat(fixture.origin.host.getCounterValue("tunnel_failures")).isLessThan(3);
    }

    @Test
    void busyTunnelSendsNoAcknowledgmentDatagrams() {
        fixture.network.setDelayMillis(0);
        Tunnel tunnel = buildTunnel();
        fixture.network.getCapturedDatagrams().clear();

        sendRequests(tunnel, 100, 25);

        assertThat(fixture.getDatagrams(DatagramType.CELL)).hasSize(600);
        assertThat(fixture.getDatagrams(DatagramType.LINK_ACK)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void firstLossOfANewTunnelIsRepaired(int linkIndex) {
        Tunnel tunnel = buildTunnel();
        long losslessMillis = measureRequestMillis(tunnel);
        int[] cellsUntilLoss = {linkIndex};
        fixture.network.setFilter(datagram -> datagram.getType() != DatagramType.CELL || cellsUntilLoss[0]-- != 0);

        assertThat(measureRequestMillis(tunnel) - losslessMillis).isBetween(1L, 150L);
        assertThat(fixture.servedRequests).hasSize(2);
    }

    @Test
    void onlyForwardCellsAreAcknowledgedAndNoneOnceLinksProveLossless() {
        fixture.network.setDelayMillis(50);
        Tunnel tunnel = buildTunnel();

        assertThat(countAcknowledgmentsOfTenRequests(tunnel, 50))
                .as("3 per request, and keepalives")
                .isBetween(30, 33);
        assertThat(countAcknowledgmentsOfTenRequests(tunnel, 1_100))
                .as("keepalives")
                .isLessThanOrEqualTo(3);

        fixture.network.setLossProbability(0.01);
        sendRequests(tunnel, 300, 100);
        fixture.network.setLossProbability(0);
        assertThat(countAcknowledgmentsOfTenRequests(tunnel, 30)).isGreaterThanOrEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void crashedRelayIsReportedAfterTwoLinkTimeouts(int hopIndex) {
        fixture.network.setDelayMillis(25);
        TunnelPool pool = fixture.createClientPool();
        Tunnel tunnel = pool.getTunnels().get(0);
        fixture.getRelay(tunnel, hopIndex).host.crashProcess();

        tunnel.send(fixture.createRequest(), responses::add);
        fixture.scheduler.advanceTime(50L * hopIndex + 2 * 85);

        assertThat(pool.getTunnels()).isNotEmpty().doesNotContain(tunnel);
    }

    @Test
    @FailureRate(runCount = 16, maxFailureCount = 5, failure = "Expected size: 1000 but was: 99")
    void suddenQueueingDelayCausesNoRetransmissionStorm() {
        fixture.network.setDelayMillis(0);
        Tunnel tunnel = buildTunnel();
        fixture.network.setDelayMillis(150);

        sendRequests(tunnel, 1000, 2);
        fixture.scheduler.advanceTime(3_000);

        assertThat(fixture.servedRequests).hasSize(1000);
        assertThat(fixture.origin.host.getCounterValue("tunnel_retransmissions"))
                .isLessThan(125);
        assertThat(fixture.origin.host.getCounterValue("tunnel_failures")).isZero();
        assertThat(responses).hasSize(1000);
    }

    @Test
    void laggingRoutersSendNoAcknowledgmentsUntilTheyHaveCaughtUp() {
        fixture.network.setDelayMillis(50);
        Tunnel tunnel = buildTunnel();
        fixture.scheduler.setLagMillis(10);
        for (int index = 0; index < 5; index++) {
            fixture.awaitResponse(tunnel, fixture.createRequest());
        }
        fixture.scheduler.setLagMillis(0);
        fixture.network.getCapturedDatagrams().clear();

        fixture.awaitResponse(tunnel, fixture.createRequest());
        fixture.scheduler.advanceTime(6_000);
        assertThat(fixture.getDatagrams(DatagramType.CELL)).hasSize(6);
        assertThat(fixture.getDatagrams(DatagramType.LINK_ACK)).isEmpty();

        fixture.awaitResponse(tunnel, fixture.createRequest());
        assertThat(fixture.getDatagrams(DatagramType.LINK_ACK)).isNotEmpty();
    }

    @Test
    void cellWhoseTimeoutPassedWithoutSlackIsRepairedOnceAGapProvesItsLoss() {
        fixture.network.setDelayMillis(400);
        Tunnel tunnel = buildTunnel();
        int[] cellsUntilLoss = {0};
        fixture.network.setFilter(datagram -> datagram.getType() != DatagramType.CELL || cellsUntilLoss[0]-- != 0);
        fixture.scheduler.setLagMillis(15);
        long earlierCount = fixture.origin.host.getCounterValue("tunnel_retransmissions");

        tunnel.send(fixture.createRequest(), responses::add);
        fixture.scheduler.advanceTime(1_500);
        assertThat(fixture.origin.host.getCounterValue("tunnel_retransmissions"))
                .isEqualTo(earlierCount);
        tunnel.send(fixture.createRequest(), responses::add);
        fixture.scheduler.advanceTime(3_000);

        assertThat(fixture.servedRequests).hasSize(2);
    }

    @Test
    void laggingRoutersRepairTheLastFragmentOfAResponse() {
        fixture.network.setDelayMillis(50);
        Tunnel tunnel = buildTunnel();
        fixture.scheduler.setLagMillis(10);
        fixture.handler = request -> request.reply(new byte[1], new byte[1_500]);
        for (int index = 0; index < 5; index++) {
            fixture.awaitResponse(tunnel, fixture.createRequest());
        }
        // The request takes 3 cells, and the response has 2 fragments.
        int[] cellsUntilLoss = {4};
        fixture.network.setFilter(datagram -> datagram.getType() != DatagramType.CELL || cellsUntilLoss[0]-- != 0);

        tunnel.send(fixture.createRequest(), responses::add);
        fixture.scheduler.advanceTime(2_000);

        assertThat(responses).hasSize(1);
    }

    @Test
    void laggingRoutersRepairALossThatALaterCellProves() {
        fixture.network.setDelayMillis(50);
        Tunnel tunnel = buildTunnel();
        fixture.scheduler.setLagMillis(10);
        for (int index = 0; index < 5; index++) {
            fixture.awaitResponse(tunnel, fixture.createRequest());
        }
        fixture.handler = request -> request.reply(new byte[1], new byte[4_000]);
        // The request takes 3 cells, so this drops the first fragment of the response.
        int[] cellsUntilLoss = {3};
        fixture.network.setFilter(datagram -> datagram.getType() != DatagramType.CELL || cellsUntilLoss[0]-- != 0);
        fixture.network.getCapturedDatagrams().clear();

        Response response = fixture.awaitResponse(tunnel, fixture.createRequest());

        assertThat(response.replies().get(0).attachment()).hasSize(4_000);
        assertThat(fixture.getDatagrams(DatagramType.LINK_ACK)).hasSizeBetween(1, 3);
    }

    @Test
    void relaysWithAStandingQueueRefuseRequestsBeyondALightLoad() {
        Tunnel tunnel = buildTunnel();
        fixture.scheduler.setLagMillis(300);

        List<Boolean> refusals = IntStream.range(0, 20)
                .mapToObj(index -> {
                    fixture.scheduler.advanceTime(100);
                    return fixture.awaitResponse(tunnel, fixture.createRequest())
                            .relayBusy();
                })
                .toList();

        assertThat(refusals).startsWith(false, false, false, false, false).endsWith(true, true);
    }

    private Tunnel buildTunnel() {
        return fixture.createClientPool().getTunnels().get(0);
    }

    private int countAcknowledgmentsOfTenRequests(Tunnel tunnel, int warmupRequestCount) {
        sendRequests(tunnel, warmupRequestCount, 130);
        fixture.scheduler.advanceTime(1_000);
        responses.clear();
        fixture.network.getCapturedDatagrams().clear();
        sendRequests(tunnel, 10, 500);
        assertThat(responses).hasSize(10);
        return fixture.getDatagrams(DatagramType.LINK_ACK).size();
    }

    private void sendRequests(Tunnel tunnel, int requestCount, long intervalMillis) {
        for (int index = 0; index < requestCount; index++) {
            tunnel.send(fixture.createRequest(), responses::add);
            fixture.scheduler.advanceTime(intervalMillis);
        }
    }

    private long measureRequestMillis(Tunnel tunnel) {
        long startMillis = fixture.scheduler.getMonotonicMillis();
        assertThat(fixture.awaitResponse(tunnel, fixture.createRequest()).replies())
                .hasSize(1);
        return fixture.scheduler.getMonotonicMillis() - startMillis;
    }
}
