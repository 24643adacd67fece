package net.redwater.netdb.core.tunnel;

import static net.redwater.netdb.core.tunnel.TunnelTestNetwork.CLIENT_TUNNEL_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

class TunnelPoolTest {
    private TunnelTestNetwork fixture = new TunnelTestNetwork(30);

    @Test
    void clientTunnelsShareOnlyTheTwoFirstHops() {
        TunnelPool pool = fixture.createClientPool();

        assertThat(getRelayKeys(pool)).hasSize(2 + CLIENT_TUNNEL_COUNT * 2);
        assertThat(TunnelTestNetwork.getFirstHopKeys(pool)).hasSize(2);
        assertThat(pool.getTunnels().get(0).getRelayKeys())
                .doesNotContainAnyElementsOf(pool.getTunnels().get(1).getRelayKeys());
        assertThat(fixture.origin.manager.getStatus()).isEqualTo(new TunnelStatus(CLIENT_TUNNEL_COUNT, 0, 2));
    }

    @Test
    void identitiesShareNoTunnel() {
        assertThat(fixture.createClientPool().getTunnels())
                .doesNotContainAnyElementsOf(fixture.createClientPool().getTunnels());
    }

    @Test
    void relaysOfATunnelHaveDistinctAddressPrefixes() {
        fixture = new TunnelTestNetwork(0);
        for (int index = 0; index < 30; index++) {
            fixture.addRelay(fixture.network.addHost(Endpoint.ofIpv4(0x0c000000 + ((index % 3) << 16) + index, 7000)));
        }

        for (Tunnel tunnel : fixture.createClientPool().getTunnels()) {
            assertThat(tunnel.getRelayKeys())
                    .extracting(key -> fixture.getRelay(key).contact.endpoint().getAddressPrefix())
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void floodfillsRelayOnlyUntilEnoughOtherRelaysAreKnown() {
        fixture.table = FloodfillTable.of(fixture.relaySample.stream()
                .map(contact -> new Floodfill(contact, 0))
                .toList());
        TunnelPool pool = fixture.createClientPool();
        assertThat(getRelayKeys(pool)).allMatch(fixture.table::contains);

        fixture.addRelays(RelaySource.SUFFICIENT_SAMPLE_SIZE);
        fixture.scheduler.advanceTime(3_000);

        assertThat(getRelayKeys(pool)).hasSize(2 + CLIENT_TUNNEL_COUNT * 2).noneMatch(fixture.table::contains);
    }

    @Test
    void threeRelaysSuffice() {
        fixture = new TunnelTestNetwork(3);

        assertThat(fixture.measureRecoveryMillis(fixture.createClientPool())).isEqualTo(250);
    }

    @Test
    void smallNetworkRecoversWhenEveryTunnelLosesARelay() {
        fixture = new TunnelTestNetwork(11);
        TunnelPool pool = fixture.createClientPool();
        pool.getTunnels().forEach(tunnel -> fixture.getRelay(tunnel, 2).host.crashProcess());

        assertThat(fixture.measureRecoveryMillis(pool)).isLessThan(5_000);
    }

    @Test
    void silentFloodfillCausesNoProbeOrRebuild() {
        TunnelPool pool = fixture.createClientPool();
        Tunnel tunnel = pool.getTunnels().get(0);
        fixture.floodfill.host.crashProcess();
        fixture.network.getCapturedDatagrams().clear();

        assertThat(fixture.awaitResponse(tunnel, fixture.createRequest()).replies())
                .isEmpty();
        fixture.scheduler.advanceTime(5_000);

        assertThat(fixture.getDatagrams(DatagramType.CELL))
                .filteredOn(datagram -> datagram.source().equals(fixture.origin.contact.endpoint()))
                .hasSize(1);
        assertThat(fixture.getStartedBuildCount()).isEqualTo(CLIENT_TUNNEL_COUNT);
        assertThat(pool.getTunnels().indexOf(tunnel)).isPositive();
    }

    @Test
    void cancelledRequestGetsNoCallback() {
        List<Response> responses = new ArrayList<>();

        fixture.createClientPool()
                .getTunnels()
                .get(0)
                .send(fixture.createRequest(), responses::add)
                .cancel();
        fixture.scheduler.advanceTime(1_000);

        assertThat(fixture.servedRequests).hasSize(1);
        assertThat(responses).isEmpty();
    }

    @Test
    void idlePoolRotatesItsTunnelsWithoutAGapOnLittleTraffic() {
        TunnelPool pool = fixture.createClientPool();
        List<Tunnel> initialTunnels = pool.getTunnels();
        int durationSeconds = 13 * 60;

        for (int second = 0; second < durationSeconds; second++) {
            fixture.scheduler.advanceTime(1_000);
            assertThat(pool.getTunnels()).hasSize(CLIENT_TUNNEL_COUNT);
        }

        assertThat(pool.getTunnels()).doesNotContainAnyElementsOf(initialTunnels);
        assertThat(fixture.getStartedBuildCount()).isEqualTo(2 * CLIENT_TUNNEL_COUNT);
        assertThat(fixture.countRelayedTunnels()).isEqualTo(3 * CLIENT_TUNNEL_COUNT);
        int bytesOnAllLinks = fixture.network.getCapturedDatagrams().stream()
                .mapToInt(datagram -> datagram.bytes().length + 28)
                .sum();
        assertThat(bytesOnAllLinks / durationSeconds).isLessThan(200);
    }

    @Test
    void servicePoolHoldsNothingWithoutDemand() {
        TunnelPool pool = fixture.origin.manager.createPool(PoolKind.SERVICE);
        assertThat(fixture.scheduler.getPendingTaskCount()).isZero();
        List<Integer> readyCounts = new ArrayList<>();

        Cancellable demand =
                pool.addDemand(() -> readyCounts.add(pool.getTunnels().size()));
        fixture.scheduler.advanceTime(2_000);
        demand.cancel();
        fixture.scheduler.advanceTime(3_000);

        assertThat(readyCounts).containsExactly(1, 2);
        assertThat(pool.getTunnels()).isEmpty();
        assertThat(fixture.countRelayedTunnels()).isZero();
        fixture.scheduler.advanceTime(60_000);
        assertThat(fixture.scheduler.getPendingTaskCount()).isZero();
    }

    @Test
    void usualPublishCostsOneBuild() {
        TunnelPool pool = fixture.origin.manager.createPool(PoolKind.SERVICE);
        Cancellable demand = pool.addDemand(() -> {});
        fixture.scheduler.runUntil(() -> !pool.getTunnels().isEmpty(), 1_000);

        fixture.scheduler.advanceTime(pool.getTunnels().get(0).getRoundTripMillis() + 400);
        demand.cancel();
        fixture.scheduler.advanceTime(10_000);

        assertThat(fixture.getStartedBuildCount()).isEqualTo(1);
    }

    @Test
    void servicePoolReplacesItsTunnelsBeforeASecondFailingPublishEnds() {
        TunnelPool pool = fixture.origin.manager.createPool(PoolKind.SERVICE);
        pool.addDemand(() -> {});
        fixture.scheduler.advanceTime(2_000);
        List<Tunnel> firstTunnels = pool.getTunnels();

        fixture.scheduler.advanceTime(15_000);

        assertThat(pool.getTunnels()).hasSize(2).doesNotContainAnyElementsOf(firstTunnels);
    }

    @Test
    void stallAddsAThirdServiceTunnelOnlyBeforeTheFirstResponse() {
        assertThat(countServiceTunnelsAfterStall(false)).isEqualTo(3);
        assertThat(countServiceTunnelsAfterStall(true)).isEqualTo(2);
    }

    private int countServiceTunnelsAfterStall(boolean hasResponse) {
        TunnelPool pool = fixture.origin.manager.createPool(PoolKind.SERVICE);
        pool.addDemand(() -> {});
        fixture.scheduler.advanceTime(2_000);
        OriginTunnel tunnel = (OriginTunnel) pool.getTunnels().get(0);
        if (hasResponse) {
            fixture.awaitResponse(tunnel, fixture.createRequest());
        }
        tunnel.getMonitor().handleStall();
        fixture.scheduler.advanceTime(2_000);
        return pool.getAllTunnels().size();
    }

    @Test
    void demandBeforeAnyRelayIsKnownIsServedPromptly() {
        fixture = new TunnelTestNetwork(0);
        TunnelPool pool = fixture.origin.manager.createPool(PoolKind.SERVICE);
        pool.addDemand(() -> {});
        fixture.scheduler.advanceTime(30_000);

        fixture.addRelays(3);

        assertThat(fixture.measureRecoveryMillis(pool)).isLessThanOrEqualTo(1_000);
    }

    @Test
    void closedPoolReleasesItsTunnels() {
        TunnelPool pool = fixture.createClientPool();

        pool.close();
        fixture.scheduler.advanceTime(1_000);

        assertThat(fixture.origin.manager.getStatus().readyTunnelCount()).isZero();
        assertThat(fixture.countRelayedTunnels()).isZero();
    }

    private static Set<RecordKey> getRelayKeys(TunnelPool pool) {
        return pool.getTunnels().stream()
                .flatMap(tunnel -> tunnel.getRelayKeys().stream())
                .collect(Collectors.toSet());
    }
}
