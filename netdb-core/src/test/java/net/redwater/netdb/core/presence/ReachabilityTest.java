package net.redwater.netdb.core.presence;

import static net.redwater.netdb.core.presence.PresenceContexts.createContext;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.redwater.netdb.core.exchange.ExchangeNetwork;
import net.redwater.netdb.core.exchange.ExchangeNetwork.Peer;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReachabilityTest {
    private final ExchangeNetwork network = new ExchangeNetwork(6);
    private final Endpoint thirdParty = network.links.addHost().getEndpoint();
    private final PresenceContext context = createContext(network, network.origin);

    /** Its destinations see no traffic, so every floodfill may dial. */
    private final ReachabilityMonitor monitor = new ReachabilityMonitor(
            context,
            new RecentDestinations(context.environment(), context.parameters(), Reachability.UNKNOWN),
            () -> false,
            () -> true,
            () -> {});

    @BeforeEach
    void registerServers() {
        for (Peer floodfill : network.floodfills) {
            new ReachabilityServer(createContext(network, floodfill), List::of)
                    .registerHandlers(floodfill.exchange()::registerHandler);
        }
        network.origin.exchange().registerHandler(RequestType.DIAL_BACK, monitor::handleDialBack);
    }

    @Test
    void minorityOfObserversCannotChangeTheAddress() {
        reportEndpoint(0, thirdParty);
        reportEndpoint(1, thirdParty);

        waitForFirstRound();

        assertThat(monitor.getExternalEndpoint()).isEqualTo(network.origin.getEndpoint());
        assertThat(monitor.getReachability()).isEqualTo(Reachability.PUBLIC);
    }

    @Test
    void symmetricNatIsFirewalled() {
        for (int index = 0; index < network.floodfills.size(); index++) {
            reportEndpoint(index, network.origin.getEndpoint().withPort(40_000 + index));
        }

        waitForFirstRound();

        assertThat(monitor.getReachability()).isEqualTo(Reachability.FIREWALLED);
    }

    @Test
    void publicRouterIsDemotedByTheSecondFailedTest() {
        waitForFirstRound();
        // The other dial-backs of the first test are still in flight.
        network.scheduler.advanceTime(1000);
        Set<Long> failedNonces = new HashSet<>();
        network.origin
                .exchange()
                .registerHandler(
                        RequestType.DIAL_BACK,
                        request -> failedNonces.add(
                                RequestType.createReader(request.getPayload()).readLong()));

        network.scheduler.runUntil(
                () -> monitor.getReachability() == Reachability.FIREWALLED,
                Duration.ofMinutes(13).toMillis());

        assertThat(failedNonces).hasSize(2);
    }

    /** Index 0 is the forwarder, which then selects the dialer. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void dialBackCannotBeAimedAtAThirdParty(int dialerIndex) {
        DialBackOrder order = new DialBackOrder(
                network.floodfills.get(dialerIndex).getContact().getPosition(),
                thirdParty,
                network.origin.getContact().encryptionKey(),
                1);

        for (RequestType type : List.of(RequestType.DIAL_BACK_REQUEST, RequestType.DIAL_BACK_FORWARD)) {
            assertThat(network.sendDirect(order.createRequest(
                                    type, network.floodfills.get(0).getContact()))
                            .replies())
                    .hasSize(1);
        }
        network.scheduler.advanceTime(10_000);

        assertThat(network.countBytesTo(thirdParty)).isZero();
    }

    private void waitForFirstRound() {
        monitor.start();
        network.scheduler.runUntil(monitor::isTested, 10_000);
    }

    private void reportEndpoint(int floodfillIndex, Endpoint endpoint) {
        ByteWriter writer = new ByteWriter();
        endpoint.write(writer);
        network.floodfills
                .get(floodfillIndex)
                .exchange()
                .registerHandler(RequestType.ADDRESS_QUERY, request -> request.reply(writer.toByteArray(), null));
    }
}
