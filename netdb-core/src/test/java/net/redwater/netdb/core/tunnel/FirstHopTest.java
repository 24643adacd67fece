package net.redwater.netdb.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.core.testing.Datagram;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FirstHopTest {
    private static final long ROTATION_MILLIS = 13 * 60_000;

    private final TunnelTestNetwork fixture = new TunnelTestNetwork(40);
    private TunnelPool pool;
    private Set<RecordKey> initialKeys;
    private Set<Endpoint> initialEndpoints;

    @BeforeEach
    void createPool() {
        fixture.network.setDelayMillis(55);
        pool = fixture.createClientPool();
        initialKeys = TunnelTestNetwork.getFirstHopKeys(pool);
        initialEndpoints = initialKeys.stream()
                .map(key -> fixture.getRelay(key).contact.endpoint())
                .collect(Collectors.toSet());
    }

    @Test
    void firstHopsSurviveARestart() {
        assertThat(restartAndGetFirstHopKeys()).isEqualTo(initialKeys);
    }

    @Test
    void furtherFirstHopsEachCarryATunnelAndAreSticky() {
        fixture.firstHopCount = 12;
        Set<RecordKey> keys = restartAndAwaitFirstHopKeys();

        assertThat(keys).hasSize(12).containsAll(initialKeys);
        assertThat(restartAndAwaitFirstHopKeys()).isEqualTo(keys);
        fixture.firstHopCount = 2;
        assertThat(restartAndAwaitFirstHopKeys()).isEqualTo(initialKeys);
    }

    @Test
    void furtherFirstHopsLeaveHalfOfTheSampleToOtherPositions() {
        fixture.relaySample.removeIf(relay -> initialKeys.contains(relay.routerKey()));
        fixture.relaySample.subList(18, fixture.relaySample.size()).clear();
        fixture.firstHopCount = 16;

        assertThat(restartAndAwaitFirstHopKeys()).hasSize(9);
    }

    private Set<RecordKey> restartAndAwaitFirstHopKeys() {
        fixture.origin.host.crashProcess();
        fixture.origin.start();
        TunnelPool newPool = fixture.createClientPool();
        fixture.scheduler.advanceTime(10_000);
        return TunnelTestNetwork.getFirstHopKeys(newPool);
    }

    @Test
    void corruptStoredFirstHopsAreDrawnAgain() {
        byte[] key = "first_hops".getBytes(StandardCharsets.US_ASCII);
        fixture.origin.host.getStorage().put(Storage.Table.ROUTER_STATE, key, new byte[70], Storage.WriteCallback.NONE);
        fixture.scheduler.advanceTime(1_000);

        assertThat(restartAndGetFirstHopKeys()).hasSize(2).isNotEqualTo(initialKeys);
    }

    @Test
    void crashedFirstHopsAreBypassedAndLaterReplaced() {
        initialKeys.forEach(key -> fixture.getRelay(key).host.crashProcess());

        assertThat(fixture.measureRecoveryMillis(pool)).isLessThan(3_000);

        fixture.scheduler.advanceTime(2 * ROTATION_MILLIS);
        assertThat(fixture.origin.host.getCounterValue("tunnel_first_hops_replaced"))
                .isEqualTo(2);
        initialKeys.forEach(key -> fixture.getRelay(key).start());
        assertThat(restartAndGetFirstHopKeys()).doesNotContainAnyElementsOf(initialKeys);
    }

    @Test
    void firstHopsAreRetriedWhileTheSampleIsTooSmallForAnyOtherPath() {
        pool.close();
        fixture.relaySample.removeIf(relay -> initialKeys.contains(relay.routerKey()));
        fixture.relaySample.subList(2, fixture.relaySample.size()).clear();
        initialKeys.forEach(key -> fixture.getRelay(key).host.crashProcess());
        TunnelPool newPool = fixture.origin.manager.createPool(PoolKind.CLIENT);
        fixture.scheduler.advanceTime(60_000);

        initialKeys.forEach(key -> fixture.getRelay(key).start());

        assertThat(fixture.measureRecoveryMillis(newPool)).isLessThanOrEqualTo(3_000);
    }

    @Test
    void sampleThatIsTooSmallForAPathYieldsNoFirstHop() {
        fixture.relaySample.subList(2, fixture.relaySample.size()).clear();
        Environment environment = fixture.network.addHost().getEnvironment();
        RelaySelector selector = new RelaySelector(
                environment.random(), TunnelTestNetwork.PARAMETERS, () -> fixture.relaySample, fixture);
        FirstHopSet firstHops = new FirstHopSet(environment, selector, fixture, TunnelManager.MIN_FIRST_HOP_COUNT);

        assertThat(firstHops.selectHop(List.of(), Set.of())).isNull();
        assertThat(firstHops.getActiveHops()).isEmpty();
    }

    @Test
    void firstHopsThatRestartAreKept() {
        initialKeys.forEach(key -> fixture.getRelay(key).host.crashProcess());
        fixture.scheduler.advanceTime(45_000);
        initialKeys.forEach(key -> fixture.getRelay(key).start());

        fixture.scheduler.advanceTime(2 * ROTATION_MILLIS);

        assertThat(TunnelTestNetwork.getFirstHopKeys(pool)).isEqualTo(initialKeys);
    }

    @Test
    void firstHopsThatForwardOnlyBuildsAndSmallProbesAreBypassed() {
        fixture.network.setFilter(datagram -> !initialEndpoints.contains(datagram.source())
                || datagram.getType() != DatagramType.CELL
                || datagram.bytes().length < 100);

        assertThat(fixture.measureRecoveryMillis(pool)).isLessThan(8_000);
    }

    @Test
    void firstHopsThatDiscardSomeCellsAreBypassed() {
        fixture.handler = request -> request.reply(new byte[1], new byte[4_000]);
        fixture.network.setFilter(datagram -> !initialEndpoints.contains(datagram.destination())
                || datagram.source().equals(fixture.origin.contact.endpoint())
                || datagram.getType() != DatagramType.CELL
                || Arrays.hashCode(datagram.bytes()) % 3 != 0);

        for (int index = 0; index < 40; index++) {
            pool.getTunnels().stream().limit(1).forEach(tunnel -> tunnel.send(fixture.createRequest(), response -> {}));
            fixture.scheduler.advanceTime(500);
        }

        assertThat(initialKeys)
                .doesNotContain(pool.getTunnels().get(0).getRelayKeys().get(0));
    }

    @Test
    void firstHopsThatAcknowledgeButForwardNothingAreBypassed() {
        fixture.network.setFilter(datagram -> !initialEndpoints.contains(datagram.source())
                || datagram.destination().equals(fixture.origin.contact.endpoint()));
        pool.close();
        TunnelPool servicePool = fixture.origin.manager.createPool(PoolKind.SERVICE);
        servicePool.addDemand(() -> {});

        assertThat(fixture.measureRecoveryMillis(servicePool)).isLessThan(8_000);
    }

    @Test
    void isolationKeepsTheFirstHopsAndContactsFewOtherRelays() {
        Endpoint originEndpoint = fixture.origin.contact.endpoint();
        fixture.setFloodfills(List.of(fixture.floodfill));
        fixture.network.setFilter(datagram -> !datagram.source().equals(originEndpoint));
        fixture.scheduler.runUntil(() -> fixture.connectivityCheckCount > 0, 60_000);
        fixture.scheduler.advanceTime(4_000);
        fixture.isolated = true;
        fixture.scheduler.advanceTime(180_000);

        fixture.network.setFilter(datagram -> true);

        assertThat(fixture.measureRecoveryMillis(pool)).isLessThanOrEqualTo(3_000);
        fixture.isolated = false;
        fixture.scheduler.advanceTime(2 * ROTATION_MILLIS);
        assertThat(TunnelTestNetwork.getFirstHopKeys(pool)).isEqualTo(initialKeys);
        assertThat(fixture.getDatagrams(DatagramType.BUILD_REQUEST).stream()
                        .filter(datagram -> datagram.source().equals(originEndpoint))
                        .map(Datagram::destination)
                        .distinct())
                .hasSizeLessThanOrEqualTo(TunnelManager.MIN_FIRST_HOP_COUNT + FirstHopSet.MAX_STANDBY_COUNT);
    }

    @Test
    void tunnelsAreRebuiltOnOneSideOfAnEvenSplit() {
        fixture.isolated = true;
        RecordKey reachableKey = pool.getTunnels().get(0).getRelayKeys().get(0);
        pool.getTunnels().forEach(tunnel -> fixture.getRelay(tunnel, 1).host.crashProcess());
        fixture.relays.subList(0, 18).stream()
                .filter(relay -> !relay.identity.key().equals(reachableKey))
                .forEach(relay -> relay.host.crashProcess());

        assertThat(fixture.measureRecoveryMillis(pool)).isLessThan(8_000);
    }

    @Test
    void outageThatMembershipDoesNotNoticeKeepsTheFirstHops() {
        fixture.network.setLossProbability(1);
        fixture.scheduler.advanceTime(180_000);
        fixture.network.setLossProbability(0);

        assertThat(fixture.measureRecoveryMillis(pool)).isLessThanOrEqualTo(3_000);
        assertThat(restartAndGetFirstHopKeys()).isEqualTo(initialKeys);
    }

    private Set<RecordKey> restartAndGetFirstHopKeys() {
        fixture.origin.host.crashProcess();
        fixture.origin.start();
        return TunnelTestNetwork.getFirstHopKeys(fixture.createClientPool());
    }
}
