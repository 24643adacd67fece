package net.redwater.netdb.core.presence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import net.redwater.netdb.core.presence.NatNetwork.NatRouter;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

class ReachabilityRecoveryTest {
    @Test
    void publicRelayIsHealthyAfterAPartitionFromTheOtherRelays() {
        NatNetwork network = new NatNetwork(4);
        Set<Endpoint> blockedSources = new HashSet<>();
        for (int index = 0; index < 4; index++) {
            blockedSources.add(network.addRouter(Reachability.PUBLIC, FloodfillMode.OFF).externalEndpoint);
        }
        network.scheduler.advanceTime(30_000);
        NatRouter router = network.new NatRouter();
        router.startNode(Reachability.PUBLIC, FloodfillMode.OFF, router.externalEndpoint);
        router.host.setReceiver((source, datagram) -> {
            if (!blockedSources.contains(source)) {
                router.node.handleDatagram(source, datagram);
            }
        });
        network.scheduler.advanceTime(240_000);

        blockedSources.clear();
        network.scheduler.advanceTime(180_000);

        assertThat(router.node.getStatus().problems())
                .as("problems after the partition")
                .isEmpty();
    }
}
