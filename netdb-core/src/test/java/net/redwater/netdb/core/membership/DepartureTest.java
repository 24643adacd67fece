package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DepartureTest {
    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6, 7, 8, 40})
    void silentFloodfillIsRemovedAfterAboutAMinute(int founderCount) {
        MembershipCluster cluster = MembershipCluster.start(founderCount, 2);

        cluster.getRouter(1).crash();

        assertTableSizeThroughout(cluster, 60_000, founderCount);
        cluster.waitForAgreement(founderCount - 1, 45_000);
        assertThat(cluster.getRouter(founderCount).getMembership().getWriteTables())
                .extracting(FloodfillTable::size)
                .containsExactly(founderCount, founderCount - 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {3_600_000, 50_000, -3_600_000})
    void stepOfAllClocksNeitherShortensNorSuspendsTheRemovalDelay(long stepMillis) {
        MembershipCluster cluster = MembershipCluster.start(8, 0);
        cluster.getRouter(1).crash();
        cluster.advanceTime(20_000);

        cluster.getRunningRouters().forEach(router -> router.getHost().setClockOffsetMillis(stepMillis));

        assertTableSizeThroughout(cluster, 40_000, 8);
        cluster.waitForAgreement(7, 45_000);
    }

    @Test
    void floodfillsThatStartWithClocksBehindDoNotShortenTheRemovalDelay() {
        MembershipCluster cluster = MembershipCluster.start(12, 0);
        cluster.getRouter(1).crash();
        // Neither time has a majority, so the restarted floodfills keep that of their system clocks.
        for (MembershipRouter router : cluster.getRouters(6, 12)) {
            router.crash();
            router.getHost().setClockOffsetMillis(-3_600_000);
            router.start();
        }

        assertTableSizeThroughout(cluster, SlotSchedule.REMOVAL_DELAY_MILLIS, 12);
    }

    @Test
    void restartedFloodfillSettlesItsRemovalWithinSevenSecondsDespiteSilentPeers() {
        MembershipCluster cluster = MembershipCluster.start(7, 0);
        cluster.getRouters(0, 3).forEach(MembershipRouter::crash);
        Membership membership =
                cluster.getRouter(0).start(Membership::recordRestart).getMembership();

        cluster.advanceTime(5_000);
        assertThat(membership.isRemovalUnsettled()).isTrue();
        cluster.advanceTime(1_900);
        assertThat(membership.isRemovalUnsettled()).isFalse();
    }

    @Test
    void tablesAreWritableWithinASecondOfAPauseDespiteSilentPeers() {
        MembershipCluster cluster = MembershipCluster.start(16, 10);
        List<MembershipRouter> routers = cluster.getRouters(16, 26);
        cluster.getRouters(11, 16).forEach(MembershipRouter::crash);
        routers.forEach(MembershipRouter::pause);
        cluster.advanceTime(35_000);
        routers.forEach(MembershipRouter::resume);

        cluster.advanceTime(1_000);

        assertThat(routers).allMatch(router -> router.getMembership().isWritable());
    }

    @Test
    void minorityThatMissesAReturnRemovesNoOne() {
        MembershipCluster cluster = MembershipCluster.start(12, 0);
        MembershipRouter member = cluster.getRouter(11);
        MembershipRouter remover = cluster.getRouter(0);
        MembershipCluster reference = MembershipCluster.start(12, 0);
        reference.partition(reference.getRouters(11, 12));
        reference.waitUntil(() -> reference.getRouter(0).getFloodfills().size() == 11, 90_000);

        // The member returns before the final probes, but reaches the remover only after its slot.
        cluster.partition(List.of(member));
        cluster.advanceTime(SlotSchedule.roundDownToSlot(reference.getWallMillis()) - cluster.getWallMillis() - 5_000);
        Set<Endpoint> endpoints = MembershipCluster.getEndpoints(List.of(member, remover));
        cluster.getNetwork()
                .setFilter(datagram -> !endpoints.containsAll(List.of(datagram.source(), datagram.destination())));
        assertTableSizeThroughout(cluster, SlotSchedule.SLOT_MILLIS, 12);
        assertThat(remover.getStoredRows().keySet()).anyMatch(key -> key[0] == 'p');
        cluster.healPartition();

        assertTableSizeThroughout(cluster, 4 * SlotSchedule.SLOT_MILLIS, 12);
        cluster.waitForAgreement(12, 0);
        assertThat(remover.getStoredRows().keySet()).noneMatch(key -> key[0] == 'p');
    }

    @Test
    void refutedReportsDoNotDelayTheProbesAfterAPartition() {
        MembershipCluster cluster = MembershipCluster.start(30, 0);
        cluster.partition(cluster.getRouters(0, 15));
        cluster.advanceTime(18_000);

        cluster.healPartition();
        cluster.advanceTime(18_000);

        for (MembershipRouter router : cluster.getRunningRouters()) {
            assertThat(router.getFloodfills())
                    .noneMatch(member -> router.getMembership().isSilent(member.getPosition()));
        }
    }

    @Test
    void returnOfFiveSecondsSeparatesTwoOutages() {
        MembershipCluster cluster = MembershipCluster.start(25, 0);
        List<MembershipRouter> paused = cluster.getRouters(17, 25);
        paused.forEach(MembershipRouter::pause);
        cluster.advanceTime(35_000);
        paused.forEach(MembershipRouter::resume);
        cluster.advanceTime(5_000);

        paused.forEach(MembershipRouter::pause);

        assertTableSizeThroughout(cluster, SlotSchedule.REMOVAL_DELAY_MILLIS, 25);
    }

    @Test
    void floodfillThatOptsOutIsRemoved() {
        MembershipCluster cluster = MembershipCluster.start(5, 0);
        Membership membership = cluster.getRouter(4).getMembership();

        membership.optOut();

        cluster.waitForAgreement(4, 105_000);
        assertTableSizeThroughout(cluster, 120_000, 4);
        assertThat(membership.getState()).isEqualTo(FloodfillState.NONE);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void tableNeverShrinksBelowThreeMembers(int founderCount) {
        MembershipCluster cluster = MembershipCluster.start(founderCount, 1);

        cluster.getRouters(2, founderCount).forEach(MembershipRouter::crash);

        assertTableSizeThroughout(cluster, 2 * MembershipCluster.LIFETIME_MILLIS, founderCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 8, 50})
    void evenSplitThatOutlastsTheRemovalTimeoutRemovesNoOne(int founderCount) {
        MembershipCluster cluster = MembershipCluster.start(founderCount, 2);

        cluster.partition(cluster.getRouters(0, founderCount / 2));
        assertTableSizeThroughout(cluster, 70_000, founderCount);
        cluster.getRouter(0).crash();
        cluster.getRouter(0).start();
        assertTableSizeThroughout(cluster, 80_000, founderCount);
        cluster.healPartition();

        cluster.waitForAgreement(founderCount, 3000);
        assertTableSizeThroughout(cluster, 80_000, founderCount);
    }

    @Test
    void minorityRemovesNoOneAndReturnsWithItsAges() {
        MembershipCluster cluster = MembershipCluster.start(14, 2);
        List<Floodfill> expected = cluster.getRouter(0).getFloodfills();
        List<MembershipRouter> minority = cluster.getRouters(0, 4);

        cluster.partition(minority);
        cluster.advanceTime(120_000);

        assertThat(cluster.getRouters(4, 16))
                .allMatch(router -> router.getFloodfills().size() == 10);
        assertThat(minority)
                .allMatch(router -> router.getFloodfills().equals(expected)
                        && !router.getMembership().isReady());
        cluster.healPartition();
        cluster.waitForAgreement(10, 3000);
        cluster.waitForAgreement(14, MembershipCluster.RETURN_MILLIS);
        assertThat(cluster.getRouter(15).getFloodfills()).isEqualTo(expected);
    }

    @Test
    void majorityRemovesALostThirdAfterTheLossTimeout() {
        MembershipCluster cluster = MembershipCluster.start(12, 2);

        cluster.getRouters(0, 5).forEach(MembershipRouter::crash);

        assertTableSizeThroughout(cluster, MembershipCluster.LOSS_TIMEOUT_MILLIS, 12);
        cluster.waitForAgreement(7, 70_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 8})
    void lossOfHalfIsCleanedUpOnlyByTheOperators(int lostCount) {
        MembershipCluster cluster = MembershipCluster.start(12, 2);
        cluster.getRouters(0, lostCount).forEach(MembershipRouter::crash);
        assertTableSizeThroughout(cluster, MembershipCluster.LOSS_TIMEOUT_MILLIS + 150_000, 12);

        cluster.declareSurvivors(cluster.getRouters(lostCount, 12));
        cluster.getRouters(lostCount, 12).forEach(MembershipRouter::restart);

        cluster.waitForAgreement(12 - lostCount, 30_000);
    }

    @ParameterizedTest
    @CsvSource({"3, 7", "4, 6", "5, 10"})
    void sidesOfALongPartitionMergeAgain(int sideSize, int otherTableSize) {
        MembershipCluster cluster = MembershipCluster.start(10, 1);
        List<Floodfill> expected = cluster.getRouter(0).getFloodfills();
        List<MembershipRouter> side = cluster.getRouters(10 - sideSize, 11);
        cluster.partition(side);
        cluster.advanceTime(MembershipCluster.LOSS_TIMEOUT_MILLIS + 70_000);
        assertThat(cluster.getRouter(0).getFloodfills()).hasSize(otherTableSize);
        assertThat(side).allMatch(router -> router.getFloodfills().equals(expected));

        cluster.healPartition();

        cluster.waitForAgreement(10, 300_000);
        assertThat(cluster.getRouter(10).getFloodfills()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 7})
    void floodfillsThatOptOutTogetherAreRemovedDownToThreeMembers(int optedOutCount) {
        MembershipCluster cluster = MembershipCluster.start(8, 1);
        int expectedSize = Math.max(3, 8 - optedOutCount);

        cluster.getRouters(0, optedOutCount)
                .forEach(router -> router.getMembership().optOut());

        cluster.waitUntilAll(router -> router.getMembership().findProblem() != null, 55_000);
        cluster.waitForAgreement(expectedSize, 105_000);
        assertTableSizeThroughout(cluster, 120_000, expectedSize);
    }

    @ParameterizedTest
    @ValueSource(ints = {58, 62, 66, 70})
    void floodfillsAgreeOnAMemberThatReturnsJustAsItIsRemoved(int outageSeconds) {
        MembershipCluster cluster = MembershipCluster.start(12, 2);
        cluster.partition(List.of(cluster.getRouter(5)));
        cluster.advanceTime(outageSeconds * 1000L);

        cluster.healPartition();
        cluster.advanceTime(110_000);

        cluster.waitForAgreement(12, 0);
    }

    @Test
    void floodfillsThatReturnJustBeforeTheirRemovalLearnOfEachOthersRemovalWithTheirOwn() {
        // A run with the same seed gives the time of the removal.
        MembershipCluster reference = MembershipCluster.start(14, 0);
        reference.getRouters(11, 14).forEach(MembershipRouter::crash);
        reference.waitUntil(() -> reference.getRouter(0).getFloodfills().size() < 14, 105_000);
        MembershipCluster cluster = MembershipCluster.start(14, 0);
        List<MembershipRouter> removed = cluster.getRouters(11, 14);
        removed.forEach(MembershipRouter::crash);
        cluster.advanceTime(SlotSchedule.roundDownToSlot(reference.getWallMillis()) - 1000 - cluster.getWallMillis());

        removed.forEach(router -> router.start(Membership::recordRestart));
        cluster.advanceTime(1000);
        assertThat(removed).allMatch(router -> router.getMembership().isReady() && router.findEntry(router) != null);

        cluster.advanceTime(SlotSchedule.MAX_REMOVAL_EVIDENCE_AGE_MILLIS + 1000);
        assertThat(removed)
                .allSatisfy(router -> assertThat(router.getFloodfills())
                        .hasSizeLessThan(13)
                        .isEqualTo(cluster.getRouter(0).getFloodfills()));
    }

    private static void assertTableSizeThroughout(MembershipCluster cluster, long durationMillis, int expectedSize) {
        cluster.assertThroughout(
                durationMillis,
                router -> assertThat(router.getFloodfills().size()).isEqualTo(expectedSize));
    }
}
