package net.redwater.netdb.core.membership;

import java.util.List;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Members that miss one removal and are removed in the next (R15). The first group is removed while the second is down, and the second
 * while the third is. Together they are a third of the original table, and return behind a partition with some other members.
 */
class MissedRemovalTest {
    /** Enough for a read. */
    private static final int SECOND_GROUP_SIZE = 4;

    @ParameterizedTest
    @CsvSource({"19, 2, 1, 4", "22, 3, 2, 4", "25, 4, 2, 3"})
    void removedFloodfillsDoNotCompleteTheThirdOfAMemberThatMissedTheirRemoval(
            int tableSize, int firstCount, int thirdCount, int otherCount) {
        MembershipCluster cluster = removeInTwoStages(tableSize, firstCount, thirdCount, true);

        restartBehindPartition(cluster, firstCount + SECOND_GROUP_SIZE + thirdCount + otherCount);

        cluster.assertServingFloodfillsAreListed(150_000);
    }

    @Test
    @KnownIssue(bug = "430", failure = "write tables that list a serving floodfill")
    void removedFloodfillsDoNotCompleteAThirdWithAMemberThatHasOnlyPreparedTheirRemoval() {
        MembershipCluster cluster = removeInTwoStages(19, 2, 1, false);

        restartBehindPartition(cluster, 11);

        cluster.assertServingFloodfillsAreListed(150_000);
    }

    /** The second group is not removed. It returns with the first group and 5 members that have removed that, while all others are down. */
    @Test
    void membersThatMissedARemovalServeIfTheyAreAThirdWithoutTheRemovedOnes() {
        MembershipCluster cluster = removeFirstGroup(19, 2, List.of());
        cluster.getRunningRouters().forEach(MembershipRouter::crash);

        cluster.getRouters(0, 11).forEach(MembershipRouter::restart);

        cluster.waitUntil(() -> cluster.getRouters(2, 6).stream().allMatch(MembershipRouter::isServing), 60_000);
    }

    private static MembershipCluster removeInTwoStages(
            int tableSize, int firstCount, int thirdCount, boolean thirdGroupCompletesRemoval) {
        int thirdStartIndex = firstCount + SECOND_GROUP_SIZE;
        int thirdEndIndex = thirdStartIndex + thirdCount;
        MembershipCluster cluster = removeFirstGroup(
                tableSize, firstCount, thirdGroupCompletesRemoval ? List.of() : List.of(thirdStartIndex));
        cluster.getRouters(thirdStartIndex, thirdEndIndex).forEach(MembershipRouter::crash);
        cluster.waitForAgreement(tableSize - thirdEndIndex, 120_000);
        cluster.advanceTime(120_000);
        return cluster;
    }

    /** The routers at {@code unansweredIndexes} get no confirmations, so they only prepare the removal. */
    private static MembershipCluster removeFirstGroup(int tableSize, int firstCount, List<Integer> unansweredIndexes) {
        MembershipCluster cluster = MembershipCluster.start(tableSize, 0);
        List<MembershipRouter> unanswered =
                unansweredIndexes.stream().map(cluster::getRouter).toList();
        cluster.dropRequests(MembershipMessage.CHECK_REMOVAL, unanswered);
        cluster.advanceTime(40_000);
        cluster.getRouters(0, firstCount).forEach(MembershipRouter::crash);
        cluster.advanceTime(50_000);
        cluster.getRouters(firstCount, firstCount + SECOND_GROUP_SIZE).forEach(MembershipRouter::crash);
        cluster.waitUntilAll(
                router -> unanswered.contains(router) || router.getFloodfills().size() == tableSize - firstCount,
                55_000);
        // The rosters become durable.
        cluster.advanceTime(1000);
        return cluster;
    }

    private static void restartBehindPartition(MembershipCluster cluster, int sideSize) {
        List<MembershipRouter> side = cluster.getRouters(0, sideSize);
        cluster.partition(side);
        side.forEach(MembershipRouter::restart);
    }
}
