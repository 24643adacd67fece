package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A network of 3 founders after a recovery whose survivors were those founders. */
class PastRecoveryTest {
    private final MembershipCluster cluster = MembershipCluster.start(3, 6);
    private final List<MembershipRouter> founders = cluster.getRouters(0, 3);
    private final List<MembershipRouter> volunteers = cluster.getRouters(3, 8);
    private final MembershipRouter reader = cluster.getRouter(8);

    PastRecoveryTest() {
        cluster.getRunningRouters().forEach(MembershipRouter::authenticateQueries);
    }

    @Test
    void lostFloodfillDoesNotStopTheFoundersAfterTheRecoveryIsTakenOutOfTheFile() {
        recoverAndRemoveRecovery();

        volunteers.get(0).restart();
        cluster.advanceTime(300_000);

        assertThat(founders).as("founders are operational").allMatch(MembershipRouter::isOperational);
        assertThat(founders).allMatch(founder -> founder.getFloodfills().size() <= 4);
    }

    @Test
    void stoppedRouterFollowsTheFoundersAfterTheRecoveryIsTakenOutOfTheFile() {
        recoverAndRemoveRecovery();

        reader.restart();
        cluster.advanceTime(300_000);

        assertThat(reader.getFloodfills()).as("table size of the reader").hasSize(3);
    }

    @Test
    void recoveryFromBeforeTheGrowthDoesNotMakeARouterFollowErasedFounders() {
        cluster.declareSurvivors(founders);
        cluster.getRunningRouters().forEach(MembershipRouter::restart);
        admitVolunteers();
        cluster.partition(volunteers);

        for (MembershipRouter founder : founders) {
            founder.crash();
            founder.getStoredRows().clear();
            founder.restart();
        }
        cluster.advanceTime(200_000);

        assertThat(reader.getFloodfills()).as("table size of the reader").hasSize(8);
    }

    private void admitVolunteers() {
        volunteers.forEach(MembershipRouter::optIn);
        cluster.waitForAgreement(8, MembershipCluster.ESTABLISHMENT_MILLIS + 10_000);
        cluster.advanceTime(30_000);
    }

    private void recoverAndRemoveRecovery() {
        admitVolunteers();
        volunteers.forEach(MembershipRouter::crash);
        reader.crash();
        cluster.declareSurvivors(founders);
        founders.forEach(MembershipRouter::restart);
        cluster.waitForAgreement(3, 20_000);
        cluster.advanceTime(60_000);
        cluster.removeRecovery();
        founders.forEach(MembershipRouter::restart);
        cluster.waitForAgreement(3, 20_000);
    }
}
