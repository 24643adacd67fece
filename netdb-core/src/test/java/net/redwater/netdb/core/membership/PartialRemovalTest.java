package net.redwater.netdb.core.membership;

import static net.redwater.netdb.core.membership.MembershipCluster.LOSS_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A removal that only a minority of the floodfills have completed (R15). */
class PartialRemovalTest {
    private static final int TABLE_SIZE = 13;

    /** Under a third of {@link #TABLE_SIZE}, but a third of the table without the crashed member, and enough for a read. */
    private static final int MINORITY_SIZE = 4;

    @Test
    void minorityThatHasCompletedARemovalStopsServingBeforeItsOwnRemoval() {
        MembershipCluster cluster = MembershipCluster.start(TABLE_SIZE, 0);
        cluster.advanceTime(40_000);
        cluster.getRouter(0).crash();
        cluster.advanceTime(55_000);
        for (int elapsedMillis = 0; findRemovers(cluster).size() < MINORITY_SIZE; elapsedMillis++) {
            assertThat(elapsedMillis).as("milliseconds until the removal").isLessThan(60_000);
            cluster.advanceTime(1);
        }
        List<MembershipRouter> minority = findRemovers(cluster).subList(0, MINORITY_SIZE);

        cluster.partition(minority);
        cluster.getRouters(0, TABLE_SIZE).stream()
                .filter(router -> !minority.contains(router))
                .forEach(MembershipRouter::restart);

        cluster.assertServingFloodfillsAreListed(300_000, minority);
    }

    /** The minority is a third of its table, half of it, or more than half. */
    @ParameterizedTest
    @CsvSource({"1, 4, false", "1, 6, false", "2, 6, false", "5, 3, true", "5, 4, true", "4, 5, true"})
    void neitherSideRemovesServingFloodfillsAfterAPartialRemoval(
            int departedCount, int minoritySize, boolean optedOut) {
        MembershipCluster cluster = removeOnMinority(departedCount, minoritySize, optedOut);

        cluster.partition(getMinority(cluster, minoritySize));
        cluster.getRouters(0, TABLE_SIZE - minoritySize).forEach(MembershipRouter::restart);

        cluster.assertServingFloodfillsAreListed(LOSS_TIMEOUT_MILLIS + 200_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void minorityThatHasNotUndoneAWithdrawnRemovalIsNotRemovedWhileItServes(boolean restart) {
        MembershipCluster cluster = removeOnMinority(1, MINORITY_SIZE, false);
        List<MembershipRouter> minority = getMinority(cluster, MINORITY_SIZE);
        List<MembershipRouter> majority = cluster.getRouters(0, TABLE_SIZE - MINORITY_SIZE);
        cluster.dropRequests(MembershipMessage.POLL, minority);
        cluster.getRouter(0).restart();
        cluster.advanceTime(35_000);
        assertThat(cluster.getRouter(0).isServing())
                .as("serves after the withdrawal")
                .isTrue();
        assertThat(findRemovers(cluster)).containsExactlyElementsOf(minority);

        cluster.partition(minority);
        minority.forEach(MembershipRouter::restoreHandler);
        if (restart) {
            majority.forEach(MembershipRouter::restart);
        }

        cluster.assertServingFloodfillsAreListed(300_000, minority);
    }

    /** The bridge reaches both sides and confirms nothing, so over two thirds of each table are reachable from the majority. */
    @Test
    void floodfillsWithAPendingRemovalDoNotRemoveAMinorityThatIsAThirdWithABridge() {
        MembershipCluster cluster = restartWithBridge();
        MembershipRouter bridge = cluster.getRouter(TABLE_SIZE - MINORITY_SIZE);
        List<MembershipRouter> minority = getMinority(cluster, MINORITY_SIZE - 1);

        cluster.assertThroughout(
                150_000,
                router -> assertThat(minority)
                        .allMatch(member -> router == cluster.getRouter(0) || router.findEntry(member) != null));
        assertThat(bridge.isServing()).isTrue();
    }

    @Test
    @KnownIssue(bug = "330", failure = "write tables that list a serving floodfill")
    void returnedMemberDoesNotRemoveAMinorityThatIsAThirdWithABridge() {
        MembershipCluster cluster = restartWithBridge();

        cluster.assertServingFloodfillsAreListed(300_000, getMinority(cluster, MINORITY_SIZE - 1));
    }

    @Test
    void crashedMinorityIsRemovedAfterTheLossTimeout() {
        MembershipCluster cluster = removeOnMinority(1, MINORITY_SIZE, false);

        getMinority(cluster, MINORITY_SIZE).forEach(MembershipRouter::crash);
        cluster.getRouter(0).restart();

        cluster.waitForAgreement(TABLE_SIZE - MINORITY_SIZE, LOSS_TIMEOUT_MILLIS + 60_000);
        cluster.waitUntilAll(MembershipRouter::isServing, 30_000);
    }

    /** The minority is a third of the reduced table, but is one member, or two that make no read. */
    @ParameterizedTest
    @CsvSource({"4, 1, 1", "7, 1, 2", "7, 2, 2", "8, 2, 2"})
    void minorityThatCannotServeIsRemovedWithoutTheLossTimeout(int tableSize, int departedCount, int minoritySize) {
        MembershipCluster cluster = removeOnMinority(tableSize, departedCount, minoritySize, false);
        List<MembershipRouter> minority = cluster.getRouters(tableSize - minoritySize, tableSize);

        cluster.partition(minority);
        cluster.getRouters(0, departedCount).forEach(MembershipRouter::restart);

        cluster.assertServingFloodfillsAreListed(130_000, minority);
        assertThat(minority).noneMatch(MembershipRouter::isServing);
        assertThat(cluster.getRouters(0, tableSize - minoritySize))
                .as("serve in a table without the minority")
                .allMatch(router -> router.isServing() && router.getFloodfills().size() == tableSize - minoritySize);
    }

    /** The minority is half of the reduced table, or a third with enough votes for its polls. */
    @ParameterizedTest
    @CsvSource({"5, 2", "7, 3", "10, 3"})
    void minorityOfASmallTableIsNotRemovedWhileItServes(int tableSize, int minoritySize) {
        MembershipCluster cluster = removeOnMinority(tableSize, 1, minoritySize, false);
        List<MembershipRouter> minority = cluster.getRouters(tableSize - minoritySize, tableSize);

        cluster.partition(minority);
        cluster.getRouter(0).restart();

        cluster.assertServingFloodfillsAreListed(LOSS_TIMEOUT_MILLIS + 200_000, minority);
    }

    @Test
    void justUnderAThirdIsRemovedWithoutTheLossTimeoutOnceAWithdrawalHasSettled() {
        MembershipCluster cluster = removeOnMinority(1, MINORITY_SIZE, false);
        cluster.getRouter(0).restart();
        cluster.advanceTime(180_000);
        cluster.waitForAgreement(TABLE_SIZE, 0);

        getMinority(cluster, MINORITY_SIZE).forEach(MembershipRouter::crash);

        cluster.waitForAgreement(TABLE_SIZE - MINORITY_SIZE, 105_000);
    }

    @Test
    void tablesConvergeWhenThePartitionHeals() {
        MembershipCluster cluster = removeOnMinority(1, MINORITY_SIZE, false);
        cluster.partition(getMinority(cluster, MINORITY_SIZE));
        cluster.getRouter(0).restart();
        cluster.advanceTime(200_000);

        cluster.healPartition();

        cluster.waitForAgreement(TABLE_SIZE, 120_000);
        cluster.waitUntilAll(MembershipRouter::isServing, 60_000);
    }

    @Test
    void preparedRemovalOfAnEarlierReleaseIsPending() {
        MembershipCluster cluster = removeOnMinority(1, MINORITY_SIZE, false);
        List<MembershipRouter> majority = cluster.getRouters(0, TABLE_SIZE - MINORITY_SIZE);
        for (MembershipRouter router : majority) {
            router.crash();
            router.getStoredRows()
                    .replaceAll((key, value) -> key[0] == 'p' ? Arrays.copyOf(value, value.length - 1) : value);
        }

        cluster.partition(majority);
        majority.forEach(MembershipRouter::restart);

        cluster.assertServingFloodfillsAreListed(300_000);
    }

    /** Returns a cluster in which one of the minority that has removed router 0 is the only link between the sides. */
    private static MembershipCluster restartWithBridge() {
        MembershipCluster cluster = removeOnMinority(1, MINORITY_SIZE, false);
        List<MembershipRouter> minority = getMinority(cluster, MINORITY_SIZE - 1);
        List<MembershipRouter> majority = cluster.getRouters(0, TABLE_SIZE - MINORITY_SIZE);
        Set<Endpoint> minorityEndpoints = MembershipCluster.getEndpoints(minority);
        Set<Endpoint> majorityEndpoints = MembershipCluster.getEndpoints(majority);
        cluster.getNetwork()
                .setFilter(datagram -> !(minorityEndpoints.contains(datagram.source())
                                && majorityEndpoints.contains(datagram.destination()))
                        && !(majorityEndpoints.contains(datagram.source())
                                && minorityEndpoints.contains(datagram.destination())));

        majority.forEach(MembershipRouter::restart);
        return cluster;
    }

    private static MembershipCluster removeOnMinority(int departedCount, int minoritySize, boolean optedOut) {
        return removeOnMinority(TABLE_SIZE, departedCount, minoritySize, optedOut);
    }

    /** Returns a cluster whose first {@code departedCount} routers only the last {@code minoritySize} have removed. */
    private static MembershipCluster removeOnMinority(
            int tableSize, int departedCount, int minoritySize, boolean optedOut) {
        MembershipCluster cluster = MembershipCluster.start(tableSize, 0);
        cluster.advanceTime(40_000);
        List<MembershipRouter> minority = cluster.getRouters(tableSize - minoritySize, tableSize);
        cluster.dropRequests(MembershipMessage.CHECK_REMOVAL, cluster.getRouters(0, tableSize - minoritySize));
        cluster.getRouters(0, departedCount)
                .forEach(optedOut ? router -> router.getMembership().optOut() : MembershipRouter::crash);
        cluster.waitUntil(
                () -> minority.stream()
                        .allMatch(router -> router.getFloodfills().size() == tableSize - departedCount),
                105_000);
        // The minority's rosters become durable, and the other counts time out.
        cluster.advanceTime(3000);
        assertThat(findRemovers(cluster)).containsExactlyElementsOf(minority);
        cluster.getRouters(0, tableSize).forEach(MembershipRouter::restoreHandler);
        return cluster;
    }

    private static List<MembershipRouter> getMinority(MembershipCluster cluster, int minoritySize) {
        return cluster.getRouters(TABLE_SIZE - minoritySize, TABLE_SIZE);
    }

    private static List<MembershipRouter> findRemovers(MembershipCluster cluster) {
        return cluster.getRunningRouters().stream()
                .filter(router -> router.findEntry(cluster.getRouter(0)) == null)
                .toList();
    }
}
