package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ReaderPolicy;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedNetworkBuilder;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lost disks, removals and full stores may make a key unavailable, but never make an answer wrong (R7, R8). */
@Execution(ExecutionMode.CONCURRENT)
class CatchUpTest {
    private SimulatedNetwork network;
    private List<SimulatedRouter> floodfills;
    private SimulatedRouter publisher;
    private SimulatedRouter reader;
    private ServiceIdentity service;

    @ParameterizedTest(name = "old disks: {0}, pause of {1} ms")
    @CsvSource({"false, 20000", "true, 20000", "false, 130000"})
    void sixLostDisksGiveNoAnswerUntilTheOtherReplicasResume(boolean hasOldDisks, long pauseMillis) {
        startNetwork(24);
        List<SimulatedRouter> lost = getReplicas().subList(0, 6);
        List<SimulatedRouter> paused = getReplicas().subList(6, getReplicas().size());
        assertSaved(publisher, service, network.createRecord());
        network.advanceTime(1000);
        List<Integer> backupIds =
                lost.stream().map(SimulatedRouter::createBackup).toList();
        ServiceRecord body = network.createRecord();
        assertSaved(publisher, service, body);
        network.advanceTime(10_000);

        paused.forEach(router -> router.setPaused(true));
        for (int index = 0; index < lost.size(); index++) {
            if (hasOldDisks) {
                lost.get(index).restoreBackup(backupIds.get(index));
            } else {
                lost.get(index).eraseDisk();
            }
            lost.get(index).start();
        }
        assertUnavailableFor(pauseMillis);
        assertThat(lost).noneMatch(router -> router.getNode().getStatus().isHealthy());

        paused.forEach(router -> router.setPaused(false));
        assertFound(reader, service, body);
        network.runUntilHealthy();
    }

    @ParameterizedTest(name = "successors lose their disks: {0}")
    @ValueSource(booleans = {false, true})
    void successorsOfPausedReplicasGiveNoAnswerUntilThoseResume(boolean areDisksErased) {
        startNetwork(40);
        ServiceRecord body = network.createRecord();
        assertSaved(publisher, service, body);
        List<SimulatedRouter> paused = getReplicas();
        paused.forEach(router -> router.setPaused(true));
        long resumeMillis = network.getTimeMillis() + 220_000;
        assertUnavailableFor(110_000);

        List<SimulatedRouter> successors = getReplicas();
        assertThat(successors).doesNotContainAnyElementsOf(paused);
        for (int index = 0; index < successors.size(); index += 2) {
            for (SimulatedRouter successor : successors.subList(index, Math.min(index + 2, successors.size()))) {
                if (areDisksErased) {
                    successor.eraseDisk();
                }
                successor.start();
            }
            assertUnavailableFor(8000);
        }
        assertUnavailableFor(resumeMillis - network.getTimeMillis());

        paused.forEach(router -> router.setPaused(false));
        assertFound(reader, service, body);
        for (int step = 0; step < 24; step++) {
            network.advanceTime(5000);
            assertFound(reader, service, body);
        }
        assertThat(getReplicas()).isEqualTo(paused);
    }

    /** The pauses end around the removal of the replicas. A publisher that has not learned of it must not save on them alone. */
    @ParameterizedTest(name = "pause of {0} ms")
    @ValueSource(ints = {66_625, 67_250, 69_000})
    void replicasThatReturnJustBeforeTheirRemovalHideNoSave(int pauseMillis) {
        startNetwork(40);
        assertSaved(publisher, service, network.createRecord());
        List<SimulatedRouter> paused = getReplicas();
        paused.forEach(router -> router.setPaused(true));
        network.advanceTime(pauseMillis);
        paused.forEach(router -> router.setPaused(false));

        List<OperationResult> results = new ArrayList<>();
        List<Long> savedVersions = new ArrayList<>(List.of(0L));
        List<SimulatedRouter> relays = network.getRouters().subList(40, 52);
        for (int step = 0; step < 12; step++) {
            long minVersion = Collections.max(savedVersions);
            for (SimulatedRouter relay : relays) {
                relay.getClient().lookup(service.address(), result -> {
                    results.add(result);
                    assertThat(result).isNotInstanceOf(OperationResult.NotFound.class);
                    if (result instanceof OperationResult.Found found) {
                        assertThat(found.record().getStamp().version()).isGreaterThanOrEqualTo(minVersion);
                    }
                });
            }
            relays.get(step).getPublisher(service).publish(network.createRecord(), result -> {
                if (result instanceof OperationResult.Saved saved) {
                    savedVersions.add(saved.record().getStamp().version());
                }
            });
            network.advanceTime(3000);
        }
        network.advanceTime(10_000);

        assertThat(results).hasSize(144).hasAtLeastOneElementOfType(OperationResult.Found.class);
    }

    @Test
    void floodfillsThatShareNoKeyDetectALostDisk() {
        startNetwork(80);
        SimulatedRouter lost = floodfills.get(79);
        network.advanceTime(40_000);
        FloodfillTable table = reader.getNode().getMembership().getTable();
        network.resolveContacts(List.copyOf(
                        table.findReplicas(table.getRange(lost.getContact().getPosition()))))
                .forEach(SimulatedRouter::eraseDisk);
        floodfills.stream().filter(router -> !router.isActive()).forEach(SimulatedRouter::start);
        network.advanceTime(10_000);

        assertThat(lost.getMetrics().getCounter("floodfill_catch_ups", "").getValue())
                .isOne();
    }

    @Test
    void successorsDenyNoRecordWhenAllFormerReplicasReturnWithErasedDisks() {
        startNetwork(40);
        assertSaved(publisher, service, network.createRecord());
        List<SimulatedRouter> replicas = getReplicas();
        replicas.forEach(SimulatedRouter::eraseDisk);
        network.advanceTime(110_000);
        assertThat(getReplicas()).doesNotContainAnyElementsOf(replicas);

        replicas.forEach(SimulatedRouter::start);

        assertUnavailableFor(150_000);
        assertThat(getReplicas()).isEqualTo(replicas);
    }

    @Test
    void successorsWithoutASourceServeAServiceAfterItsRetention() {
        startNetworkWithLostHolders();
        ServiceRecord body = network.createRecord();
        assertThat(publisher.publish(service, body)).isInstanceOf(OperationResult.Unavailable.class);
        network.advanceTime(13 * 60_000);
        assertSaved(publisher, service, body);
        assertFound(reader, service, body);
    }

    /** No replica holds either key, and a routing key does not show the type of its record. */
    @Test
    void successorsWithoutASourceTakeANewServiceButDenyNoRouterAfterTheServiceRetention() {
        startNetwork(40);
        RecordKey routerKey = network.getRouters().subList(42, 52).stream()
                .map(router -> router.getIdentity().key())
                .filter(key -> reader.getNode().getReplicas(key).getMembers().size() <= 13)
                .findFirst()
                .orElseThrow();
        ReplicaGroups groups = reader.getNode().getReplicas(routerKey);
        do {
            service = network.createService();
        } while (!Set.copyOf(getReplicas()).equals(Set.copyOf(network.resolveContacts(groups.getMembers()))));
        network.getRouters().stream()
                .filter(router -> router.getIdentity().key().equals(routerKey))
                .forEach(SimulatedRouter::crash);
        getReplicas().forEach(SimulatedRouter::crash);
        assertUnavailableFor(200_000);
        network.advanceTime(network.getDefinition().parameters().getRetentionMillis(RecordType.SERVICE));

        assertThat(reader.lookup(routerKey)).isInstanceOf(OperationResult.Unavailable.class);
        ServiceRecord body = network.createRecord();
        assertThat(network.awaitResult(callback ->
                        publisher.getPublisher(service).publishService(body, ReaderPolicy.KEEP_RESTRICTION, callback)))
                .isInstanceOf(OperationResult.Saved.class);
        assertFound(reader, service, body);
    }

    @Test
    void serviceWhoseReplicasAreLostWithAThirdIsSavedWithin23Minutes() {
        startNetwork(33);
        List<SimulatedRouter> lost = Stream.concat(getReplicas().stream(), floodfills.stream())
                .distinct()
                .limit(14)
                .toList();
        assertSaved(publisher, service, network.createRecord());

        lost.forEach(SimulatedRouter::crash);
        network.advanceTime(23 * 60_000);

        ServiceRecord body = network.createRecord();
        assertThat(network.awaitResult(callback ->
                        publisher.getPublisher(service).publishService(body, ReaderPolicy.KEEP_RESTRICTION, callback)))
                .isInstanceOf(OperationResult.Saved.class);
        assertFound(reader, service, body);
    }

    @Test
    void overlappingPublishesDoNotSaveEachOtherOnSuccessorsWithoutASource() {
        startNetworkWithLostHolders();
        List<OperationResult> results = new ArrayList<>();

        for (int index = 0; index < 2; index++) {
            publisher.getPublisher(service).publish(network.createRecord(), results::add);
            network.advanceTime(4000);
        }
        network.advanceTime(10_000);

        assertThat(results).hasSize(2).hasOnlyElementsOfType(OperationResult.Unavailable.class);
    }

    /** A delegated version is higher than any that a clock gives the master key. */
    @Test
    void masterKeyIsNotSavedBelowAVersionWhoseHoldersAreAway() {
        startNetwork(40);
        Instant issuedAt = Instant.ofEpochMilli(network.getTimeMillis());
        assertSaved(
                publisher,
                service.delegate(network.getCrypto(), issuedAt, issuedAt.plusSeconds(86_400)),
                network.createRecord());
        List<SimulatedRouter> replicas = getReplicas();
        replicas.forEach(SimulatedRouter::crash);
        assertUnavailableFor(200_000);
        SimulatedRouter master = network.getRouter(42);
        ServiceRecord body = network.createRecord();

        assertThat(master.publish(service, body)).isInstanceOf(OperationResult.Unavailable.class);
        assertUnavailableFor(10_000);

        replicas.forEach(SimulatedRouter::start);
        network.advanceTime(10_000);
        assertSaved(master, service, body);
        assertFound(reader, service, body);
    }

    @Test
    void renewalIsNotSavedWhileSuccessorsWithoutASourceWouldNotServeIt() {
        startNetwork(40);
        ServiceRecord body = network.createRecord();
        Supplier<OperationResult> renewal = () -> network.awaitResult(callback ->
                publisher.getPublisher(service).publishService(body, ReaderPolicy.KEEP_RESTRICTION, callback));
        assertThat(renewal.get()).isInstanceOf(OperationResult.Saved.class);
        List<SimulatedRouter> replicas = getReplicas();
        replicas.forEach(SimulatedRouter::crash);
        assertUnavailableFor(200_000);

        assertThat(renewal.get()).isInstanceOf(OperationResult.Unavailable.class);
        assertUnavailableFor(10_000);

        replicas.forEach(SimulatedRouter::start);
        network.advanceTime(10_000);
        assertThat(renewal.get()).isInstanceOf(OperationResult.Saved.class);
        assertFound(reader, service, body);
    }

    @Test
    void emptiedFloodfillFillsItsStoreBeyondTheFreeOccupancy() {
        List<RoutingKey> routingKeys = publishServicesOnEightFloodfills(148);
        for (SimulatedRouter floodfill : floodfills) {
            restartEmpty(floodfill, 200);
            network.runUntilHealthy();
            assertThat(floodfill.getNode().getStoredRecords().keySet()).containsAll(routingKeys);
        }
    }

    @Test
    void floodfillWhoseStoreIsTooSmallToCatchUpSaysSo() {
        publishServicesOnEightFloodfills(148);
        restartEmpty(floodfills.get(0), 100);
        network.advanceTime(60_000);
        assertThat(floodfills.get(0).getNode().getStatus().problems())
                .singleElement()
                .asString()
                .contains("record store is full", "max_record_count");
    }

    @Test
    void replicasThatRestartTogetherCountTheirKeptDisksWithoutTheRest() {
        startNetwork(24);
        ServiceRecord body = network.createRecord();
        assertSaved(publisher, service, body);
        network.advanceTime(2000);
        List<SimulatedRouter> absent = getReplicas().subList(0, 2);
        floodfills.forEach(SimulatedRouter::crash);
        floodfills.stream().filter(router -> !absent.contains(router)).forEach(SimulatedRouter::start);
        assertFound(reader, service, body);
        assertThat(reader.lookup(network.createService().address())).isInstanceOf(OperationResult.NotFound.class);
    }

    @ParameterizedTest(name = "one founder restarts before the others run: {0}")
    @ValueSource(booleans = {false, true})
    void newNetworkStartsWithAQuarterOfItsFoundersAbsent(boolean restartsEarly) {
        network = SimulatedNetwork.builder().floodfillCount(12).build();
        floodfills = network.getRouters().subList(0, 9);
        if (restartsEarly) {
            floodfills.get(0).start();
            network.advanceTime(5000);
        }

        floodfills.forEach(SimulatedRouter::start);
        network.getRouters().subList(12, 24).forEach(SimulatedRouter::start);
        network.advanceTime(10_000);

        assertThat(floodfills)
                .flatMap(router -> router.getNode().getStatus().problems())
                .noneMatch(problem -> problem.contains("catching up"));
        assertThat(network.getRouter(13).lookup(network.createService().address()))
                .isInstanceOf(OperationResult.NotFound.class);
    }

    @ParameterizedTest(name = "{1} of {0}")
    @CsvSource({"5, 3", "8, 7", "10, 7"})
    void erasedMajorityIsNoNewNetwork(int floodfillCount, int erasedCount) {
        startNetwork(floodfillCount);
        ServiceRecord body = network.createRecord();
        assertSaved(publisher, service, body);
        List<SimulatedRouter> erased = getReplicas().subList(0, erasedCount);
        List<SimulatedRouter> paused =
                floodfills.stream().filter(router -> !erased.contains(router)).toList();

        paused.forEach(router -> router.setPaused(true));
        erased.forEach(SimulatedRouter::eraseDisk);
        erased.forEach(SimulatedRouter::start);
        assertUnavailableFor(15_000);
        erased.forEach(SimulatedRouter::start);
        assertUnavailableFor(15_000);

        paused.forEach(router -> router.setPaused(false));
        assertFound(reader, service, body);
        network.runUntilHealthy();
    }

    @Test
    void networkWhoseDisksAreAllErasedStartsAfterTheLongestRetention() {
        NetworkParameters parameters = new NetworkParameters(1, 1000, 40_000, 200_000, 5000, false);
        startNetwork(SimulatedNetwork.builder().parameters(parameters), 8);

        floodfills.forEach(SimulatedRouter::eraseDisk);
        floodfills.forEach(SimulatedRouter::start);
        network.advanceTime(parameters.getMaxRetentionMillis());
        assertThat(floodfills).noneMatch(router -> router.getNode().getStatus().isHealthy());
        network.runUntilHealthy();

        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.NotFound.class);
    }

    @Test
    void pauseAndIsolationCauseNoCatchUp() {
        startNetwork(24);
        SimulatedRouter replica = getReplicas().get(0);
        long initialCount =
                replica.getMetrics().getCounter("floodfill_catch_ups", "").getValue();
        replica.setPaused(true);
        network.advanceTime(15_000);
        replica.setPaused(false);
        network.partitionRouters(List.of(replica));
        network.advanceTime(15_000);
        network.removePartitions();
        network.advanceTime(15_000);
        assertThat(replica.getMetrics().getCounter("floodfill_catch_ups", "").getValue())
                .isEqualTo(initialCount);
    }

    /** Chooses a key with at most 13 replicas, so that 40 floodfills may remove them all (R15). */
    /** Saves a record, and crashes all its replicas for long enough that successors replace them. */
    private void startNetworkWithLostHolders() {
        startNetwork(40);
        assertSaved(publisher, service, network.createRecord());
        getReplicas().forEach(SimulatedRouter::crash);
        assertUnavailableFor(200_000);
    }

    private void startNetwork(int floodfillCount) {
        startNetwork(SimulatedNetwork.builder(), floodfillCount);
    }

    private void startNetwork(SimulatedNetworkBuilder builder, int floodfillCount) {
        network = builder.floodfillCount(floodfillCount).start();
        floodfills = network.getRouters().subList(0, floodfillCount);
        publisher = network.getRouter(floodfillCount);
        reader = network.getRouter(floodfillCount + 1);
        do {
            service = network.createService();
        } while (getReplicas().size() > 13);
    }

    private List<SimulatedRouter> getReplicas() {
        return network.resolveContacts(
                reader.getNode().getReplicas(service.address().getKey()).getMembers());
    }

    private List<RoutingKey> publishServicesOnEightFloodfills(int serviceCount) {
        startNetwork(8);
        List<RoutingKey> routingKeys = new ArrayList<>();
        for (int index = 0; index < serviceCount; index++) {
            service = network.createService();
            assertSaved(publisher, service, network.createRecord());
            publisher.getPublisher(service).close();
            routingKeys.add(network.getDefinition()
                    .getRoutingKeyAt(network.getCrypto(), service.address().getKey(), network.getTimeMillis()));
        }
        return routingKeys;
    }

    private static void restartEmpty(SimulatedRouter floodfill, int maxRecordCount) {
        floodfill.eraseDisk();
        floodfill.updateOptions(options -> new NodeOptions(
                options.endpoint(),
                options.reachability(),
                options.floodfillMode(),
                options.bandwidthBytesPerSecond(),
                maxRecordCount,
                options.membershipCache()));
        floodfill.start();
    }

    private void assertUnavailableFor(long durationMillis) {
        long endMillis = network.getTimeMillis() + durationMillis;
        while (network.getTimeMillis() < endMillis) {
            assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.Unavailable.class);
        }
    }
}
