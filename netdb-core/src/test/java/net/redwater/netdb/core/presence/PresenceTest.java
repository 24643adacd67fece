package net.redwater.netdb.core.presence;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import net.redwater.netdb.core.node.NodeStatus;
import net.redwater.netdb.core.presence.NatNetwork.NatRouter;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.testing.TestHost;
import net.redwater.netdb.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PresenceTest {
    /** Enough floodfills for a router not to have contacted all of them. */
    private static final int LARGE_FOUNDER_COUNT = 64;

    @Test
    void dialBackSeparatesRelaysFromClientsBehindNat() {
        NatNetwork network = new NatNetwork(LARGE_FOUNDER_COUNT);
        NatRouter open = network.addRouter(Reachability.UNKNOWN, FloodfillMode.AUTO);
        NatRouter filtered = network.addRouter(Reachability.UNKNOWN, FloodfillMode.ON);
        filtered.filtering = true;

        network.scheduler.advanceTime(15_000);

        assertThat(open.node.getStatus().role()).isEqualTo(NodeStatus.Role.RELAY);
        assertThat(open.node.getStatus().roleReason()).contains("uptime");
        assertThat(open.publishedRecord.endpoint()).isEqualTo(open.externalEndpoint);
        assertThat(filtered.node.getStatus().role()).isEqualTo(NodeStatus.Role.CLIENT);
        assertThat(filtered.node.getStatus().roleReason()).contains("firewalled");
        assertThat(filtered.publishedRecord.endpoint()).isNull();
        assertThat(filtered.node.getStatus().knownRelayCount()).isGreaterThan(RelaySampler.SAMPLE_SIZE / 2);
    }

    @Test
    void otherRoutersDialBackInASmallNetwork() {
        NatNetwork network = new NatNetwork(4);
        network.addRouter(Reachability.UNKNOWN, FloodfillMode.AUTO).filtering = true;
        network.scheduler.advanceTime(15_000);
        NatRouter filtered = network.addRouter(Reachability.UNKNOWN, FloodfillMode.AUTO);
        filtered.filtering = true;
        network.scheduler.advanceTime(15_000);
        NatRouter open = network.addRouter(Reachability.UNKNOWN, FloodfillMode.AUTO);
        network.scheduler.advanceTime(15_000);

        assertThat(filtered.node.getStatus().reachability()).isEqualTo(Reachability.FIREWALLED);
        assertThat(open.node.getStatus().role()).isEqualTo(NodeStatus.Role.RELAY);
    }

    @Test
    void crashedDialerDoesNotCountAsAFirewall() {
        NatNetwork network = new NatNetwork(4);
        NatRouter dialer = network.addRouter(Reachability.UNKNOWN, FloodfillMode.AUTO);
        network.scheduler.advanceTime(15_000);
        dialer.host.crashProcess();
        NatRouter open = network.addRouter(Reachability.UNKNOWN, FloodfillMode.AUTO);
        network.scheduler.advanceTime(15_000);

        assertThat(open.node.getStatus().reachability()).isEqualTo(Reachability.UNKNOWN);
    }

    @Test
    void openNatMappingsInASmallNetworkDoNotCountAsReachability() {
        NatNetwork network = new NatNetwork(4);
        NatRouter filtered = network.addRouter(Reachability.UNKNOWN, FloodfillMode.AUTO);
        filtered.filtering = true;

        network.scheduler.advanceTime(30_000);

        assertThat(filtered.node.getStatus().reachability()).isEqualTo(Reachability.UNKNOWN);
        assertThat(filtered.publishedRecord.endpoint()).isNull();
        assertThat(filtered.node.getStatus().knownRelayCount()).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 200_000})
    void natMappingsOfAnEarlierProcessDoNotCountAsReachability(int uptimeMillis) {
        NatNetwork network = new NatNetwork(24);
        NatRouter filtered = network.addRouter(Reachability.UNKNOWN, FloodfillMode.AUTO);
        filtered.filtering = true;
        network.scheduler.advanceTime(uptimeMillis);

        for (int restartCount = 0; restartCount < 3; restartCount++) {
            filtered.host.crashProcess();
            filtered.startNode(Reachability.UNKNOWN, FloodfillMode.AUTO);
            network.scheduler.advanceTime(20_000);

            assertThat(filtered.node.getStatus().reachability()).isNotEqualTo(Reachability.PUBLIC);
            assertThat(filtered.publishedRecord.endpoint()).isNull();
        }
    }

    @Test
    void publicRouterIsARelayAgainRightAfterARestart() {
        NatNetwork network = new NatNetwork(LARGE_FOUNDER_COUNT);
        NatRouter open = network.addRouter(Reachability.UNKNOWN, FloodfillMode.AUTO);
        network.scheduler.advanceTime(15_000);

        open.host.crashProcess();
        open.startNode(Reachability.UNKNOWN, FloodfillMode.AUTO);
        network.scheduler.advanceTime(15_000);

        assertThat(open.node.getStatus().role()).isEqualTo(NodeStatus.Role.RELAY);
    }

    @Test
    void candidateSurvivesARestartInAutoModeAndLeavesInOffMode() {
        NatNetwork network = new NatNetwork(4);
        NatRouter router = network.addRouter(Reachability.UNKNOWN, FloodfillMode.ON);
        network.scheduler.advanceTime(10_000);
        assertThat(router.publishedRecord.floodfill()).isTrue();

        router.host.crashProcess();
        router.startNode(Reachability.UNKNOWN, FloodfillMode.AUTO);
        network.scheduler.advanceTime(10_000);
        assertThat(router.node.getStatus().role()).isEqualTo(NodeStatus.Role.CANDIDATE);

        router.host.crashProcess();
        router.startNode(Reachability.PUBLIC, FloodfillMode.OFF);
        network.scheduler.advanceTime(10_000);
        assertThat(router.node.getStatus().role()).isEqualTo(NodeStatus.Role.RELAY);
        assertThat(router.publishedRecord.floodfill()).isFalse();
    }

    @Test
    void floodfillKeepsItsAgeWhenItsAddressChanges() {
        NatNetwork network = new NatNetwork(6);
        NatRouter moved = network.routers.get(5);
        network.scheduler.advanceTime(10_000);

        moved.attachGateway(network.links.addHost());
        network.scheduler.advanceTime(Duration.ofMinutes(5).toMillis());

        assertThat(network.routers.get(0).node.getStatus().table().getFloodfills())
                .contains(new Floodfill(Contact.of(moved.identity, moved.externalEndpoint), 0));
        assertThat(moved.publishedRecord.endpoint()).isEqualTo(moved.externalEndpoint);
    }

    @Test
    void observedEndpointDoesNotReplaceTheAdvertisedOne() {
        NatNetwork network = new NatNetwork(LARGE_FOUNDER_COUNT);
        NatRouter router = network.new NatRouter();
        TestHost gateway = network.links.addHost();
        gateway.setReceiver((source, datagram) -> router.node.handleDatagram(source, datagram));
        router.startNode(Reachability.UNKNOWN, FloodfillMode.OFF, gateway.getEndpoint());

        network.scheduler.advanceTime(15_000);

        assertThat(router.publishedRecord.endpoint()).as("published endpoint").isEqualTo(gateway.getEndpoint());
    }

    @Test
    void routerThatIsConfiguredAsPublicReportsNoOpenGateway() {
        assertThat(findProblemsOfPublicRouter(LARGE_FOUNDER_COUNT, false)).isEmpty();
    }

    /** The table is so large that the router's polls leave dialers that it has not contacted. */
    @Test
    void routerThatIsConfiguredAsPublicReportsAFilteringGateway() {
        assertFilteringGatewayIsReported(2 * LARGE_FOUNDER_COUNT);
    }

    /** The dial-back is then inconclusive, which resets the count of failed ones. */
    @Test
    @KnownIssue(bug = "540", failure = "problems after 4 minutes", maxRunCount = 16)
    void filteringGatewayIsReportedAfterPollsHaveContactedEveryFloodfill() {
        assertFilteringGatewayIsReported(LARGE_FOUNDER_COUNT);
    }

    private static void assertFilteringGatewayIsReported(int founderCount) {
        List<String> problems = findProblemsOfPublicRouter(founderCount, true);

        assertThat(problems).hasSizeLessThan(2).allMatch(problem -> problem.contains("no answer"));
        assertThat(problems).as("problems after 4 minutes").isNotEmpty();
    }

    private static List<String> findProblemsOfPublicRouter(int founderCount, boolean filtering) {
        NatNetwork network = new NatNetwork(founderCount);
        NatRouter router = network.new NatRouter();
        router.filtering = filtering;
        router.startNode(Reachability.PUBLIC, FloodfillMode.OFF, router.externalEndpoint);

        network.scheduler.advanceTime(240_000);

        assertThat(router.publishedRecord.endpoint()).isEqualTo(router.externalEndpoint);
        return router.node.getStatus().problems();
    }
}
