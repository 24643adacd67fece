package net.redwater.netdb.testbed.volunteer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.node.ConnectionOptions;
import net.redwater.netdb.core.node.NodeStatus;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Extensions;
import net.redwater.netdb.testbed.driver.NodeCustomizer;
import net.redwater.netdb.testbed.simulator.SimulatedNetwork;
import net.redwater.netdb.testbed.simulator.SimulatedRouter;
import org.junit.jupiter.api.Test;

/** A router without IPv4 in an IPv4 network of 16 floodfills and 13 relays. */
class Ipv6OnlyRouterTest {
    private static final int FLOODFILL_COUNT = 16;

    /** Too few for a sufficient sample, whose first appearance replaces the first hops of any router. */
    private static final int RELAY_COUNT = 13;

    private static final int CLIENT_INDEX = FLOODFILL_COUNT + RELAY_COUNT;

    private record SentDatagram(Endpoint destination, DatagramType type, byte[] bytes) {}

    private final List<SentDatagram> clientDatagrams = new ArrayList<>();

    /** These issue tokens, and forward no reply. */
    private final Set<Integer> droppingBridgeIndexes = new HashSet<>();

    private final SimulatedNetwork network = SimulatedNetwork.builder()
            .floodfillCount(FLOODFILL_COUNT)
            .relayCount(RELAY_COUNT)
            .customizer(new NodeCustomizer() {
                @Override
                public Environment customizeEnvironment(int routerIndex, Environment environment) {
                    return environment.withTransport((destination, datagram) -> {
                        DatagramType type = DatagramType.of(datagram);
                        if (routerIndex == CLIENT_INDEX) {
                            clientDatagrams.add(new SentDatagram(destination, type, datagram));
                        }
                        if (destination.isIpv4() || !type.isReply() || !droppingBridgeIndexes.contains(routerIndex)) {
                            environment.transport().send(destination, datagram);
                        }
                    });
                }
            })
            .build();

    private final List<SimulatedRouter> dualStackFloodfills =
            network.getRouters().subList(0, 6);
    private final List<SimulatedRouter> dualStackRelays =
            network.getRouters().subList(FLOODFILL_COUNT, FLOODFILL_COUNT + 10);
    private final SimulatedRouter ipv4Relay = network.getRouter(CLIENT_INDEX - 1);
    private final SimulatedRouter client = network.addRouter(Reachability.UNKNOWN, FloodfillMode.AUTO);
    private final ServiceIdentity service = network.createService();

    @Test
    void joinsLooksUpAndPublishes() {
        NetworkDefinition definition = startNetwork(dualStackRelays);
        client.setIpv6Only(true);
        client.start(definition);

        assertThat(client.lookup(service.address()))
                .as("lookup at the start")
                .isInstanceOf(OperationResult.Found.class);
        // Bridges and tunnels are replaced several times.
        for (int minute = 0; minute < 12; minute++) {
            network.advanceTime(60_000);
            assertCallsSucceed();
        }

        NodeStatus status = client.getNode().getStatus();
        assertThat(status.problems()).isEmpty();
        assertThat(status.role()).isEqualTo(NodeStatus.Role.CLIENT);
        assertThat(status.connection().bridgeCount()).isBetween(3, 4);
        assertThat(network.awaitResult(callback -> client.getNode().setOptions(Map.of("a", "x".repeat(250)), callback)))
                .isInstanceOf(OperationResult.Saved.class);
        assertThat(ipv4Relay.lookup(client.getIdentity().key()))
                .isInstanceOfSatisfying(
                        OperationResult.Found.class,
                        found -> assertThat(((RouterRecord) found.body()).endpoint())
                                .isNull());
        assertThat(findDestinations(DatagramType.BUILD_REQUEST))
                .as("first hops")
                .isSubsetOf(getIpv6Endpoints(dualStackRelays));
        assertThat(clientDatagrams.stream()
                        .filter(datagram -> datagram.type() == DatagramType.BRIDGE_QUERY)
                        .map(datagram -> Endpoint.read(
                                DatagramType.createReader(datagram.bytes()).skip(Long.BYTES + Integer.BYTES)))
                        .distinct())
                .as("floodfills that are asked, IPv4-only ones included")
                .hasSize(FLOODFILL_COUNT);

        Set<Endpoint> firstHops = findDestinations(DatagramType.BUILD_REQUEST);
        clientDatagrams.clear();
        startClient(network.getDefinition());
        assertCallsSucceed();
        assertThat(findDestinations(DatagramType.BUILD_REQUEST))
                .as("first hops after a restart without IPv6 seeds")
                .isNotEmpty()
                .isSubsetOf(firstHops);
    }

    @Test
    void floodfillsAreFirstHopsIfNoRelayHasIpv6() {
        startClient(startNetwork(List.of()));

        assertCallsSucceed();
        assertThat(findDestinations(DatagramType.BUILD_REQUEST)).isSubsetOf(getIpv6Endpoints(dualStackFloodfills));
    }

    @Test
    void replacesBridgesThatCrashOrDropReplies() {
        startClient(startNetwork(dualStackRelays));
        Set<Endpoint> usedBridges = findDestinations(DatagramType.BRIDGE_QUERY);
        List<SimulatedRouter> failingBridges = dualStackFloodfills.stream()
                .filter(bridge -> usedBridges.contains(bridge.getIpv6Endpoint()))
                .limit(4)
                .toList();
        failingBridges.get(0).crash();
        failingBridges.forEach(bridge -> droppingBridgeIndexes.add(bridge.getIndex()));

        for (int round = 0; round < 6; round++) {
            network.advanceTime(30_000);
            assertCallsSucceed();
        }
    }

    @Test
    void followsTheLossAndTheReturnOfIpv4() {
        client.start(startNetwork(dualStackRelays));
        network.advanceTime(60_000);
        assertCallsSucceed();
        assertThat(clientDatagrams).allMatch(datagram -> datagram.destination().isIpv4());

        for (int round = 0; round < 2; round++) {
            client.setIpv6Only(true);
            network.advanceTime(60_000);
            assertCallsSucceed();
            assertThat(client.getNode().getStatus().role()).isEqualTo(NodeStatus.Role.CLIENT);

            client.setIpv6Only(false);
            network.advanceTime(60_000);
            assertCallsSucceed();
            assertThat(client.getNode().isBridged()).isFalse();
        }
    }

    @Test
    void firewalledRouterPublishesNoIpv6Address() {
        SimulatedRouter firewalled = network.addRouter(Reachability.FIREWALLED, FloodfillMode.OFF);
        startNetwork(List.of(firewalled));
        firewalled.start();
        network.advanceTime(30_000);

        assertThat(ipv4Relay.lookup(firewalled.getIdentity().key()))
                .isInstanceOfSatisfying(
                        OperationResult.Found.class,
                        found -> assertThat(((RouterRecord) found.body())
                                        .extensions()
                                        .findField(Extensions.IPV6_ENDPOINT_TAG))
                                .isNull());
    }

    /** Returns an exported network file, whose seeds include the dual-stack floodfills. */
    private NetworkDefinition startNetwork(List<SimulatedRouter> ipv6Relays) {
        Stream.concat(dualStackFloodfills.stream(), ipv6Relays.stream())
                .forEach(router -> router.updateOptions(
                        options -> options.withConnection(new ConnectionOptions(router.getIpv6Endpoint(), null))));
        network.getRouters().subList(0, CLIENT_INDEX).forEach(SimulatedRouter::start);
        network.runUntilHealthy();
        network.runUntil(
                () -> ipv4Relay.getNode().exportNetwork().seeds().stream()
                                .filter(seed -> !seed.endpoint().isIpv4())
                                .count()
                        == dualStackFloodfills.size(),
                300_000);
        network.advanceTime(30_000);
        assertThat(ipv4Relay.publish(service, network.createRecord())).isInstanceOf(OperationResult.Saved.class);
        return ipv4Relay.getNode().exportNetwork();
    }

    private void startClient(NetworkDefinition definition) {
        client.setIpv6Only(true);
        client.start(definition);
        network.runUntil(() -> client.getNode().getStatus().isHealthy(), 20_000);
    }

    /** Each side publishes a new service, which the other then finds. */
    private void assertCallsSucceed() {
        for (SimulatedRouter publisher : List.of(client, ipv4Relay)) {
            ServiceIdentity newService = network.createService();
            ServiceRecord record = network.createRecord();
            assertThat(publisher.publish(newService, record)).isInstanceOf(OperationResult.Saved.class);
            assertThat((publisher.equals(client) ? ipv4Relay : client).lookup(newService.address()))
                    .isInstanceOfSatisfying(
                            OperationResult.Found.class,
                            found -> assertThat(found.body()).isEqualTo(record));
        }
    }

    private Set<Endpoint> findDestinations(DatagramType type) {
        return clientDatagrams.stream()
                .filter(datagram -> datagram.type() == type)
                .map(SentDatagram::destination)
                .collect(Collectors.toSet());
    }

    private static List<Endpoint> getIpv6Endpoints(List<SimulatedRouter> routers) {
        return routers.stream().map(SimulatedRouter::getIpv6Endpoint).toList();
    }
}
