package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The 3 founders of a table of 15 lose their disks behind a partition, beside a reader that keeps running. */
class ErasedLaterMembersTest {
    private static final String READER_TABLE_SIZE = "table size of the reader";

    @Test
    void readerIgnoresErasedFounders() {
        assertReaderKeepsTable(0);
    }

    @Test
    void readerIgnoresErasedLaterMembersThatFollowErasedFounders() {
        assertReaderKeepsTable(3);
    }

    private static void assertReaderKeepsTable(int erasedLaterCount) {
        MembershipCluster cluster = MembershipCluster.start(3, 13);
        cluster.getRunningRouters().forEach(MembershipRouter::authenticateQueries);
        cluster.getRouters(3, 15).forEach(MembershipRouter::optIn);
        cluster.waitForAgreement(15, MembershipCluster.ESTABLISHMENT_MILLIS + 10_000);
        cluster.advanceTime(30_000);
        MembershipRouter reader = cluster.getRouter(15);
        List<MembershipRouter> erased = new ArrayList<>(cluster.getRouters(0, 3 + erasedLaterCount));
        cluster.partition(cluster.getRouters(3 + erasedLaterCount, 15));

        for (MembershipRouter floodfill : erased) {
            floodfill.crash();
            floodfill.getStoredRows().clear();
            floodfill.restart();
            floodfill.optIn();
        }
        cluster.advanceTime(200_000);

        assertThat(reader.getFloodfills()).as(READER_TABLE_SIZE).hasSize(15);
    }
}
