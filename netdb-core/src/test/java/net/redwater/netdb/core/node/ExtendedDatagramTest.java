package net.redwater.netdb.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.redwater.netdb.core.exchange.ExchangeNetwork;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.membership.state.MembershipMessage;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.EpochSchedule;
import net.redwater.netdb.core.routing.Floodfill;
import net.redwater.netdb.core.routing.NetworkDefinition;
import net.redwater.netdb.core.wire.Envelope;
import net.redwater.netdb.core.wire.Extensions;
import org.junit.jupiter.api.Test;

class ExtendedDatagramTest {
    @Test
    void routerAnswersADatagramWithAnUnknownField() {
        ExchangeNetwork network = new ExchangeNetwork(1);
        ExchangeNetwork.Peer peer = network.floodfills.get(0);
        Contact contact = peer.getContact();
        RouterNode node = new RouterNode(
                peer.host().getEnvironment(),
                new NetworkDefinition(
                        ExchangeNetwork.PARAMETERS,
                        EpochSchedule.DEFAULT,
                        List.of(new Floodfill(contact, 0)),
                        List.of(contact)),
                peer.identity(),
                new NodeOptions(
                        contact.endpoint(),
                        Reachability.PUBLIC,
                        FloodfillMode.ON,
                        256_000,
                        1000,
                        new MembershipCache()),
                Interceptors.NONE);
        Extensions field = Extensions.NONE.withField(200, new byte[5]);
        peer.host()
                .setReceiver((source, datagram) -> node.handleDatagram(source, new Envelope(datagram, field).encode()));

        Request probe = Request.createSingle(
                contact, MembershipMessage.PROBE.createWriter().toByteArray(), 1000);

        assertThat(network.sendDirect(probe).replies()).hasSize(1);
    }
}
