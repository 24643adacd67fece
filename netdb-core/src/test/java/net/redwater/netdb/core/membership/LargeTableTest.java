package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.exchange.Exchange;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.runtime.Counter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables that are counted by samples, and probed within the query budget (R15). */
class LargeTableTest {
    private static final int TABLE_SIZE = 200;

    private final MembershipCluster cluster = startCluster();

    /** Without gossip the side finds one silent member a second, a smaller share than the budget allows among 5,000. */
    @Test
    void sideThatMayBeRemovedStopsBeforeItHasFoundTheOthersSilent() {
        List<MembershipRouter> side = cluster.getRouters(0, (TABLE_SIZE - 1) / 3);
        cluster.dropRequests(MembershipMessage.GET_GOSSIP, side);
        cluster.partition(side);

        cluster.advanceTime(SlotSchedule.REMOVAL_DELAY_MILLIS);
        assertThat(side).noneMatch(router -> router.getMembership().isWritable());
        cluster.advanceTime(SlotSchedule.MAX_VIEW_LAG_MILLIS);
        assertThat(side).noneMatch(MembershipRouter::isServing);

        cluster.healPartition();
        cluster.assertServingFloodfillsAreListed(20_000, side);
        cluster.waitForAgreement(TABLE_SIZE, 2 * MembershipCluster.RETURN_MILLIS);
    }

    /** The budget needs half a minute to probe each member that the side has found silent. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20, 60})
    void removedSideIsWritableSoonAfterThePartitionHeals(int sideSize) {
        List<MembershipRouter> side = cluster.getRouters(0, sideSize);
        cluster.partition(side);
        cluster.advanceTime(240_000);

        cluster.healPartition();
        cluster.advanceTime(8000);

        for (int second = 0; second < 60; second++) {
            assertThat(side).allMatch(router -> router.getMembership().isWritable());
            cluster.advanceTime(1000);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {70, 100, 120})
    void sideThatCannotBeRemovedKeepsServingAndRemovesNoOne(int crashedCount) {
        cluster.getRouters(0, crashedCount).forEach(MembershipRouter::crash);

        cluster.assertThroughout(150_000, router -> {
            assertThat(router.isServing()).isTrue();
            assertThat(router.getFloodfills()).hasSize(TABLE_SIZE);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 56, 66})
    void anyLossBelowAThirdIsRemovedWithoutAReportOfASplit(int crashedCount) {
        cluster.getRouters(0, crashedCount).forEach(MembershipRouter::crash);

        cluster.assertThroughout(
                120_000,
                router -> assertThat(router.getMembership().findProblem()).isNull());

        cluster.waitForAgreement(TABLE_SIZE - crashedCount, 30_000);
    }

    /** A forward step passes for a suspend, which advances the monotonic clock. */
    @Test
    void sharedClockStepDoesNotRefillTheBudget() {
        MembershipRouter router = cluster.getRouter(0);
        Counter sentQueries =
                router.getHost().getEnvironment().metrics().getCounter(Exchange.MEMBERSHIP_QUERY_COUNTER, "");
        cluster.getRouters(110, TABLE_SIZE).forEach(MembershipRouter::crash);
        cluster.advanceTime(10_000);
        long initialCount = sentQueries.getValue();

        cluster.getRunningRouters().forEach(other -> other.getHost().setClockOffsetMillis(3_600_000));
        cluster.advanceTime(9999);

        assertThat(sentQueries.getValue() - initialCount).isBetween(200L, 300L);
    }

    @Test
    void majorityThatOptsOutIsRemoved() {
        cluster.getRouters(80, TABLE_SIZE)
                .forEach(router -> router.getMembership().optOut());

        cluster.waitForAgreement(80, 180_000);
    }

    @Test
    void lostThirdIsRemovedAfterTheLossTimeout() {
        cluster.getRouters(110, TABLE_SIZE).forEach(MembershipRouter::crash);

        cluster.assertThroughout(
                MembershipCluster.LOSS_TIMEOUT_MILLIS,
                router -> assertThat(router.getFloodfills()).hasSize(TABLE_SIZE));

        cluster.waitForAgreement(110, 120_000);
    }

    /** The liars and the silent members leave one confirmation too few. */
    @Test
    void sampleCompletesNoRemovalThatAnExactCountRefuses() {
        cluster.getRouters(0, 20).forEach(MembershipRouter::crash);
        cluster.getRouters(20, 67)
                .forEach(router -> router.overrideHandler(
                        request -> request.reply(new byte[3], null), MembershipMessage.CHECK_REMOVAL));
        List<MembershipRouter> honest = cluster.getRouters(67, TABLE_SIZE);

        // The liars count themselves and so do remove the members, but they are no poll's majority for long.
        cluster.advanceTime(130_000);

        assertThat(honest.stream().filter(router -> router.getFloodfills().size() == TABLE_SIZE))
                .hasSizeGreaterThan(honest.size() * 9 / 10);
    }

    @ParameterizedTest
    @ValueSource(longs = {62_000, 74_000, 82_000})
    void membersThatReturnDuringTheirRemovalServeOnlyWhileListed(long outageMillis) {
        List<MembershipRouter> members = cluster.getRouters(10, 20);
        cluster.partition(members);
        cluster.advanceTime(outageMillis);
        cluster.healPartition();

        // A returned publisher discards its previous tables, like one that has just started. The replicas' handover
        // rule covers that (R8).
        cluster.assertServingFloodfillsAreListed(150_000, members, router -> !members.contains(router));

        cluster.waitForAgreement(TABLE_SIZE, MembershipCluster.RETURN_MILLIS);
        cluster.waitUntilAll(MembershipRouter::isServing, 60_000);
    }

    private static MembershipCluster startCluster() {
        MembershipCluster cluster = MembershipCluster.start(TABLE_SIZE, 0);
        cluster.advanceTime(40_000);
        return cluster;
    }
}
