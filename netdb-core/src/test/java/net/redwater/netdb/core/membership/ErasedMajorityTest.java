package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The 3 founders lose their disks together with most of the later floodfills. */
class ErasedMajorityTest {
    /** In the table of 40, no backup arrives before the founders form a table, as with no intact floodfill, so the others must join again. */
    @ParameterizedTest
    @CsvSource({"9, 0, 240", "9, 1, 30", "9, 2, 30", "9, 3, 30", "15, 1, 30", "15, 2, 30", "25, 2, 30", "40, 1, 240"})
    void networkRecoversWithFewIntactFloodfills(int tableSize, int intactCount, int recoverySeconds) {
        MembershipCluster cluster = MembershipCluster.start(3, tableSize - 2);
        cluster.getRunningRouters().forEach(MembershipRouter::authenticateQueries);
        cluster.getRouters(3, tableSize).forEach(MembershipRouter::optIn);
        cluster.waitForAgreement(tableSize, MembershipCluster.ESTABLISHMENT_MILLIS + 10_000);
        cluster.advanceTime(30_000);

        for (MembershipRouter floodfill : cluster.getRouters(0, tableSize - intactCount)) {
            floodfill.crash();
            floodfill.getStoredRows().clear();
            floodfill.restart();
            floodfill.optIn();
        }
        cluster.advanceTime(recoverySeconds * 1000L);

        assertThat(cluster.getRunningRouters())
                .as("routers have a current table")
                .allMatch(router ->
                        router.isOperational() && router.getFloodfills().size() == tableSize);
    }
}
