package net.redwater.netdb.core.membership;

import static net.redwater.netdb.core.membership.MembershipCluster.ESTABLISHMENT_MILLIS;
import static net.redwater.netdb.core.membership.MembershipCluster.LOSS_TIMEOUT_MILLIS;
import static net.redwater.netdb.core.membership.MembershipCluster.RETURN_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A freshly grown network, whose founders are all of its voters and seeds, outlives them. */
class VoterDepartureTest {
    private static final int FOUNDER_COUNT = 16;
    private static final int NEWCOMER_COUNT = 30;
    private static final int MEMBER_COUNT = FOUNDER_COUNT + NEWCOMER_COUNT;

    private final MembershipCluster cluster = MembershipCluster.start(FOUNDER_COUNT, 4);
    private final List<MembershipRouter> founders = cluster.getRouters(0, FOUNDER_COUNT);
    private final List<MembershipRouter> newcomers = IntStream.range(0, NEWCOMER_COUNT)
            .mapToObj(index -> cluster.addRouter().start().optIn())
            .toList();

    @BeforeEach
    void awaitGrowth() {
        cluster.waitForAgreement(MEMBER_COUNT, 2 * ESTABLISHMENT_MILLIS);
        cluster.advanceTime(30_000);
    }

    @ParameterizedTest(name = "floodfill: {0}")
    @ValueSource(booleans = {false, true})
    void routerThatWasDownWhileAllVotersLeftRejoins(boolean isFloodfill) {
        MembershipRouter router = isFloodfill ? newcomers.get(0) : cluster.getRouter(FOUNDER_COUNT);
        router.crash();
        int remainingCount = isFloodfill ? MEMBER_COUNT - 1 : MEMBER_COUNT;
        cluster.waitForAgreement(remainingCount, 120_000);
        for (int index = 0; index < FOUNDER_COUNT; index += 4) {
            founders.subList(index, index + 4).forEach(MembershipRouter::crash);
            cluster.waitForAgreement(remainingCount - index - 4, 120_000);
        }

        router.restart();

        cluster.waitUntil(router::isOperational, 20_000);
        cluster.waitForAgreement(NEWCOMER_COUNT, 2 * RETURN_MILLIS);
    }

    @Test
    void allVotersOptOutAndStopAfterTheirRemoval() {
        founders.forEach(founder -> founder.getMembership().optOut());
        cluster.waitUntil(
                () -> newcomers.stream()
                        .allMatch(router -> router.getFloodfills().size() == NEWCOMER_COUNT),
                120_000);

        founders.forEach(MembershipRouter::crash);

        cluster.waitForAgreement(NEWCOMER_COUNT, 120_000);
    }

    @Test
    void allVotersMoveTogether() {
        founders.forEach(MembershipRouter::moveToNewHost);
        founders.forEach(founder -> founder.start().optIn());

        cluster.advanceTime(150_000);

        cluster.waitForAgreement(MEMBER_COUNT, 60_000);
        assertThat(cluster.getRouter(FOUNDER_COUNT).getFloodfills())
                .anyMatch(entry -> entry.contact().equals(founders.get(0).getContact()));
    }

    @Test
    void fewerThanHalfOfTheVotersCrash() {
        founders.subList(0, 7).forEach(MembershipRouter::crash);

        cluster.waitForAgreement(MEMBER_COUNT - 7, LOSS_TIMEOUT_MILLIS + 90_000);
    }

    @Test
    void recoveryReplacesAllVoters() {
        founders.forEach(MembershipRouter::crash);
        cluster.advanceTime(LOSS_TIMEOUT_MILLIS);

        cluster.declareSurvivors(newcomers);
        cluster.getRunningRouters().forEach(MembershipRouter::restart);

        cluster.waitForAgreement(NEWCOMER_COUNT, 60_000);
    }
}
