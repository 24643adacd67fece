package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only old members count toward the thresholds of R15. Tables of over 100 members use the census. */
class VotingAgeTest {
    /** Exceeds the voting age by a promotion interval. */
    private static final long PROMOTION_MILLIS =
            30 * MembershipCluster.PROBATION_MILLIS + 4 * MembershipCluster.LOSS_TIMEOUT_MILLIS;

    @ParameterizedTest
    @CsvSource({"16, 18", "16, 100"})
    void newcomersThatOutnumberTheTableAndQuitAreRemoved(int founderCount, int newcomerCount) {
        MembershipCluster cluster = MembershipCluster.start(founderCount, 2);
        List<MembershipRouter> newcomers = admitNewcomers(cluster, newcomerCount);

        newcomers.forEach(MembershipRouter::crash);

        cluster.assertThroughout(
                120_000,
                router -> assertThat(router.getMembership().isReadable()).isTrue());
        cluster.waitForAgreement(founderCount, 60_000);
    }

    @ParameterizedTest
    @CsvSource({"16, 5, 40", "16, 5, 100"})
    void sideWithMostMembersAndFewVotersStopsBeforeItsRemoval(int founderCount, int separatedCount, int newcomerCount) {
        MembershipCluster cluster = MembershipCluster.start(founderCount, 0);
        admitNewcomers(cluster, newcomerCount);
        int memberCount = founderCount + newcomerCount;

        cluster.partition(cluster.getRouters(founderCount - separatedCount, memberCount));

        cluster.assertServingFloodfillsAreListed(240_000);
        assertThat(cluster.getRouters(0, founderCount - separatedCount))
                .allSatisfy(router -> assertThat(router.getFloodfills()).hasSize(founderCount - separatedCount));
    }

    @Test
    void departureOfAllFoundersStopsNoGrownNetwork() {
        MembershipCluster cluster = MembershipCluster.start(5, 1);
        admitNewcomers(cluster, 20);

        cluster.getRouters(0, 5).forEach(MembershipRouter::crash);

        cluster.waitForAgreement(20, 120_000);
    }

    @Test
    void removedNewcomersGainNoVotesWhileTheyAreDown() {
        MembershipCluster cluster = MembershipCluster.start(16, 0);
        List<MembershipRouter> founders = cluster.getRouters(0, 16);
        List<MembershipRouter> newcomers = admitNewcomers(cluster, 20);
        cluster.advanceTime(20_000);
        newcomers.forEach(MembershipRouter::crash);
        cluster.waitForAgreement(16, 120_000);
        founders.forEach(MembershipRouter::crash);
        cluster.advanceTime(PROMOTION_MILLIS + 4 * MembershipCluster.LOSS_TIMEOUT_MILLIS);

        cluster.partition(newcomers);
        founders.forEach(MembershipRouter::restart);
        newcomers.forEach(MembershipRouter::restart);

        cluster.assertServingFloodfillsAreListed(120_000);
        assertThat(founders).allMatch(MembershipRouter::isServing);
    }

    @Test
    void promotedMembersOutvoteTheFounders() {
        MembershipCluster cluster = MembershipCluster.start(16, 0);
        admitNewcomers(cluster, 20);
        cluster.advanceTime(20_000);
        List<MembershipRouter> members = cluster.getRunningRouters();
        members.forEach(MembershipRouter::crash);
        cluster.advanceTime(PROMOTION_MILLIS);
        members.forEach(MembershipRouter::restart);
        cluster.advanceTime(MembershipCluster.LOSS_TIMEOUT_MILLIS + 10_000);

        cluster.getRouters(0, 11).forEach(MembershipRouter::crash);

        cluster.waitForAgreement(25, 120_000);
    }

    @Test
    void oneSampleProvesARemovalInTwoSimilarSetsOfVoters() {
        MembershipCluster cluster = startDuringAPromotion();
        AtomicInteger requestCount = new AtomicInteger();
        cluster.getRunningRouters()
                .forEach(router -> router.observeRequests(
                        request -> requestCount.incrementAndGet(), MembershipMessage.CHECK_REMOVAL));

        cluster.getRouter(0).crash();

        cluster.waitForAgreement(125, 120_000);
        assertThat(requestCount.get() / 125)
                .as("queries per floodfill, of which a count among 120 needs about 45")
                .isLessThan(75);
    }

    /** The 83 that agree are over two thirds of the 120 founders, but not of all 126 members. */
    @Test
    void jointSampleCompletesNoRemovalThatTheLargerSetRefuses() {
        MembershipCluster cluster = startDuringAPromotion();
        cluster.getRouters(84, 126)
                .forEach(router -> router.overrideHandler(
                        request -> request.reply(new byte[1], null), MembershipMessage.CHECK_REMOVAL));

        cluster.getRouter(0).crash();

        cluster.advanceTime(120_000);
        assertThat(cluster.getRouters(1, 84))
                .allSatisfy(router -> assertThat(router.getFloodfills()).hasSize(126));
    }

    /** Returns 120 founders and 6 later members, which vote in one of two sets. */
    private static MembershipCluster startDuringAPromotion() {
        MembershipCluster cluster = MembershipCluster.start(120, 0);
        admitNewcomers(cluster, 6);
        cluster.advanceTime(20_000);
        List<MembershipRouter> members = cluster.getRunningRouters();
        members.forEach(MembershipRouter::crash);
        cluster.advanceTime(PROMOTION_MILLIS);
        members.forEach(MembershipRouter::restart);
        cluster.advanceTime(60_000);
        return cluster;
    }

    private static List<MembershipRouter> admitNewcomers(MembershipCluster cluster, int count) {
        int memberCount = cluster.getDefinition().founders().size() + count;
        List<MembershipRouter> newcomers = IntStream.range(0, count)
                .mapToObj(index -> cluster.addRouter().start().optIn())
                .toList();
        cluster.waitForAgreement(memberCount, 3 * MembershipCluster.ESTABLISHMENT_MILLIS);
        return newcomers;
    }
}
