package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** A removal that only a minority of the floodfills have completed (R15). */
class PartialRemovalTest {
    private static final int TABLE_SIZE = 13;

    /** Under a third of {@link #TABLE_SIZE}, but a third of the table without the crashed member, and enough for a read. */
    private static final int MINORITY_SIZE = 4;

    @Test
    @KnownIssue(bug = "330", failure = "write tables that list a serving floodfill")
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

        cluster.assertThroughout(300_000, publisher -> {
            for (MembershipRouter replica : minority) {
                if (publisher.getMembership().isWritable()
                        && replica.getMembership().mayAnswer()) {
                    assertThat(publisher.getMembership().getWriteTables())
                            .as("write tables that list a serving floodfill")
                            .anyMatch(table ->
                                    table.contains(replica.getIdentity().key()));
                }
            }
        });
    }

    private static List<MembershipRouter> findRemovers(MembershipCluster cluster) {
        return cluster.getRunningRouters().stream()
                .filter(router -> router.getFloodfills().size() < TABLE_SIZE)
                .toList();
    }
}
