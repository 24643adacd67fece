package net.redwater.netdb.testbed.resilience;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tolerated clock error gives neither a wrong answer nor a failed call when it adds to another offset. */
class ToleratedClockErrorTest {
    private final SimulatedNetwork network =
            SimulatedNetwork.builder().floodfillCount(12).start();
    private final SimulatedRouter publisher = network.getRouter(20);
    private final SimulatedRouter reader = network.getRouter(21);

    /** The last version inherits a publish time 57 s ahead, so it is not stored in the epoch that ended 13 s ago. */
    @Test
    void saveAfterAFutureDatedVersionLeavesNoStaleAnswerInTheFormerEpoch() {
        ServiceIdentity service = Stream.generate(network::createService)
                .filter(candidate -> !rotatesWithin(candidate, 200_000) && rotatesWithin(candidate, 400_000))
                .findFirst()
                .orElseThrow();
        reader.stepClock(-25_000);
        assertThat(publisher.publish(service, network.createRecord())).isInstanceOf(OperationResult.Saved.class);
        while (!rotatesWithin(service, 35_000)) {
            network.advanceTime(500);
        }
        long rotationMillis = network.getTimeMillis() + 35_000;
        stepOtherClocks(100_000);
        advanceTo(rotationMillis - 30_000);
        assertThat(publisher.publish(service, network.createRecord()).getServedRecord())
                .isNotNull();
        stepOtherClocks(-100_000);
        advanceTo(rotationMillis + 13_000);

        OperationResult result = publisher.publish(service, network.createRecord());

        assertThat(result).isInstanceOf(OperationResult.Saved.class);
        OperationResult answer = reader.lookup(service.address());
        assertThat(answer.getStatus()).isIn(OperationResult.Status.FOUND, OperationResult.Status.UNAVAILABLE);
        if (answer instanceof OperationResult.Found found) {
            assertThat(found.record().getStamp())
                    .isEqualTo(result.getServedRecord().getStamp());
        }
    }

    /** The 8 seniors are ahead, but publishers follow only three quarters of their peers. Over a quarter of these publishes are rejected, with every seed. */
    @Test
    @KnownIssue(bug = "1147", failure = "publish with a lifetime below the clocks' difference")
    void validPublishIsNotRejectedIfClocksDifferByMoreThanItsLifetime() {
        NetworkParameters defaults = network.getDefinition().parameters();
        SimulatedNetwork shortLivedNetwork = SimulatedNetwork.builder()
                .floodfillCount(12)
                .parameters(new NetworkParameters(
                        defaults.networkId(),
                        defaults.probationMillis(),
                        22_000,
                        defaults.routerLifetimeMillis(),
                        defaults.maxClockSkewMillis(),
                        defaults.addressPrefixRules()))
                .build();
        shortLivedNetwork.getRouters().subList(0, 8).forEach(senior -> senior.setClockOffsetMillis(25_000));
        shortLivedNetwork.getRouters().forEach(SimulatedRouter::start);
        shortLivedNetwork.advanceTime(60_000);

        for (int index = 0; index < 96; index++) {
            assertThat(shortLivedNetwork
                            .getRouter(12 + index % 12)
                            .publish(network.createService(), network.createRecord()))
                    .as("publish with a lifetime below the clocks' difference")
                    .isNotInstanceOf(OperationResult.Rejected.class);
            shortLivedNetwork.advanceTime(2000);
        }
    }

    /** The wall time stays 25 s ahead, and the system clock is within the skew of it, but 80 s ahead of the network. */
    @Test
    void readerWhoseClockStepsTwiceDoesNotDenyARecordThatIsLiveForLongerThanTheSkew() {
        ServiceIdentity service = network.createService();
        SignedRecord record = publisher.publish(service, network.createRecord()).getServedRecord();
        reader.stepClock(25_000);
        network.advanceTime(60_000);
        reader.stepClock(55_000);
        advanceTo(record.getHeader().expiresAtMillis() - 75_000);

        assertThat(reader.lookup(service.address())).isNotInstanceOf(OperationResult.NotFound.class);
    }

    /** The readers date their queries by the first offset until their next poll. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void queriesAreAnsweredWhileTheReadersMedianIsOutdated(int sign) {
        ServiceIdentity service = network.createService();
        publisher.publish(service, network.createRecord());
        stepFloodfillClocks(sign * 25_000L);
        network.advanceTime(120_000);
        stepFloodfillClocks(sign * -75_000L);
        network.advanceTime(1000);

        assertThat(network.getRouters().subList(20, 24))
                .allSatisfy(router ->
                        assertThat(router.lookup(service.address())).isInstanceOf(OperationResult.Found.class));
    }

    @Test
    void versionIsSignedAgainIfTheReplicasRefuseItsInheritedDate() {
        ServiceIdentity service = publishDuringForwardStep();
        stepFloodfillClocks(-50_000);
        network.advanceTime(1000);

        assertThat(publisher.publish(service, network.createRecord())).isInstanceOf(OperationResult.Saved.class);
    }

    @Test
    void saveStandsIfAStepWithinTheSkewMakesItsInheritedDateAFutureOne() {
        ServiceIdentity service = publishDuringForwardStep();

        OperationResult result = network.awaitResult(callback -> {
            publisher.getPublisher(service).publish(network.createRecord(), callback);
            stepOtherClocks(-25_000);
            publisher.getPublisher(service).publish(network.createRecord(), laterResult -> {});
        });

        assertThat(result).isInstanceOf(OperationResult.Saved.class);
    }

    @Test
    void routerReturnsToItsSystemClockOnceTheFloodfillsConfirmIt() {
        reader.stepClock(40_000);
        network.advanceTime(5000);
        assertThat(reader.getNode().getClock().getWallTimeMillis()).isEqualTo(network.getTimeMillis());

        stepFloodfillClocks(20_000);
        network.advanceTime(60_000);

        assertThat(reader.getNode().getClock().getWallTimeMillis()).isEqualTo(network.getTimeMillis() + 40_000);
    }

    /** Without the seniors, only a live record makes a read. */
    @Test
    void recordIsFoundIfTheClockByWhichItHadExpiredIsCorrectedJustBeforeTheDeadline() {
        SimulatedNetwork largeNetwork =
                SimulatedNetwork.builder().floodfillCount(40).start();
        ServiceIdentity service = Stream.generate(largeNetwork::createService)
                .filter(candidate -> largeNetwork.getClosestReplicas(candidate.address()).stream()
                                .filter(largeNetwork.getSeniorReplicas(candidate.address())::contains)
                                .count()
                        <= 2)
                .findFirst()
                .orElseThrow();
        SimulatedRouter client = largeNetwork.getRouter(42);
        SignedRecord record = largeNetwork
                .getRouter(41)
                .publish(service, largeNetwork.createRecord())
                .getServedRecord();
        client.stepClock(25_000);
        largeNetwork.advanceTime(record.getHeader().expiresAtMillis() - 20_000 - largeNetwork.getTimeMillis());
        largeNetwork.getSeniorReplicas(service.address()).forEach(senior -> senior.setPaused(true));
        List<OperationResult> results = new ArrayList<>();
        client.getClient().lookup(service.address(), results::add);
        largeNetwork.advanceTime(9000);

        largeNetwork.getRouters().subList(0, 20).forEach(floodfill -> floodfill.setPaused(true));
        client.stepClock(-25_000);
        largeNetwork.advanceTime(1000);

        assertThat(results).singleElement().isInstanceOf(OperationResult.Found.class);
    }

    @Test
    void twoBackwardStepsOfAMinorityDoNotMoveTheTimeBeyondTheSkew() {
        network.getRouters().subList(5, 12).forEach(floodfill -> floodfill.setPaused(true));

        for (int stepIndex = 0; stepIndex < 2; stepIndex++) {
            network.getRouters().subList(0, 5).forEach(floodfill -> floodfill.stepClock(-50_000));
            publisher.stepClock(-50_000);
            network.advanceTime(10_000);
        }

        assertThat(publisher.getNode().getClock().getWallTimeMillis()).isEqualTo(network.getTimeMillis() - 50_000);
    }

    @Test
    void publishTimeDropsAnOffsetThatTheFloodfillsHaveLeft() {
        stepFloodfillClocks(25_000);
        network.advanceTime(120_000);
        stepFloodfillClocks(-75_000);
        network.advanceTime(30_000);

        assertThat(publisher.publish(network.createService(), network.createRecord()))
                .isInstanceOf(OperationResult.Saved.class);
    }

    /** Too few floodfills reply for a confirmation, and they dispute the corrected clocks. */
    @Test
    void routersThatKeepAToleratedErrorLeaveItSecondsAfterTheFloodfills() {
        List<SimulatedRouter> early = network.getRouters().subList(16, 20);
        List<SimulatedRouter> paused = network.getRouters().subList(5, 12);
        stepOtherClocks(-50_000);
        network.advanceTime(30_000);
        paused.forEach(floodfill -> floodfill.setPaused(true));
        early.forEach(router -> router.stepClock(50_000));
        assertThat(early).noneMatch(router -> router.getNode().getClock().isVerified());
        network.advanceTime(2500);

        stepFloodfillClocks(50_000);
        paused.forEach(floodfill -> floodfill.setPaused(false));
        network.advanceTime(4000);

        assertThat(early).allMatch(this::hasRightTime);
    }

    /** Only the 4 right floodfills are verified, so the median is right before any quorum confirms it. */
    @Test
    void routersReturnToTheirSystemClocksSecondsAfterAQuorumConfirmsAnUnchangedMedian() {
        assertThatRoutersFollowTheCorrection(
                -300_000, early -> assertThat(early).noneMatch(this::hasRightTime));
    }

    /** Their system clocks are then closer to the floodfills' median than their former time is. */
    @Test
    void routersReturnToTheirSystemClocksBeforeTheCorrectionOfFloodfillsThatAreAhead() {
        assertThatRoutersFollowTheCorrection(300_000, early -> assertThat(early).allMatch(this::hasRightTime));
    }

    /** Most floodfills are wrong by {@code offsetMillis} or twice that, until {@code assertion} has run on the routers that were corrected early. */
    private void assertThatRoutersFollowTheCorrection(long offsetMillis, Consumer<List<SimulatedRouter>> assertion) {
        List<SimulatedRouter> early = network.getRouters().subList(16, 20);
        List<SimulatedRouter> wrong = network.getRouters().subList(4, 12);
        Stream.concat(early.stream(), wrong.stream()).forEach(router -> router.stepClock(-50_000));
        network.advanceTime(30_000);
        // Restarts on distinct times leave no jump from which the former time follows.
        wrong.forEach(SimulatedRouter::crash);
        wrong.forEach(floodfill -> floodfill.setClockOffsetMillis(offsetMillis * (1 + floodfill.getIndex() % 2)));
        wrong.forEach(SimulatedRouter::start);
        early.forEach(router -> router.stepClock(50_000));
        network.advanceTime(30_000);
        assertion.accept(early);

        wrong.forEach(floodfill -> floodfill.stepClock(-offsetMillis * (1 + floodfill.getIndex() % 2)));
        network.advanceTime(3000);

        assertThat(early).allMatch(this::hasRightTime);
    }

    private boolean hasRightTime(SimulatedRouter router) {
        return router.getNode().getClock().getWallTimeMillis() == network.getTimeMillis();
    }

    /** Returns a service whose record is dated 45 s ahead. */
    private ServiceIdentity publishDuringForwardStep() {
        ServiceIdentity service = network.createService();
        stepOtherClocks(50_000);
        network.advanceTime(5000);
        assertThat(publisher.publish(service, network.createRecord())).isInstanceOf(OperationResult.Saved.class);
        stepOtherClocks(-50_000);
        network.advanceTime(5000);
        return service;
    }

    private void stepFloodfillClocks(long stepMillis) {
        network.getRouters().subList(0, 12).forEach(floodfill -> floodfill.stepClock(stepMillis));
    }

    private boolean rotatesWithin(ServiceIdentity service, long durationMillis) {
        return getEpoch(service, network.getTimeMillis())
                != getEpoch(service, network.getTimeMillis() + durationMillis);
    }

    private long getEpoch(ServiceIdentity service, long wallTimeMillis) {
        return network.getDefinition()
                .epochSchedule()
                .getEpoch(service.address().getKey(), wallTimeMillis);
    }

    private void advanceTo(long timeMillis) {
        network.advanceTime(timeMillis - network.getTimeMillis());
    }

    private void stepOtherClocks(long stepMillis) {
        network.getRouters().stream()
                .filter(router -> !router.equals(reader))
                .forEach(router -> router.stepClock(stepMillis));
    }
}
