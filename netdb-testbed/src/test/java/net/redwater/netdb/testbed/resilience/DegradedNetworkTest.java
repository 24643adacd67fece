package net.redwater.netdb.testbed.resilience;

import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertFoundByAll;
import static net.redwater.netdb.testbed.resilience.DirectoryAssertions.assertSaved;

import java.util.List;
import java.util.stream.IntStream;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.testbed.hostile.MisbehaviorMode;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every link has 2% loss and a round trip of 400 ms, and half of the routers are behind NAT. */
class DegradedNetworkTest {
    private static final int FLOODFILL_COUNT = 12;
    private static final int RELAY_COUNT = 30;
    private static final int PUBLIC_ROUTER_COUNT = FLOODFILL_COUNT + RELAY_COUNT;
    private static final int LOOKUPS_PER_ROUTER = 5;

    private SimulatedNetwork network;
    private List<SimulatedRouter> faultyRelays;
    private ServiceIdentity service;
    private ServiceRecord body;

    @BeforeEach
    void startDefaultNetwork() {
        startNetworkAndPublish(1);
    }

    private void startNetworkAndPublish(long seed) {
        network = SimulatedNetwork.builder()
                .seed(seed)
                .floodfillCount(FLOODFILL_COUNT)
                .relayCount(RELAY_COUNT)
                .linkRttMillis(400, 400)
                .lossPercent(2)
                .build();
        faultyRelays = network.getRouters().subList(FLOODFILL_COUNT, FLOODFILL_COUNT + RELAY_COUNT / 10);
        service = network.createService();
        body = network.createRecord();
        List<SimulatedRouter> firewalledRouters = addRouters(Reachability.FIREWALLED, PUBLIC_ROUTER_COUNT);
        network.getRouters().forEach(SimulatedRouter::start);
        network.runUntilHealthy();
        // Tunnels built at a cold start use floodfills as relays, and would bypass faultyRelays.
        network.runUntil(
                () -> faultyRelays.stream()
                        .allMatch(relay -> relay.getNode().getStatus().transitTunnelCount() >= 10),
                900_000);
        assertSaved(firewalledRouters.get(0), service, body);
    }

    @Test
    void lookupsSucceedWhenATenthOfTheRelaysQuit() {
        faultyRelays.forEach(SimulatedRouter::crash);

        assertEveryActiveRouterFindsTheRecord();
    }

    @ParameterizedTest
    @EnumSource(names = {"DROP", "ACK_AND_DROP", "MIXED"})
    void lookupsSucceedWhenATenthOfTheRelaysDiscardTraffic(MisbehaviorMode mode) {
        faultyRelays.forEach(relay -> relay.getMisbehavior().setRelayMode(mode));

        assertEveryActiveRouterFindsTheRecord();
    }

    /** With these seeds, all tunnels of some router and several of their replacements discard cells. */
    @ParameterizedTest
    @ValueSource(longs = {6, 9, 18})
    void lookupsSucceedWhenReplacementTunnelsDiscardCellsToo(long seed) {
        startNetworkAndPublish(seed);

        lookupsSucceedWhenATenthOfTheRelaysDiscardTraffic(MisbehaviorMode.ACK_AND_DROP);
    }

    /** With this seed, every tunnel of some router alters cells, so the last relays refuse its small probes. */
    @Test
    void lookupsSucceedWhenATenthOfTheRelaysAlterCells() {
        startNetworkAndPublish(2);

        lookupsSucceedWhenATenthOfTheRelaysDiscardTraffic(MisbehaviorMode.FORGE);
    }

    @Test
    void lookupsSucceedOnRoutersThatHaveJustStarted() {
        addRouters(Reachability.PUBLIC, 5).forEach(SimulatedRouter::start);
        addRouters(Reachability.FIREWALLED, 5).forEach(SimulatedRouter::start);

        assertEveryActiveRouterFindsTheRecord();
    }

    private List<SimulatedRouter> addRouters(Reachability reachability, int routerCount) {
        return IntStream.range(0, routerCount)
                .mapToObj(unused -> network.addRouter(reachability, FloodfillMode.OFF))
                .toList();
    }

    private void assertEveryActiveRouterFindsTheRecord() {
        List<SimulatedRouter> readers =
                network.getRouters().stream().filter(SimulatedRouter::isActive).toList();
        for (int lookupIndex = 0; lookupIndex < LOOKUPS_PER_ROUTER; lookupIndex++) {
            assertFoundByAll(network, readers, service, body);
        }
    }
}
