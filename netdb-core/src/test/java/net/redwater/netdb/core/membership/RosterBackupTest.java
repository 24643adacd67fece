package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import net.redwater.netdb.testing.FailureRate;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the holders of a founder's backups can and cannot make it believe. */
class RosterBackupTest {
    private final MembershipCluster cluster = MembershipCluster.start(3, 6);
    private final List<MembershipRouter> founders = cluster.getRouters(0, 3);
    private final MembershipRouter holder = cluster.getRouter(3);

    RosterBackupTest() {
        cluster.getRunningRouters().forEach(MembershipRouter::authenticateQueries);
    }

    @Test
    void alteredBackupIsIgnored() {
        admitVolunteers(3, 4);
        holder.crash();
        assertThat(getBackups()).hasSize(3);
        getBackups().forEach(backup -> backup[backup.length - 1] ^= 1);
        holder.restart();

        eraseFounders();
        cluster.advanceTime(20_000);

        assertThat(founders)
                .allMatch(founder -> founder.getMembership().getRosterRestoreCount() == 0 && founder.isOperational());
    }

    @Test
    void newestBackupWinsOverThatOfAFormerMember() {
        admitVolunteers(3, 4);
        holder.crash();
        cluster.waitForAgreement(3, 105_000);
        cluster.getRouters(4, 9).forEach(MembershipRouter::optIn);
        cluster.waitForAgreement(8, MembershipCluster.ESTABLISHMENT_MILLIS);
        cluster.partition(cluster.getRouters(0, 4));
        holder.restart();
        eraseFounders();
        cluster.waitUntil(
                () -> founders.stream()
                        .allMatch(founder -> founder.getFloodfills().size() == 4),
                4000);

        cluster.healPartition();

        cluster.waitUntil(
                () -> founders.stream()
                        .anyMatch(founder -> founder.getMembership().isReadable()),
                10_000);
        assertThat(founders).allMatch(founder -> founder.getFloodfills().size() == 8);
    }

    @Test
    void foundersThatSawTheLastLaterMemberLeaveRefuseItsBackup() {
        admitVolunteers(3, 4);
        holder.crash();
        cluster.waitForAgreement(3, 105_000);
        cluster.advanceTime(5000);

        founders.forEach(MembershipRouter::restart);
        holder.restart();

        cluster.waitForAgreement(3, 10_000);
        cluster.waitUntil(() -> getBackups().isEmpty(), 5000);
        assertThat(founders).allMatch(founder -> founder.getMembership().getRosterRestoreCount() == 0);
    }

    @Test
    void excerptOfALargeRosterLeadsToTheWholeRoster() {
        IntStream.range(9, 70).forEach(index -> cluster.addRouter().start());
        admitVolunteers(3, 30);
        admitVolunteers(30, 50);
        admitVolunteers(50, 70);

        eraseFounders();

        cluster.waitUntil(
                () -> founders.stream()
                        .anyMatch(founder -> founder.getMembership().isReadable()),
                15_000);
        assertThat(founders)
                .noneMatch(founder -> founder.getMembership().isReadable()
                        && founder.getFloodfills().size() < 70);
        cluster.waitForAgreement(70, 10_000);
    }

    @Test
    void routerThatKnowsTheLaterMembersDoesNotFollowErasedFoundersWithoutARecovery() {
        admitVolunteers(3, 7);
        MembershipRouter reader = cluster.getRouter(8);
        cluster.getRouters(3, 7).forEach(MembershipRouter::crash);

        eraseFounders();

        cluster.assertThroughout(
                150_000, router -> assertThat(reader.getFloodfills()).hasSize(7));
        assertThat(reader.getMembership().isReadable()).isFalse();
        cluster.declareSurvivors(founders);
        founders.forEach(MembershipRouter::restart);
        cluster.waitForAgreement(3, 20_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void foundersWhoseDisksWereReplacedInTurnRefuseAnObsoleteBackup(int replacedCount) {
        growAndShrinkToFounders(6);
        for (MembershipRouter founder : founders.subList(0, replacedCount)) {
            cluster.advanceTime(30_000);
            eraseRouter(founder);
        }
        cluster.advanceTime(30_000);

        holder.restart();

        cluster.assertThroughout(
                20_000,
                router -> assertThat(founders)
                        .allMatch(founder -> founder.getMembership().isWritable()));
        assertThat(getBackups()).isEmpty();
    }

    @Test
    @KnownIssue(bug = "144", failure = "founders that can save")
    void foundersThatLoseTheirDisksTogetherRefuseAnObsoleteBackup() {
        growAndShrinkToFounders(9);
        cluster.advanceTime(30_000);
        founders.forEach(RosterBackupTest::eraseRouter);
        cluster.advanceTime(30_000);
        assertThat(founders).allMatch(founder -> founder.getMembership().isWritable());

        holder.restart();
        cluster.advanceTime(120_000);

        assertThat(founders)
                .as("founders that can save")
                .allMatch(founder -> founder.getMembership().isWritable());
    }

    private void growAndShrinkToFounders(int tableSize) {
        admitVolunteers(3, tableSize);
        for (int index = 3; index < tableSize; index++) {
            cluster.getRouter(index).crash();
            cluster.waitForAgreement(tableSize + 2 - index, 110_000);
        }
    }

    @Test
    void routerThatWasStoppedFollowsFoundersThatSawTheLaterMembersLeave() {
        admitVolunteers(3, 7);
        MembershipRouter reader = cluster.getRouter(8);
        cluster.advanceTime(5000);
        reader.crash();
        cluster.getRouters(3, 7).forEach(router -> router.getMembership().optOut());
        cluster.waitForAgreement(3, 110_000);
        cluster.getRouters(3, 8).forEach(MembershipRouter::crash);
        founders.forEach(MembershipRouter::restart);

        reader.restart();

        cluster.waitForAgreement(3, 10_000);
    }

    @Test
    void erasedFoundersThatRestartBeforeTheirFirstTableStillAwaitABackup() {
        admitVolunteers(3, 7);
        cluster.partition(founders);
        eraseFounders();
        cluster.advanceTime(2000);

        founders.forEach(MembershipRouter::restart);

        cluster.advanceTime(3000);
        assertThat(founders).noneMatch(founder -> founder.getMembership().isReadable());
        cluster.healPartition();
        cluster.waitForAgreement(7, 15_000);
    }

    @Test
    @FailureRate(runCount = 32, maxFailureCount = 20, failure = "usual time until the agreement")
    void recoveryWithOnlyFoundersIsNotUndoneByTheirBackups() {
        admitVolunteers(3, 7);
        cluster.getRouters(3, 7).forEach(MembershipRouter::crash);
        cluster.advanceTime(30_000);
        cluster.declareSurvivors(founders);

        founders.forEach(MembershipRouter::restart);

        long waitMillis = cluster.measureMillis(() -> cluster.waitForAgreement(3, 35_000));
        cluster.assertThroughout(
                60_000,
                router -> assertThat(
                                router.isOperational() && router.getFloodfills().size() == 3)
                        .isTrue());
        assertThat(founders).allMatch(founder -> founder.getMembership().getRosterRestoreCount() == 0);
        assertThat(waitMillis).as("usual time until the agreement").isLessThanOrEqualTo(20_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void routerThatWasStoppedFollowsARecoveryThatWasTakenOutOfTheFile(boolean foundersErased) {
        recoverAndRemoveRecovery(foundersErased);

        cluster.getRouter(8).restart();

        cluster.waitForAgreement(3, 20_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostFloodfillDoesNotUndoARecoveryThatWasTakenOutOfTheFile(boolean foundersErased) {
        recoverAndRemoveRecovery(foundersErased);

        assertLostFloodfillRejoins();
    }

    @Test
    void founderThatIsErasedAfterARecoveryWasTakenOutOfTheFileLearnsOfIt() {
        recoverAndRemoveRecovery(false);
        eraseRouter(founders.get(0));
        cluster.advanceTime(30_000);

        assertLostFloodfillRejoins();
    }

    @Test
    void routerThatKnowsTheLaterMembersDoesNotFollowErasedFoundersAndVolunteers() {
        IntStream.range(9, 16).forEach(index -> cluster.addRouter().start().authenticateQueries());
        admitVolunteers(3, 15);
        MembershipRouter reader = cluster.getRouter(15);
        List<MembershipRouter> erased = cluster.getRouters(0, 6);
        cluster.partition(cluster.getRouters(6, 15));

        erased.forEach(RosterBackupTest::eraseRouter);
        erased.forEach(MembershipRouter::optIn);

        cluster.assertThroughout(
                MembershipCluster.ESTABLISHMENT_MILLIS + 120_000,
                router -> assertThat(reader.getFloodfills().size()).isEqualTo(15));
        assertThat(founders.get(0).getFloodfills()).hasSize(6);
        assertThat(reader.getMembership().isReadable()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 100_000})
    void foundersThatAreRestoredToATimeBetweenTwoGrowthsReturnToTheNetwork(long partitionMillis) {
        restoreFoundersBetweenGrowthsBehindAPartition();
        cluster.advanceTime(partitionMillis);
        cluster.healPartition();

        cluster.waitForAgreement(8, 20_000);
    }

    @Test
    @KnownIssue(bug = "251", failure = "restored founders that can save")
    void foundersThatAreRestoredToATimeBetweenTwoGrowthsSaveNothingBehindAPartition() {
        restoreFoundersBetweenGrowthsBehindAPartition();

        cluster.advanceTime(100_000);

        assertThat(founders)
                .as("restored founders that can save")
                .noneMatch(founder -> founder.getMembership().isWritable());
    }

    @Test
    void foundersThatAreRestoredToBeforeTheGrowthGiveANewRouterNoOldTable() {
        cluster.advanceTime(5000);
        List<Runnable> restores =
                founders.stream().map(MembershipRouter::takeSnapshot).toList();
        admitVolunteers(3, 9);
        cluster.advanceTime(10_000);
        MembershipRouter newRouter = cluster.addRouter();
        cluster.partition(cluster.getRouters(3, 9));
        restores.forEach(Runnable::run);
        founders.forEach(MembershipRouter::restart);

        newRouter.start();
        cluster.advanceTime(2000);
        cluster.healPartition();

        cluster.waitUntil(() -> newRouter.getMembership().isReadable(), 30_000);
        assertThat(newRouter.getFloodfills()).hasSize(9);
    }

    private void restoreFoundersBetweenGrowthsBehindAPartition() {
        admitVolunteers(3, 4);
        cluster.advanceTime(5000);
        List<Runnable> restores =
                founders.stream().map(MembershipRouter::takeSnapshot).toList();
        holder.crash();
        cluster.getRouters(4, 9).forEach(MembershipRouter::optIn);
        cluster.waitForAgreement(8, MembershipCluster.ESTABLISHMENT_MILLIS + 10_000);
        cluster.advanceTime(10_000);
        cluster.partition(founders);

        restores.forEach(Runnable::run);
        founders.forEach(MembershipRouter::restart);
    }

    @Test
    @KnownIssue(bug = "1158", failure = "table of the erased volunteer")
    void erasedVolunteerGetsATableWhileTheFoundersAreDown() {
        admitVolunteers(3, 9);
        founders.forEach(MembershipRouter::crash);

        eraseRouter(holder);
        holder.optIn();
        cluster.advanceTime(60_000);

        assertThat(holder.getFloodfills()).as("table of the erased volunteer").hasSize(9);
    }

    private void assertLostFloodfillRejoins() {
        holder.restart();

        cluster.waitForAgreement(4, MembershipCluster.ESTABLISHMENT_MILLIS + 70_000);
        assertThat(founders).allMatch(founder -> founder.getMembership().getRosterRestoreCount() == 0);
    }

    /** Router 8 and the lost floodfills stay stopped, with the table of 7. */
    private void recoverAndRemoveRecovery(boolean foundersErased) {
        admitVolunteers(3, 7);
        cluster.advanceTime(5000);
        cluster.getRouter(8).crash();
        cluster.getRouters(3, 7).forEach(MembershipRouter::crash);
        cluster.declareSurvivors(founders);
        founders.forEach(foundersErased ? RosterBackupTest::eraseRouter : MembershipRouter::restart);
        cluster.waitForAgreement(3, 90_000);
        cluster.advanceTime(20_000);
        cluster.removeRecovery();
        founders.forEach(MembershipRouter::restart);
        cluster.waitForAgreement(3, 20_000);
    }

    private List<byte[]> getBackups() {
        return holder.getStoredRows().entrySet().stream()
                .filter(row -> row.getKey()[0] == 'b')
                .map(Map.Entry::getValue)
                .toList();
    }

    private void admitVolunteers(int startIndex, int endIndex) {
        cluster.getRouters(startIndex, endIndex).forEach(MembershipRouter::optIn);
        cluster.waitForAgreement(endIndex, MembershipCluster.ESTABLISHMENT_MILLIS + 10_000);
    }

    private void eraseFounders() {
        founders.forEach(RosterBackupTest::eraseRouter);
    }

    private static void eraseRouter(MembershipRouter router) {
        router.crash();
        router.getStoredRows().clear();
        router.restart();
    }
}
