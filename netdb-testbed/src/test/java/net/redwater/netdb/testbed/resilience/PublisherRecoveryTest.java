package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.OPERATION_TIMEOUT_MILLIS;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFoundByAll;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublicationListener;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Publishers that have no tunnel yet, or that do not know the newest version of their own record. */
class PublisherRecoveryTest {
    private static final long MAX_SAVE_DELAY_MILLIS = 5000;

    /** Within the tolerated skew. A clock this far behind yields a version below that of the live record (R1). */
    private static final long SLOW_CLOCK_OFFSET_MILLIS = -25_000;

    private final SimulatedNetwork network = SimulatedNetwork.builder().start();
    private final ServiceIdentity service = network.createService();
    private final SimulatedRouter publisher = network.getRouter(20);
    private final SimulatedRouter secondPublisher = network.getRouter(21);
    private final SimulatedRouter reader = network.getRouter(22);

    @Test
    void firstPublishBeforeAnyTunnelExistsIsSaved() {
        SimulatedRouter newRouter = network.addRouter(Reachability.FIREWALLED, FloodfillMode.OFF);
        newRouter.start();
        assertThat(newRouter.getNode().getStatus().tunnelCount()).isZero();

        assertNewVersionIsFound(newRouter);
    }

    @Test
    void firstPublishDuringAnOutageIsSavedSecondsAfterTheFirstTunnel() {
        SimulatedRouter newRouter = network.addRouter(Reachability.FIREWALLED, FloodfillMode.OFF);
        network.partitionRouters(List.of(newRouter));
        newRouter.start();
        ServiceRecord body = network.createRecord();
        List<OperationResult.Status> statuses = new ArrayList<>();
        newRouter.getPublisher(service).keepAlive(() -> body, new PublicationListener() {
            @Override
            public void handleResult(OperationResult result) {
                statuses.add(result.getStatus());
            }
        });
        network.advanceTime(120_000);
        assertThat(statuses).containsOnly(OperationResult.Status.UNAVAILABLE);

        network.removePartitions();
        network.runUntil(() -> newRouter.getNode().getStatus().tunnelCount() > 0, 60_000);
        network.advanceTime(MAX_SAVE_DELAY_MILLIS);

        assertThat(statuses).endsWith(OperationResult.Status.SAVED);
        assertFound(reader, service, body);
    }

    @Test
    void publisherRestoredFromABackupSupersedesItsLiveRecord() {
        assertNewVersionIsFound(publisher);
        int backupId = publisher.createBackup();
        assertNewVersionIsFound(publisher);

        publisher.restoreBackup(backupId);
        assertLiveRecordIsSuperseded(publisher);
    }

    @Test
    void publisherRestoredFromItsKeyAloneSupersedesItsLiveRecord() {
        assertNewVersionIsFound(publisher);

        publisher.eraseDisk();
        assertLiveRecordIsSuperseded(publisher);
    }

    @Test
    void twoHostsSharingAKeySupersedeEachOther() {
        assertNewVersionIsFound(publisher);
        assertLiveRecordIsSuperseded(secondPublisher);
        List.of(publisher, secondPublisher).forEach(this::assertNewVersionIsFound);
    }

    @Test
    void twoHostsSharingAKeyConvergeAfterClaimingAtOnce() {
        List<OperationResult> results = new ArrayList<>();

        publisher.getPublisher(service).publish(network.createRecord(), results::add);
        secondPublisher.getPublisher(service).publish(network.createRecord(), results::add);

        network.advanceTime(OPERATION_TIMEOUT_MILLIS);

        assertThat(results).hasSize(2).hasOnlyElementsOfType(OperationResult.Saved.class);
        VersionStamp newestStamp = Collections.max(results.stream()
                .map(result -> ((OperationResult.Saved) result).record().getStamp())
                .toList());
        for (SimulatedRouter replica : network.getClosestReplicas(service.address())) {
            assertThat(replica.getNode().getStoredRecords().values())
                    .extracting(SignedRecord::getStamp)
                    .contains(newestStamp);
        }
        assertThat(reader.lookup(service.address())).isInstanceOfSatisfying(OperationResult.Found.class, found -> {
            assertThat(found.record().getStamp()).isEqualTo(newestStamp);
            assertFoundByAll(network, network.getRouters(), service, found.body());
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void twoHostsAreNeverToldThatTheSameVersionIsSaved(int seed) {
        SimulatedNetwork tiedNetwork = SimulatedNetwork.builder().seed(seed).start();
        for (int roundIndex = 0; roundIndex < 5; roundIndex++) {
            List<OperationResult> results = new ArrayList<>();
            for (SimulatedRouter host : tiedNetwork.getRouters().subList(20, 22)) {
                host.getPublisher(service).publish(tiedNetwork.createRecord(), results::add);
            }
            tiedNetwork.advanceTime(OPERATION_TIMEOUT_MILLIS);
            assertThat(results)
                    .hasSize(2)
                    .hasOnlyElementsOfType(OperationResult.Saved.class)
                    .extracting(result -> ((OperationResult.Saved) result)
                            .record()
                            .getHeader()
                            .version())
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void serviceIsRepublishedOneRetentionAfterItsReplicasHaveLeftTheTable() {
        SimulatedNetwork large = SimulatedNetwork.builder().floodfillCount(60).start();
        SimulatedRouter host = large.getRouter(60);
        ServiceRecord body = large.createRecord();
        host.getPublisher(service).keepAlive(() -> body, new PublicationListener() {});
        large.advanceTime(OPERATION_TIMEOUT_MILLIS);
        large.resolveContacts(
                        host.getNode().getReplicas(service.address().getKey()).getMembers())
                .forEach(SimulatedRouter::crash);
        large.advanceTime(240_000
                + large.getDefinition()
                        .parameters()
                        .getRetentionMillis(service.address().getRecordType()));
        assertFound(large.getRouter(61), service, body);
    }

    @Test
    void routerRecordIsRepublishedWhenItsReplicasHaveLeftTheTable() {
        SimulatedNetwork large = SimulatedNetwork.builder().floodfillCount(60).start();
        SimulatedRouter owner = large.getRouter(60);
        large.advanceTime(OPERATION_TIMEOUT_MILLIS);
        large.resolveContacts(
                        owner.getNode().getReplicas(owner.getIdentity().key()).getMembers())
                .forEach(SimulatedRouter::crash);
        large.advanceTime(240_000);
        assertThat(large.getRouter(61).lookup(owner.getIdentity().getLookupTarget()))
                .isInstanceOf(OperationResult.Found.class);
    }

    /** Publish times follow the floodfills' clocks, so all clocks must step for the next version to be too low. */
    private void assertLiveRecordIsSuperseded(SimulatedRouter host) {
        network.getRouters().stream()
                .filter(SimulatedRouter::isActive)
                .forEach(router -> router.stepClock(SLOW_CLOCK_OFFSET_MILLIS));
        host.setClockOffsetMillis(reader.getNode().getClock().getSystemTimeMillis() - network.getTimeMillis());
        host.start();
        ServiceRecord body = network.createRecord();
        long liveVersion = ((OperationResult.Found) reader.lookup(service.address()))
                .record()
                .getHeader()
                .version();
        OperationResult result = host.publish(service, body);
        assertThat(result)
                .isInstanceOfSatisfying(
                        OperationResult.Saved.class,
                        saved ->
                                assertThat(saved.record().getHeader().version()).isGreaterThan(liveVersion));
        assertFound(reader, service, body);
    }

    private void assertNewVersionIsFound(SimulatedRouter host) {
        ServiceRecord body = network.createRecord();
        assertSaved(host, service, body);
        assertFound(reader, service, body);
    }
}
