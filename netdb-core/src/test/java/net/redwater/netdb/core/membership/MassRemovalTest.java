package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import org.junit.jupiter.api.Test;

/** A smaller scenarios/loss-2500.toml, whose loss takes several batches (bug 541). */
class MassRemovalTest {
    private static final int TABLE_SIZE = 750;
    private static final int CRASHED_COUNT = TABLE_SIZE * 28 / 100;

    @Test
    void lossOfOverAQuarterIsRemovedWhileTablesStayWritable() {
        MembershipCluster cluster = MembershipCluster.start(TABLE_SIZE, 0);
        cluster.advanceTime(20_000);
        List<IncomingRequest> pageRequests = new ArrayList<>();
        cluster.getRunningRouters()
                .forEach(router -> router.observeRequests(pageRequests::add, MembershipMessage.GET_PAGE));

        cluster.getRouters(0, CRASHED_COUNT).forEach(MembershipRouter::crash);

        cluster.assertThroughout(
                120_000,
                router -> assertThat(router.getMembership().findProblem()).isNull());
        assertThat(cluster.getRunningRouters())
                .allMatch(router -> router.getMembership().isWritable())
                .allMatch(router -> router.getFloodfills().size() == TABLE_SIZE - CRASHED_COUNT);
        assertThat(pageRequests.size()).as("page requests").isLessThan(TABLE_SIZE);
    }
}
