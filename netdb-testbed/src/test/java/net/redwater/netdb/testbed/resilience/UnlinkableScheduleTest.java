package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.EntryPoint;
import net.redwater.netdb.core.record.HostRole;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.RejectionReason;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No event of a host shows in the times of its records, unless a record would otherwise be unreadable (R12). */
class UnlinkableScheduleTest {
    private static final int SERVICE_COUNT = 12;
    private static final long MINUTE_MILLIS = 60_000;
    private static final long MIN_INTERVAL_MILLIS = 540_000;

    /** The longest interval, and the lookup that precedes a signature. */
    private static final long MAX_INTERVAL_MILLIS = 603_000;

    private final SimulatedNetwork network =
            SimulatedNetwork.builder().floodfillCount(8).relayCount(8).start();
    private final SimulatedRouter host = network.getRouter(10);
    private final SimulatedRouter observer = network.getRouter(11);
    private final List<ServiceIdentity> services = new ArrayList<>();
    private final List<RecordedPublication> publications = new ArrayList<>();
    private ServiceRecord record = network.createRecord();

    @Test
    void restartKeepsEachServicesScheduleAndItsResult() {
        List<RecordHeader> headers = hostServices();
        network.advanceTime(2 * MINUTE_MILLIS);

        restartHost(5000);
        network.advanceTime(MINUTE_MILLIS);

        assertVersionsUnchanged(headers);
        assertLastResultsAreSavesOf(headers);
        assertRenewalsOnSchedule(headers);
    }

    @Test
    void renewalAfterARestartContinuesTheTerm() {
        List<RecordHeader> headers = hostServices();

        restartHost(5000);
        advanceToAge(headers, MAX_INTERVAL_MILLIS);

        assertVersionsReplaced(headers);
        assertThat(lookUpServices())
                .map(header -> header.rank().getTerm())
                .doesNotHaveDuplicates()
                .isEqualTo(
                        headers.stream().map(header -> header.rank().getTerm()).toList());
    }

    @Test
    void repeatedRestartsPostponeNoRenewal() {
        List<RecordHeader> headers = hostServices();
        for (int restartCount = 0; restartCount < 20; restartCount++) {
            restartHost(0);
            network.advanceTime(31_000);
            lookUpServices();
        }

        assertIntervalsOnSchedule(headers, lookUpServices());
    }

    @Test
    void restartWhileRenewalsAreDueSpreadsThemOverTheRemainingInterval() {
        List<RecordHeader> headers = hostServices(3 * SERVICE_COUNT);
        advanceToAge(headers, MIN_INTERVAL_MILLIS - 5000);

        restartHost(40_000);

        assertRenewalsOnSchedule(headers);
        assertThat(countLargestCluster(lookUpServices())).isLessThan(services.size() * 4 / 9);
    }

    @Test
    void restartShortlyBeforeTheExpiryLosesNoRecord() {
        List<RecordHeader> headers = hostServices();
        advanceToAge(headers, MIN_INTERVAL_MILLIS - 5000);

        restartHost(110_000);
        advanceToAge(headers, 11 * MINUTE_MILLIS - 2000);

        assertVersionsReplaced(headers);
    }

    @Test
    void restartWithAWrongClockKeepsTheSchedule() {
        List<RecordHeader> headers = hostServices();
        host.stepClock(3 * 60 * MINUTE_MILLIS);

        restartHost(5000);
        network.advanceTime(MINUTE_MILLIS);

        assertVersionsUnchanged(headers);
        assertRenewalsOnSchedule(headers);
    }

    @Test
    void startWithoutAConnectionReportsAFailureAndThenKeepsTheSchedule() {
        List<RecordHeader> headers = hostServices();
        network.partitionRouters(List.of(host));
        restartHost(5000);
        network.advanceTime(MINUTE_MILLIS);
        assertLastResultsAreUnavailable();

        network.removePartitions();
        network.advanceTime(2 * MINUTE_MILLIS);

        assertVersionsUnchanged(headers);
        assertLastResultsAreSavesOf(headers);
    }

    @Test
    void suspendAndLateReconnectionKeepTheSchedule() {
        List<RecordHeader> headers = hostServices();
        host.setSystemSuspended(true);
        network.advanceTime(2 * MINUTE_MILLIS);
        network.partitionRouters(List.of(host));
        host.setSystemSuspended(false);
        network.advanceTime(30_000);
        assertLastResultsAreUnavailable();

        network.removePartitions();
        network.advanceTime(2 * MINUTE_MILLIS);

        assertVersionsUnchanged(headers);
        assertLastResultsAreSavesOf(headers);
        assertRenewalsOnSchedule(headers);
    }

    @Test
    void pauseWhileRenewalsAreDueSpreadsThemOverTheRemainingInterval() {
        List<RecordHeader> headers = hostServices(3 * SERVICE_COUNT);
        advanceToAge(headers, MIN_INTERVAL_MILLIS - 5000);
        host.setPaused(true);
        network.advanceTime(40_000);
        host.setPaused(false);

        assertRenewalsOnSchedule(headers);
        assertThat(countLargestCluster(lookUpServices())).isLessThan(services.size() * 4 / 9);
    }

    @Test
    void correctionOfAToleratedClockErrorKeepsTheSchedule() {
        host.stepClock(45_000);
        restartHost(0);
        network.advanceTime(MINUTE_MILLIS);
        List<RecordHeader> headers = hostServices();

        host.stepClock(-45_000);
        network.advanceTime(3 * MINUTE_MILLIS);

        assertVersionsUnchanged(headers);
    }

    @Test
    void backupWithAnEarlierSaveCausesNoLapse() {
        hostServices();
        int backupId = host.createBackup();
        network.advanceTime(11 * MINUTE_MILLIS);
        List<RecordHeader> headers = lookUpServices();
        host.crash();
        host.restoreBackup(backupId);

        restartHost(0);

        for (int minute = 0; minute < 12; minute++) {
            network.advanceTime(MINUTE_MILLIS);
            lookUpServices();
        }
        assertVersionsReplaced(headers);
    }

    @Test
    void restartAfterTheFloodfillsHaveLostTheirRecordsEndsTheStoredResults() {
        hostServices();
        host.crash();
        List<SimulatedRouter> floodfills = network.getRouters().subList(0, 8);
        floodfills.forEach(SimulatedRouter::crash);
        floodfills.forEach(SimulatedRouter::eraseDisk);
        floodfills.forEach(SimulatedRouter::start);

        restartHost(0);
        network.advanceTime(90_000);

        assertLastResultsAreUnavailable();
    }

    @Test
    void updateThatWasNotSavedBeforeTheCrashIsPublishedAtOnce() {
        List<RecordHeader> headers = hostServices();
        record = network.createRecord();

        restartHost(0);
        network.advanceTime(10_000);

        assertVersionsReplaced(headers);
    }

    @Test
    void versionThatWasSignedButNotSavedIsReplacedAtOnce() {
        List<RecordHeader> headers = hostServices();
        network.partitionRouters(List.of(host));
        services.forEach(service -> host.getPublisher(service).publish(network.createRecord(), result -> {}));
        network.advanceTime(1000);
        host.crash();
        network.removePartitions();

        restartHost(0);
        network.advanceTime(10_000);

        assertVersionsReplaced(headers);
    }

    @Test
    void removalOfAReaderDuringTheDowntimeRejectsTheRenewal() {
        hostServices();
        host.crash();
        ServiceRecord restricted = record.withAuthorizedClients(List.of());
        RecordedPublication.start(network.getRouter(12), services.get(0), restricted, HostRole.PRIMARY);
        network.advanceTime(5000);

        restartHost(0);
        network.advanceTime(MAX_INTERVAL_MILLIS);

        OperationResult widened = new OperationResult.Rejected(RejectionReason.READERS_WIDENED);
        assertThat(publications.get(0).results).last().isEqualTo(widened);
        assertThat(observer.lookup(services.get(0).address())).isInstanceOf(OperationResult.Rejected.class);
    }

    @Test
    void entryPointWithAShortLifetimeSurvivesARestart() {
        record = new ServiceRecord(
                List.of(new EntryPoint(host.getIdentity().key(), 1, EntryPoint.RECORD_EXPIRY, 20_000)), Map.of());
        hostServices();

        restartHost(1000);

        for (int round = 0; round < 10; round++) {
            lookUpServices();
        }
    }

    @Test
    void restartedStandbysWaitWithoutABurstOfLookupsAndTakeOverInTime() {
        List<RecordHeader> headers = hostServices();
        SimulatedRouter standby = network.addRouter(Reachability.FIREWALLED, FloodfillMode.OFF);
        standby.start();
        network.runUntilHealthy();
        services.forEach(service -> RecordedPublication.start(standby, service, record, HostRole.STANDBY));
        network.advanceTime(MINUTE_MILLIS);
        host.crash();
        standby.crash();

        standby.start();
        resumeServices(standby, HostRole.STANDBY);
        int maxTunnelCount = 0;
        for (int step = 0; step < 50; step++) {
            network.advanceTime(100);
            maxTunnelCount =
                    Math.max(maxTunnelCount, standby.getNode().getStatus().tunnelCount());
        }

        assertThat(maxTunnelCount).as("tunnels, at least one for each lookup").isLessThan(SERVICE_COUNT);
        assertThat(publications)
                .allSatisfy(
                        publication -> assertThat(publication.standbyVersions).hasSize(1));
        advanceToAge(headers, 11 * MINUTE_MILLIS - 20_000);
        assertVersionsReplaced(headers);
    }

    @Test
    void restartKeepsTheRoutersRecordAndItsSchedule() {
        RecordHeader header = lookUpHostsRecord();
        hostServices();
        network.advanceTime(2 * MINUTE_MILLIS);

        restartHost(5000);
        network.advanceTime(10 * MINUTE_MILLIS);
        assertThat(lookUpHostsRecord().version()).isEqualTo(header.version());

        advanceToAge(List.of(header), 61 * MINUTE_MILLIS);
        assertThat(lookUpHostsRecord().publishTimeMillis() - header.publishTimeMillis())
                .isBetween(54 * MINUTE_MILLIS - 1000, 60 * MINUTE_MILLIS + 1000);
    }

    @Test
    void lapsedServicesReturnAtOnceWithoutTheRoutersRecord() {
        RecordHeader header = lookUpHostsRecord();
        List<RecordHeader> headers = hostServices();

        restartHost(12 * MINUTE_MILLIS);
        network.advanceTime(10_000);

        assertVersionsReplaced(headers);
        network.advanceTime(6 * MINUTE_MILLIS);
        assertThat(lookUpHostsRecord().version()).isEqualTo(header.version());
    }

    @ParameterizedTest
    @EnumSource
    void routersLapsedRecordReturnsAtARandomTimeAfterItsServices(Outage outage) {
        hostServices();
        List<Long> delaysMillis = new ArrayList<>();
        for (int round = 0; round < 4; round++) {
            interruptHost(outage, 70 * MINUTE_MILLIS);
            network.advanceTime(MINUTE_MILLIS);
            long serviceTimeMillis = lookUpServices().get(0).publishTimeMillis();
            network.advanceTime(6 * MINUTE_MILLIS);
            delaysMillis.add(Math.abs(lookUpHostsRecord().publishTimeMillis() - serviceTimeMillis));
        }

        assertThat(delaysMillis).anyMatch(delayMillis -> delayMillis > 30_000);
    }

    @Test
    void routerWithoutServicesPublishesALapsedRecordAtOnce() {
        restartHost(70 * MINUTE_MILLIS);
        network.advanceTime(10_000);

        assertThat(getWallTimeMillis() - lookUpHostsRecord().publishTimeMillis())
                .isLessThan(15_000);
    }

    @Test
    void servicesWhoseHostingHasEndedDeferNoRecordOfTheRouter() {
        hostServices();
        services.forEach(service -> host.getPublisher(service).close());
        services.clear();
        network.advanceTime(12 * MINUTE_MILLIS);

        for (int round = 0; round < 3; round++) {
            routerWithoutServicesPublishesALapsedRecordAtOnce();
        }
    }

    @Test
    void changedContactIsPublishedAtOnceAndMovesNoService() {
        List<RecordHeader> headers = hostServices();
        network.advanceTime(2 * MINUTE_MILLIS);
        host.updateOptions(options -> new NodeOptions(
                options.endpoint(),
                Reachability.FIREWALLED,
                options.floodfillMode(),
                options.bandwidthBytesPerSecond(),
                options.maxRecordCount(),
                options.membershipCache()));

        restartHost(5000);
        network.advanceTime(10_000);

        assertThat(lookUpHostsBody().endpoint()).isNull();
        assertVersionsUnchanged(headers);
    }

    @Test
    void changedOptionIsPublishedAtOnceAndMovesNoService() {
        List<RecordHeader> headers = hostServices();

        network.awaitResult(callback -> host.getNode().setOptions(Map.of("tcp", "1"), callback));

        assertThat(lookUpHostsBody().options()).containsEntry("tcp", "1");
        assertVersionsUnchanged(headers);
    }

    @Test
    void restoredRouterReplacesTheRecordOfALaterRun() {
        network.advanceTime(MINUTE_MILLIS);
        int backupId = host.createBackup();
        network.awaitResult(callback -> host.getNode().setOptions(Map.of("tcp", "1"), callback));
        host.crash();
        host.restoreBackup(backupId);

        restartHost(0);
        network.advanceTime(10_000);

        assertThat(lookUpHostsBody().options()).doesNotContainKey("tcp");
    }

    @Test
    void firstRecordsOfRoutersThatStartTogetherShareNoDate() {
        List<RecordHeader> headers = network.getRouters().subList(8, 16).stream()
                .map(router -> lookUpHeader(router.getIdentity().key()))
                .toList();

        assertThat(countLargestCluster(headers)).isLessThan(4);
        assertThat(headers).allMatch(header -> header.version() == header.publishTimeMillis());
    }

    @Test
    void firstRecordDoesNotWaitForAServiceOfTheFirstStart() {
        for (int index = 0; index < 3; index++) {
            SimulatedRouter router = network.addRouter(Reachability.FIREWALLED, FloodfillMode.OFF);
            router.start();
            RecordedPublication.start(router, network.createService(), record, HostRole.PRIMARY);
            network.advanceTime(10_000);

            assertThat(observer.lookup(router.getIdentity().key())).isInstanceOf(OperationResult.Found.class);
        }
    }

    private enum Outage {
        RESTART,
        /** The application publishes its services again only after the router has joined. */
        RESTART_WITH_LATE_SERVICES,
        SUSPEND,
        PAUSE,
        /** A retry of the router's record is pending when the pause begins. */
        PAUSE_AFTER_ISOLATION,
        ISOLATION
    }

    private void interruptHost(Outage outage, long durationMillis) {
        switch (outage) {
            case RESTART, RESTART_WITH_LATE_SERVICES -> host.crash();
            case SUSPEND -> host.setSystemSuspended(true);
            case PAUSE -> host.setPaused(true);
            case PAUSE_AFTER_ISOLATION -> {
                network.partitionRouters(List.of(host));
                network.advanceTime(durationMillis);
                host.setPaused(true);
                network.removePartitions();
            }
            case ISOLATION -> network.partitionRouters(List.of(host));
        }
        network.advanceTime(durationMillis);
        switch (outage) {
            case RESTART, RESTART_WITH_LATE_SERVICES -> {
                host.start();
                network.advanceTime(outage == Outage.RESTART ? 0 : 3000);
                resumeServices(host, HostRole.PRIMARY);
            }
            case SUSPEND -> host.setSystemSuspended(false);
            case PAUSE, PAUSE_AFTER_ISOLATION -> host.setPaused(false);
            case ISOLATION -> network.removePartitions();
        }
    }

    private RecordHeader lookUpHostsRecord() {
        return lookUpHeader(host.getIdentity().key());
    }

    private RouterRecord lookUpHostsBody() {
        return (RouterRecord) lookUpRecord(host.getIdentity().key()).body();
    }

    private List<RecordHeader> hostServices() {
        return hostServices(SERVICE_COUNT);
    }

    private List<RecordHeader> hostServices(int serviceCount) {
        for (int index = 0; index < serviceCount; index++) {
            services.add(network.createService());
            publications.add(RecordedPublication.start(host, services.get(index), record, HostRole.PRIMARY));
        }
        network.advanceTime(5000);
        return lookUpServices();
    }

    private void restartHost(long downtimeMillis) {
        host.crash();
        network.advanceTime(downtimeMillis);
        host.start();
        resumeServices(host, HostRole.PRIMARY);
    }

    private void resumeServices(SimulatedRouter router, HostRole role) {
        publications.clear();
        for (ServiceIdentity service : services) {
            RecordedPublication publication = new RecordedPublication();
            publications.add(publication);
            router.getPublisher(service).resumeService(record, role, publication);
        }
    }

    private void advanceToAge(List<RecordHeader> headers, long ageMillis) {
        long publishTimeMillis = headers.stream()
                .mapToLong(RecordHeader::publishTimeMillis)
                .min()
                .orElseThrow();
        network.advanceTime(publishTimeMillis + ageMillis - getWallTimeMillis());
    }

    private long getWallTimeMillis() {
        return observer.getNode().getClock().getWallTimeMillis();
    }

    /** Fails if a service has lapsed. */
    private List<RecordHeader> lookUpServices() {
        return services.stream().map(service -> lookUpHeader(service.address())).toList();
    }

    private RecordHeader lookUpHeader(LookupTarget target) {
        return lookUpRecord(target).record().getHeader();
    }

    private OperationResult.Found lookUpRecord(LookupTarget target) {
        OperationResult result = observer.lookup(target);
        assertThat(result).isInstanceOf(OperationResult.Found.class);
        return (OperationResult.Found) result;
    }

    private void assertVersionsUnchanged(List<RecordHeader> headers) {
        assertThat(getVersions(lookUpServices())).isEqualTo(getVersions(headers));
    }

    private void assertVersionsReplaced(List<RecordHeader> headers) {
        assertThat(getVersions(lookUpServices())).doesNotContainAnyElementsOf(getVersions(headers));
    }

    private void assertLastResultsAreSavesOf(List<RecordHeader> headers) {
        for (int index = 0; index < SERVICE_COUNT; index++) {
            long version = headers.get(index).version();
            assertThat(publications.get(index).results)
                    .last()
                    .isInstanceOfSatisfying(
                            OperationResult.Saved.class,
                            saved -> assertThat(saved.record().getHeader().version())
                                    .isEqualTo(version));
        }
    }

    private void assertLastResultsAreUnavailable() {
        assertThat(publications)
                .allSatisfy(publication ->
                        assertThat(publication.results).last().isInstanceOf(OperationResult.Unavailable.class));
    }

    private void assertRenewalsOnSchedule(List<RecordHeader> headers) {
        advanceToAge(headers, MAX_INTERVAL_MILLIS + 10_000);
        assertIntervalsOnSchedule(headers, lookUpServices());
    }

    private static void assertIntervalsOnSchedule(List<RecordHeader> headers, List<RecordHeader> renewals) {
        for (int index = 0; index < SERVICE_COUNT; index++) {
            assertThat(renewals.get(index).publishTimeMillis()
                            - headers.get(index).publishTimeMillis())
                    .isBetween(MIN_INTERVAL_MILLIS - 3000, MAX_INTERVAL_MILLIS);
        }
    }

    /** Returns the most records that are dated within 3 s of each other. */
    private static long countLargestCluster(List<RecordHeader> headers) {
        return headers.stream()
                .mapToLong(first -> headers.stream()
                        .mapToLong(other -> other.publishTimeMillis() - first.publishTimeMillis())
                        .filter(differenceMillis -> differenceMillis >= 0 && differenceMillis < 3000)
                        .count())
                .max()
                .orElseThrow();
    }

    private static List<Long> getVersions(List<RecordHeader> headers) {
        return headers.stream().map(RecordHeader::version).toList();
    }
}
