package net.redwater.netdb.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A source address proves nothing about a role: a floodfill that is a last relay sends strangers' queries. */
class SenderAuthenticationTest {
    private final ExchangeNetwork network = new ExchangeNetwork(2);
    private final ExchangeNetwork.Peer target = network.floodfills.get(0);
    private final ExchangeNetwork.Peer peer = network.floodfills.get(1);
    private final List<IncomingRequest> handledRequests = new ArrayList<>();

    @BeforeEach
    void recordRequests() {
        network.relay = peer;
        for (RequestType type : RequestType.values()) {
            target.exchange().registerHandler(type, request -> {
                handledRequests.add(request);
                request.reply(new byte[0], null);
            });
        }
    }

    @Test
    void onlyLookupsStoresProofsSamplesAndPingsComeThroughATunnel() {
        for (RequestType type : RequestType.values()) {
            network.sendRelayed(createRequest(type));
        }

        assertThat(handledRequests)
                .extracting(request -> RequestType.of(request.getPayload()))
                .containsExactly(
                        RequestType.LOOKUP,
                        RequestType.STORE,
                        RequestType.PROXY,
                        RequestType.PROOF,
                        RequestType.RELAY_SAMPLE,
                        RequestType.RELAY_PING);
        assertThat(handledRequests)
                .allMatch(request -> request.getSource().equals(peer.getEndpoint()))
                .noneMatch(request -> request.isSentBy(peer.getContact()));
    }

    @Test
    void lastRelayRefusesARequestThatClaimsToBeDirect() {
        byte[] encodedRequest = createOriginSealer()
                .sealRequest(createRequest(RequestType.FETCH))
                .encode();

        assertThatThrownBy(() -> network.relayRequest(encodedRequest)).isInstanceOf(MalformedMessageException.class);
    }

    @Test
    void directRequestAuthenticatesItsFloodfill() {
        peer.exchange().getDirectChannel().send(createRequest(RequestType.FETCH), response -> {});
        network.scheduler.advanceTime(20);

        assertThat(handledRequests).singleElement().matches(request -> request.isSentBy(peer.getContact()));
    }

    @Test
    void directRequestAuthenticatesAFloodfillThatIsListedWithAnotherPort() {
        Contact contact = peer.getContact();
        Endpoint source = contact.endpoint();
        Contact listed = new Contact(
                contact.routerKey(),
                contact.encryptionKey(),
                new Endpoint(source.addressHigh(), source.addressLow(), source.port() + 1));

        peer.exchange().getDirectChannel().send(createRequest(RequestType.FETCH), response -> {});
        network.scheduler.advanceTime(20);

        assertThat(handledRequests.get(0).isSentBy(listed))
                .as("sender behind a forwarded port")
                .isTrue();
    }

    @Test
    void queryWithTheSpoofedAddressOfAFloodfillIsNotSentByIt() {
        FanOutPlan plan = createOriginSealer()
                .sealRequest(createRequest(RequestType.FETCH))
                .getPlan();
        network.sendDatagram(
                peer.getEndpoint(),
                target.getEndpoint(),
                plan.createQuery(0, 1, 0, AddressTokens.NONE, null).encode());

        assertThat(handledRequests).singleElement().matches(request -> !request.isSentBy(peer.getContact()));
    }

    @Test
    void restartedFloodfillRepeatsItsNonceButNoQueryKey() {
        byte[] sessionSecret = network.generateBytes(CryptoSuite.KEY_BYTES);
        List<FanOutPlan> plans = Stream.generate(() -> createOriginSealer()
                        .sealRequest(createRequest(RequestType.FETCH))
                        .getPlan())
                .limit(2)
                .toList();

        assertThat(plans.get(0).nonce()).isEqualTo(plans.get(1).nonce());
        assertThat(plans)
                .extracting(plan -> new QueryCipher(
                                network.links.getCrypto(), sessionSecret, plan.nonce(), plan.getSealedPayload(0))
                        .getFingerprint())
                .doesNotHaveDuplicates();
    }

    private RequestSealer createOriginSealer() {
        return RequestSealer.createDirect(
                network.origin.host().getEnvironment(),
                ExchangeNetwork.PARAMETERS.createNoisePrologue(),
                network.origin.identity().encryptionKeyPair());
    }

    private Request createRequest(RequestType type) {
        return Request.createSingle(target.getContact(), type.createWriter().toByteArray(), 100);
    }
}
