package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublicationListener;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.LookupTarget;
import net.redwater.netdb.core.record.Rank;
import net.redwater.netdb.core.record.RecordHeader;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TermRules;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Wrong clocks, clock steps and system suspends cost time, but change no answer. */
class ClockFaultTest {
    private static final long MINUTE_MILLIS = 60_000;
    private static final long HOUR_MILLIS = 60 * MINUTE_MILLIS;

    private final SimulatedNetwork network = SimulatedNetwork.builder().start();
    private final ServiceIdentity service = network.createService();
    private final ServiceRecord body = new ServiceRecord(List.of(), Map.of("name", "value"));
    private final SimulatedRouter publisher = network.getRouter(20);
    private final SimulatedRouter reader = network.getRouter(21);
    private final List<OperationResult> results = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(longs = {HOUR_MILLIS, -HOUR_MILLIS, 48 * HOUR_MILLIS, 5000, -5000})
    void clockStepOfAReaderGivesNoWrongAnswer(long stepMillis) {
        assertSaved(publisher, service, body);
        reader.stepClock(stepMillis);
        assertResultForOffset(reader.lookup(service.address()), stepMillis);
        reader.stepClock(-stepMillis);
        assertFound(reader, service, body);
    }

    @ParameterizedTest
    @ValueSource(longs = {HOUR_MILLIS, -HOUR_MILLIS})
    void clockStepDuringALookupGivesNoWrongAnswer(long stepMillis) {
        assertSaved(publisher, service, body);
        OperationResult result = network.awaitResult(callback -> {
            reader.getClient().lookup(service.address(), callback);
            network.advanceTime(10);
            reader.stepClock(stepMillis);
        });
        assertResultForOffset(result, stepMillis);
    }

    @ParameterizedTest
    @ValueSource(longs = {48 * HOUR_MILLIS, -HOUR_MILLIS, -400 * 24 * HOUR_MILLIS})
    void wrongClockAtTheStartGivesNoWrongAnswer(long offsetMillis) {
        assertSaved(publisher, service, body);
        reader.setClockOffsetMillis(offsetMillis);
        reader.start();
        assertResultForOffset(reader.lookup(service.address()), offsetMillis);
    }

    @Test
    void publishInProgressSurvivesAClockStep() {
        OperationResult result = network.awaitResult(callback -> {
            publisher.getPublisher(service).publish(body, callback);
            publisher.stepClock(HOUR_MILLIS);
        });
        assertThat(result).isInstanceOf(OperationResult.Saved.class);
        assertFound(reader, service, body);
    }

    @Test
    void readerWithASlowClockAcceptsNoExpiredRecord() {
        assertSaved(publisher, service, body);
        reader.stepClock(-2 * MINUTE_MILLIS);
        network.advanceTime(11 * MINUTE_MILLIS + 5000);
        assertUnavailable(reader.lookup(service.address()), "behind the network's");
        network.advanceTime(MINUTE_MILLIS);
        // The record is live by the system clock for one more minute.
        assertUnavailable(reader.lookup(service.address()), "behind the network's");
        network.advanceTime(MINUTE_MILLIS);
        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.NotFound.class);
    }

    @Test
    void readerAcceptsNoRecordThatExpiredDuringItsSuspend() {
        assertSaved(publisher, service, body);
        OperationResult result = network.awaitResult(callback -> {
            reader.getClient().lookup(service.address(), callback);
            suspendSystem(reader, 11 * MINUTE_MILLIS + 5000);
        });
        assertThat(result.getStatus()).isIn(OperationResult.Status.NOT_FOUND, OperationResult.Status.UNAVAILABLE);
        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.NotFound.class);
    }

    @Test
    void firstLookupAfterASuspendFindsTheRecord() {
        assertSaved(publisher, service, body);
        suspendSystem(reader, 5 * MINUTE_MILLIS);
        assertFound(reader, service, body);
    }

    @Test
    void isolatedReaderReportsItsUnverifiedClock() {
        network.partitionRouters(List.of(reader));
        reader.stepClock(HOUR_MILLIS);
        assertUnavailable(reader.lookup(service.address()), "clock");
        assertThat(reader.getNode().getStatus().isHealthy()).isFalse();
    }

    @Test
    void serviceStaysReachableWhenItsSlowClockIsCorrected() {
        publisher.setClockOffsetMillis(-180_000);
        publisher.start();
        keepServiceAlive();
        publisher.stepClock(180_000);
        for (int checkIndex = 0; checkIndex < 70; checkIndex++) {
            network.advanceTime(10_000);
            assertFound(reader, service, body);
        }
    }

    @Test
    void serviceIsRepublishedSecondsAfterASuspend() {
        keepServiceAlive();
        suspendSystem(publisher, 15 * MINUTE_MILLIS);
        network.advanceTime(15_000);
        assertFound(reader, service, body);
    }

    @Test
    void serviceIsNotShownAsSavedWhileItsResumedHostIsCutOff() {
        keepServiceAlive();
        network.partitionRouters(List.of(publisher));
        suspendSystem(publisher, 15 * MINUTE_MILLIS);
        network.advanceTime(25_000);
        assertThat(results).last().isInstanceOf(OperationResult.Unavailable.class);
    }

    @Test
    void clockStepCausesNoRepublish() {
        keepServiceAlive();
        publisher.stepClock(HOUR_MILLIS);
        network.advanceTime(MINUTE_MILLIS);
        assertThat(results).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {2 * HOUR_MILLIS, 20_000, -20_000})
    void recordsRevealNoClockOffsetOfTheirHost(long offsetMillis) {
        SimulatedRouter host = network.addRouter(Reachability.PUBLIC, FloodfillMode.OFF);
        // The record of a first start has a random date, which would hide the offset from this test.
        host.start();
        network.advanceTime(5000);
        host.eraseDisk();
        host.setClockOffsetMillis(offsetMillis);
        long startMillis = network.getTimeMillis();
        host.start();
        assertSaved(host, service, body);
        network.advanceTime(5000);

        for (LookupTarget target : List.of(service.address(), host.getIdentity().key())) {
            RecordHeader header =
                    ((OperationResult.Found) reader.lookup(target)).record().getHeader();
            Rank rank = header.rank();
            long versionMillis = rank.hasTerm()
                    ? Math.round(1000.0 * (double) rank.sequence() / (double) TermRules.computeClockSequence(1000))
                    : rank.sequence();
            assertThat(List.of(
                            versionMillis,
                            header.publishTimeMillis(),
                            rank.hasTerm() ? rank.termNumber() : versionMillis))
                    .allSatisfy(millis -> assertThat(millis).isBetween(startMillis, network.getTimeMillis()));
        }
    }

    @Test
    void replicasWhoseClocksStepKeepAndServeTheirRecords() {
        assertSaved(publisher, service, body);
        List<SimulatedRouter> replicas =
                network.getClosestReplicas(service.address()).subList(0, 3);
        replicas.forEach(replica -> replica.stepClock(24 * HOUR_MILLIS));
        network.advanceTime(MINUTE_MILLIS);

        ServiceRecord update = network.createRecord();
        assertSaved(publisher, service, update);
        assertFound(reader, service, update);
        assertThat(replicas)
                .allSatisfy(replica -> assertThat(
                                replica.getNode().getStoredRecords().values())
                        .extracting(SignedRecord::getKey)
                        .contains(service.address().getKey()));
    }

    @ParameterizedTest
    @ValueSource(longs = {HOUR_MILLIS, -HOUR_MILLIS})
    void serviceRecoversWhenAllClocksStepTogether(long stepMillis) {
        keepServiceAlive();
        network.getRouters().forEach(router -> router.stepClock(stepMillis));
        network.advanceTime(MINUTE_MILLIS);
        assertFound(reader, service, body);
    }

    @Test
    void serviceRecoversWhenTheWholeNetworkIsSuspended() {
        keepServiceAlive();
        network.getRouters().forEach(router -> router.setSystemSuspended(true));
        network.advanceTime(HOUR_MILLIS);
        network.getRouters().forEach(router -> router.setSystemSuspended(false));
        network.advanceTime(MINUTE_MILLIS);
        assertFound(reader, service, body);
    }

    @Test
    void floodfillsThatAllShowAnEarlierTimeGetNoExpiredRecordAccepted() {
        assertSaved(publisher, service, body);
        network.advanceTime(10 * MINUTE_MILLIS);
        network.getRouters().subList(0, 12).forEach(floodfill -> floodfill.stepClock(-5 * MINUTE_MILLIS));
        network.advanceTime(2 * MINUTE_MILLIS);
        assertUnavailable(reader.lookup(service.address()), "ahead of the network's");
    }

    /** A record that the system clock shows as expired is withheld (promise 2), but not reported as missing. */
    private void assertResultForOffset(OperationResult result, long offsetMillis) {
        if (offsetMillis >= HOUR_MILLIS) {
            assertUnavailable(result, "ahead of the network's");
        } else {
            assertThat(result)
                    .isInstanceOfSatisfying(
                            OperationResult.Found.class,
                            found -> assertThat(found.body()).isEqualTo(body));
        }
    }

    private static void assertUnavailable(OperationResult result, String expectedText) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        OperationResult.Unavailable.class,
                        unavailable -> assertThat(unavailable.message()).contains(expectedText));
    }

    private void keepServiceAlive() {
        publisher.getPublisher(service).keepAlive(() -> body, new PublicationListener() {
            @Override
            public void handleResult(OperationResult result) {
                results.add(result);
            }
        });
        network.runUntil(() -> !results.isEmpty(), 10_000);
        assertThat(results).singleElement().isInstanceOf(OperationResult.Saved.class);
    }

    private void suspendSystem(SimulatedRouter router, long durationMillis) {
        router.setSystemSuspended(true);
        network.advanceTime(durationMillis);
        router.setSystemSuspended(false);
    }
}
