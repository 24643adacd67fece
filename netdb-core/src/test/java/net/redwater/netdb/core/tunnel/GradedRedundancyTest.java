package net.redwater.netdb.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.overload.RedundancyBudget;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The links of a pool's slow tunnels send small cells twice. */
class GradedRedundancyTest {
    private static final int CELL_COUNT = OriginTunnel.ROUND_TRIP_DATAGRAM_COUNT;

    private final TunnelTestNetwork fixture = new TunnelTestNetwork(30);
    private List<Tunnel> sortedTunnels;
    private Tunnel slowTunnel;

    @BeforeEach
    void createPool() {
        fixture.network.setDelayFunction(datagram -> fixture.getDistinctDelayMillis(datagram.source()));
        sortedTunnels = TunnelTestNetwork.sortByRoundTrip(fixture.createClientPool());
        slowTunnel = sortedTunnels.get(3);
        assertThat(sortedTunnels).extracting(Tunnel::getRoundTripMillis).doesNotHaveDuplicates();
    }

    @Test
    void twoSlowestTunnelsOfFiveSendDuplicatesInsteadOfAcknowledgments() {
        for (int rank = 0; rank < sortedTunnels.size(); rank++) {
            // The links report responses as overdue until they have learned their usual time.
            warmUpTunnel(sortedTunnels.get(rank));
            fixture.servedRequests.clear();

            measureRequestMillis(sortedTunnels.get(rank));

            assertThat(fixture.getDatagrams(DatagramType.CELL)).hasSize((rank < 3 ? 1 : 2) * CELL_COUNT);
            assertThat(fixture.getDatagrams(DatagramType.LINK_ACK)).hasSize(rank < 3 ? 3 : 0);
            assertThat(fixture.servedRequests).hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void lossOnAnyLinkCostsTheDelayOfTheDuplicate(int linkIndex) {
        long losslessMillis = measureRequestMillis(slowTunnel);
        Set<List<Endpoint>> usedLinks = new HashSet<>();
        fixture.network.setFilter(datagram -> datagram.getType() != DatagramType.CELL
                || !usedLinks.add(List.of(datagram.source(), datagram.destination()))
                || usedLinks.size() != linkIndex + 1);

        assertThat(measureRequestMillis(slowTunnel)).isEqualTo(losslessMillis + 10);
    }

    @Test
    void responseWithARecordIsSentOnce() {
        fixture.handler = request -> request.reply(new byte[1], new byte[600]);

        measureRequestMillis(slowTunnel);

        assertThat(fixture.getDatagrams(DatagramType.CELL))
                .filteredOn(datagram -> datagram.bytes().length > 600)
                .hasSize(3);
    }

    @Test
    void routerWithoutBudgetSendsNoDuplicate() {
        RedundancyBudget budget = fixture.getRelay(slowTunnel, 0).loadControl.getRedundancyBudget();
        fixture.network.setFilter(datagram -> {
            while (budget.tryAcquire(1)) {}
            return true;
        });

        measureRequestMillis(slowTunnel);

        assertThat(fixture.getDatagrams(DatagramType.CELL)).hasSize(2 * CELL_COUNT - 2);
    }

    @Test
    void routersWithoutSlackSendNoDuplicate() {
        fixture.scheduler.setLagMillis(10);
        warmUpTunnel(slowTunnel);

        measureRequestMillis(slowTunnel);

        assertThat(fixture.getDatagrams(DatagramType.CELL)).hasSize(CELL_COUNT);
    }

    private void warmUpTunnel(Tunnel tunnel) {
        for (int index = 0; index < 20; index++) {
            measureRequestMillis(tunnel);
        }
    }

    private long measureRequestMillis(Tunnel tunnel) {
        fixture.network.getCapturedDatagrams().clear();
        long startMillis = fixture.scheduler.getMonotonicMillis();
        assertThat(fixture.awaitResponse(tunnel, fixture.createRequest()).replies())
                .hasSize(1);
        long durationMillis = fixture.scheduler.getMonotonicMillis() - startMillis;
        fixture.scheduler.advanceTime(500);
        return durationMillis;
    }
}
