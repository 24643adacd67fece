package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.membership.roster.SlotSchedule;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults between the two phases of a removal (R15). */
class RemovalAgreementTest {
    /** The removed floodfills return behind a partition with two members that stopped {@code leadMillis} before the removal. */
    @ParameterizedTest
    @ValueSource(longs = {2000, 1000, 500, 200, 50, 0})
    void removedFloodfillsDoNotServeBesideMembersThatMissedTheRemoval(long leadMillis) {
        long removalMillis = findRemovalMillis(startAndCrash(12, 3), 200_000);
        MembershipCluster cluster = startAndCrash(12, 3);
        cluster.advanceTime(removalMillis - leadMillis - cluster.getWallMillis());
        cluster.getRouters(3, 5).forEach(MembershipRouter::crash);
        cluster.advanceTime(30_000);

        assertNoRemovedReplicaAfterRestart(cluster, cluster.getRouters(0, 7));
    }

    @Test
    @KnownIssue(bug = "21", failure = "write tables that list a serving floodfill")
    void removedFloodfillsDoNotServeBesideMembersThatAreRestoredToBeforeTheRemoval() {
        MembershipCluster cluster = startAndCrash(12, 3);
        List<Runnable> restores = cluster.getRouters(3, 5).stream()
                .map(MembershipRouter::takeSnapshot)
                .toList();
        cluster.waitForAgreement(9, 105_000);
        restores.forEach(Runnable::run);

        assertNoRemovedReplicaAfterRestart(cluster, cluster.getRouters(0, 7));
    }

    @ParameterizedTest
    @ValueSource(longs = {12_000, 5000, 1000})
    void lostThirdDoesNotServeBesideAMemberThatMissedItsRemoval(long leadMillis) {
        long removalMillis = findRemovalMillis(startAndCrash(9, 4), 2 * MembershipCluster.LOSS_TIMEOUT_MILLIS);
        MembershipCluster cluster = startAndCrash(9, 4);
        cluster.advanceTime(removalMillis - leadMillis - cluster.getWallMillis());
        cluster.getRouter(4).crash();
        cluster.advanceTime(30_000);

        assertNoRemovedReplicaAfterRestart(cluster, cluster.getRouters(0, 5));
    }

    @ParameterizedTest
    @CsvSource({"12, 6, 2", "8, 5, 0", "12, 9, 0", "24, 9, 5"})
    void optedOutFloodfillsThatMissTheirRemovalStopServing(int tableSize, int optedOutCount, int otherCount) {
        MembershipCluster cluster = MembershipCluster.start(tableSize, 0);
        List<MembershipRouter> side = cluster.getRouters(0, optedOutCount + otherCount);
        cluster.getRouters(0, optedOutCount)
                .forEach(router -> router.getMembership().optOut());
        cluster.advanceTime(45_000);
        side.forEach(MembershipRouter::restart);
        findRemovalMillis(cluster, 100_000);

        assertNoRemovedReplicaAfterRestart(cluster, side);
    }

    @Test
    void optedOutFloodfillsKeepServingIfTheOthersCrashBeforeTheRemoval() {
        MembershipCluster cluster = MembershipCluster.start(8, 0);
        cluster.getRouters(0, 5).forEach(router -> router.getMembership().optOut());
        cluster.advanceTime(20_000);

        cluster.getRouters(5, 8).forEach(MembershipRouter::crash);

        cluster.assertThroughout(
                300_000, router -> assertThat(router.isServing()).isTrue());
    }

    @Test
    void memberServesAgainAfterItsRemovalHasFailed() {
        long removalMillis = findRemovalMillis(startAndCrash(12, 1), 200_000);
        MembershipCluster cluster = startAndCrash(12, 1);
        cluster.getRunningRouters()
                .forEach(router -> router.overrideHandler(request -> {}, MembershipMessage.CHECK_REMOVAL));
        cluster.advanceTime(removalMillis + 2000 - cluster.getWallMillis());
        MembershipRouter member = cluster.getRouter(0);

        member.restart();
        cluster.advanceTime(5000);

        assertThat(member.isOperational()).as("works as a client").isTrue();
        assertThat(member.isServing()).isFalse();
        cluster.waitUntil(member::isServing, 4 * SlotSchedule.SLOT_MILLIS);
        cluster.waitForAgreement(12, 0);
    }

    /** With the silent member, 3 liars of 10 are over a third, and delay the removal as long as their silence would. */
    @ParameterizedTest
    @CsvSource({"10, 2, false", "100, 20, false", "10, 3, true"})
    void liarsThatConfirmNoRemovalBlockNoRoster(int tableSize, int liarCount, boolean needsLossTimeout) {
        MembershipCluster cluster = MembershipCluster.start(tableSize, 1);
        cluster.getRouters(3, 3 + liarCount)
                .forEach(router -> router.overrideHandler(
                        request -> request.reply(new byte[] {0}, null), MembershipMessage.CHECK_REMOVAL));
        cluster.getRouter(0).crash();

        cluster.waitForAgreement(
                tableSize - 1, 105_000 + (needsLossTimeout ? MembershipCluster.LOSS_TIMEOUT_MILLIS + 30_000 : 0));
    }

    @Test
    void memberThatIsBusyIsAskedAgainInTheSameSlot() {
        long removalMillis = findRemovalMillis(startAndCrash(4, 1), 200_000);
        MembershipCluster cluster = startAndCrash(4, 1);
        MembershipRouter busyMember = cluster.getRouter(3);
        busyMember.overrideHandler(IncomingRequest::shedHotKeyQuery, MembershipMessage.CHECK_REMOVAL);
        cluster.advanceTime(removalMillis + 1000 - cluster.getWallMillis());
        assertThat(cluster.getRouter(1).getFloodfills()).hasSize(4);

        busyMember.restoreHandler();

        cluster.waitForAgreement(3, 2000);
    }

    @Test
    void removalInALargeTableAsksOnlyASample() {
        MembershipCluster cluster = startAndCrash(200, 1);
        AtomicInteger requestCount = new AtomicInteger();
        cluster.getRunningRouters()
                .forEach(router -> router.observeRequests(
                        request -> requestCount.incrementAndGet(), MembershipMessage.CHECK_REMOVAL));

        cluster.waitForAgreement(199, 105_000);

        assertThat(requestCount.get() / 199).as("requests per floodfill").isBetween(10, 50);
    }

    private static MembershipCluster startAndCrash(int tableSize, int crashedCount) {
        MembershipCluster cluster = MembershipCluster.start(tableSize, 0);
        cluster.advanceTime(40_000);
        cluster.getRouters(0, crashedCount).forEach(MembershipRouter::crash);
        return cluster;
    }

    /** Runs {@code cluster} until the first removal, and returns its wall time, which is the same in every run. */
    private static long findRemovalMillis(MembershipCluster cluster, long timeoutMillis) {
        int tableSize = cluster.getDefinition().founders().size();
        cluster.waitUntil(
                () -> cluster.getRunningRouters().stream()
                        .anyMatch(router -> router.getFloodfills().size() < tableSize),
                timeoutMillis);
        return cluster.getWallMillis();
    }

    /** Restarts {@code side} behind a partition, and asserts that every floodfill that serves is in a table of each publisher. */
    private static void assertNoRemovedReplicaAfterRestart(MembershipCluster cluster, List<MembershipRouter> side) {
        cluster.partition(side);
        side.forEach(MembershipRouter::restart);

        cluster.assertServingFloodfillsAreListed(300_000);
    }
}
