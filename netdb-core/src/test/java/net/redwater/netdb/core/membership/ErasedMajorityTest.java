package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** The 3 founders of a table of 9 lose their disks together with most of the later floodfills. */
class ErasedMajorityTest {
    @Test
    void networkRecoversWithThreeIntactFloodfills() {
        assertRecovers(3);
    }

    @Test
    @KnownIssue(bug = "213", failure = "routers have a current table")
    void networkRecoversWithOneIntactFloodfill() {
        assertRecovers(1);
    }

    private static void assertRecovers(int intactCount) {
        MembershipCluster cluster = MembershipCluster.start(3, 7);
        cluster.getRunningRouters().forEach(MembershipRouter::authenticateQueries);
        cluster.getRouters(3, 9).forEach(MembershipRouter::optIn);
        cluster.waitForAgreement(9, MembershipCluster.ESTABLISHMENT_MILLIS + 10_000);
        cluster.advanceTime(30_000);

        for (MembershipRouter floodfill : cluster.getRouters(0, 9 - intactCount)) {
            floodfill.crash();
            floodfill.getStoredRows().clear();
            floodfill.restart();
            floodfill.optIn();
        }
        cluster.advanceTime(900_000);

        assertThat(cluster.getRunningRouters())
                .as("routers have a current table")
                .allMatch(MembershipRouter::isOperational);
    }
}
