package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFound;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.hosting.PublicationListener;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A clock error that several floodfills share deletes no record and causes no wrong answer. */
class SharedClockErrorTest {
    private static final long MINUTE_MILLIS = 60_000;
    private static final long HOUR_MILLIS = 60 * MINUTE_MILLIS;
    private static final int FLOODFILL_COUNT = 12;

    private final SimulatedNetwork network =
            SimulatedNetwork.builder().floodfillCount(FLOODFILL_COUNT).start();
    private final ServiceIdentity service = network.createService();
    private final ServiceRecord body = network.createRecord();
    private final SimulatedRouter reader = network.getRouter(21);

    /** The key's 8 closest come first. */
    private final List<SimulatedRouter> floodfills = new ArrayList<>(network.getClosestReplicas(service.address()));

    @BeforeEach
    void publishRecord() {
        network.getRouters().subList(0, FLOODFILL_COUNT).stream()
                .filter(floodfill -> !floodfills.contains(floodfill))
                .toList()
                .forEach(floodfills::add);
        assertSaved(network.getRouter(20), service, body);
        network.advanceTime(5000);
    }

    @ParameterizedTest
    @CsvSource({"5, 7, 15", "5, 7, 60", "5, 7, -60", "5, 5, 15", "7, 5, 15", "8, 0, 60", "12, 0, 15", "12, 0, -60"})
    void sharedStepDeletesNoRecord(int steppedCount, int pausedCount, long stepMinutes) {
        List<SimulatedRouter> stepped = floodfills.subList(0, steppedCount);
        setLastPaused(pausedCount, true);
        stepClocks(stepped, stepMinutes * MINUTE_MILLIS);
        network.advanceTime(15_000);
        stepClocks(stepped, -stepMinutes * MINUTE_MILLIS);
        network.advanceTime(15_000);
        assertThat(floodfills.subList(0, 8)).allSatisfy(this::assertHoldsRecord);
        setLastPaused(pausedCount, false);
        network.advanceTime(2 * MINUTE_MILLIS);

        assertThat(floodfills.subList(0, 8)).allSatisfy(this::assertHoldsRecord);
        assertFound(reader, service, body);
    }

    @ParameterizedTest
    @CsvSource({"4, 5, false", "4, 5, true", "5, 7, false", "5, 7, true", "5, 5, false", "5, 5, true"})
    void readerThatSharesTheErrorOfAMinorityGetsNoWrongAnswer(int wrongCount, int pausedCount, boolean restarts) {
        List<SimulatedRouter> wrong = new ArrayList<>(floodfills.subList(0, wrongCount));
        wrong.add(reader);
        setLastPaused(pausedCount, true);
        if (restarts) {
            wrong.forEach(router -> router.setClockOffsetMillis(15 * MINUTE_MILLIS));
            wrong.forEach(SimulatedRouter::start);
        } else {
            stepClocks(wrong, 15 * MINUTE_MILLIS);
        }
        assertNoWrongAnswerFor(40_000);
    }

    /** One step makes the record look expired, and the other changes its epoch too. */
    @ParameterizedTest
    @ValueSource(longs = {15 * MINUTE_MILLIS, 48 * HOUR_MILLIS, -48 * HOUR_MILLIS})
    void readerThatAllFloodfillsOutvoteGetsNoWrongAnswer(long stepMillis) {
        stepClocks(floodfills, stepMillis);
        assertNoWrongAnswerFor(2 * MINUTE_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(longs = {HOUR_MILLIS, -HOUR_MILLIS})
    void readerKeepsItsVerifiedTimeWhileAllFloodfillsStep(long stepMillis) {
        stepClocks(floodfills, stepMillis);
        network.advanceTime(MINUTE_MILLIS);
        assertThat(reader.getNode().getClock().getWallTimeMillis()).isEqualTo(network.getTimeMillis());

        stepClocks(floodfills, -stepMillis);
        network.advanceTime(5000);
        assertFound(reader, service, body);
    }

    @ParameterizedTest
    @ValueSource(longs = {50_000, HOUR_MILLIS})
    void ownStepDoesNotMakeARouterFollowAnotherStepOfAllFloodfills(long ownStepMillis) {
        stepClocks(floodfills, -15 * MINUTE_MILLIS);
        network.advanceTime(5000);
        reader.stepClock(ownStepMillis);
        network.advanceTime(30_000);

        assertThat(reader.getNode().getClock().getWallTimeMillis()).isEqualTo(network.getTimeMillis());
    }

    @Test
    void routerWithAWrongClockRecoversFromASuspendAmongRestartedFloodfills() {
        reader.stepClock(2 * HOUR_MILLIS);
        network.advanceTime(5000);
        reader.setSystemSuspended(true);
        network.advanceTime(5 * MINUTE_MILLIS);
        floodfills.forEach(SimulatedRouter::crash);
        floodfills.forEach(SimulatedRouter::start);
        network.advanceTime(10_000);
        reader.setSystemSuspended(false);
        network.advanceTime(10_000);

        assertThat(reader.getNode().getClock().getWallTimeMillis()).isCloseTo(network.getTimeMillis(), within(1000L));
    }

    @Test
    void readerFollowsFloodfillsWhoseClocksHaveRunForLongerThanTheDifference() {
        stepClocks(floodfills, 3 * MINUTE_MILLIS);
        network.advanceTime(4 * MINUTE_MILLIS);

        assertThat(reader.getNode().getClock().getWallTimeMillis() - network.getTimeMillis())
                .isBetween(179_000L, 181_000L);
    }

    @Test
    void recordThatIsLiveByTheSystemClockIsNotReportedMissing() {
        stepClocks(floodfills, 3 * MINUTE_MILLIS);
        network.advanceTime(10 * MINUTE_MILLIS + 15_000);

        assertNoWrongAnswerFor(20_000);
    }

    /** By the shorter step the record has expired, and by the longer one the key is in another epoch. */
    @ParameterizedTest
    @ValueSource(longs = {15 * MINUTE_MILLIS, 48 * HOUR_MILLIS})
    void forwardStepOfAllClocksGivesNoNotFoundForOneRetention(long stepMillis) {
        stepClocks(network.getRouters(), stepMillis);
        network.advanceTime(MINUTE_MILLIS);
        assertUnavailable(reader.lookup(service.address()), "may be live by the former time");

        network.advanceTime(13 * MINUTE_MILLIS);
        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.NotFound.class);
    }

    /** The step leads to an epoch in which the record was never stored. A restarted floodfill knows of it only by its records. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backwardStepOfAllClocksGivesNoFalseNotFound(boolean restarts) {
        stepClocks(network.getRouters(), -48 * HOUR_MILLIS);
        SimulatedRouter floodfill = floodfills.get(0);
        if (restarts) {
            floodfill.start();
        }
        network.advanceTime(MINUTE_MILLIS);

        assertUnavailable(floodfill.lookup(service.address()), "set back");
    }

    @Test
    void futureDatedRecordIsReplacedSecondsAfterTheClocksAreCorrected() {
        network.getRouter(20).getPublisher(service).keepAlive(() -> body, new PublicationListener() {});
        network.advanceTime(5000);
        stepClocks(network.getRouters(), HOUR_MILLIS);
        network.advanceTime(MINUTE_MILLIS);
        stepClocks(network.getRouters(), -HOUR_MILLIS);
        network.advanceTime(5000);

        assertThat(floodfills.get(0).getNode().getStoredRecords().values())
                .filteredOn(record -> record.getKey().equals(service.address().getKey()))
                .anySatisfy(record -> assertThat(
                                network.getTimeMillis() - record.getHeader().publishTimeMillis())
                        .isBetween(-2000L, 5000L));
    }

    @Test
    void publishInALaterEpochIsNotSavedWhileTheStepMayBeUndone() {
        stepClocks(network.getRouters(), 48 * HOUR_MILLIS);
        network.advanceTime(MINUTE_MILLIS);
        ServiceRecord update = network.createRecord();

        assertThat(network.getRouter(20).publish(service, update)).isInstanceOf(OperationResult.Unavailable.class);
        assertFound(reader, service, update);
        network.advanceTime(13 * MINUTE_MILLIS);
        assertSaved(network.getRouter(20), service, network.createRecord());
    }

    /** Its predecessor is in the later epoch, to which readers return. */
    @Test
    void publishInAnEarlierEpochIsNotSavedWhileTheStepMayBeUndone() {
        stepClocks(network.getRouters(), -48 * HOUR_MILLIS);
        network.advanceTime(MINUTE_MILLIS);

        assertUnavailable(network.getRouter(20).publish(service, network.createRecord()), "set back");
        network.advanceTime(13 * MINUTE_MILLIS);
        assertSaved(network.getRouter(20), service, network.createRecord());
    }

    /** The publisher has seen no step. Floodfills that have restarted know of it only from their disks. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void publisherThatStartsOnASteppedTimeDoesNotSaveInALaterEpoch(boolean floodfillsRestart) {
        SimulatedRouter publisher = network.getRouter(20);
        stepClocks(network.getRouters(), 48 * HOUR_MILLIS);
        publisher.eraseDisk();
        network.advanceTime(5000);
        if (floodfillsRestart) {
            floodfills.forEach(SimulatedRouter::start);
        }
        publisher.start();
        network.advanceTime(MINUTE_MILLIS);
        assertUnavailable(publisher.publish(service, network.createRecord()), "has advanced by");
    }

    @Test
    void routerThatStartsOnASteppedTimeWorksOnceThatIsCorrected() {
        stepClocks(network.getRouters(), 48 * HOUR_MILLIS);
        network.advanceTime(5000);
        reader.start();
        network.advanceTime(20_000);
        stepClocks(network.getRouters(), -48 * HOUR_MILLIS);
        network.advanceTime(10_000);
        assertFound(reader, service, body);
    }

    @Test
    void secondForwardStepDoesNotReturnASupersededRecordOfTheFirst() {
        stepClocks(network.getRouters(), 48 * HOUR_MILLIS);
        network.advanceTime(30_000);
        assertThat(network.getRouter(20)
                        .publish(service, network.createRecord())
                        .getServedRecord())
                .isNotNull();
        stepClocks(network.getRouters(), -48 * HOUR_MILLIS);
        network.advanceTime(10_000);
        assertSaved(network.getRouter(20), service, network.createRecord());
        stepClocks(network.getRouters(), 48 * HOUR_MILLIS);
        network.advanceTime(30_000);
        assertUnavailable(reader.lookup(service.address()), "skipped time");
    }

    @ParameterizedTest
    @ValueSource(ints = {7, FLOODFILL_COUNT})
    void rightClockIsVerifiedByTheFormerTimeOfSteppedFloodfills(int steppedCount) {
        stepClocks(floodfills.subList(0, steppedCount), HOUR_MILLIS);
        network.advanceTime(5000);
        reader.start();
        network.advanceTime(5000);
        assertThat(reader.getNode().getClock().isVerified()).isTrue();
        assertThat(reader.getNode().getClock().getWallTimeMillis()).isEqualTo(network.getTimeMillis());
    }

    @Test
    void longSuspendOfOneMachineDelaysNoSaveAmongFloodfillsWithAShorterUptime() {
        SimulatedRouter publisher = network.getRouter(20);
        publisher.setSystemSuspended(true);
        // To the publisher, a later start of all others on an advanced time is a suspend of that length.
        for (SimulatedRouter router : network.getRouters()) {
            if (router.isActive()) {
                router.setClockOffsetMillis(48 * HOUR_MILLIS);
                router.start();
            }
        }
        network.advanceTime(network.getDefinition().parameters().getMaxRetentionMillis() + MINUTE_MILLIS);
        publisher.stepClock(48 * HOUR_MILLIS);
        publisher.setSystemSuspended(false);
        network.advanceTime(30_000);
        assertSaved(publisher, service, network.createRecord());
    }

    /** The first three quarters of the replies are of 5 restarted floodfills and 4 that have run throughout. */
    @Test
    void lateRepliesShowThatASuspendWasOfOneMachine() {
        reader.setSystemSuspended(true);
        network.advanceTime(2 * MINUTE_MILLIS);
        floodfills.subList(0, 5).forEach(SimulatedRouter::start);
        network.advanceTime(10_000);

        setLastPaused(3, true);
        reader.setSystemSuspended(false);
        assertThat(reader.getNode().getClock().isVerified()).isFalse();
        network.advanceTime(500);
        setLastPaused(3, false);
        network.advanceTime(3000);

        assertThat(reader.getNode().getClock().isVerified()).isTrue();
        assertThat(reader.getNode().getClock().getRecentAdjustmentMillis(HOUR_MILLIS))
                .isZero();
    }

    /** The third call for a key waits for the first two, with a timer of its own. */
    @Test
    void callsThatWaitWhileASuspendIsConfirmedKeepTheirTimeout() {
        reader.setSystemSuspended(true);
        network.advanceTime(MINUTE_MILLIS);
        reader.setSystemSuspended(false);
        List<OperationResult> results = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            reader.getClient().lookup(service.address(), results::add);
        }
        network.runUntil(() -> results.size() == 3, 10_000);
        assertThat(results).hasOnlyElementsOfType(OperationResult.Found.class);
    }

    @Test
    void publishThatSpansTheCorrectionOfAForwardStepIsNotSaved() {
        stepClocks(network.getRouters(), 48 * HOUR_MILLIS);
        network.advanceTime(MINUTE_MILLIS);
        ServiceRecord update = network.createRecord();
        List<OperationResult> results = new ArrayList<>();
        List<SignedRecord> previousRecords = getServiceRecords();
        network.getRouter(20).getPublisher(service).publish(update, results::add);
        network.runUntil(() -> getServiceRecords().size() >= previousRecords.size() + 8, 10_000);
        network.getRouter(20).setPaused(true);
        network.advanceTime(200);
        stepClocks(network.getRouters(), -48 * HOUR_MILLIS);
        network.getRouter(20).setPaused(false);
        network.runUntil(() -> !results.isEmpty(), 11_000);

        assertThat(results).singleElement().isInstanceOf(OperationResult.Unavailable.class);
    }

    @Test
    void oneReplyDoesNotVerifyTheTimeFromBeforeASuspend() {
        reader.setSystemSuspended(true);
        network.advanceTime(15 * MINUTE_MILLIS);
        floodfills.get(0).stepClock(-15 * MINUTE_MILLIS);
        setLastPaused(FLOODFILL_COUNT - 1, true);
        reader.setSystemSuspended(false);
        network.advanceTime(20_000);

        assertThat(reader.getNode().getClock().isVerified()).isFalse();
    }

    /** 12 of 26 are often 8 of the 15 that a poll asks. */
    @Test
    void minorityThatRestartsOnAWrongTimeDoesNotVerifyItByASample() {
        SimulatedNetwork largeNetwork =
                SimulatedNetwork.builder().floodfillCount(26).start();
        List<SimulatedRouter> wrong = largeNetwork.getRouters().subList(0, 12);
        largeNetwork.getRouters().subList(12, 26).forEach(floodfill -> floodfill.setPaused(true));
        wrong.forEach(SimulatedRouter::crash);
        wrong.forEach(floodfill -> floodfill.setClockOffsetMillis(HOUR_MILLIS));
        wrong.forEach(SimulatedRouter::start);
        largeNetwork.advanceTime(MINUTE_MILLIS);

        assertThat(wrong).noneMatch(floodfill -> floodfill.getNode().getClock().isVerified());
    }

    @Test
    void resumedReaderIsVerifiedByOverAThirdOfTheFloodfills() {
        reader.setSystemSuspended(true);
        network.advanceTime(5 * MINUTE_MILLIS);
        setLastPaused(7, true);
        reader.setSystemSuspended(false);
        network.advanceTime(10_000);

        assertThat(reader.getNode().getClock().isVerified()).isTrue();
        assertThat(reader.getNode().getClock().getWallTimeMillis()).isEqualTo(network.getTimeMillis());
    }

    @Test
    void catchUpCopiesARecordThatAllClocksShowAsExpired() {
        stepClocks(floodfills, HOUR_MILLIS);
        network.advanceTime(30_000);
        SimulatedRouter replica = floodfills.get(0);
        replica.crash();
        replica.eraseDisk();
        replica.setClockOffsetMillis(HOUR_MILLIS);
        replica.start();
        network.runUntil(() -> replica.getNode().getStatus().isHealthy(), 2 * MINUTE_MILLIS);

        assertHoldsRecord(replica);
    }

    @Test
    void copiesOfAnExpiredRecordDoNotProlongItsRetention() {
        stepClocks(floodfills, HOUR_MILLIS);
        network.advanceTime(network.getDefinition().parameters().getFenceRetentionMillis() - 3 * MINUTE_MILLIS);
        SimulatedRouter replica = floodfills.get(0);
        replica.crash();
        replica.eraseDisk();
        replica.setClockOffsetMillis(HOUR_MILLIS);
        replica.start();
        network.runUntil(() -> holdsRecord(replica), 2 * MINUTE_MILLIS);
        network.advanceTime(4 * MINUTE_MILLIS);

        assertThat(floodfills).noneMatch(this::holdsRecord);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void publishAfterABackwardStepDoesNotShortenTheLifeOfTheRecord(boolean restarts) {
        SimulatedRouter publisher = network.getRouter(20);
        long expiryMillis = getServiceRecords().get(0).getHeader().expiresAtMillis();
        stepClocks(network.getRouters(), -50_000);
        if (restarts) {
            publisher.start();
        }
        network.advanceTime(10_000);

        SignedRecord record = publisher.publish(service, network.createRecord()).getServedRecord();

        assertThat(record.getHeader().expiresAtMillis()).isGreaterThanOrEqualTo(expiryMillis);
    }

    @Test
    void correctionOfATimeThatWasNeverVerifiedIsNoJumpOfTheNetwork() {
        List<SimulatedRouter> wrong = floodfills.subList(0, 5);
        setLastPaused(7, true);
        wrong.forEach(SimulatedRouter::crash);
        wrong.forEach(floodfill -> floodfill.setClockOffsetMillis(48 * HOUR_MILLIS));
        wrong.forEach(SimulatedRouter::start);
        network.advanceTime(5000);
        stepClocks(wrong, -48 * HOUR_MILLIS);
        floodfills.subList(5, 8).forEach(floodfill -> floodfill.setPaused(false));
        network.advanceTime(10_000);
        setLastPaused(7, false);
        network.advanceTime(20_000);

        assertThat(wrong).allSatisfy(floodfill -> assertFound(floodfill, service, body));
    }

    @Test
    void refutedStepThatIsUndoneDuringARestartIsForgotten() {
        SimulatedRouter floodfill = floodfills.get(0);
        floodfill.stepClock(-MINUTE_MILLIS * 10);
        network.advanceTime(5000);
        floodfill.crash();
        floodfill.setClockOffsetMillis(0);
        floodfill.start();
        network.advanceTime(10_000);

        assertThat(floodfill.getNode().getClock().isVerified()).isTrue();
        assertThat(floodfill.getNode().getClock().getRecentAdjustmentMillis(HOUR_MILLIS))
                .isZero();
    }

    @Test
    void routerWhoseClockIsCorrectedFirstFollowsTheCorrectionOfTheOthersWithinSeconds() {
        stepClocks(network.getRouters(), -15 * MINUTE_MILLIS);
        network.advanceTime(10_000);
        List<SimulatedRouter> early = network.getRouters().subList(20, 24);
        stepClocks(early, 15 * MINUTE_MILLIS);
        network.advanceTime(5000);

        stepClocks(floodfills, 15 * MINUTE_MILLIS);
        network.advanceTime(4000);

        assertThat(early)
                .allSatisfy(router -> assertThat(router.getNode().getClock().getWallTimeMillis())
                        .isEqualTo(network.getTimeMillis()));
    }

    @Test
    void publisherWhoseClockIsCorrectedFirstDoesNotSupersedeItsRecordWithAnExpiredOne() {
        SimulatedRouter publisher = network.getRouter(20);
        stepClocks(floodfills, -15 * MINUTE_MILLIS);
        publisher.stepClock(-15 * MINUTE_MILLIS);
        network.advanceTime(10_000);
        publisher.stepClock(15 * MINUTE_MILLIS);
        network.advanceTime(5000);

        publisher.publish(service, network.createRecord());
        stepClocks(floodfills, 15 * MINUTE_MILLIS);
        network.advanceTime(10_000);

        assertThat(reader.lookup(service.address())).isInstanceOf(OperationResult.Found.class);
    }

    /** Each step leaves the floodfills within the skew of the reader, and together they exceed it. */
    @Test
    void queriesAreDatedByAMedianThatTheReaderHasRefused() {
        stepClocks(floodfills, -25_000);
        network.advanceTime(2 * MINUTE_MILLIS);
        stepClocks(floodfills, 75_000);
        network.advanceTime(35_000);

        assertThat(reader.getNode().getClock().getWallTimeMillis()).isEqualTo(network.getTimeMillis());
        assertFound(reader, service, body);
    }

    @Test
    void refusedMedianDatesNoQueriesOnceItIsUndone() {
        List<SimulatedRouter> readers = network.getRouters().subList(20, 24);
        stepClocks(floodfills, 50_000);
        network.advanceTime(35_000);
        stepClocks(floodfills, -75_000);
        network.advanceTime(3000);
        long startMillis = network.getTimeMillis();

        readers.forEach(router -> assertFound(router, service, body));

        assertThat(network.getTimeMillis() - startMillis).isLessThan(3000);
    }

    @Test
    void restartedFloodfillWithinTheSkewTakesTheTimeOfAVerifiedThird() {
        SimulatedRouter floodfill = floodfills.get(0);
        setLastPaused(6, true);
        floodfill.crash();
        floodfill.setClockOffsetMillis(50_000);
        floodfill.start();
        network.advanceTime(10_000);

        assertThat(floodfill.getNode().getClock().isVerified()).isTrue();
    }

    /** Without the seniors, the lookup has a read and waits for the responses of further tunnels. */
    @Test
    void readSurvivesAStepWithinTheSkewThatNoFloodfillVerifies() {
        SimulatedNetwork largeNetwork = SimulatedNetwork.builder()
                .floodfillCount(40)
                .linkRttMillis(200, 200)
                .start();
        ServiceIdentity largeService = largeNetwork.createService();
        assertSaved(largeNetwork.getRouter(41), largeService, body);
        largeNetwork
                .getSeniorReplicas(largeService.address())
                .forEach(senior -> senior.getMisbehavior().setFloodfillMode(MisbehaviorMode.DROP));
        List<OperationResult> results = new ArrayList<>();
        largeNetwork.getRouter(42).getClient().lookup(largeService.address(), results::add);
        largeNetwork.advanceTime(2500);
        assertThat(results).isEmpty();

        largeNetwork.getRouters().subList(0, 40).forEach(floodfill -> floodfill.setPaused(true));
        largeNetwork.getRouter(42).stepClock(25_000);
        largeNetwork.runUntil(() -> !results.isEmpty(), 10_000);

        assertThat(results).singleElement().isInstanceOf(OperationResult.Found.class);
    }

    private static void assertUnavailable(OperationResult result, String expectedMessagePart) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        OperationResult.Unavailable.class,
                        unavailable -> assertThat(unavailable.message()).contains(expectedMessagePart));
    }

    private void assertNoWrongAnswerFor(long durationMillis) {
        long endMillis = network.getTimeMillis() + durationMillis;
        while (network.getTimeMillis() < endMillis) {
            assertThat(reader.lookup(service.address()).getStatus())
                    .isIn(OperationResult.Status.FOUND, OperationResult.Status.UNAVAILABLE);
            network.advanceTime(2000);
        }
    }

    private void assertHoldsRecord(SimulatedRouter floodfill) {
        assertThat(holdsRecord(floodfill)).as("%s holds the record", floodfill).isTrue();
    }

    private List<SignedRecord> getServiceRecords() {
        return floodfills.stream()
                .flatMap(floodfill -> floodfill.getNode().getStoredRecords().values().stream())
                .filter(record -> record.getKey().equals(service.address().getKey()))
                .toList();
    }

    private boolean holdsRecord(SimulatedRouter floodfill) {
        return floodfill.getNode().getStoredRecords().values().stream()
                .map(SignedRecord::getKey)
                .anyMatch(service.address().getKey()::equals);
    }

    private void setLastPaused(int pausedCount, boolean paused) {
        floodfills
                .subList(FLOODFILL_COUNT - pausedCount, FLOODFILL_COUNT)
                .forEach(floodfill -> floodfill.setPaused(paused));
    }

    private static void stepClocks(List<SimulatedRouter> routers, long stepMillis) {
        routers.forEach(router -> router.stepClock(stepMillis));
    }
}
