package net.redwater.netdb.testbed.exploration;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.directory.StoreQuery;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.Tunnel;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Defects that generated scenarios found, reduced so that they do not depend on a seed. */
@Execution(ExecutionMode.CONCURRENT)
class ExplorationRegressionTest {
    /** In 682 and 842, replicas of the closest group are catching up as seniors. In 1264, a minority's clocks are 50 s behind. In 1443, only another pool has a tunnel after a partition. */
    @ParameterizedTest
    @ValueSource(longs = {682, 842, 1264, 1443})
    void scenarioWithFormerlyFailedLookupsHasNoViolation(long seed) {
        assertThat(ScenarioExplorer.checkSeed(seed)).isEmpty();
    }

    /** A newer delegation's claim reaches a minority of the replicas, no record follows, and the older key is rejected (bug 770). In 1231 it has already signed. */
    @ParameterizedTest
    @ValueSource(longs = {1231, 1519, 72000015})
    void rejectionAfterAnUnsavedClaimIsNoViolation(long seed) {
        assertThat(ScenarioExplorer.checkSeed(seed)).isEmpty();
    }

    /** Before a rotation, a later call is saved in the next epoch while an earlier call's store for that epoch is still deferred. */
    @Test
    void deferredStoreEndsWithTheSaveOfALaterVersion() {
        assertThat(ScenarioExplorer.checkSeed(1477)).isEmpty();
    }

    @Test
    void publishJustAfterASharedBackwardStepIsSaved() {
        assertThat(ScenarioExplorer.checkSeed(6124)).isEmpty();
    }

    @Test
    @KnownIssue(bug = "520", failure = "no save for")
    void publishAfterAPauseAndAnUndoneStepIsSaved() {
        assertThat(ScenarioExplorer.checkSeed(40_000_012)).isEmpty();
    }

    @Test
    void floodfillThatRestartsAfterItsRemovalStillHoldsItsRecords() {
        SimulatedNetwork network = SimulatedNetwork.builder().start();
        ServiceIdentity service = network.createService();
        network.getRouter(20).publish(service, network.createRecord());
        network.advanceTime(1000);
        SimulatedRouter replica = network.getClosestReplicas(service.address()).get(0);
        replica.crash();
        network.advanceTime(120_000);
        // During this run, the floodfill persists the table that no longer lists it.
        replica.start();
        network.advanceTime(8000);

        replica.start();

        RouterNode node = replica.getNode();
        assertThat(node.getMembership()
                        .getTable()
                        .contains(replica.getIdentity().key()))
                .isFalse();
        assertThat(node.getStoredRecords().values())
                .extracting(SignedRecord::getKey)
                .contains(service.address().getKey());
    }

    @Test
    void minoritySideSavesNothingBeforeItsPublishersNoticeThePartition() {
        SimulatedNetwork network =
                SimulatedNetwork.builder().floodfillCount(9).relayCount(24).start();
        network.advanceTime(60_000);
        // Four floodfills and all relays: tunnels keep working, so only a poll reveals the partition to a relay.
        network.partitionRouters(network.getRouters().subList(5, 33));
        List<OperationResult> results = new ArrayList<>();

        for (SimulatedRouter router : network.getRouters().subList(9, 33)) {
            router.getPublisher(network.createService()).publish(network.createRecord(), results::add);
        }
        network.advanceTime(10_000);

        assertThat(results)
                .hasSize(24)
                .extracting(OperationResult::getStatus)
                .doesNotContain(OperationResult.Status.SAVED);
    }

    /** No router can tell the two cases apart, and in the second an answer of the survivors would be stale (R7). */
    @ParameterizedTest(name = "rolled back: {0}")
    @ValueSource(booleans = {false, true})
    void restartedClosestGroupServesALiveRecordOnceTheOtherFloodfillsReturn(boolean rolledBack) {
        SimulatedNetwork network =
                SimulatedNetwork.builder().floodfillCount(24).relayCount(24).start();
        network.advanceTime(60_000);
        ServiceIdentity service = network.createService();
        network.getRouter(30).publish(service, network.createRecord());
        List<SimulatedRouter> floodfills = network.getRouters().subList(0, 24);
        List<SimulatedRouter> survivors =
                network.getClosestReplicas(service.address()).subList(0, 6);
        network.advanceTime(1000);
        List<Integer> backupIds =
                survivors.stream().map(SimulatedRouter::createBackup).toList();
        OperationResult.Saved saved =
                (OperationResult.Saved) network.getRouter(30).publish(service, network.createRecord());
        network.advanceTime(1000);
        floodfills.forEach(SimulatedRouter::crash);
        network.advanceTime(60_000);
        for (int index = 0; rolledBack && index < survivors.size(); index++) {
            survivors.get(index).restoreBackup(backupIds.get(index));
        }
        survivors.forEach(SimulatedRouter::start);
        network.advanceTime(5000);
        SimulatedRouter reader = network.getRouter(31);

        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.Unavailable.class);
        assertThat(reader.getNode().getMembership().isReady()).isFalse();

        floodfills.stream().filter(router -> !survivors.contains(router)).forEach(SimulatedRouter::start);
        network.advanceTime(5000);

        assertThat(reader.lookup(service.address()))
                .isInstanceOfSatisfying(
                        OperationResult.Found.class,
                        found -> assertThat(found.record().getStamp())
                                .isEqualTo(saved.record().getStamp()));
    }

    @Test
    void closestGroupServesALiveRecordUntilTheTableExpires() {
        SimulatedNetwork network =
                SimulatedNetwork.builder().floodfillCount(24).relayCount(24).start();
        network.advanceTime(60_000);
        ServiceIdentity service = network.createService();
        network.getRouter(30).publish(service, network.createRecord());
        List<SimulatedRouter> survivors =
                network.getClosestReplicas(service.address()).subList(0, 6);
        network.advanceTime(1000);
        network.getRouters().subList(0, 24).stream()
                .filter(router -> !survivors.contains(router))
                .forEach(SimulatedRouter::crash);
        network.advanceTime(88_000);
        SimulatedRouter reader = network.getRouter(31);

        OperationResult result = reader.lookup(service.address());

        assertThat(result)
                .isInstanceOfSatisfying(
                        OperationResult.Found.class,
                        found -> assertThat(found.confirmed()).isFalse());
        assertThat(network.getRouter(30).publish(service, network.createRecord()))
                .isInstanceOf(OperationResult.Unavailable.class);

        network.advanceTime(25_000);

        assertThat(network.getRouter(32).lookup(service.address()))
                .isInstanceOfSatisfying(
                        OperationResult.Unavailable.class,
                        unavailable -> assertThat(unavailable.lastKnown())
                                .as(unavailable.message())
                                .isNotNull());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readerThatIsCutOffWithSixOfTheClosestNeverGetsASupersededVersion(boolean publisherRestarts) {
        SimulatedNetwork network =
                SimulatedNetwork.builder().floodfillCount(24).relayCount(24).start();
        network.advanceTime(60_000);
        ServiceIdentity service = network.createService();
        SimulatedRouter publisher = network.getRouter(24);
        publisher.publish(service, network.createRecord());
        List<SimulatedRouter> side =
                new ArrayList<>(network.getClosestReplicas(service.address()).subList(0, 6));
        side.addAll(network.getRouters().subList(36, 48));
        network.partitionRouters(side);
        network.runUntil(() -> publisher.getNode().getMembership().getTable().size() == 18, 110_000);
        if (publisherRestarts) {
            publisher.crash();
            publisher.start();
        }

        OperationResult result = publisher.publish(service, network.createRecord());
        for (int retryCount = 0; retryCount < 10 && result.getStatus() != OperationResult.Status.SAVED; retryCount++) {
            assertThat(result).isNotInstanceOf(OperationResult.Busy.class);
            result = publisher.publish(service, network.createRecord());
        }

        assertThat(result.getStatus()).isEqualTo(OperationResult.Status.SAVED);
        assertThat(network.getRouter(40).lookup(service.address())).isInstanceOf(OperationResult.Unavailable.class);
    }

    @Test
    void newcomersAcknowledgeADelegatedVersionFromTheirListingOn() {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(3)
                .parameters(new NetworkParameters(7, 80_000, 660_000, 3_600_000, 40_000, false))
                .start();
        Instant now = Instant.ofEpochMilli(network.getTimeMillis());
        ServiceIdentity service = network.createService().delegate(network.getCrypto(), now, now.plusSeconds(3600));
        List<SimulatedRouter> newcomers = Stream.generate(
                        () -> network.addRouter(Reachability.PUBLIC, FloodfillMode.ON))
                .limit(5)
                .toList();
        newcomers.forEach(SimulatedRouter::start);
        SimulatedRouter publisher = network.getRouter(0);
        network.runUntil(
                () -> newcomers.stream()
                        .allMatch(newcomer -> newcomer.getNode().getMembership().getWriteTables().stream()
                                .anyMatch(table ->
                                        table.contains(newcomer.getIdentity().key()))),
                60_000);
        assertThat(publisher.getNode().getMembership().getWriteTables()).hasSizeGreaterThan(1);
        long startMillis = network.getTimeMillis();

        assertThat(publisher.publish(service, network.createRecord())).isInstanceOf(OperationResult.Saved.class);

        assertThat(network.getTimeMillis() - startMillis).isLessThan(StoreQuery.ATTEMPT_MILLIS);
    }

    @Test
    void newcomersAnswerAReaderWhoseClockActivatesThemEarly() {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .floodfillCount(3)
                .parameters(new NetworkParameters(7, 80_000, 660_000, 3_600_000, 40_000, false))
                .start();
        ServiceIdentity service = network.createService();
        network.getRouter(5).publish(service, network.createRecord());
        Stream.generate(() -> network.addRouter(Reachability.PUBLIC, FloodfillMode.ON))
                .limit(5)
                .forEach(SimulatedRouter::start);
        SimulatedRouter reader = network.addRouter(Reachability.FIREWALLED, FloodfillMode.OFF);
        reader.setClockOffsetMillis(20_000);
        reader.start();

        network.runUntil(() -> reader.getNode().getMembership().getTable().size() == 8, 120_000);

        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void pauseDuringAProbeDoesNotInflateTheRoundTripEstimateThatTimesHedges() {
        List<TunnelPool> pools = new ArrayList<>();
        SimulatedNetwork network =
                SimulatedNetwork.builder().customizer(collectPools(pools)).start();
        List<SimulatedRouter> clients = Stream.generate(
                        () -> network.addRouter(Reachability.FIREWALLED, FloodfillMode.OFF))
                .limit(40)
                .toList();
        clients.forEach(SimulatedRouter::start);
        // Idle tunnels are first probed after 18 to 28 s, so some of the 160 have a probe in flight.
        network.advanceTime(25_000);

        clients.forEach(client -> client.setPaused(true));
        network.advanceTime(15_000);
        clients.forEach(client -> client.setPaused(false));

        assertThat(pools.stream().flatMap(pool -> pool.getTunnels().stream()).map(Tunnel::getRoundTripMillis))
                .hasSizeGreaterThan(160)
                .allMatch(roundTripMillis -> roundTripMillis < 1000);
    }

    @Test
    void pauseDuringABuildDoesNotInflateTheRoundTripEstimate() {
        List<TunnelPool> pools = new ArrayList<>();
        SimulatedNetwork network =
                SimulatedNetwork.builder().customizer(collectPools(pools)).start();
        SimulatedRouter router = network.getRouter(20);
        pools.clear();
        router.getNode().createClient("second");
        network.advanceTime(1);

        router.setPaused(true);
        network.advanceTime(4000);
        router.setPaused(false);
        network.advanceTime(1);

        assertThat(pools.get(0).getTunnels()).hasSize(4).allMatch(tunnel -> tunnel.getRoundTripMillis() <= 2500);
    }

    @ParameterizedTest
    @ValueSource(longs = {14_000, 17_000, 20_000, 23_000})
    void restartedFloodfillsThatRestoreAMajorityAreReadyAfterTheSurvivorsWereCutOff(long outageMillis) {
        SimulatedNetwork network = SimulatedNetwork.builder().floodfillCount(10).start();
        network.getRouters().subList(3, 10).forEach(SimulatedRouter::crash);
        network.advanceTime(outageMillis);

        List<SimulatedRouter> restarted = network.getRouters().subList(3, 6);
        restarted.forEach(SimulatedRouter::start);
        network.advanceTime(10_000);

        assertThat(restarted)
                .allMatch(router -> router.getNode().getMembership().isReady());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void sideWithOneFloodfillAndLessThanHalfOfTheRelaysFindsTheRecord(long seed) {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .seed(seed)
                .floodfillCount(3)
                .relayCount(20)
                .start();
        ServiceIdentity service = network.createService();
        network.getRouter(20).publish(service, network.createRecord());
        List<SimulatedRouter> side = network.getRouters().subList(2, 11);
        List<SimulatedRouter> readers = side.subList(1, side.size());
        readers.forEach(reader -> reader.lookup(service.address()));
        List<OperationResult> results = new ArrayList<>();

        network.partitionRouters(side);
        readers.forEach(reader -> reader.getClient().lookup(service.address(), results::add));
        network.advanceTime(10_000);

        assertThat(results).hasSize(readers.size()).hasOnlyElementsOfType(OperationResult.Found.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {15, 16, 23, 30})
    void floodfillsOfATableOfThreeFindTheRecordWithAThirdOfTheRelays(long seed) {
        SimulatedNetwork network = SimulatedNetwork.builder()
                .seed(seed)
                .floodfillCount(3)
                .relayCount(30)
                .start();
        ServiceIdentity service = network.createService();
        network.getRouter(20).publish(service, network.createRecord());
        List<SimulatedRouter> readers = network.getRouters().subList(0, 3);
        readers.forEach(reader -> reader.lookup(service.address()));
        List<OperationResult> results = new ArrayList<>();

        // With a third of the relays, ordinary builds rarely complete.
        network.partitionRouters(network.getRouters().subList(0, 13));
        readers.forEach(reader -> reader.getClient().lookup(service.address(), results::add));
        network.advanceTime(10_000);

        assertThat(results).hasSize(3).hasOnlyElementsOfType(OperationResult.Found.class);
    }

    @Test
    void twoShortOutagesOfAFloodfillCauseNoRemoval() {
        SimulatedNetwork network = SimulatedNetwork.builder().start();
        SimulatedRouter floodfill = network.getRouter(0);
        network.partitionRouters(List.of(floodfill));
        network.advanceTime(25_000);
        network.removePartitions();
        network.advanceTime(15_000);

        network.partitionRouters(List.of(floodfill));
        network.advanceTime(50_000);

        assertThat(network.getRouters().subList(1, 8))
                .allMatch(router -> router.getNode()
                        .getMembership()
                        .getTable()
                        .contains(floodfill.getIdentity().key()));
    }

    private static NodeCustomizer collectPools(List<TunnelPool> pools) {
        return new NodeCustomizer() {
            @Override
            public Interceptors createInterceptors(int routerIndex, Environment environment) {
                return new Interceptors() {
                    @Override
                    public TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
                        pools.add(pool);
                        return pool;
                    }
                };
            }
        };
    }
}
