package net.redwater.netdb.core.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

/** Connectivity that is not transitive: some pairs of running floodfills cannot reach each other. */
class MissingLinkTest {
    private static final int FOUNDER_COUNT = 60;

    private final MembershipCluster cluster = MembershipCluster.start(FOUNDER_COUNT, 2);

    @Test
    void missingLinksRemoveNoOneAndDelayNoRemoval() {
        Set<Endpoint> affected = MembershipCluster.getEndpoints(cluster.getRouters(10, 13));
        Set<Endpoint> unreachable = MembershipCluster.getEndpoints(cluster.getRouters(20, 29));
        cluster.getNetwork()
                .setFilter(datagram ->
                        !(affected.contains(datagram.source()) && unreachable.contains(datagram.destination())));

        cluster.assertThroughout(
                150_000, router -> assertThat(router.getFloodfills()).hasSize(FOUNDER_COUNT));

        cluster.getRouter(10).crash();
        cluster.waitForAgreement(FOUNDER_COUNT - 1, 105_000);
    }

    @Test
    void memberThatAFewCannotReachIsNotProbedByAll() {
        MembershipRouter member = cluster.getRouter(20);
        Set<Endpoint> affected = MembershipCluster.getEndpoints(cluster.getRouters(0, 6));
        cluster.getNetwork()
                .setFilter(datagram -> !(affected.contains(datagram.source())
                        && datagram.destination().equals(member.getContact().endpoint())));
        List<Endpoint> probeSources = new ArrayList<>();
        member.observeRequests(request -> probeSources.add(request.getSource()), MembershipMessage.PROBE);

        cluster.advanceTime(120_000);

        // About 110 heartbeats, and 5 indirect probes for each of about 12 that fail.
        assertThat(probeSources).hasSizeLessThan(220);
    }

    @Test
    void liarsThatClaimToReachADepartedMemberDoNotKeepItListed() {
        byte[] allReachable = new ByteWriter().writeInt(-1).toByteArray();
        cluster.getRouters(10, 16)
                .forEach(liar -> liar.overrideHandler(
                        request -> request.reply(allReachable, null), MembershipMessage.PROBE_INDIRECTLY));

        cluster.getRouter(20).crash();

        cluster.waitForAgreement(FOUNDER_COUNT - 1, 120_000);
    }

    @Test
    void requestsCauseAtMostEightProbesASecond() {
        cluster.advanceTime(2000);
        Contact helper = cluster.getRouter(0).getContact();
        List<Endpoint> probeSources = new ArrayList<>();
        ByteWriter payload = MembershipMessage.PROBE_INDIRECTLY.createWriter().writeU8(32);
        for (MembershipRouter target : cluster.getRouters(1, 33)) {
            payload.writeLong(target.getContact().getPosition());
            target.observeRequests(request -> probeSources.add(request.getSource()), MembershipMessage.PROBE);
        }

        for (int index = 0; index < 50; index++) {
            cluster.getRouter(FOUNDER_COUNT)
                    .getChannel()
                    .send(Request.createSingle(helper, payload.toByteArray(), 1000), response -> {});
        }
        cluster.advanceTime(500);

        // One more probe may be the helper's heartbeat.
        assertThat(probeSources).filteredOn(helper.endpoint()::equals).hasSizeBetween(8, 9);
    }
}
