package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.QuorumPolicy;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.report.FindingKind;
import net.redwater.netdb.testbed.report.Report;
import net.redwater.netdb.testbed.scenario.Scenario;
import net.redwater.netdb.testbed.scenario.ScenarioFile;
import net.redwater.netdb.testbed.simulator.ScenarioSimulation;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testbed.simulator.SimulationOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Any restart may be a rollback, and a later publish may have an older version. Neither makes an answer wrong (R7). */
class RollbackTest {
    private SimulatedNetwork network;
    private List<SimulatedRouter> floodfills;
    private SimulatedRouter publisher;
    private SimulatedRouter reader;
    private ServiceIdentity service;

    /** The replicas crash at the instant of the save. */
    @ParameterizedTest(name = "{0} of the closest")
    @ValueSource(ints = {6, 7, 8})
    void freshBackupsGiveNoAnswerUntilTheOtherReplicasResume(int restoredCount) {
        startNetwork(24, groups -> groups.getMembers().size() >= 13);
        List<SimulatedRouter> replicas = getReplicas();
        List<SimulatedRouter> paused = replicas.subList(restoredCount, replicas.size());

        ServiceRecord body = saveAndRollBack(replicas.subList(0, restoredCount), paused, 0);

        assertUnavailableFor(30_000);
        paused.forEach(router -> router.setPaused(false));
        assertFound(reader, service, body);
        network.runUntilHealthy();
    }

    /** No replica is ready. After the longer delay, all peers know the write counters. */
    @ParameterizedTest(name = "{0} ms after the save")
    @ValueSource(longs = {0, 45_000})
    void rollbackOfAllOtherReplicasAwaitsTheLastTwoHolders(long delayMillis) {
        startNetwork(40, groups -> true);
        List<SimulatedRouter> replicas = getReplicas();
        List<SimulatedRouter> paused = replicas.subList(0, 2);

        ServiceRecord body = saveAndRollBack(replicas.subList(2, replicas.size()), paused, delayMillis);

        assertUnavailableFor(30_000);
        paused.forEach(router -> router.setPaused(false));
        assertFound(reader, service, body);
    }

    /** No observer remembers a later counter, as after a restart with kept disks. So none can prove that a disk is current. */
    @Test
    void rollbackThatNoObserverCanProveAwaitsTheLastHolder() {
        startNetwork(40, groups -> true);
        List<SimulatedRouter> replicas = getReplicas();
        List<SimulatedRouter> others = excludeRouters(floodfills, replicas);
        others.forEach(router -> router.getMisbehavior().setFloodfillMode(MisbehaviorMode.DROP));

        ServiceRecord body = saveAndRollBack(replicas.subList(1, replicas.size()), replicas.subList(0, 1), 0);
        others.forEach(router -> router.getMisbehavior().setFloodfillMode(null));

        assertUnavailableFor(30_000);
        replicas.get(0).setPaused(false);
        assertFound(reader, service, body);
    }

    @Test
    void oneReadyReplicaLetsRestartedOnesCountTheirDisks() {
        startNetwork(40, groups -> true);
        ServiceRecord body = network.createRecord();
        assertSaved(publisher, service, body);
        network.advanceTime(10_000);
        List<SimulatedRouter> replicas = getReplicas();
        List<SimulatedRouter> restarted = replicas.subList(3, replicas.size());

        replicas.subList(0, 2).forEach(router -> router.setPaused(true));
        restarted.forEach(SimulatedRouter::crash);
        restarted.forEach(SimulatedRouter::start);

        assertFound(reader, service, body);
    }

    @Test
    void rollbackOfTheNetworkAwaitsAThirdOfTheClosest() {
        startNetwork(24, groups -> true);
        List<SimulatedRouter> paused = getReplicas().subList(0, 3);

        ServiceRecord body = saveAndRollBack(excludeRouters(floodfills, paused), paused, 0);

        assertUnavailableFor(30_000);
        paused.forEach(router -> router.setPaused(false));
        assertFound(reader, service, body);
    }

    @Test
    void restartOfTheNetworkNeedsOnlySixOfTheClosest() {
        startNetwork(40, groups -> groups.getMembers().size() >= 13);
        ServiceRecord body = network.createRecord();
        assertSaved(publisher, service, body);
        network.advanceTime(10_000);
        List<SimulatedRouter> absent = getReplicas().subList(6, getReplicas().size());

        floodfills.forEach(SimulatedRouter::crash);
        excludeRouters(floodfills, absent).forEach(SimulatedRouter::start);

        assertFound(reader, service, body);
    }

    @ParameterizedTest(name = "empty disks: {0}")
    @ValueSource(booleans = {false, true})
    void retiredKeyIsNeitherSavedNorFoundOnReplicasThatLostItsSuccessor(boolean areDisksErased) {
        // The six closest can make a save, while a third of the seniors are not among them.
        startNetwork(16, groups -> {
            Predicate<Contact> isRestarted = groups.closest().subList(0, 6)::contains;
            return QuorumPolicy.isSave(groups, isRestarted)
                    && groups.senior().stream().filter(isRestarted).count() <= 5;
        });
        ServiceIdentity retiredKey = createDelegatedKey(-600);
        List<SimulatedRouter> lost = getReplicas().subList(0, 6);
        List<SimulatedRouter> paused = excludeRouters(getReplicas(), lost);
        network.advanceTime(1000);
        List<Integer> backupIds =
                lost.stream().map(SimulatedRouter::createBackup).toList();
        ServiceRecord body = network.createRecord();
        assertSaved(publisher, createDelegatedKey(-300), body);

        paused.forEach(router -> router.setPaused(true));
        for (int index = 0; index < lost.size(); index++) {
            if (areDisksErased) {
                lost.get(index).eraseDisk();
            } else {
                lost.get(index).restoreBackup(backupIds.get(index));
            }
        }
        lost.forEach(SimulatedRouter::start);
        network.advanceTime(network.getDefinition().parameters().maxClockSkewMillis() + 8000);
        SimulatedRouter formerHost = network.getRouter(floodfills.size() + 2);

        List<OperationResult> results = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            formerHost.getPublisher(retiredKey).publish(network.createRecord(), results::add);
            network.advanceTime(2000);
        }
        network.advanceTime(10_000);
        assertThat(results).hasSize(3).hasOnlyElementsOfType(OperationResult.Unavailable.class);
        assertUnavailableFor(10_000);
        paused.forEach(router -> router.setPaused(false));
        network.advanceTime(120_000);
        assertFound(reader, service, body);
        assertThat(formerHost.publish(retiredKey, network.createRecord()))
                .isEqualTo(new OperationResult.Rejected(RejectionReason.DELEGATION_SUPERSEDED));
    }

    /** Random scenario 30112, whose disks are 39 s old. */
    @Test
    void sevenOldDisksUnderLoadGiveNoWrongAnswer() {
        Scenario scenario = ScenarioFile.parse("seed 30112", """
                seed = 30112
                warmup = "10s"
                duration = "100s"
                event = [
                    { at = "0s", kind = "load", publish_factor = 1 },
                    { at = "29240ms", kind = "pause", duration = "26393ms", role = "floodfill", closest_to = 1, group = "replicas", skip = 7, percent = 100 },
                    { at = "29240ms", kind = "crash", duration = "1647ms", role = "floodfill", closest_to = 1, group = "replicas", count = 7, disk = "old" },
                ]

                [network]
                routers = 64
                floodfills = 34
                services = 16
                probation = "32238ms"
                link_rtt_ms = [20, 200]
                loss_percent = 0.0
                clock_skew = "0s"
                firewalled_percent = 50

                [load]
                lookups_per_second = 20
                router_lookup_percent = 10
                missing_key_percent = 10
                republish_interval = "94190ms"
                early_republish_percent = 50
                record_bytes = [400, 4096]
                """);

        Report report = ScenarioSimulation.run(
                        scenario, SimulationOptions.SINGLE_THREADED, NodeCustomizer.NONE, line -> {})
                .report();

        assertThat(report.getResults().findings().getCount(FindingKind.WRONG_ANSWER))
                .as(report::formatSummary)
                .isZero();
    }

    private void startNetwork(int floodfillCount, Predicate<ReplicaGroups> isSuitable) {
        network = SimulatedNetwork.builder().floodfillCount(floodfillCount).start();
        floodfills = network.getRouters().subList(0, floodfillCount);
        publisher = network.getRouter(floodfillCount);
        reader = network.getRouter(floodfillCount + 1);
        network.advanceTime(45_000);
        for (int attempt = 0; attempt < 1000; attempt++) {
            service = network.createService();
            if (isSuitable.test(getGroups())) {
                return;
            }
        }
        throw new IllegalStateException(
                "none of 1000 services has suitable groups among " + floodfillCount + " floodfills");
    }

    /** Saves two versions, and {@code delayMillis} later restarts {@code restored} with disks that have only the first. */
    private ServiceRecord saveAndRollBack(
            List<SimulatedRouter> restored, List<SimulatedRouter> paused, long delayMillis) {
        assertSaved(publisher, service, network.createRecord());
        network.advanceTime(2000);
        List<Integer> backupIds =
                restored.stream().map(SimulatedRouter::createBackup).toList();
        ServiceRecord body = network.createRecord();
        assertSaved(publisher, service, body);
        network.advanceTime(delayMillis);
        paused.forEach(router -> router.setPaused(true));
        for (int index = 0; index < restored.size(); index++) {
            restored.get(index).restoreBackup(backupIds.get(index));
        }
        restored.forEach(SimulatedRouter::start);
        return body;
    }

    private ServiceIdentity createDelegatedKey(long issueOffsetSeconds) {
        Instant issuedAt = Instant.ofEpochMilli(network.getTimeMillis()).plusSeconds(issueOffsetSeconds);
        return service.delegate(network.getCrypto(), issuedAt, issuedAt.plusSeconds(86_400));
    }

    private ReplicaGroups getGroups() {
        return reader.getNode().getReplicas(service.address().getKey());
    }

    private List<SimulatedRouter> getReplicas() {
        return network.resolveContacts(getGroups().getMembers());
    }

    private void assertUnavailableFor(long durationMillis) {
        long endMillis = network.getTimeMillis() + durationMillis;
        while (network.getTimeMillis() < endMillis) {
            assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.Unavailable.class);
        }
    }

    private static List<SimulatedRouter> excludeRouters(List<SimulatedRouter> routers, List<SimulatedRouter> excluded) {
        return routers.stream().filter(router -> !excluded.contains(router)).toList();
    }
}
