package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.client.OperationResult.Status;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes of the time, or of the epochs that it maps to, deny no live record and fail no unrelated call. */
class ChangedTimeTest {
    private static final long MINUTE_MILLIS = 60_000;
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private final SimulatedNetwork network = SimulatedNetwork.builder().start();
    private final ServiceIdentity service = network.createService();
    private final SimulatedRouter host = network.getRouter(20);
    private final SimulatedRouter reader = network.getRouter(21);

    @Test
    void stepOfAllClocksWhileStoppedDeniesNoRecord() {
        saveRecord();
        network.getRouters().forEach(router -> router.setClockOffsetMillis(-DAY_MILLIS));
        network.getRouters().forEach(SimulatedRouter::start);

        assertRecordIsNotDenied();
    }

    /** No stored record dates the stop, and the reader has never run. */
    @Test
    void backwardStepWhileStoppedIsKnownWithoutRecords() {
        network.advanceTime(30 * MINUTE_MILLIS);
        reader.eraseDisk();
        network.getRouters().forEach(router -> router.setClockOffsetMillis(-10 * MINUTE_MILLIS));
        network.getRouters().forEach(SimulatedRouter::start);
        network.runUntilHealthy();

        assertThat(reader.getNode().getClock().getRecentAdjustmentMillis(DAY_MILLIS))
                .isBetween(-10 * MINUTE_MILLIS, -9 * MINUTE_MILLIS);
    }

    @Test
    void backwardStepWhileStoppedFailsLookupsForOneRetentionOnly() {
        saveRecord();
        network.getRouters().forEach(router -> router.setClockOffsetMillis(-DAY_MILLIS));
        network.getRouters().forEach(SimulatedRouter::start);
        network.advanceTime(network.getDefinition().parameters().getMaxRetentionMillis() + MINUTE_MILLIS);

        ServiceRecord record = network.createRecord();
        assertSaved(host, service, record);
        assertFound(reader, service, record);
    }

    /** The routers' disks and clocks are the same as after a day's downtime, when the record has expired. */
    @Test
    @KnownIssue(bug = "23", failure = "lookup of the live record")
    void forwardStepOfAllClocksWhileStoppedDeniesNoRecord() {
        saveRecord();
        network.getRouters().forEach(router -> router.setClockOffsetMillis(DAY_MILLIS));
        network.getRouters().forEach(SimulatedRouter::start);

        assertRecordIsNotDenied();
    }

    /** By the shorter step the version would be live when the step is undone, and expire 5 minutes before its predecessor. */
    @ParameterizedTest
    @CsvSource({"20, 0", "5, 6"})
    void publishWhileAllClocksAreSlowSupersedesNoLiveRecord(long stepMinutes, long waitMinutes) {
        saveRecord();
        stepClocks(-stepMinutes * MINUTE_MILLIS);
        network.advanceTime(30_000);
        host.publish(service, network.createRecord());
        stepClocks(stepMinutes * MINUTE_MILLIS);
        network.advanceTime(waitMinutes * MINUTE_MILLIS);

        assertRecordIsNotDenied();
        network.getRouters().forEach(SimulatedRouter::crash);
        reader.eraseDisk();
        network.getRouters().forEach(SimulatedRouter::start);
        assertRecordIsNotDenied();
    }

    @Test
    void newHostReplacesARecordThatWasSignedWhileAllClocksWereSlow() {
        saveRecord();
        stepClocks(-20 * MINUTE_MILLIS);
        network.advanceTime(30_000);
        assertSaved(host, service, network.createRecord());
        stepClocks(20 * MINUTE_MILLIS);
        network.advanceTime(30_000);
        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.Unavailable.class);

        ServiceRecord record = network.createRecord();
        assertSaved(network.getRouter(22), service, record);
        assertFound(reader, service, record);
    }

    /** A withdrawal of the slow time expires before its predecessor's date, which must not count as resumed (R2). */
    @Test
    void recordDoesNotReturnAfterAWithdrawalThatWasSavedWhileAllClocksWereSlow() {
        Instant now = Instant.ofEpochMilli(network.getTimeMillis());
        ServiceIdentity key = service.delegate(network.getCrypto(), now.minusSeconds(3600), now.plusSeconds(86_400));
        assertSaved(host, key, network.createRecord());
        network.advanceTime(10_000);
        List<SimulatedRouter> lagging =
                network.getClosestReplicas(service.address()).subList(0, 2);
        stepClocks(-20 * MINUTE_MILLIS);
        network.advanceTime(10_000);
        lagging.forEach(SimulatedRouter::crash);
        assertThat(network.awaitResult(host.getPublisher(key)::withdraw)).isInstanceOf(OperationResult.Saved.class);
        network.advanceTime(10_000);
        stepClocks(20 * MINUTE_MILLIS);
        network.advanceTime(5000);
        lagging.forEach(replica -> replica.setClockOffsetMillis(0));
        lagging.forEach(SimulatedRouter::start);
        network.advanceTime(10_000);

        assertThat(network.getRouters().subList(21, 24))
                .allSatisfy(router ->
                        assertThat(router.lookup(service.address()).getStatus()).isEqualTo(Status.NOT_FOUND));
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 1000"})
    void forwardStepsThatAddUpBeyondTheSkewDenyNoRecord(boolean restarts, long staggerMillis) {
        saveRecord();
        long expiryMillis = network.getTimeMillis() + 650_000;
        network.advanceTime(6 * MINUTE_MILLIS);
        for (int count = 0; count < 2; count++) {
            for (SimulatedRouter router : network.getRouters()) {
                router.stepClock(50_000);
                network.advanceTime(staggerMillis);
            }
            network.advanceTime(10_000);
            if (restarts) {
                network.getRouters().forEach(SimulatedRouter::start);
            }
            network.advanceTime(30_000);
        }
        network.advanceTime(expiryMillis - 140_000 - network.getTimeMillis());

        assertRecordIsNotDenied();
    }

    /** The router's new version follows the corrected time, and so is below the one that only a paused replica holds. */
    @Test
    void routerVersionClosesNoGapAfterAForwardStepIsUndone() {
        SimulatedNetwork large =
                SimulatedNetwork.builder().floodfillCount(48).relayCount(8).start();
        SimulatedRouter owner = large.getRouter(48);
        RecordKey key = owner.getIdentity().key();
        for (long stepMillis : List.of(62 * MINUTE_MILLIS, -62 * MINUTE_MILLIS)) {
            large.getRouters().forEach(router -> router.stepClock(stepMillis));
            large.advanceTime(MINUTE_MILLIS);
        }
        long savedVersion = ((OperationResult.Found) large.getRouter(49).lookup(key))
                .record()
                .getHeader()
                .version();
        assertThat(savedVersion).isGreaterThan(large.getTimeMillis() + 20 * MINUTE_MILLIS);
        Set<SimulatedRouter> replicas = new LinkedHashSet<>(large.getClosestReplicas(key));
        replicas.addAll(large.getSeniorReplicas(key));
        owner.eraseDisk();
        SimulatedRouter holder = replicas.iterator().next();
        holder.setPaused(true);
        replicas.remove(holder);
        replicas.forEach(SimulatedRouter::eraseDisk);
        replicas.forEach(SimulatedRouter::start);
        large.advanceTime(2 * MINUTE_MILLIS);
        owner.start();
        large.advanceTime(30_000);

        assertThat(large.getRouter(50).lookup(key)).isInstanceOf(OperationResult.Unavailable.class);
    }

    @Test
    void changedRotationPeriodDeniesNoRecord() {
        saveRecord();
        NetworkDefinition former = network.getDefinition();
        NetworkDefinition changed = new NetworkDefinition(
                former.parameters(),
                new EpochSchedule.Periodic(DAY_MILLIS / 2, DAY_MILLIS / 2),
                former.founders(),
                former.seeds());
        network.getRouters().forEach(router -> router.start(changed));

        assertRecordIsNotDenied();
    }

    @Test
    void suspendAfterASmallBackwardStepFailsNoPublish() {
        SimulatedNetwork rotating = SimulatedNetwork.builder()
                .epochSchedule(new EpochSchedule.Periodic(1_200_000, 1_200_000))
                .start();
        SimulatedRouter router = rotating.getRouter(20);
        rotating.advanceTime(30_000);
        router.stepClock(-3000);
        rotating.advanceTime(30_000);
        router.setSystemSuspended(true);
        rotating.advanceTime(900_000);
        router.setSystemSuspended(false);
        rotating.advanceTime(15_000);

        List<OperationResult> results = new ArrayList<>();
        for (int count = 0; count < 10; count++) {
            results.add(router.publish(rotating.createService(), rotating.createRecord()));
        }
        assertThat(results).as("publishes after the suspend").hasOnlyElementsOfType(OperationResult.Saved.class);
    }

    private void stepClocks(long stepMillis) {
        network.getRouters().stream().filter(SimulatedRouter::isActive).forEach(router -> router.stepClock(stepMillis));
    }

    private void saveRecord() {
        assertSaved(host, service, network.createRecord());
        network.advanceTime(10_000);
    }

    private void assertRecordIsNotDenied() {
        network.advanceTime(60_000);
        assertThat(reader.lookup(service.address()))
                .as("lookup of the live record")
                .isInstanceOfAny(OperationResult.Found.class, OperationResult.Unavailable.class);
    }
}
