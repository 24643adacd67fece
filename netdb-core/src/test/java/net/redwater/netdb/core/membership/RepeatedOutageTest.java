package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RepeatedOutageTest {
    /** The first probes fail in the first outage, and the final probes in the second (bug 750). */
    @Test
    void membersThatReturnBetweenTwoOutagesAreNotRemovedWithTheCrashedMembers() {
        MembershipCluster cluster = MembershipCluster.start(300, 0);
        cluster.advanceTime(20_000);
        List<MembershipRouter> members = cluster.getRouters(3, 13);
        cluster.getRouters(240, 300).forEach(MembershipRouter::crash);

        for (int outageIndex = 0; outageIndex < 2; outageIndex++) {
            cluster.partition(members);
            cluster.advanceTime(30_000);
            cluster.healPartition();
            cluster.assertThroughout(
                    25_000, router -> assertThat(members).allMatch(member -> router.findEntry(member) != null));
        }

        cluster.waitForAgreement(240, 30_000);
    }
}
