package net.redwater.netdb.core.presence;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.StandardCryptoSuite;
import net.redwater.netdb.core.exchange.ExchangeNetwork;
import net.redwater.netdb.core.hosting.PublishObserver;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.node.Interceptors;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.node.RouterNode;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.RouterRecord;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.testing.InMemoryNetwork;
import net.redwater.netdb.core.testing.TestHost;
import net.redwater.netdb.core.testing.VirtualScheduler;
import net.redwater.netdb.core.wire.Endpoint;

/** Complete routers that start together, each behind a gateway that can filter datagrams and change its address. */
final class NatNetwork {
    final InMemoryNetwork links = new InMemoryNetwork(1, new StandardCryptoSuite());
    final VirtualScheduler scheduler = links.getScheduler();
    final List<NatRouter> routers = new ArrayList<>();

    private final NetworkDefinition definition;
    private final MembershipCache cache = new MembershipCache();

    /** A router whose socket has a wildcard address. */
    final class NatRouter {
        final TestHost host = links.addHost();
        final RouterIdentity identity = RouterIdentity.derive(links.getCrypto(), host.generateIdentitySeed());
        Endpoint externalEndpoint = host.getEndpoint();
        RouterNode node;
        RouterRecord publishedRecord;

        /** Whether the gateway admits only peers to which the router has sent within 3 minutes. */
        boolean filtering;

        private final Map<Endpoint, Long> mappingExpiryByPeer = new HashMap<>();

        void startNode(Reachability reachability, FloodfillMode mode) {
            startNode(reachability, mode, Endpoint.ofIpv4(0, externalEndpoint.port()));
        }

        void startNode(Reachability reachability, FloodfillMode mode, Endpoint advertised) {
            Environment environment = host.getEnvironment().withTransport((destination, datagram) -> {
                mappingExpiryByPeer.put(destination, scheduler.getMonotonicMillis() + 180_000);
                links.sendDatagram(externalEndpoint, destination, datagram);
            });
            Interceptors observer = new Interceptors() {
                @Override
                public PublishObserver interceptOwnPublish(PublishObserver observer) {
                    return observer.andThen(new PublishObserver(
                            record -> publishedRecord = RouterRecord.decode(record.getBody()), result -> {}));
                }
            };
            node = new RouterNode(
                    environment,
                    definition,
                    identity,
                    new NodeOptions(advertised, !advertised.isWildcard(), reachability, mode, 256_000, 1000, cache),
                    observer);
            attachGateway(host);
            node.start(true);
        }

        void attachGateway(TestHost gateway) {
            externalEndpoint = gateway.getEndpoint();
            gateway.setReceiver((source, datagram) -> {
                boolean mapped = scheduler.getMonotonicMillis() < mappingExpiryByPeer.getOrDefault(source, 0L);
                if (gateway.getEndpoint().equals(externalEndpoint) && (mapped || !filtering)) {
                    node.handleDatagram(source, datagram);
                }
            });
        }
    }

    NatNetwork(int founderCount) {
        Stream.generate(NatRouter::new).limit(founderCount).forEach(routers::add);
        List<Contact> contacts = routers.stream()
                .map(router -> Contact.of(router.identity, router.externalEndpoint))
                .toList();
        definition = new NetworkDefinition(
                ExchangeNetwork.PARAMETERS,
                EpochSchedule.DEFAULT,
                contacts.stream().map(contact -> new Floodfill(contact, 0)).toList(),
                contacts.subList(0, 3));
        routers.forEach(router -> router.startNode(Reachability.UNKNOWN, FloodfillMode.AUTO));
    }

    NatRouter addRouter(Reachability reachability, FloodfillMode mode) {
        NatRouter router = new NatRouter();
        router.startNode(reachability, mode);
        routers.add(router);
        return router;
    }
}
