package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.membership.state.MajorityLease;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.record.RecordType;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testing.FailureRate;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Outages of a third of the floodfills or more, in which neither side is cut off (R15). */
class SplitTest {
    @Test
    void threeSidesKeepOneTableAndReportTheSplit() {
        MembershipCluster cluster = MembershipCluster.start(9, 0);
        List<Set<Endpoint>> sides = Stream.of(0, 3, 6)
                .map(index -> MembershipCluster.getEndpoints(cluster.getRouters(index, index + 3)))
                .toList();
        cluster.getNetwork()
                .setFilter(datagram -> sides.stream()
                        .anyMatch(side -> side.contains(datagram.source()) && side.contains(datagram.destination())));
        cluster.assertThroughout(
                2 * MembershipCluster.LOSS_TIMEOUT_MILLIS,
                router -> assertThat(router.getFloodfills()).hasSize(9));
        assertThat(cluster.getRunningRouters())
                .allSatisfy(router ->
                        assertThat(router.getMembership().findProblem()).contains("split"));

        cluster.healPartition();

        cluster.waitForAgreement(9, 5000);
        cluster.waitUntilAll(router -> router.getMembership().findProblem() == null, 10_000);
    }

    @ParameterizedTest
    @CsvSource({"9, 4", "41, 20"})
    void minorityStopsAnsweringBeforeItsRemovalAlsoAcrossARestart(int founderCount, int minorityCount) {
        MembershipCluster cluster = MembershipCluster.start(founderCount, 0);
        cluster.advanceTime(60_000);
        List<MembershipRouter> minority = cluster.getRouters(0, minorityCount);
        cluster.partition(minority);
        cluster.waitUntil(
                () -> cluster.getRouter(minorityCount).getFloodfills().size() < founderCount,
                MembershipCluster.LOSS_TIMEOUT_MILLIS + 60_000);
        assertThat(minority).noneMatch(router -> router.getMembership().isReadable());

        minority.forEach(MembershipRouter::restart);
        cluster.assertThroughout(
                120_000,
                router -> assertThat(router.getMembership().isReadable()).isEqualTo(!minority.contains(router)));

        cluster.healPartition();
        cluster.waitForAgreement(founderCount, MembershipCluster.RETURN_MILLIS + 60_000);
    }

    @Test
    void minorityOnlyAnswersInTheSecondHalfOfItsLease() {
        MembershipCluster cluster = MembershipCluster.start(20, 0);
        cluster.advanceTime(60_000);
        List<MembershipRouter> minority = cluster.getRouters(0, 9);
        cluster.partition(minority);

        cluster.advanceTime(
                MembershipCluster.LOSS_TIMEOUT_MILLIS - MajorityLease.getSaveFreeMillis(MembershipCluster.PARAMETERS));

        assertThat(cluster.getRunningRouters()).allSatisfy(router -> {
            assertThat(router.getMembership().mayAnswer()).isTrue();
            assertThat(router.getMembership().isRemovalUnsettled()).isEqualTo(minority.contains(router));
        });
    }

    @Test
    void floodfillsThatRestartInTheSecondHalfOfTheirLeasesAcknowledgeAsSoonAsOthers() {
        MembershipCluster cluster = MembershipCluster.start(9, 0);
        cluster.advanceTime(60_000);
        List<MembershipRouter> floodfills = cluster.getRunningRouters();
        floodfills.forEach(MembershipRouter::crash);
        cluster.advanceTime(MembershipCluster.LIFETIME_MILLIS * 2 / 3);

        floodfills.forEach(MembershipRouter::restart);

        cluster.waitUntilAll(router -> !router.getMembership().isRemovalUnsettled(), 7000);
    }

    /** For 30 s after a pause, only a count renews the lease (bug 721). */
    @Test
    void floodfillsThatResumeJustBeforeTheSecondHalfOfTheirLeasesKeepAcknowledging() {
        MembershipCluster cluster = MembershipCluster.start(9, 0);
        cluster.advanceTime(60_000);
        List<MembershipRouter> paused = cluster.getRouters(0, 4);
        paused.forEach(MembershipRouter::pause);
        cluster.advanceTime(MembershipCluster.PARAMETERS.getRetentionMillis(RecordType.SERVICE) / 2 - 10_000);

        paused.forEach(MembershipRouter::resume);

        cluster.advanceTime(7000);
        cluster.assertThroughout(
                30_000,
                router ->
                        assertThat(router.getMembership().isRemovalUnsettled()).isFalse());
    }

    /** The stored time of the lease is from the wrong clock (bug 722). */
    @Test
    void floodfillsRenewTheirLeasesAtOnceIfTheirClocksAreCorrectedAfterARestart() {
        MembershipCluster cluster = MembershipCluster.start(9, 0);
        List<MembershipRouter> floodfills = cluster.getRunningRouters();
        cluster.advanceTime(60_000);
        floodfills.forEach(router -> router.getHost().setClockOffsetMillis(900_000));
        cluster.advanceTime(60_000);
        floodfills.forEach(MembershipRouter::crash);
        floodfills.forEach(MembershipRouter::restart);
        cluster.advanceTime(8000);

        floodfills.forEach(router -> router.getHost().setClockOffsetMillis(0));

        cluster.advanceTime(4000);
        cluster.assertThroughout(
                30_000,
                router ->
                        assertThat(router.getMembership().isRemovalUnsettled()).isFalse());
    }

    @Test
    void majorityThatReturnsBehindAPartitionHasTheSurvivorsTable() {
        MembershipCluster cluster = MembershipCluster.start(20, 0);
        cluster.advanceTime(60_000);
        List<MembershipRouter> majority = cluster.getRouters(0, 17);
        majority.forEach(MembershipRouter::crash);
        cluster.advanceTime(MembershipCluster.LOSS_TIMEOUT_MILLIS + 60_000);

        cluster.partition(majority);
        majority.forEach(MembershipRouter::restart);
        cluster.waitUntil(() -> majority.stream().allMatch(MembershipRouter::isOperational), 5000);

        assertThat(cluster.getRouters(17, 20))
                .allMatch(router -> router.getFloodfills().size() == 20
                        && !router.getMembership().isReadable());
        cluster.healPartition();
        cluster.waitForAgreement(20, 5000);
    }

    @Test
    void floodfillsThatWereRemovedInStagesConfirmNoOldTable() {
        MembershipCluster cluster = MembershipCluster.start(20, 0);
        List<MembershipRouter> removed = removeInStages(cluster, List.of(6, 4, 3, 2), 60_000);

        cluster.partition(removed);
        removed.forEach(MembershipRouter::restart);
        cluster.advanceTime(20_000);

        assertThat(removed.stream()
                        .filter(router -> router.getMembership().isReadable())
                        .map(router -> router.getFloodfills().size()))
                .as("sizes of the old tables in use")
                .isEmpty();
    }

    /** The second case crashes each stage before its regular save of the roster. */
    @ParameterizedTest
    @CsvSource({
        "20, 6 4 3 2 1, 60000",
        "60, 19 13 9, 1000",
        "12, 1 1 1 1 1 1 1 1, 10000",
        "40, 13 8, 30000",
        "60, 19, 30000"
    })
    void removedFloodfillsServeInNoTableBehindAPartitionAndReturnWhenItHeals(
            int founderCount, String stages, long intervalMillis) {
        MembershipCluster cluster = MembershipCluster.start(founderCount, 0);
        List<MembershipRouter> removed = removeInStages(
                cluster, Stream.of(stages.split(" ")).map(Integer::valueOf).toList(), intervalMillis);

        cluster.partition(removed);
        removed.forEach(MembershipRouter::restart);

        cluster.assertThroughout(
                MembershipCluster.LOSS_TIMEOUT_MILLIS + 120_000,
                router -> assertThat(router.getMembership().isReadable() && router.findEntry(router) != null)
                        .as("serves as a replica")
                        .isEqualTo(!removed.contains(router)));
        cluster.healPartition();
        cluster.waitForAgreement(founderCount, MembershipCluster.ESTABLISHMENT_MILLIS);
    }

    /** Crashes the next {@code stageSizes} floodfills {@code intervalMillis} after each removal, and returns all that have crashed. */
    private static List<MembershipRouter> removeInStages(
            MembershipCluster cluster, List<Integer> stageSizes, long intervalMillis) {
        int founderCount = cluster.getDefinition().founders().size();
        int removedCount = 0;
        for (int stageSize : stageSizes) {
            cluster.getRouters(removedCount, removedCount + stageSize).forEach(MembershipRouter::crash);
            removedCount += stageSize;
            cluster.waitForAgreement(founderCount - removedCount, 110_000);
            cluster.advanceTime(intervalMillis);
        }
        return cluster.getRouters(0, removedCount);
    }

    @Test
    void liarsThatDenyAllListingsDoNotBlockARestartOfTheNetwork() {
        MembershipCluster cluster = MembershipCluster.start(60, 0);
        cluster.getRouters(0, 18)
                .forEach(router -> router.overrideHandler(
                        request -> request.reply(new byte[] {0}, null), MembershipMessage.CHECK_LISTING));
        cluster.getRouters(42, 60).forEach(MembershipRouter::crash);

        cluster.getRouters(0, 42).forEach(MembershipRouter::restart);

        cluster.waitForAgreement(60, 10_000);
    }

    @Test
    void liarsThatAreFewerThanHalfOfAnExpiredMinorityChooseNoRoster() {
        MembershipCluster cluster = MembershipCluster.start(15, 1);
        List<Floodfill> expected = cluster.getRouter(0).getFloodfills();
        cluster.getRouters(7, 15).forEach(MembershipRouter::crash);
        cluster.advanceTime(MembershipCluster.LOSS_TIMEOUT_MILLIS);
        List<Floodfill> falseTable = cluster.createUnreachableFloodfills(15);

        cluster.getRouters(4, 7).forEach(liar -> LyingVoter.install(cluster, liar, falseTable));

        cluster.assertThroughout(
                120_000, router -> assertThat(router.getFloodfills()).isEqualTo(expected));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void sidesThatOneFloodfillBridgesDoNotRemoveEachOther(int sideSize) {
        MembershipCluster cluster = MembershipCluster.start(2 * sideSize + 1, 0);
        separateSides(cluster, cluster.getRouters(0, sideSize), cluster.getRouters(sideSize + 1, 2 * sideSize + 1));

        cluster.assertThroughout(
                MembershipCluster.LOSS_TIMEOUT_MILLIS + 120_000,
                router -> assertThat(router.getFloodfills()).hasSize(2 * sideSize + 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sideThatHasJustLostItsBridgeIsRemovedOnlyAfterItsLease(boolean bridgeRestarts) {
        MembershipCluster cluster = MembershipCluster.start(9, 0);
        List<MembershipRouter> minority = cluster.getRouters(5, 9);
        separateSides(cluster, cluster.getRouters(0, 4), minority);
        cluster.advanceTime(MembershipCluster.LOSS_TIMEOUT_MILLIS + 60_000);

        cluster.partition(minority);
        if (bridgeRestarts) {
            cluster.getRouter(4).restart();
        }

        cluster.waitUntil(
                () -> cluster.getRouters(0, 5).stream()
                        .anyMatch(router -> router.getFloodfills().size() < 9),
                MembershipCluster.LOSS_TIMEOUT_MILLIS + 60_000);
        assertThat(minority).noneMatch(router -> router.getMembership().isReadable());
    }

    @ParameterizedTest
    @CsvSource({"13, 4, 1", "20, 6, 1", "40, 12, 3"})
    void sideThatReachesAThirdThroughBridgesStopsAnsweringBeforeItsRemoval(
            int founderCount, int sideSize, int bridgeCount) {
        MembershipCluster cluster = MembershipCluster.start(founderCount, 0);
        List<MembershipRouter> side = cluster.getRouters(0, sideSize);
        List<MembershipRouter> majority = cluster.getRouters(sideSize + bridgeCount, founderCount);
        separateSides(cluster, side, majority);
        cluster.waitUntil(
                () -> majority.stream()
                        .anyMatch(router -> router.getFloodfills().size() < founderCount),
                MembershipCluster.LOSS_TIMEOUT_MILLIS + 300_000);

        cluster.assertThroughout(
                120_000,
                router -> assertThat(side)
                        .noneMatch(
                                removed -> removed.getMembership().isReadable() && removed.findEntry(removed) != null));
        cluster.healPartition();
        cluster.waitForAgreement(founderCount, MembershipCluster.ESTABLISHMENT_MILLIS);
    }

    @Test
    void memberThatChangesSidesRenewsNoLeaseOfARemovedMinority() {
        MembershipCluster cluster = MembershipCluster.start(9, 0);
        List<MembershipRouter> minority = cluster.getRouters(0, 4);
        cluster.partition(minority);
        cluster.advanceTime(MembershipCluster.LOSS_TIMEOUT_MILLIS + 60_000);
        assertThat(cluster.getRouter(4).getFloodfills()).hasSize(5);

        cluster.partition(cluster.getRouters(0, 5));

        cluster.assertThroughout(
                120_000,
                router -> assertThat(minority)
                        .noneMatch(removed -> removed.getMembership().isReadable()));
    }

    @Test
    void removalOfALostThirdKeepsThreeMembersSoThatVolunteersCanJoin() {
        MembershipCluster cluster = MembershipCluster.start(5, 3);
        cluster.getRouters(0, 2).forEach(MembershipRouter::crash);
        cluster.getRouters(2, 4).forEach(router -> router.getMembership().optOut());

        cluster.waitForAgreement(3, MembershipCluster.LOSS_TIMEOUT_MILLIS + 70_000);

        cluster.getRouters(5, 8).forEach(MembershipRouter::optIn);
        cluster.waitForAgreement(4, MembershipCluster.ESTABLISHMENT_MILLIS + 110_000);
    }

    @Test
    void volunteersThatMissTheStartOfASplitLearnItsCommonTable() {
        MembershipCluster cluster = MembershipCluster.start(9, 7);
        List<MembershipRouter> volunteers = cluster.getRouters(9, 15);
        volunteers.forEach(MembershipRouter::optIn);
        cluster.waitUntil(
                () -> cluster.getRouter(4).getMembership().getWriteTables().size() > 1, 120_000);
        cluster.advanceTime(5000);
        volunteers.forEach(MembershipRouter::crash);
        cluster.partition(cluster.getRouters(0, 4));
        cluster.advanceTime(60_000);

        volunteers.forEach(MembershipRouter::restart);
        cluster.advanceTime(40_000);

        cluster.assertThroughout(200_000, router -> {
            if (router.getMembership().isWritable()) {
                assertThat(router.getMembership().getWriteTables())
                        .extracting(FloodfillTable::size)
                        .contains(9);
            }
        });
        assertThat(volunteers)
                .allMatch(
                        volunteer -> volunteer.getMembership().getCommonTable().size() == 9);
    }

    @Test
    void minorityWhoseMembersAreBusyIsNotCutOff() {
        MembershipCluster cluster = MembershipCluster.start(9, 0);
        List<MembershipRouter> minority = cluster.getRouters(0, 4);
        minority.forEach(
                router -> router.overrideHandler(IncomingRequest::shedHotKeyQuery, MembershipMessage.CHECK_LISTING));

        cluster.getRouters(4, 9).forEach(MembershipRouter::crash);

        cluster.assertThroughout(
                200_000,
                router -> assertThat(router.getMembership().isReadable()).isTrue());
    }

    private static void separateSides(
            MembershipCluster cluster, List<MembershipRouter> left, List<MembershipRouter> right) {
        Set<Endpoint> leftEndpoints = MembershipCluster.getEndpoints(left);
        Set<Endpoint> rightEndpoints = MembershipCluster.getEndpoints(right);
        BiPredicate<Endpoint, Endpoint> isCut =
                (first, second) -> leftEndpoints.contains(first) && rightEndpoints.contains(second);
        cluster.getNetwork()
                .setFilter(datagram -> !isCut.test(datagram.source(), datagram.destination())
                        && !isCut.test(datagram.destination(), datagram.source()));
    }

    @Test
    void survivorsThatRestartedAtDifferentTimesAgreeOnTheRemoval() {
        MembershipCluster cluster = MembershipCluster.start(11, 0);
        cluster.getRouters(6, 11).forEach(MembershipRouter::crash);
        cluster.advanceTime(360_000);
        for (MembershipRouter survivor : cluster.getRouters(2, 6)) {
            survivor.restart();
            cluster.advanceTime(5000);
        }
        cluster.waitUntil(() -> cluster.getRouter(0).getFloodfills().size() == 6, 240_000);

        cluster.assertThroughout(
                MembershipCluster.LOSS_TIMEOUT_MILLIS,
                router -> assertThat(cluster.getRouter(0).getFloodfills()).hasSize(6));
        cluster.waitForAgreement(6, 60_000);
    }

    @Test
    void earlyRemovalOfALostThirdIsUndoneWhenItReturns() {
        MembershipCluster cluster = MembershipCluster.start(9, 0);
        cluster.partition(cluster.getRouters(5, 9));
        cluster.advanceTime(300_000);
        cluster.getRouters(1, 5).forEach(MembershipRouter::restart);
        cluster.waitUntil(() -> cluster.getRouter(0).getFloodfills().size() == 5, 320_000);

        cluster.healPartition();

        cluster.waitForAgreement(9, 80_000);
    }

    @Test
    void recoveryWithUnknownSurvivorsIsReportedAndRemovesNoOne() {
        MembershipCluster cluster = MembershipCluster.start(5, 2);
        cluster.declareSurvivors(cluster.getRouters(4, 7));

        cluster.getRouter(0).restart();

        cluster.waitForAgreement(5, 5000);
        assertThat(cluster.getRouter(0).getMembership().findProblem()).contains("recovery is ignored");
    }

    @ParameterizedTest
    @CsvSource({"5, 3", "8, 5", "8, 6"})
    @FailureRate(runCount = 32, maxFailureCount = 16, failure = "time until the")
    void mostFloodfillsMoveAtOnce(int founderCount, int movedCount) {
        MembershipCluster cluster = moveFloodfills(founderCount, movedCount, 90_000);

        long waitMillis = cluster.measureMillis(() -> cluster.waitForAgreement(founderCount, 60_000));
        assertThat(waitMillis).as("usual time until the agreement").isLessThanOrEqualTo(5000);
    }

    @Test
    @KnownIssue(bug = "530", failure = "time until the listing", maxRunCount = 120)
    void floodfillsThatMoveAtOnceAreListedWithinTenMinutes() {
        moveFloodfills(5, 3, 600_000);
    }

    private static MembershipCluster moveFloodfills(int founderCount, int movedCount, long timeoutMillis) {
        MembershipCluster cluster = MembershipCluster.start(founderCount, 0);
        List<MembershipRouter> moved = cluster.getRouters(0, movedCount);
        moved.forEach(MembershipRouter::moveToNewHost);
        cluster.advanceTime(30_000);

        moved.forEach(router -> router.start(Membership::recordRestart).optIn());

        BooleanSupplier isListed = () -> cluster.getRunningRouters().stream()
                .allMatch(router -> moved.stream()
                        .allMatch(other -> router.getMembership()
                                .getTable()
                                .hasEndpoint(other.getContact().endpoint())));
        for (long elapsedMillis = 0; !isListed.getAsBoolean(); elapsedMillis += 50) {
            assertThat(elapsedMillis).as("time until the listing").isLessThan(timeoutMillis);
            cluster.advanceTime(50);
        }
        return cluster;
    }

    @Test
    void recoveryWithAFutureTimeIsReported() {
        MembershipCluster cluster = MembershipCluster.start(5, 0);
        cluster.getRouters(3, 5).forEach(MembershipRouter::crash);
        cluster.declareSurvivors(cluster.getRouters(0, 3), cluster.getWallMillis() + 120_000);

        cluster.getRouters(0, 3).forEach(MembershipRouter::restart);

        cluster.waitForAgreement(3, 5000);
        assertThat(cluster.getRouter(0).getMembership().findProblem()).contains("expected a past time in UTC");
        cluster.waitUntilAll(router -> router.getMembership().findProblem() == null, 120_000);
    }

    @Test
    void routersWithTheNewFileFollowARecoveryWithThreeSurvivorsOfAHundred() {
        MembershipCluster cluster = MembershipCluster.start(100, 10);
        cluster.getRouters(0, 97).forEach(MembershipRouter::crash);
        cluster.advanceTime(150_000);
        cluster.declareSurvivors(cluster.getRouters(97, 100));
        cluster.replaceSeeds(cluster.getRouters(97, 100));

        cluster.getRouters(97, 110).forEach(MembershipRouter::restart);

        cluster.waitForAgreement(3, 5000);
    }

    @Test
    @FailureRate(runCount = 8, maxFailureCount = 6, failure = "usual time until the agreement")
    void routersFollowARecoveryWithAFifthOfTheFloodfillsWithinAMinute() {
        MembershipCluster cluster = MembershipCluster.start(100, 10);
        cluster.getRouters(0, 80).forEach(MembershipRouter::crash);
        cluster.advanceTime(150_000);
        cluster.declareSurvivors(cluster.getRouters(80, 100));

        cluster.getRouters(80, 100).forEach(MembershipRouter::restart);

        long waitMillis = cluster.measureMillis(() -> cluster.waitForAgreement(20, 120_000));
        assertThat(waitMillis).as("usual time until the agreement").isLessThanOrEqualTo(60_000);
    }

    @Test
    void survivorsKeepTheirTableWhenTheRecoveryIsTakenOutOfTheFile() {
        MembershipCluster cluster = MembershipCluster.start(8, 0);
        List<MembershipRouter> survivors = cluster.getRouters(0, 3);
        cluster.getRouters(3, 8).forEach(MembershipRouter::crash);
        cluster.declareSurvivors(survivors);
        survivors.forEach(MembershipRouter::restart);
        cluster.advanceTime(30_000);
        cluster.removeRecovery();

        survivors.forEach(MembershipRouter::restart);

        cluster.waitForAgreement(3, 5000);
    }
}
