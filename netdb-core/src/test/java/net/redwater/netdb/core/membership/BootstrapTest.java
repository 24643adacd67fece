package net.redwater.netdb.core.membership;

import static net.redwater.netdb.core.membership.MembershipCluster.ESTABLISHMENT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.FloodfillTable;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.testing.FailureRate;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BootstrapTest {

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 8, 16})
    void foundersThatStartOneByOneAreReadySoonAfterTheLast(int founderCount) {
        startFoundersInTurn(founderCount).waitForAgreement(founderCount, 1200);
    }

    @Test
    @FailureRate(runCount = 64, maxFailureCount = 23, failure = "usual time until the agreement")
    void fiveFoundersThatStartOneByOneAreReadySoonAfterTheLast() {
        MembershipCluster cluster = startFoundersInTurn(5);

        long waitMillis = cluster.measureMillis(() -> cluster.waitForAgreement(5, 1500));
        assertThat(waitMillis).as("usual time until the agreement").isLessThanOrEqualTo(1200);
    }

    private static MembershipCluster startFoundersInTurn(int founderCount) {
        MembershipCluster cluster = new MembershipCluster(founderCount);
        cluster.getNetwork().setDelayMillis(1);
        for (int index = founderCount - 1; index >= 0; index--) {
            cluster.advanceTime(8000 / founderCount);
            cluster.getRouter(index).start();
        }
        return cluster;
    }

    @Test
    void floodfillsThatHaveLostTheirRosterDoNotResetARoutersTableToTheFounders() {
        MembershipCluster cluster = new MembershipCluster(4);
        cluster.addRouter();
        MembershipCluster.startAsTable(cluster.getRouters(0, 5));
        MembershipRouter router = cluster.addRouter().start();
        cluster.waitForAgreement(5, 5000);
        Endpoint endpoint = router.getHost().getEndpoint();
        // Without polls of their own, the founders keep the roster with which they start.
        cluster.getNetwork()
                .setFilter(datagram -> datagram.source().equals(endpoint)
                        || datagram.destination().equals(endpoint));

        for (MembershipRouter founder : cluster.getRouters(0, 4)) {
            founder.crash();
            founder.getHost().getStorage().eraseTables();
            founder.start();
        }
        router.crash();
        router.start();
        cluster.advanceTime(2000);

        assertThat(router.getFloodfills()).hasSize(5);
    }

    @Test
    void erasedFoundersAdoptTheRosterOfTheFoundersThatKeptIt() {
        MembershipCluster cluster = new MembershipCluster(16);
        cluster.addRouter();
        cluster.addRouter();
        MembershipCluster.startAsTable(cluster.getRouters(0, 18));
        cluster.waitForAgreement(18, 5000);

        // The seeds are silent, so each poll awaits the 3 founders that have kept their disks.
        cluster.getRouters(0, 4).forEach(MembershipRouter::pause);
        for (MembershipRouter founder : cluster.getRouters(7, 16)) {
            founder.crash();
            founder.getHost().getStorage().eraseTables();
            founder.start(Membership::recordRestart);
        }

        cluster.advanceTime(8000);
        cluster.getRouters(0, 4).forEach(MembershipRouter::resume);
        cluster.assertThroughout(
                60_000, router -> assertThat(router.getFloodfills()).hasSize(18));
    }

    @Test
    void singleLyingFounderDoesNotChooseTheRosterOfErasedFounders() {
        MembershipCluster cluster = MembershipCluster.start(7, 0);
        List<Floodfill> falseTable = cluster.createUnreachableFloodfills(30);
        LyingVoter.install(cluster, cluster.getRouter(0), falseTable);

        for (MembershipRouter founder : cluster.getRouters(1, 7)) {
            founder.crash();
            founder.getHost().getStorage().eraseTables();
            founder.start(Membership::recordRestart);
        }

        cluster.assertThroughout(
                60_000, router -> assertThat(router.getFloodfills()).doesNotContainAnyElementsOf(falseTable));
    }

    @Test
    void newRouterDownloads2500FloodfillsInUnderThreeSeconds() {
        MembershipCluster cluster = new MembershipCluster(3);
        cluster.getNetwork().setDelayMillis(100);
        List<Floodfill> floodfills = new ArrayList<>(cluster.createUnreachableFloodfills(2497));
        floodfills.addAll(cluster.getDefinition().founders().subList(0, 3));
        // No two seeds have the same roster, as under churn with clock skew.
        for (int index = 0; index < 3; index++) {
            FloodfillTable table = FloodfillTable.of(floodfills.subList(5 * index, floodfills.size()));
            cluster.getRouter(index).start(membership -> membership.importTable(table, true));
        }

        MembershipRouter joiner = cluster.addRouter().start();

        cluster.waitUntil(joiner.getMembership()::isReady, 3000);
        assertThat(joiner.getFloodfills()).isEqualTo(cluster.getRouter(1).getFloodfills());
    }

    @Test
    void routerWhoseSeedsWereDownJoinsWithoutRestart() {
        MembershipCluster cluster = new MembershipCluster(3);
        MembershipRouter joiner = cluster.addRouter().start();
        cluster.assertThroughout(
                120_000, router -> assertThat(joiner.getMembership().isReady()).isFalse());

        cluster.getRouters(0, 3).forEach(MembershipRouter::start);

        cluster.waitForAgreement(3, 3000);
    }

    @Test
    void routerJoinsThroughTwoOfFourFounders() {
        MembershipCluster cluster = MembershipCluster.start(4, 0);
        IntStream.range(0, 4).forEach(index -> cluster.addRouter().start().optIn());
        cluster.waitForAgreement(8, ESTABLISHMENT_MILLIS);
        cluster.getRouters(0, 2).forEach(MembershipRouter::crash);

        cluster.addRouter().start();

        cluster.waitForAgreement(8, 5000);
    }

    @Test
    void routerWhoseSeedsWereCorruptJoinsWithoutRestart() {
        MembershipCluster cluster = MembershipCluster.start(3, 0);
        List<MembershipRouter> seeds = cluster.getRouters(0, 3);
        seeds.forEach(seed -> seed.overrideHandler(
                request -> request.reply(new byte[] {9, 9}, new byte[50]), MembershipMessage.POLL));
        MembershipRouter joiner = cluster.addRouter().start();
        cluster.assertThroughout(
                30_000, router -> assertThat(joiner.getMembership().isReady()).isFalse());

        seeds.forEach(MembershipRouter::restoreHandler);

        cluster.waitForAgreement(3, 6000);
    }

    @Test
    void oneLyingSeedNeitherAddsNorHidesFloodfills() {
        MembershipCluster cluster = startWithSeedsAsOnlyFounders(8);
        List<Floodfill> expected = cluster.getRouter(1).getFloodfills();
        LyingVoter.install(cluster, cluster.getRouter(0), cluster.createUnreachableFloodfills(100));

        MembershipRouter joiner = cluster.addRouter().start();

        cluster.waitUntil(joiner::isOperational, 3000);
        cluster.assertThroughout(
                90_000, router -> assertThat(router.getFloodfills()).isEqualTo(expected));
    }

    @Test
    void lyingSeedCannotHideASingleFloodfillWhileAnotherSeedIsDown() {
        MembershipCluster cluster = startWithSeedsAsOnlyFounders(30);
        List<Floodfill> expected = cluster.getRouter(1).getFloodfills();
        List<Floodfill> incomplete = new ArrayList<>(expected);
        incomplete.remove(cluster.getRouter(1).findEntry(cluster.getRouter(20)));
        LyingVoter.install(cluster, cluster.getRouter(0), incomplete);
        cluster.getRouter(2).crash();

        MembershipRouter joiner = cluster.addRouter().start();

        cluster.waitUntil(joiner.getMembership()::isReady, 5000);
        assertThat(joiner.getFloodfills()).isEqualTo(expected);
    }

    @Test
    void newRouterWaitsWhileALyingSeedTiesWithTheOnlyHonestOne() {
        MembershipCluster cluster = startWithSeedsAsOnlyFounders(8);
        LyingVoter.install(cluster, cluster.getRouter(0), cluster.createUnreachableFloodfills(10));
        cluster.getRouter(1).crash();

        MembershipRouter joiner = cluster.addRouter().start();

        cluster.assertThroughout(
                20_000, router -> assertThat(joiner.getMembership().isReady()).isFalse());
        cluster.getRouter(1).start();
        cluster.waitForAgreement(8, 10_000);
    }

    @Test
    void minorityOfSeedsDoesNotDecideBeforeTheFounders() {
        MembershipCluster cluster = startWithLyingMinorityOfSeeds();
        List<Floodfill> expected = cluster.getRouter(0).getFloodfills();
        MembershipRouter joiner = cluster.addRouter();
        disconnectRouter(cluster, joiner, cluster.getRouters(6, 11));

        joiner.start();

        cluster.waitUntil(joiner.getMembership()::isReady, 10_000);
        assertThat(joiner.getFloodfills()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "600000, false", "10000, true"})
    void majorityOfSeedsReplacesTheTableOfALyingMinority(long outageMillis, boolean restart) {
        MembershipCluster cluster = startWithLyingMinorityOfSeeds();
        List<Floodfill> expected = cluster.getRouter(0).getFloodfills();
        MembershipRouter joiner = cluster.addRouter();
        List<MembershipRouter> honestRouters = new ArrayList<>(cluster.getRouters(0, 3));
        honestRouters.addAll(cluster.getRouters(6, 20));
        disconnectRouter(cluster, joiner, honestRouters);
        joiner.start();
        cluster.waitUntil(joiner.getMembership()::isReady, 10_000);
        cluster.advanceTime(outageMillis);
        if (restart) {
            joiner.crash();
            joiner.start();
        }
        assertThat(joiner.getFloodfills()).hasSize(3);

        cluster.healPartition();

        cluster.waitUntil(() -> joiner.getFloodfills().equals(expected), 60_000 + outageMillis / 2);
        cluster.waitUntil(joiner::isOperational, 5000);
    }

    @Test
    void routerThatWasOfflineJoinsThroughAMinorityOfSeeds() {
        MembershipCluster cluster = startWithSeedsAsOnlyFounders(20);
        cluster.replaceSeeds(cluster.getRouters(3, 11));
        MembershipRouter joiner = cluster.addRouter();
        disconnectRouter(cluster, joiner, cluster.getRouters(0, 20));
        joiner.start();
        cluster.advanceTime(60_000);

        disconnectRouter(cluster, joiner, cluster.getRouters(0, 8));

        cluster.waitUntil(joiner::isOperational, 60_000);
        assertThat(joiner.getFloodfills()).isEqualTo(cluster.getRouter(0).getFloodfills());
    }

    /** Routers 0 to 2 of 20 are the founders, and 3 to 10 the seeds. Seeds 3 to 5 tell later routers that they are the whole table. */
    private static MembershipCluster startWithLyingMinorityOfSeeds() {
        MembershipCluster cluster = startWithSeedsAsOnlyFounders(20);
        cluster.replaceSeeds(cluster.getRouters(3, 11));
        List<MembershipRouter> liars = cluster.getRouters(3, 6);
        List<Floodfill> falseTable =
                liars.stream().map(liar -> new Floodfill(liar.getContact(), 0)).toList();
        Set<Endpoint> members = MembershipCluster.getEndpoints(cluster.getRouters(0, 20));
        LyingVoter voter = new LyingVoter(cluster, falseTable);
        liars.forEach(liar -> liar.overrideHandler(
                request ->
                        (members.contains(request.getSource()) ? liar.getMembership() : voter).handleRequest(request),
                MembershipMessage.POLL,
                MembershipMessage.GET_MANIFEST,
                MembershipMessage.GET_PAGE));
        return cluster;
    }

    private static void disconnectRouter(
            MembershipCluster cluster, MembershipRouter router, List<MembershipRouter> peers) {
        Set<Endpoint> endpoints = MembershipCluster.getEndpoints(peers);
        cluster.getNetwork()
                .setFilter(
                        datagram -> !datagram.source().equals(router.getHost().getEndpoint())
                                || !endpoints.contains(datagram.destination()));
    }

    @Test
    void newRouterJoinsWhileTheFloodfillsTieOnOneRemoval() {
        MembershipCluster cluster = MembershipCluster.start(5, 0);
        List<Floodfill> reduced = new ArrayList<>(cluster.getRouter(0).getFloodfills());
        reduced.remove(cluster.getRouter(0).findEntry(cluster.getRouter(2)));
        cluster.getRouter(2).crash();
        LyingVoter.install(cluster, cluster.getRouter(0), reduced);
        LyingVoter.install(cluster, cluster.getRouter(3), reduced);

        MembershipRouter joiner = cluster.addRouter().start();

        cluster.waitUntil(joiner.getMembership()::isReady, 3000);
    }

    @Test
    void networkContinuesWithAllSeedsGone() {
        MembershipCluster cluster = MembershipCluster.start(3, 1);
        MembershipRouter plainRouter = cluster.getRouter(3);
        IntStream.range(0, 8).forEach(index -> cluster.addRouter().start().optIn());
        cluster.waitForAgreement(11, ESTABLISHMENT_MILLIS);

        cluster.getRouters(0, 3).forEach(MembershipRouter::crash);
        cluster.waitForAgreement(8, 130_000);
        plainRouter.crash();
        plainRouter.start().optIn();

        cluster.waitForAgreement(8, 2000);
        cluster.waitForAgreement(9, ESTABLISHMENT_MILLIS);
    }

    @Test
    void routerThatWasOfflineForADayRefreshesItsTableBeforeItIsReady() {
        MembershipCluster cluster = MembershipCluster.start(8, 2);
        MembershipRouter suspended = cluster.getRouter(8);
        MembershipRouter stopped = cluster.getRouter(9);
        suspended.pause();
        cluster.getRunningRouters().forEach(MembershipRouter::crash);
        cluster.advanceTime(Duration.ofDays(1).toMillis());
        // Meanwhile all seeds and most other floodfills have been replaced.
        List<MembershipRouter> floodfills = new ArrayList<>(cluster.getRouters(5, 8));
        IntStream.range(0, 7).forEach(index -> floodfills.add(cluster.addRouter()));
        MembershipCluster.startAsTable(floodfills);
        cluster.waitForAgreement(10, 2000);

        suspended.resume();
        stopped.start();

        assertThat(suspended.getMembership().isReady()).isFalse();
        assertThat(stopped.getMembership().isReady()).isFalse();
        cluster.waitForAgreement(10, 4000);
    }

    @Test
    void routersCompleteAnImportedShareBeforeTheyAreReady() {
        MembershipCluster cluster = new MembershipCluster(20);
        List<Floodfill> founders = cluster.getDefinition().founders();
        for (int index = 0; index < 20; index++) {
            boolean seed = index < 3;
            FloodfillTable table = FloodfillTable.of(seed ? founders : founders.subList(10, 15));
            Membership membership = cluster.getRouter(index)
                    .start(unstarted -> unstarted.importTable(table, seed))
                    .getMembership();
            membership.addListener(() -> assertThat(
                            !membership.isReady() || membership.getTable().size() == 20)
                    .isTrue());
        }

        cluster.waitForAgreement(20, 4000);

        assertThat(cluster.getRunningRouters())
                .allMatch(router -> router.getMembership().getWriteTables().size() == 1);
    }

    @Test
    void floodfillKeepsAnImportedTableAcrossARestart() {
        MembershipCluster cluster = new MembershipCluster(3);
        List<Floodfill> floodfills = new ArrayList<>(cluster.getDefinition().founders());
        floodfills.addAll(cluster.createUnreachableFloodfills(5));
        MembershipRouter router = cluster.getRouter(0);
        router.start(membership -> membership.importTable(FloodfillTable.of(floodfills), true));
        cluster.advanceTime(100);

        router.crash();

        assertThat(router.start().getFloodfills()).containsExactlyInAnyOrderElementsOf(floodfills);
    }

    @Test
    void routerWithCorruptStoredStateStartsFromTheSeeds() {
        MembershipCluster cluster = MembershipCluster.start(5, 0);
        cluster.getRouter(4).crash();
        cluster.waitForAgreement(4, 90_000);
        cluster.advanceTime(5000);
        MembershipRouter router = cluster.getRouter(3);
        router.crash();
        assertThat(router.getStoredRows()).hasSize(7);
        router.getStoredRows().replaceAll((key, value) -> Arrays.copyOf(value, value.length - 1));

        router.start();

        cluster.waitForAgreement(4, 2000);
    }

    @Test
    @KnownIssue(bug = "29", failure = "table of the new router")
    void newRouterJoinsAfterTwoOfThreeFoundersHaveLeft() {
        MembershipCluster cluster = MembershipCluster.start(3, 6);
        cluster.getRouters(3, 9).forEach(MembershipRouter::optIn);
        cluster.waitForAgreement(9, MembershipCluster.ESTABLISHMENT_MILLIS);
        cluster.getRouters(0, 2).forEach(MembershipRouter::crash);
        cluster.waitForAgreement(7, 110_000);

        MembershipRouter router = cluster.addRouter().start();
        cluster.advanceTime(90_000);

        assertThat(router.getFloodfills()).as("table of the new router").hasSize(7);
    }

    @Test
    void routersOfOneHostShareTheirTables() {
        MembershipCluster cluster = MembershipCluster.start(8, 8);
        cluster.getRouter(7).crash();
        cluster.waitForAgreement(7, 110_000);
        cluster.addRouter().start();
        cluster.waitForAgreement(7, 2000);

        FloodfillTable expected = cluster.getRouter(0).getMembership().getTable();
        cluster.getRunningRouters()
                .forEach(router -> assertThat(router.getMembership().getTable()).isSameAs(expected));
    }

    private static MembershipCluster startWithSeedsAsOnlyFounders(int floodfillCount) {
        MembershipCluster cluster = MembershipCluster.start(3, floodfillCount - 3);
        List<Floodfill> others = cluster.getRouters(3, floodfillCount).stream()
                .map(router -> new Floodfill(router.getContact(), 0))
                .toList();
        cluster.getRunningRouters().forEach(router -> router.getMembership().importFloodfills(others, 0));
        cluster.advanceTime(10_000);
        return cluster;
    }
}
