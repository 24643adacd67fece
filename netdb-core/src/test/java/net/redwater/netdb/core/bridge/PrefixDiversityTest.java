package net.redwater.netdb.core.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.exchange.ExchangeNetwork;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.node.ConnectionOptions;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.testing.Datagram;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.testing.TestHost;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole routers with rules on address prefixes. Six relays share an IPv4 /16, and each has an IPv6 /32 of its own. */
class PrefixDiversityTest {
    private static final int SHARED_PREFIX = 100;

    private record Machine(TestHost ipv4Host, TestHost ipv6Host, RouterIdentity identity) {
        Contact getContact(TestHost host) {
            return Contact.of(identity, host.getEndpoint());
        }
    }

    private final InMemoryNetwork network = new InMemoryNetwork(1, new StandardCryptoSuite());
    private int machineCount;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void secondAddressesGainAPrefixNothing(boolean otherRelaysHaveIpv6) {
        List<Machine> floodfills = IntStream.range(0, 4)
                .mapToObj(index -> addMachine(index, index / 2))
                .toList();
        List<Machine> colludingRelays = IntStream.range(0, 6)
                .mapToObj(index -> addMachine(SHARED_PREFIX, 100 + index))
                .toList();
        List<Machine> otherRelays = IntStream.range(10, 13)
                .mapToObj(index -> addMachine(index, index))
                .toList();
        NetworkDefinition definition = new NetworkDefinition(
                ExchangeNetwork.PARAMETERS,
                EpochSchedule.DEFAULT,
                floodfills.stream()
                        .map(machine -> new Floodfill(machine.getContact(machine.ipv4Host()), 0))
                        .toList(),
                floodfills.stream()
                        .flatMap(machine -> Stream.of(
                                machine.getContact(machine.ipv4Host()), machine.getContact(machine.ipv6Host())))
                        .toList());
        floodfills.forEach(machine -> startRouter(machine, definition, Reachability.PUBLIC, FloodfillMode.ON, true));
        Stream.concat(colludingRelays.stream(), otherRelays.stream())
                .forEach(machine -> startRouter(
                        machine,
                        definition,
                        Reachability.PUBLIC,
                        FloodfillMode.OFF,
                        otherRelaysHaveIpv6 || colludingRelays.contains(machine)));
        network.getScheduler().advanceTime(90_000);

        List<Machine> clients = IntStream.range(20, 28)
                .mapToObj(index -> addMachine(index, index))
                .toList();
        List<Endpoint> missingEndpoints =
                clients.stream().map(client -> client.ipv4Host().getEndpoint()).toList();
        network.setFilter(datagram -> !missingEndpoints.contains(datagram.source()));
        List<OperationResult> results = new ArrayList<>();
        List<RouterNode> nodes = clients.stream()
                .map(client -> startRouter(client, definition, Reachability.FIREWALLED, FloodfillMode.OFF, false))
                .toList();
        nodes.forEach(node ->
                node.createClient("test").lookup(otherRelays.get(0).identity().key(), results::add));
        network.getScheduler().advanceTime(10_000);

        assertThat(results).hasSameSizeAs(clients).allMatch(OperationResult.Found.class::isInstance);
        assertThat(nodes)
                .as("one bridge per IPv6 prefix")
                .allMatch(node -> node.getStatus().connection().bridgeCount() == 2);
        List<Datagram> builds = network.getCapturedDatagrams().stream()
                .filter(datagram -> datagram.getType() == DatagramType.BUILD_REQUEST)
                .toList();
        List<Endpoint> colludingEndpoints = colludingRelays.stream()
                .flatMap(relay -> Stream.of(
                        relay.ipv4Host().getEndpoint(), relay.ipv6Host().getEndpoint()))
                .toList();
        assertThat(builds)
                .as("consecutive relays")
                .noneMatch(build -> colludingEndpoints.contains(build.source())
                        && colludingEndpoints.contains(build.destination()));
        assertThat(clients.stream()
                        .map(client -> builds.stream()
                                .filter(build ->
                                        build.source().equals(client.ipv6Host().getEndpoint()))
                                .map(Datagram::destination)
                                .filter(colludingEndpoints::contains)
                                .distinct()
                                .count()))
                .as("first hops in the shared prefix")
                .allMatch(count -> count <= 1);
    }

    private Machine addMachine(int ipv4Prefix, int ipv6Prefix) {
        machineCount++;
        TestHost ipv4Host =
                network.addHost(Endpoint.ofIpv4(0x0a000000 + (ipv4Prefix << Short.SIZE) + machineCount, 7000));
        TestHost ipv6Host =
                network.addHost(new Endpoint((0x3fff0000L + ipv6Prefix) << Integer.SIZE, machineCount, 7000));
        return new Machine(
                ipv4Host, ipv6Host, RouterIdentity.derive(network.getCrypto(), ipv4Host.generateIdentitySeed()));
    }

    private RouterNode startRouter(
            Machine machine,
            NetworkDefinition definition,
            Reachability reachability,
            FloodfillMode mode,
            boolean servesIpv6) {
        Endpoint ipv4Endpoint = machine.ipv4Host().getEndpoint();
        Endpoint ipv6Endpoint = machine.ipv6Host().getEndpoint();
        RouterNode node = new RouterNode(
                machine.ipv4Host()
                        .getEnvironment()
                        .withTransport((destination, datagram) -> network.sendDatagram(
                                destination.isIpv4() ? ipv4Endpoint : ipv6Endpoint, destination, datagram)),
                definition,
                machine.identity(),
                new NodeOptions(ipv4Endpoint, reachability, mode, 256_000, 1000, new MembershipCache())
                        .withConnection(new ConnectionOptions(servesIpv6 ? ipv6Endpoint : null, null)),
                Interceptors.NONE);
        machine.ipv4Host().setReceiver(node::handleDatagram);
        machine.ipv6Host().setReceiver(node::handleDatagram);
        node.start(true);
        return node;
    }
}
