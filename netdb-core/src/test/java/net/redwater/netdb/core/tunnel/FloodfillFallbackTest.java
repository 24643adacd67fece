package net.redwater.netdb.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.tunnel.TunnelTestNetwork.Router;
import net.redwater.netdb.core.wire.DatagramType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FloodfillFallbackTest {
    private final TunnelTestNetwork fixture = new TunnelTestNetwork(50);
    private final List<Router> plainRelays = fixture.relays.subList(0, 20);
    private final List<Router> floodfills = fixture.relays.subList(20, 50);
    private TunnelPool pool;
    private Set<RecordKey> stickyKeys;

    @BeforeEach
    void createPool() {
        fixture.network.setDelayMillis(55);
        floodfills.forEach(floodfill -> fixture.relaySample.remove(floodfill.contact));
        fixture.table = FloodfillTable.of(floodfills.stream()
                .map(router -> new Floodfill(router.contact, 0))
                .toList());
        pool = fixture.createClientPool();
        stickyKeys = TunnelTestNetwork.getFirstHopKeys(pool);
    }

    @Test
    void threeReachableFloodfillsCarryTunnelsUntilTheStickyHopsReturn() {
        plainRelays.forEach(relay -> relay.host.crashProcess());
        floodfills.stream().skip(3).forEach(floodfill -> floodfill.host.crashProcess());

        assertThat(fixture.measureRecoveryMillis(pool)).isLessThan(4_000);

        fixture.scheduler.advanceTime(90_000);
        plainRelays.forEach(Router::start);
        fixture.scheduler.advanceTime(10_000);
        assertThat(pool.getTunnels()).hasSize(4).flatMap(Tunnel::getRelayKeys).noneMatch(fixture.table::contains);
        assertThat(TunnelTestNetwork.getFirstHopKeys(fixture.createClientPool()))
                .isEqualTo(stickyKeys);
    }

    @Test
    void reachableStickyHopsArePreferredToFloodfillsAsFirstHops() {
        plainRelays.stream()
                .filter(relay -> !stickyKeys.contains(relay.identity.key()))
                .forEach(relay -> relay.host.crashProcess());

        assertThat(fixture.measureRecoveryMillis(pool)).isLessThan(4_000);
        assertThat(TunnelTestNetwork.getFirstHopKeys(pool)).isSubsetOf(stickyKeys);
    }

    @Test
    void oneFailedFirstHopCausesNoPing() {
        fixture.getRelay(pool.getTunnels().get(0), 0).host.crashProcess();

        fixture.measureRecoveryMillis(pool);
        fixture.scheduler.advanceTime(30_000);

        assertThat(fixture.getDatagrams(DatagramType.QUERY))
                .isNotEmpty()
                .noneMatch(datagram -> datagram.source().equals(fixture.origin.contact.endpoint()));
    }

    @Test
    void disconnectedRouterSendsUnderFourKilobytesPerSecond() {
        fixture.relays.forEach(relay -> relay.host.crashProcess());
        fixture.isolated = true;
        int durationSeconds = 120;

        long elapsedMillis = fixture.measureRecoveryMillis(pool);
        fixture.scheduler.advanceTime(durationSeconds * 1_000L - elapsedMillis);

        int sentBytes = fixture.network.getCapturedDatagrams().stream()
                .filter(datagram -> datagram.source().equals(fixture.origin.contact.endpoint()))
                .mapToInt(datagram -> datagram.bytes().length)
                .sum();
        assertThat(sentBytes / durationSeconds).isLessThan(4_000);
    }
}
