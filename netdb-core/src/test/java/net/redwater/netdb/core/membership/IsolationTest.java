package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.overload.PathDelay;
import net.redwater.netdb.core.testing.Datagram;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IsolationTest {
    @ParameterizedTest
    @ValueSource(ints = {8, 40, 100})
    void tablesOfASideThatMayBeRemovedExpireBeforeASaveCanLeaveIt(int founderCount) {
        MembershipCluster cluster = MembershipCluster.start(founderCount, 0);
        cluster.advanceTime(30_000);
        List<MembershipRouter> minority = cluster.getRouters(0, (founderCount - 1) / 3);
        cluster.partition(minority);

        cluster.advanceTime(SlotSchedule.REMOVAL_DELAY_MILLIS);
        assertThat(minority).noneMatch(router -> router.getMembership().isWritable());
        cluster.advanceTime(30_000);
        assertThat(cluster.getRunningRouters())
                .allMatch(router -> router.getMembership().isReadable());
        cluster.advanceTime(30_000);
        assertThat(minority)
                .extracting(router -> router.getMembership().getTableState())
                .containsOnly(TableState.EXPIRED);

        cluster.healPartition();
        cluster.waitUntilAll(MembershipRouter::isOperational, 3000);
    }

    @Test
    void staleMajorityOfOnePollDoesNotConfirmARemovedRoster() {
        MembershipCluster cluster = MembershipCluster.start(16, 0);
        cluster.advanceTime(30_000);
        List<MembershipRouter> removed = cluster.getRouters(9, 16);
        MembershipRouter reader = removed.get(0);
        // 7 of 16 floodfills that fail at once are not removed in this time.
        for (List<MembershipRouter> batch : List.of(removed.subList(0, 4), removed.subList(4, 7))) {
            batch.forEach(MembershipRouter::pause);
            cluster.advanceTime(150_000);
        }
        assertThat(cluster.getRouter(0).getFloodfills()).hasSize(9);

        // The first poll gets 6 stale and 2 fresh votes, which are a majority of its 15 peers. Later polls get all 9
        // fresh votes.
        cluster.getRouters(2, 9).forEach(voter -> voter.overrideHandler(request -> {}, MembershipMessage.POLL));
        removed.forEach(MembershipRouter::resume);
        cluster.advanceTime(800);
        cluster.getRouters(2, 9).forEach(MembershipRouter::restoreHandler);

        cluster.waitUntil(reader.getMembership()::isReadable, 5000);
        assertThat(reader.getMembership().getTable().size()).isEqualTo(9);
    }

    @ParameterizedTest
    @ValueSource(longs = {4000, 25_000})
    void floodfillThatReturnsAndDropsProbesExpiresBeforeASaveCanLeaveIt(long returnMillis) {
        MembershipCluster cluster = MembershipCluster.start(12, 0);
        MembershipRouter floodfill = cluster.getRouter(5);
        cluster.getNetwork()
                .getScheduler()
                .schedule(30_000, () -> floodfill.overrideHandler(request -> {}, MembershipMessage.PROBE));

        assertTableExpiresAfterUndetectedReturn(cluster, floodfill, returnMillis);
    }

    /** Partitions {@code floodfill} from 30 s on, except for the {@code returnMillis} that end at 70 s. */
    private static void assertTableExpiresAfterUndetectedReturn(
            MembershipCluster cluster, MembershipRouter floodfill, long returnMillis) {
        cluster.advanceTime(30_000);
        cluster.partition(List.of(floodfill));
        cluster.advanceTime(40_000 - returnMillis);
        cluster.healPartition();
        cluster.advanceTime(returnMillis);
        assertThat(floodfill.getIsolationEndCount()).isOne();
        cluster.partition(List.of(floodfill));

        cluster.waitUntil(() -> cluster.getRouter(0).findEntry(floodfill) == null, 40_000);
        cluster.advanceTime(SlotSchedule.MAX_VIEW_LAG_MILLIS);

        assertThat(floodfill.getMembership().getTableState()).isEqualTo(TableState.EXPIRED);
    }

    @Test
    void sideThatCannotBeRemovedStaysReadable() {
        MembershipCluster cluster = MembershipCluster.start(40, 2);
        cluster.getRouters(0, 24).forEach(MembershipRouter::crash);

        cluster.assertThroughout(
                240_000,
                router -> assertThat(router.getMembership().isReadable()).isTrue());
    }

    @Test
    void pausedFloodfillIsNotWritableBeforeAnyTimerRunsAndBlamesNoOne() {
        MembershipCluster cluster = MembershipCluster.start(8, 0);
        MembershipRouter floodfill = cluster.getRouter(4);
        floodfill.pause();
        cluster.advanceTime(SlotSchedule.MAX_WRITE_LAG_MILLIS);
        floodfill.resume();

        assertThat(floodfill.getMembership().isWritable()).isFalse();
        cluster.waitUntil(floodfill.getMembership()::isWritable, 1000);
        assertThat(floodfill.getIsolationEndCount()).isZero();
    }

    @Test
    void floodfillsThatRefuseEverythingAreNeitherRemovedNorCauseAnIsolation() {
        MembershipCluster cluster = MembershipCluster.start(10, 1);
        cluster.getRouters(0, 2).forEach(IsolationTest::refuseAllRequests);
        cluster.assertThroughout(
                120_000, router -> assertThat(router.getFloodfills()).hasSize(10));

        cluster.getRouters(2, 10).forEach(IsolationTest::refuseAllRequests);
        cluster.assertThroughout(
                60_000,
                router -> assertThat(router.getMembership().isIsolated()).isFalse());
    }

    private static void refuseAllRequests(MembershipRouter router) {
        router.overrideHandler(IncomingRequest::shedHotKeyQuery, MembershipMessage.values());
    }

    @Test
    void plainRouterStopsBeingReadyWhileIsolatedAndRecoversWithinTwoSeconds() {
        MembershipCluster cluster = MembershipCluster.start(20, 1);
        Membership membership = cluster.getRouter(20).getMembership();
        cluster.partition(List.of(cluster.getRouter(20)));
        cluster.getRouters(3, 5).forEach(MembershipRouter::crash);

        cluster.advanceTime(SlotSchedule.MAX_VIEW_LAG_MILLIS);

        assertThat(membership.isIsolated()).isTrue();
        assertThat(membership.isReady()).isFalse();
        cluster.advanceTime(60_000);
        cluster.healPartition();
        cluster.waitForAgreement(18, 2000);
    }

    @Test
    void plainRouterLearnsWithinTwelveSecondsOfARemovalThatFollowsItsIsolation() {
        MembershipCluster reference = startWithIsolatedRouter();
        long startMillis = reference.getWallMillis();
        reference.waitUntil(() -> reference.getRouter(0).getFloodfills().size() == 11, 90_000);
        MembershipCluster cluster = startWithIsolatedRouter();
        MembershipRouter router = cluster.getRouter(12);
        cluster.advanceTime(reference.getWallMillis() - startMillis - 1800);

        cluster.healPartition();
        cluster.waitUntil(router::isOperational, 2000);

        assertThat(router.getFloodfills()).hasSize(12);
        cluster.waitUntil(() -> router.getFloodfills().size() == 11, 12_000);
    }

    /** Cuts off the last of 12 floodfills together with a plain router. */
    private static MembershipCluster startWithIsolatedRouter() {
        MembershipCluster cluster = MembershipCluster.start(12, 1);
        cluster.partition(cluster.getRouters(11, 13));
        return cluster;
    }

    @Test
    void deadPeersAndLossCauseNoFalseAlarm() {
        MembershipCluster cluster = MembershipCluster.start(100, 20);
        cluster.getNetwork().setLossProbability(0.02);

        cluster.getRouters(0, 10).forEach(MembershipRouter::crash);

        cluster.assertThroughout(110_000, router -> {
            assertThat(router.isOperational()).isTrue();
            assertThat(router.getIsolationEndCount()).isZero();
        });
        cluster.waitForAgreement(90, 0);
    }

    @Test
    void plainRouterBacksOffWhileMostRepliesAreTooLate() {
        MembershipCluster cluster = MembershipCluster.start(40, 1);

        long queryCount = countQueriesInAMinute(cluster, PathDelay.MAX_MILLIS + 2700, PathDelay.MAX_MILLIS + 4500);

        assertThat(queryCount / 60).isBetween(1L, 10L);
    }

    @Test
    void plainRouterPollsAsUsualWhileAllRepliesAreSlow() {
        MembershipCluster cluster = MembershipCluster.start(40, 1);

        long queryCount = countQueriesInAMinute(cluster, 1700, 3500);

        assertThat(queryCount).isBetween(10L, 20L);
        assertThat(cluster.getRouter(40).isOperational()).isTrue();
    }

    private static long countQueriesInAMinute(MembershipCluster cluster, int minDelayMillis, int maxDelayMillis) {
        Endpoint endpoint = cluster.getRouter(40).getHost().getEndpoint();
        SplittableRandom random = new SplittableRandom(1);
        cluster.getNetwork()
                .setDelayFunction(datagram ->
                        datagram.destination().equals(endpoint) ? random.nextInt(minDelayMillis, maxDelayMillis) : 10);
        cluster.advanceTime(90_000);

        cluster.advanceTime(60_000);

        // Retransmissions repeat their query ID and cost no key agreement.
        return cluster.getNetwork().getCapturedDatagrams().stream()
                .filter(datagram -> datagram.source().equals(endpoint))
                .map(Datagram::getMessageId)
                .distinct()
                .count();
    }

    @Test
    void idlePlainRouterSendsAndReceivesUnder100BytesASecond() {
        MembershipCluster cluster = MembershipCluster.start(12, 1);
        Endpoint endpoint = cluster.getRouter(12).getHost().getEndpoint();
        int headerBytes = 28;

        cluster.advanceTime(200_000);

        int byteCount = cluster.getNetwork().getCapturedDatagrams().stream()
                .filter(datagram -> datagram.source().equals(endpoint)
                        || datagram.destination().equals(endpoint))
                .mapToInt(datagram -> headerBytes + datagram.bytes().length)
                .sum();
        assertThat(byteCount / 200).isBetween(1, 100);
    }
}
