package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Whether a router that is no floodfill learns the new addresses of floodfills that have moved together. */
class JointMoveTest {
    @Test
    void routerFollowsTheMoveOfOneOfThreeFloodfills() {
        assertRouterFollowsMove(1);
    }

    @Test
    void routerFollowsTheMoveOfTwoOfThreeFloodfills() {
        assertRouterFollowsMove(2);
    }

    private static void assertRouterFollowsMove(int movedCount) {
        MembershipCluster cluster = MembershipCluster.start(3, 1);
        List<MembershipRouter> moved = cluster.getRouters(0, movedCount);
        moved.forEach(MembershipRouter::moveToNewHost);
        cluster.advanceTime(5000);

        moved.forEach(router -> router.start(Membership::recordRestart).optIn());
        cluster.advanceTime(3_600_000);

        assertThat(moved)
                .as("new addresses in the remaining floodfill's table")
                .allMatch(router -> hasEndpoint(cluster.getRouter(2), router));
        assertThat(moved)
                .as("new addresses in the router's table")
                .allMatch(router -> hasEndpoint(cluster.getRouter(3), router));
    }

    private static boolean hasEndpoint(MembershipRouter observer, MembershipRouter floodfill) {
        return observer.getMembership()
                .getTable()
                .hasEndpoint(floodfill.getContact().endpoint());
    }
}
