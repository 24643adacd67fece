package net.redwater.netdb.core.tunnel;

import static net.redwater.netdb.core.tunnel.TunnelTestNetwork.CLIENT_TUNNEL_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.testing.Datagram;
import net.redwater.netdb.core.tunnel.TunnelTestNetwork.Router;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testing.FailureRate;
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
        fixture.setFloodfills(floodfills);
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
        assertThat(pool.getTunnels())
                .hasSize(CLIENT_TUNNEL_COUNT)
                .flatMap(Tunnel::getRelayKeys)
                .noneMatch(fixture.table::contains);
        assertThat(TunnelTestNetwork.getFirstHopKeys(fixture.createClientPool()))
                .isEqualTo(stickyKeys);
    }

    @Test
    void reachableStickyHopsArePreferredToFloodfillsAsFirstHops() {
        crashLaterRelays();

        assertThat(fixture.measureRecoveryMillis(pool)).isLessThan(4_000);
        assertThat(TunnelTestNetwork.getFirstHopKeys(pool)).isSubsetOf(stickyKeys);
    }

    @Test
    void fallbackDoesNotChangeWhenTheOriginContactsFloodfills() {
        crashLaterRelays();

        fixture.measureRecoveryMillis(pool);
        fixture.scheduler.advanceTime(3_000);

        assertThat(pool.getTunnels()).flatMap(Tunnel::getRelayKeys).anyMatch(fixture.table::contains);
        List<Datagram> pings = fixture.getOriginDatagrams(DatagramType.QUERY);
        assertThat(pings).hasSizeGreaterThan(5);
        for (int index = 2; index < pings.size(); index++) {
            assertThat(pings.get(index).sentAtMillis() - pings.get(index - 2).sentAtMillis())
                    .isEqualTo(1_000);
        }
        assertThat(fixture.connectivityCheckCount).isZero();
    }

    @Test
    void lastRelaysAreDrawnFromTheWholeTable() {
        TunnelTestNetwork network = new TunnelTestNetwork(128);
        network.relaySample.clear();
        network.relays.subList(0, 64).forEach(floodfill -> floodfill.host.crashProcess());
        network.setFloodfills(network.relays);
        network.scheduler.runUntil(() -> network.connectivityCheckCount > 0, 60_000);

        List<TunnelPool> pools = Stream.generate(() -> network.origin.manager.createPool(PoolKind.CLIENT))
                .limit(20)
                .toList();
        network.scheduler.advanceTime(5_000);

        Set<Endpoint> pingedEndpoints = network.getOriginDatagrams(DatagramType.QUERY).stream()
                .map(Datagram::destination)
                .collect(Collectors.toSet());
        List<Endpoint> lastRelays = pools.stream()
                .flatMap(clientPool -> clientPool.getTunnels().stream())
                .map(tunnel -> network.getRelay(tunnel, 2).contact.endpoint())
                .toList();
        assertThat(lastRelays).hasSizeGreaterThanOrEqualTo(40);
        assertThat(lastRelays).filteredOn(pingedEndpoints::contains).hasSizeBetween(1, lastRelays.size() / 2);
    }

    @Test
    void routerWithoutASampleFallsBackOnlyDuringAnOutage() {
        TunnelTestNetwork network = new TunnelTestNetwork(20);
        network.relaySample.clear();
        network.setFloodfills(network.relays);
        TunnelPool newPool = network.origin.manager.createPool(PoolKind.CLIENT);
        network.scheduler.advanceTime(10_000);
        assertThat(network.getStartedBuildCount()).isZero();

        network.relays.subList(0, 14).forEach(floodfill -> floodfill.host.crashProcess());

        assertThat(network.measureRecoveryMillis(newPool)).isLessThan(6_000);
    }

    @Test
    void operationOnARestartedRouterThatGetsNoSampleFallsBackThroughTheStickyHops() {
        fixture.relaySample.clear();
        fixture.origin.host.crashProcess();
        fixture.origin.start();
        TunnelPool newPool = fixture.origin.manager.createPool(PoolKind.CLIENT);

        newPool.addDemand(() -> {});

        assertThat(fixture.measureRecoveryMillis(newPool)).isBetween(4_000L, 7_000L);
        assertThat(TunnelTestNetwork.getFirstHopKeys(newPool)).isEqualTo(stickyKeys);
    }

    @Test
    void poolWithOneFloodfillAsItsOnlyFirstHopKeepsATunnelThroughAnother() {
        TunnelTestNetwork network = new TunnelTestNetwork(12);
        network.relaySample.subList(6, 12).clear();
        network.setFloodfills(network.relays);
        Set<Endpoint> unusableHops =
                network.relaySample.stream().skip(1).map(Contact::endpoint).collect(Collectors.toSet());
        network.network.setFilter(datagram -> !datagram.source().equals(network.origin.contact.endpoint())
                || !unusableHops.contains(datagram.destination()));
        TunnelPool newPool = network.createClientPool();

        for (int rotation = 0; rotation < 3; rotation++) {
            network.scheduler.advanceTime(rotation == 0 ? 5_000 : 7 * 60_000);
            assertThat(newPool.getTunnels()).hasSize(CLIENT_TUNNEL_COUNT);
            assertThat(TunnelTestNetwork.getFirstHopKeys(newPool)).hasSizeGreaterThan(1);
        }
        assertThat(network.getStartedBuildCount()).isLessThan(60);
    }

    @Test
    void middleRelayBecomesTheSecondFirstHopIfOneFloodfillAndNoStandbyIsReachable() {
        fixture.setFloodfills(floodfills.subList(0, 3));
        floodfills.stream().skip(1).forEach(floodfill -> floodfill.host.crashProcess());
        plainRelays.forEach(relay -> relay.host.crashProcess());
        fixture.isolated = true;
        fixture.measureRecoveryMillis(pool);
        Set<Endpoint> triedHops = fixture.getOriginDatagrams(DatagramType.BUILD_REQUEST).stream()
                .map(Datagram::destination)
                .filter(endpoint -> !fixture.table.hasEndpoint(endpoint))
                .collect(Collectors.toSet());
        assertThat(triedHops).hasSize(TunnelManager.MIN_FIRST_HOP_COUNT + FirstHopSet.MAX_STANDBY_COUNT);

        plainRelays.stream()
                .filter(relay -> !triedHops.contains(relay.contact.endpoint()))
                .forEach(Router::start);
        fixture.scheduler.advanceTime(4_000);

        assertThat(TunnelTestNetwork.getFirstHopKeys(pool))
                .hasSize(2)
                .contains(floodfills.get(0).identity.key());
    }

    @Test
    void fallbackAvoidsTheOneSilentFloodfillOfFour() {
        fixture.setFloodfills(floodfills.subList(0, 4));
        fixture.scheduler.advanceTime(15_000);
        floodfills.get(0).host.crashProcess();
        fixture.scheduler.advanceTime(4_000);
        plainRelays.forEach(relay -> relay.host.crashProcess());

        assertThat(fixture.measureRecoveryMillis(pool)).isLessThan(4_000);
        assertThat(fixture.getDatagrams(DatagramType.BUILD_REQUEST))
                .noneMatch(datagram ->
                        datagram.destination().equals(floodfills.get(0).contact.endpoint()));
    }

    /** A random path works with a probability of 3%, so about a fifth of all draws take longer. */
    @Test
    @FailureRate(runCount = 40, maxFailureCount = 16, failure = "recovery time")
    void fallbackFindsPathsInASplitThatTheSurveyHasNotFound() {
        Set<Endpoint> reachable = floodfills.stream()
                .limit(9)
                .map(floodfill -> floodfill.contact.endpoint())
                .collect(Collectors.toSet());
        fixture.network.setFilter(datagram ->
                datagram.getType() != DatagramType.BUILD_REQUEST || reachable.contains(datagram.destination()));
        plainRelays.forEach(relay -> relay.host.crashProcess());

        assertThat(fixture.measureRecoveryMillis(pool)).as("recovery time").isLessThan(8_000);
    }

    @Test
    void poolWithoutTunnelsStartsAFullRoundInEachSecondOfAnOutage() {
        // On slow links a build is late only after several rounds.
        fixture.network.setDelayMillis(200);
        for (int count = 0; count < 4; count++) {
            fixture.createClientPool().close();
        }
        plainRelays.forEach(relay -> relay.host.crashProcess());
        floodfills.stream().skip(15).forEach(floodfill -> floodfill.host.crashProcess());
        fixture.network.setFilter(datagram -> datagram.getType() != DatagramType.BUILD_REQUEST
                || datagram.source().equals(fixture.origin.contact.endpoint()));
        fixture.measureRecoveryMillis(pool);
        fixture.network.getCapturedDatagrams().clear();

        fixture.scheduler.advanceTime(10_000);

        assertThat(fixture.getOriginDatagrams(DatagramType.BUILD_REQUEST).stream()
                        .filter(datagram -> fixture.table.hasEndpoint(datagram.destination()))
                        .map(datagram -> ByteBuffer.wrap(datagram.bytes()))
                        .distinct()
                        .count())
                .isBetween(24L, 33L);
    }

    @Test
    void roundOfFallbackBuildsUsesEachFloodfillOnceAsALaterRelay() {
        fixture.setFloodfills(floodfills.subList(0, 8));
        plainRelays.forEach(relay -> relay.host.crashProcess());

        for (int poolIndex = 0; poolIndex < 5; poolIndex++) {
            TunnelPool newPool = fixture.origin.manager.createPool(PoolKind.CLIENT);
            fixture.scheduler.runUntil(() -> newPool.getAllTunnels().size() == 3, 10_000);

            assertThat(newPool.getAllTunnels())
                    .flatMap(tunnel -> tunnel.getRelayKeys().subList(1, 3))
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void fallbackSkipsFirstHopsThatAcknowledgedOnlyBeforeTheyWereCutOff() {
        floodfills.stream().skip(15).forEach(floodfill -> floodfill.host.crashProcess());
        fixture.scheduler.runUntil(() -> fixture.connectivityCheckCount > 0, 10_000);
        TunnelPool newPool = fixture.origin.manager.createPool(PoolKind.CLIENT);
        fixture.scheduler.runUntil(() -> newPool.getTunnels().size() == 4, 1_000);
        plainRelays.forEach(relay -> relay.host.crashProcess());

        assertThat(fixture.measureRecoveryMillis(newPool)).isLessThanOrEqualTo(3_000);
    }

    @Test
    void oneMoreSilentFloodfillCausesASurveyAfterAnOutageWasFound() {
        floodfills.stream().skip(15).forEach(floodfill -> floodfill.host.crashProcess());
        fixture.scheduler.advanceTime(10_000);
        assertThat(fixture.connectivityCheckCount).isEqualTo(1);

        floodfills.get(0).host.crashProcess();
        fixture.scheduler.advanceTime(30_000);

        assertThat(fixture.connectivityCheckCount).isEqualTo(2);
    }

    @Test
    void crashedFloodfillCausesOneSurvey() {
        floodfills.get(0).host.crashProcess();

        fixture.scheduler.advanceTime(160_000);

        assertThat(fixture.countOriginMessages(DatagramType.QUERY))
                .isBetween(320L + floodfills.size(), 326L + floodfills.size());
    }

    @Test
    void lostPingDoesNotDelayTheSurveyForTheNextSilentFloodfill() {
        Router floodfill = floodfills.get(0);
        for (int count = 0; count < 2; count++) {
            fixture.network.getCapturedDatagrams().clear();
            // The floodfill answers only a survey, whose pings are sent at one instant.
            fixture.network.setFilter(
                    datagram -> !datagram.source().equals(floodfill.contact.endpoint()) || hasSurveyStarted());

            fixture.scheduler.advanceTime(35_000);

            assertThat(hasSurveyStarted()).isTrue();
        }
    }

    @Test
    void outageIsFoundAgainAfterSeveralShortOnes() {
        for (int outageIndex = 0; outageIndex < 5; outageIndex++) {
            int checkCount = fixture.connectivityCheckCount;
            fixture.network.setLossProbability(1);
            // One interval and the timeouts of a round and of a survey.
            fixture.scheduler.advanceTime(3_000);
            assertThat(fixture.connectivityCheckCount).isGreaterThan(checkCount);
            fixture.network.setLossProbability(0);
            fixture.scheduler.advanceTime(3_000);
        }
    }

    @Test
    void floodfillsThatKeepChangingCauseFewSurveys() {
        fixture.network.setLossProbability(0.5);
        pool.close();

        fixture.scheduler.advanceTime(160_000);

        assertThat(fixture.countOriginMessages(DatagramType.QUERY))
                .as("160 rounds of 2 pings and up to 38 surveys")
                .isBetween(400L, 326 + 38L * floodfills.size());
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

    private boolean hasSurveyStarted() {
        return fixture.getOriginDatagrams(DatagramType.QUERY).stream()
                .collect(Collectors.groupingBy(Datagram::sentAtMillis, Collectors.counting()))
                .values()
                .stream()
                .anyMatch(pingCount -> pingCount >= floodfills.size());
    }

    private void crashLaterRelays() {
        plainRelays.stream()
                .filter(relay -> !stickyKeys.contains(relay.identity.key()))
                .forEach(relay -> relay.host.crashProcess());
    }
}
