package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lookup after restores and lost disks gives the saved version or UNAVAILABLE. */
class LostCopiesTest {
    private static final int FLOODFILL_COUNT = 13;

    /** Pairs of sender index and destination, between which every datagram is lost. */
    private final Set<Map.Entry<Integer, Endpoint>> failedLinks = new HashSet<>();

    private final Map<Integer, TunnelPool> latestPoolsByRouterIndex = new HashMap<>();

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(FLOODFILL_COUNT)
            .linkRttMillis(2, 4)
            .customizer(new NodeCustomizer() {
                @Override
                public Environment customizeEnvironment(int routerIndex, Environment environment) {
                    return environment.withTransport((destination, datagram) -> {
                        if (!failedLinks.contains(Map.entry(routerIndex, destination))) {
                            environment.transport().send(destination, datagram);
                        }
                    });
                }

                @Override
                public Interceptors createInterceptors(int routerIndex, Environment environment) {
                    return new Interceptors() {
                        @Override
                        public TunnelPool interceptPool(TunnelPool pool, Channel directChannel) {
                            latestPoolsByRouterIndex.put(routerIndex, pool);
                            return pool;
                        }
                    };
                }
            })
            .start();
    private final List<SimulatedRouter> floodfills = network.getRouters().subList(0, FLOODFILL_COUNT);
    private final ServiceIdentity service = Stream.generate(network::createService)
            .limit(50)
            .min(Comparator.comparingInt(candidate -> getReplicas(candidate).size()))
            .orElseThrow();
    private final List<SimulatedRouter> replicas = getReplicas(service);
    private final List<SimulatedRouter> outsiders =
            floodfills.stream().filter(router -> !replicas.contains(router)).toList();
    private final ServiceRecord firstBody = network.createRecord();
    private final ServiceRecord secondBody = network.createRecord();
    private final SimulatedRouter host = network.getRouter(20);
    private final SimulatedRouter reader = network.getRouter(21);
    private final long retentionMillis = network.getDefinition().parameters().getRetentionMillis(RecordType.SERVICE);

    @ParameterizedTest(name = "{0} other floodfills crash just before the save")
    @ValueSource(ints = {0, 2})
    void youngBackupsGiveNoStaleAnswer(int crashedCount) {
        rollBackSecondVersion(() -> outsiders.subList(0, crashedCount).forEach(SimulatedRouter::crash));

        assertSecondVersionOrUnavailable("lookup after the restore");
        network.removePartitions();
        network.advanceTime(10_000);
        assertFound(reader, service, secondBody);
    }

    @Test
    @KnownIssue(bug = "22", failure = "lookup after the unobserved save")
    void youngBackupsGiveNoStaleAnswerIfTheReplicasReachedNoOtherFloodfill() {
        rollBackSecondVersion(() -> failLinks(replicas, outsiders));

        assertSecondVersionOrUnavailable("lookup after the unobserved save");
    }

    @Test
    void saveNeedsNoFloodfillButItsReplicas() {
        assertSaved(host, service, firstBody);
        outsiders.forEach(SimulatedRouter::crash);

        assertSaved(host, service, secondBody);
    }

    @Test
    void youngBackupsGiveNoStaleAnswerAfterAPowerLossOfAllFloodfills() {
        List<SimulatedRouter> restored = replicas.subList(2, replicas.size());
        List<Integer> backupIds = saveFirstVersionAndBackUp(restored);
        VersionStamp savedStamp = assertSaved(host, service, secondBody).getStamp();
        floodfills.forEach(SimulatedRouter::crash);
        host.crash();
        outsiders.forEach(SimulatedRouter::start);
        restoreBackups(restored, backupIds);

        assertSecondVersionOrUnavailable("lookup after the power loss");
        replicas.subList(0, 2).forEach(SimulatedRouter::start);
        network.advanceTime(10_000);
        // The holders were down, so they cannot exclude a later save on the 6 others alone.
        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.Unavailable.class);
        assertThat(restored)
                .allSatisfy(replica -> assertThat(
                                replica.getNode().getStoredRecords().values())
                        .extracting(SignedRecord::getStamp)
                        .contains(savedStamp));
    }

    @Test
    void restoredNetworkGivesNoStaleAnswerWhileOnlyReadersReachTheLastHolders() {
        List<SimulatedRouter> holders = replicas.subList(6, 8);
        List<SimulatedRouter> restored =
                floodfills.stream().filter(router -> !holders.contains(router)).toList();
        List<Integer> backupIds = saveFirstVersionAndBackUp(restored);
        assertSaved(host, service, secondBody);
        host.crash();
        failLinks(holders, restored);
        restoreBackups(restored, backupIds);

        List<SimulatedRouter> relays = network.getRouters().subList(FLOODFILL_COUNT, host.getIndex());
        network.runUntil(
                () -> relays.stream().allMatch(relay -> relay.getClient().isReady()), 10_000);
        network.advanceTime(1000);
        Set<RecordKey> restoredKeys =
                restored.stream().map(router -> router.getIdentity().key()).collect(Collectors.toSet());

        // A last relay that is a restored floodfill has no link to the holders either.
        assertThat(relays)
                .filteredOn(relay -> latestPoolsByRouterIndex.get(relay.getIndex()).getTunnels().stream()
                        .anyMatch(tunnel ->
                                !restoredKeys.contains(tunnel.getRelayKeys().get(2))))
                .hasSizeGreaterThan(relays.size() / 2)
                .allSatisfy(relay -> assertFound(relay, service, secondBody));
    }

    @Test
    @KnownIssue(bug = "22", failure = "lookup on the side without a holder")
    void restoredReplicasThatAreCutOffBeforeTheHoldersReturnGiveNoStaleAnswer() {
        List<SimulatedRouter> holders = replicas.subList(6, 8);
        List<SimulatedRouter> restored =
                floodfills.stream().filter(router -> !holders.contains(router)).toList();
        List<Integer> backupIds = saveFirstVersionAndBackUp(restored);
        assertSaved(host, service, secondBody);
        host.crash();
        holders.forEach(holder -> holder.setPaused(true));
        restoreBackups(restored, backupIds);
        List<SimulatedRouter> side = new ArrayList<>(replicas.subList(0, 6));
        side.addAll(network.getRouters()
                .subList(FLOODFILL_COUNT, network.getRouters().size()));
        network.partitionRouters(side);
        holders.forEach(holder -> holder.setPaused(false));
        network.advanceTime(5000);

        assertSecondVersionOrUnavailable("lookup on the side without a holder");
    }

    @ParameterizedTest(name = "the holders return after {0} s")
    @ValueSource(ints = {21, 29, 37})
    void restoredNetworkGivesNoStaleAnswerFiveSecondsAfterTheLastHoldersReturn(int outageSeconds) {
        List<SimulatedRouter> holders = replicas.subList(6, 8);
        List<SimulatedRouter> restored =
                floodfills.stream().filter(router -> !holders.contains(router)).toList();
        List<Integer> backupIds = saveFirstVersionAndBackUp(restored);
        assertSaved(host, service, secondBody);
        host.crash();
        network.partitionRouters(holders);
        restoreBackups(restored, backupIds);
        network.advanceTime(outageSeconds * 1000L - 20_000);

        network.removePartitions();
        network.advanceTime(5000);

        for (SimulatedRouter relay : network.getRouters().subList(FLOODFILL_COUNT, host.getIndex())) {
            assertSecondVersionOrUnavailable(relay, "lookup after the return of the holders");
        }
    }

    @Test
    void replicasThatAllLostTheirDisksDenyNoRecord() {
        assertSaved(host, service, secondBody);
        restartWithErasedDisks(floodfills);
        network.advanceTime(240_000);

        assertSecondVersionOrUnavailable("lookup after the loss");
    }

    @Test
    void newServiceWaitsForOneRetentionAfterTheLossWhichARestartDoesNotExtend() {
        restartWithErasedDisks(floodfills);
        long lossMillis = network.getTimeMillis();
        network.advanceTime(retentionMillis / 2);
        floodfills.forEach(SimulatedRouter::start);
        network.advanceTime(retentionMillis / 2 - 20_000);

        OperationResult result;
        do {
            result = network.awaitResult(callback ->
                    host.getPublisher(service).publishService(firstBody, ReaderPolicy.KEEP_RESTRICTION, callback));
        } while (result instanceof OperationResult.Unavailable
                && network.getTimeMillis() < lossMillis + 2 * retentionMillis);

        assertThat(result).isInstanceOf(OperationResult.Saved.class);
        assertThat(network.getTimeMillis() - lossMillis).isBetween(retentionMillis, retentionMillis + 60_000);
        assertFound(reader, service, firstBody);
    }

    @Test
    void replicaThatMissedTheSaveAndKeptTheOnlyDiskDeniesNoRecord() {
        replicas.get(0).crash();
        assertSaved(host, service, secondBody);
        restartWithErasedDisks(replicas.subList(1, replicas.size()));
        replicas.get(0).start();
        network.advanceTime(40_000);

        assertSecondVersionOrUnavailable("lookup beside the only kept disk");
    }

    @Test
    @KnownIssue(bug = "22", failure = "lookup beside the only running disk")
    void replicaThatMissedTheSaveBehindAPartitionDeniesNoRecord() {
        network.partitionRouters(replicas.subList(0, 1));
        assertSaved(host, service, secondBody);
        host.crash();
        network.advanceTime(5000);
        restartWithErasedDisks(replicas.subList(1, replicas.size()));
        network.removePartitions();
        network.advanceTime(40_000);

        assertSecondVersionOrUnavailable("lookup beside the only running disk");
    }

    @Test
    void restartedReplicasThatMakeAReadAreASourceForLostDisks() {
        assertSaved(host, service, secondBody);
        replicas.forEach(SimulatedRouter::crash);
        replicas.subList(0, 3).forEach(SimulatedRouter::eraseDisk);
        replicas.forEach(SimulatedRouter::start);
        network.advanceTime(10_000);

        assertFound(reader, service, secondBody);
        network.runUntilHealthy();
    }

    @Test
    void restoredReaderGetsNoOlderVersionFromRestoredReplicas() {
        restoreTogetherWithReader(replicas);

        assertSecondVersionOrUnavailable("lookup by the restored reader");
    }

    @Test
    @KnownIssue(bug = "22", failure = "lookup by the restored reader")
    void restoredReaderAcceptsNoOlderVersion() {
        restoreTogetherWithReader(floodfills);

        assertSecondVersionOrUnavailable("lookup by the restored reader");
    }

    /** One replica misses the save, two holders stay cut off, and the rest are restored. */
    private void rollBackSecondVersion(Runnable faultBeforeSave) {
        List<SimulatedRouter> restored = replicas.subList(3, replicas.size());
        List<Integer> backupIds = saveFirstVersionAndBackUp(restored);
        network.partitionRouters(replicas.subList(2, 3));
        faultBeforeSave.run();
        assertSaved(host, service, secondBody);
        restored.forEach(SimulatedRouter::crash);
        host.crash();
        network.partitionRouters(replicas.subList(0, 2));
        network.advanceTime(12_000);
        failedLinks.clear();
        network.removePartitions();
        network.partitionRouters(replicas.subList(0, 2));
        restoreBackups(restored, backupIds);
    }

    private void restoreTogetherWithReader(List<SimulatedRouter> routers) {
        List<SimulatedRouter> restored = new ArrayList<>(routers);
        restored.add(reader);
        List<Integer> backupIds = saveFirstVersionAndBackUp(restored);
        assertSaved(host, service, secondBody);
        assertFound(reader, service, secondBody);
        network.advanceTime(10_000);
        restoreBackups(restored, backupIds);
    }

    private List<SimulatedRouter> getReplicas(ServiceIdentity identity) {
        return network.resolveContacts(network.getRouter(0)
                .getNode()
                .getReplicas(identity.address().getKey())
                .getMembers());
    }

    private void failLinks(List<SimulatedRouter> firstSide, List<SimulatedRouter> secondSide) {
        for (SimulatedRouter first : firstSide) {
            for (SimulatedRouter second : secondSide) {
                failedLinks.add(Map.entry(first.getIndex(), second.getContact().endpoint()));
                failedLinks.add(Map.entry(second.getIndex(), first.getContact().endpoint()));
            }
        }
    }

    private static void restartWithErasedDisks(List<SimulatedRouter> routers) {
        routers.forEach(SimulatedRouter::eraseDisk);
        routers.forEach(SimulatedRouter::start);
    }

    private List<Integer> saveFirstVersionAndBackUp(List<SimulatedRouter> routers) {
        assertSaved(host, service, firstBody);
        network.advanceTime(45_000);
        return routers.stream().map(SimulatedRouter::createBackup).toList();
    }

    private void restoreBackups(List<SimulatedRouter> routers, List<Integer> backupIds) {
        for (int index = 0; index < routers.size(); index++) {
            routers.get(index).restoreBackup(backupIds.get(index));
        }
        routers.forEach(SimulatedRouter::start);
        network.advanceTime(20_000);
    }

    private void assertSecondVersionOrUnavailable(String description) {
        assertSecondVersionOrUnavailable(reader, description);
    }

    private void assertSecondVersionOrUnavailable(SimulatedRouter router, String description) {
        assertThat(router.lookup(service.address()))
                .as(description)
                .matches(result -> result instanceof OperationResult.Unavailable
                        || (result instanceof OperationResult.Found found
                                && found.body().equals(secondBody)));
    }
}
