package net.redwater.netdb.core.tunnel;

import static net.redwater.netdb.core.tunnel.TunnelTestNetwork.CLIENT_TUNNEL_COUNT;
import static net.redwater.netdb.core.tunnel.TunnelTestNetwork.sortByRoundTrip;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

/** A client's pool avoids its slowest tunnel, and what that gives relays that control their round trips. */
class SlowestTunnelTest {
    private static final int POOL_COUNT = 200;

    private final TunnelTestNetwork fixture = new TunnelTestNetwork(40);

    @Test
    void firstTunnelIsUniformAmongAllButTheSlowest() {
        setDistinctDelays();
        int[] countsByRank = new int[CLIENT_TUNNEL_COUNT];

        for (int index = 0; index < POOL_COUNT; index++) {
            TunnelPool pool = fixture.createClientPool();
            countsByRank[sortByRoundTrip(pool).indexOf(pool.getTunnels().get(0))]++;
            pool.close();
        }

        // The expected count is 50, with a standard deviation of 6. A tie for the slowest tunnel is rare, and avoids
        // neither.
        assertThat(countsByRank[CLIENT_TUNNEL_COUNT - 1]).isLessThan(5);
        assertThat(List.of(countsByRank[0], countsByRank[1], countsByRank[2], countsByRank[3]))
                .allMatch(count -> count >= 30 && count <= 70);
    }

    @Test
    void demotionsRotateThroughAllButTheSlowestTunnel() {
        setDistinctDelays();
        TunnelPool pool = fixture.createClientPool();
        List<Tunnel> sorted = sortByRoundTrip(pool);
        fixture.floodfill.host.crashProcess();
        Set<Tunnel> usedTunnels = new HashSet<>();

        for (int index = 0; index < 2 * CLIENT_TUNNEL_COUNT; index++) {
            Tunnel tunnel = pool.getTunnels().get(0);
            usedTunnels.add(tunnel);
            fixture.awaitResponse(tunnel, fixture.createRequest());
        }

        assertThat(usedTunnels).containsExactlyInAnyOrderElementsOf(sorted.subList(0, CLIENT_TUNNEL_COUNT - 1));
        assertThat(pool.getTunnels()).containsExactlyInAnyOrderElementsOf(sorted);
    }

    @Test
    void successorOfAWithheldTunnelIsUniformAmongAllButTheSlowest() {
        setDistinctDelays();
        int[] countsByRank = new int[CLIENT_TUNNEL_COUNT];
        for (int index = 0; index < POOL_COUNT; index++) {
            TunnelPool pool = fixture.createClientPool();
            List<Tunnel> sorted = sortByRoundTrip(pool);
            OriginTunnel withheld = (OriginTunnel) pool.getTunnels().get(0);

            withheld.handleStall();
            fixture.scheduler.advanceTime(1_000);

            assertThat(pool.getTunnels()).hasSize(CLIENT_TUNNEL_COUNT - 1).doesNotContain(withheld);
            countsByRank[sorted.indexOf(pool.getTunnels().get(0))]++;
            pool.close();
        }

        assertThat(countsByRank[CLIENT_TUNNEL_COUNT - 1]).isLessThan(5);
        assertThat(List.of(countsByRank[0], countsByRank[1], countsByRank[2], countsByRank[3]))
                .allMatch(count -> count >= 30 && count <= 70);
    }

    @Test
    void stallOfTheFirstTunnelDoesNotMakeItTheSlowest() {
        setDistinctDelays();
        TunnelPool pool = fixture.createClientPool();
        Tunnel first = pool.getTunnels().get(0);
        long slowestMillis = sortByRoundTrip(pool).get(CLIENT_TUNNEL_COUNT - 1).getRoundTripMillis();
        Endpoint stalledRelay = fixture.getRelay(first, 2).contact.endpoint();
        long stallMillis = slowestMillis - first.getRoundTripMillis() + 10;
        fixture.network.setDelayFunction(datagram -> fixture.getDistinctDelayMillis(datagram.source())
                + (datagram.source().equals(stalledRelay) && datagram.getType() == DatagramType.CELL
                        ? stallMillis
                        : 0));

        for (int index = 0; index < 3; index++) {
            fixture.awaitResponse(first, fixture.createRequest());
        }

        assertThat(first.getRoundTripMillis()).isGreaterThan(slowestMillis);
        assertThat(pool.getTunnels().get(0)).isEqualTo(first);
    }

    @Test
    void fastestRelaysGainAtMostAQuarterAndCauseNoFurtherBuild() {
        Set<Endpoint> hostileRelays =
                fixture.relaySample.stream().limit(8).map(Contact::endpoint).collect(Collectors.toSet());
        int hostileCount = 0;
        int hostileFirstCount = 0;
        fixture.network.setDelayFunction(datagram -> hostileRelays.contains(datagram.source()) ? 0 : 20);

        for (int index = 0; index < POOL_COUNT; index++) {
            TunnelPool pool = fixture.createClientPool();
            List<Boolean> hostileEnds = pool.getTunnels().stream()
                    .map(tunnel -> hostileRelays.contains(
                            fixture.getRelay(tunnel, 2).contact.endpoint()))
                    .toList();
            hostileCount +=
                    (int) hostileEnds.stream().filter(hostile -> hostile).count();
            hostileFirstCount += hostileEnds.get(0) ? 1 : 0;
            pool.close();
        }

        double expectedCount = 1.25 * hostileCount / CLIENT_TUNNEL_COUNT;
        assertThat((double) hostileFirstCount).isBetween(1.0, expectedCount + 3 * Math.sqrt(expectedCount));
        assertThat(fixture.getStartedBuildCount()).isEqualTo(POOL_COUNT * CLIENT_TUNNEL_COUNT);
    }

    @Test
    void quantilesOfTheUsedTunnelsCoverAllEquallyAndTiesShareTheirs() {
        assertThat(fixture.createClientPool().getTunnels())
                .extracting(Tunnel::getRoundTripQuantiles)
                .containsOnly(QuantileRange.ALL);

        setDistinctDelays();

        assertThat(sortByRoundTrip(fixture.createClientPool()))
                .extracting(Tunnel::getRoundTripQuantiles)
                .containsExactly(
                        new QuantileRange(0, 0.25),
                        new QuantileRange(0.25, 0.5),
                        new QuantileRange(0.5, 0.75),
                        new QuantileRange(0.75, 1),
                        new QuantileRange(0.75, 1));
    }

    private void setDistinctDelays() {
        fixture.network.setDelayFunction(datagram -> fixture.getDistinctDelayMillis(datagram.source()));
    }
}
