package net.redwater.netdb.core.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.redwater.netdb.core.exchange.BridgedDatagrams;
import net.redwater.netdb.core.exchange.Exchange;
import net.redwater.netdb.core.exchange.ExchangeNetwork;
import net.redwater.netdb.core.exchange.ExchangeNetwork.Peer;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.testing.Datagram;
import net.redwater.netdb.core.testing.TestHost;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bridge between a hand-written client and one floodfill. */
class BridgeServerTest {
    private final ExchangeNetwork network = new ExchangeNetwork(1);
    private final Peer floodfill = network.floodfills.get(0);
    private final TestHost bridge = network.links.addHost();
    private final TestHost client = network.links.addHost(new Endpoint(0x20010db8L << 32, 1, 7000));
    private final List<Boolean> bridgedFlags = new ArrayList<>();
    private Exchange clientExchange;
    private long token;

    @BeforeEach
    void connectClient() {
        BridgeServer server = new BridgeServer(
                bridge.getEnvironment(),
                LoadControl.createUnlimited(bridge.getEnvironment(), ExchangeNetwork.PARAMETERS),
                () -> true,
                floodfill.getEndpoint()::equals);
        bridge.setReceiver((source, datagram) -> {
            if (source.isIpv4()) {
                server.forwardReply(source, datagram);
            } else {
                server.handleRequest(source, DatagramType.of(datagram), datagram);
            }
        });
        clientExchange = new Exchange(
                client.getEnvironment().withTransport(this::sendThroughBridge),
                ExchangeNetwork.PARAMETERS,
                network.origin.identity(),
                position -> null);
        client.setReceiver((source, datagram) -> {
            if (DatagramType.of(datagram) == DatagramType.BRIDGE_TOKEN) {
                token = BridgeHandshake.decode(datagram).token();
            } else {
                clientExchange.handleDatagram(floodfill.getEndpoint(), DatagramType.of(datagram), datagram);
            }
        });
        for (RequestType type : List.of(RequestType.STORE, RequestType.ADDRESS_QUERY)) {
            floodfill.exchange().registerHandler(type, request -> {
                bridgedFlags.add(request.isBridged());
                request.requestUpload(upload -> request.reply(new byte[0], upload));
            });
        }
        sendToBridge(new BridgeHandshake(1, 0).encode(DatagramType.BRIDGE_HELLO));
        network.scheduler.advanceTime(100);
    }

    /** The second request has the floodfill's token, so its query carries an upload that fits. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1100, 1110, 1120, Request.MAX_BLOB_BYTES})
    void forwardsUploadsAndAttachments(int byteCount) {
        byte[] upload = new byte[byteCount];
        new Random(1).nextBytes(upload);

        for (int index = 0; index < 2; index++) {
            assertThat(sendRequest(RequestType.STORE, upload).replies())
                    .singleElement()
                    .satisfies(reply -> assertThat(reply.attachment()).isEqualTo(upload));
        }
        assertThat(bridgedFlags).containsExactly(true, true);
    }

    @Test
    void floodfillRefusesRequestThatDependsOnTheSource() {
        sendRequest(RequestType.ADDRESS_QUERY, new byte[1]);

        assertThat(bridgedFlags).isEmpty();
        assertThat(floodfill.host().getCounterValue("queries_unsupported")).isOne();
    }

    @Test
    void clientLearnsNeitherTheTokenNorTheQueryIdOfTheBridge() {
        sendRequest(RequestType.STORE, new byte[1]);

        ByteReader original = DatagramType.createReader(
                findDatagrams(DatagramType.UPLOAD_REQUEST, bridge.getEndpoint()).get(0));
        ByteReader forwarded = DatagramType.createReader(
                findDatagrams(DatagramType.UPLOAD_REQUEST, client.getEndpoint()).get(0));
        assertThat(forwarded.readInt()).isNotEqualTo(original.readInt());
        assertThat(forwarded.readLong()).isNotEqualTo(original.readLong());
    }

    @Test
    void forwardsOnlyForProvenAddressesAndOnlyToFloodfills() {
        byte[] query = captureQuery();
        Endpoint otherHost = network.origin.getEndpoint();

        sendToBridge(new BridgeQuery(token + 1, 1, floodfill.getEndpoint(), query).encode());
        sendToBridge(new BridgeQuery(token, 2, otherHost, query).encode());
        network.links.sendDatagram(
                client.getEndpoint().withPort(1),
                bridge.getEndpoint(),
                new BridgeQuery(token, 3, floodfill.getEndpoint(), query).encode());
        network.scheduler.advanceTime(100);

        assertThat(network.links.getCapturedDatagrams())
                .noneMatch(datagram -> datagram.source().equals(bridge.getEndpoint()));
        assertThat(bridge.getCounterValue("bridge_queries_refused")).isEqualTo(3);
    }

    @Test
    void sessionEndsAfterItsDatagramsAndAfterItsLifetime() {
        byte[] query = captureQuery();
        network.links.setFilter(datagram -> !datagram.destination().equals(floodfill.getEndpoint()));
        for (int index = 0; index < 2 * BridgeServer.MAX_DATAGRAMS_PER_SESSION; index++) {
            sendToBridge(new BridgeQuery(token, 1, floodfill.getEndpoint(), query).encode());
        }
        network.scheduler.advanceTime(BridgeServer.SESSION_LIFETIME_MILLIS);
        sendToBridge(query);
        network.scheduler.advanceTime(100);

        assertThat(findDatagrams(DatagramType.QUERY, floodfill.getEndpoint()))
                .hasSize(BridgeServer.MAX_DATAGRAMS_PER_SESSION);
    }

    @Test
    void limitsTheRateOfNewSessions() {
        for (int index = 0; index < 20_000; index++) {
            sendToBridge(new BridgeQuery(token, index, floodfill.getEndpoint(), new byte[0]).encode());
            network.scheduler.advanceTime(index % 5 == 0 ? 1 : 0);
        }

        assertThat(bridge.getCounterValue("bridge_queries_forwarded"))
                .isBetween(2L * BridgeServer.MAX_QUERIES_PER_SECOND, 6L * BridgeServer.MAX_QUERIES_PER_SECOND);
    }

    /** Returns the QUERY of a completed request, and clears the capture. */
    private byte[] captureQuery() {
        sendRequest(RequestType.STORE, new byte[1]);
        byte[] query = BridgeQuery.decode(findDatagrams(DatagramType.BRIDGE_QUERY, bridge.getEndpoint())
                        .get(0))
                .query();
        network.links.getCapturedDatagrams().clear();
        return query;
    }

    private Response sendRequest(RequestType type, byte[] upload) {
        List<Response> responses = new ArrayList<>();
        Request.Target target =
                new Request.Target(floodfill.getContact(), type.createWriter().toByteArray(), false);
        clientExchange
                .getDirectChannel()
                .send(new Request(List.of(target), List.of(), 1, upload, true, 3000), responses::add);
        network.scheduler.advanceTime(3000);
        return responses.get(0);
    }

    /** A {@link Transport} like {@link BridgeClient}, with a fixed bridge. */
    private void sendThroughBridge(Endpoint target, byte[] datagram) {
        boolean isQuery = DatagramType.of(datagram) == DatagramType.QUERY;
        boolean carried = isQuery && BridgeQuery.canCarry(target, datagram);
        if (isQuery) {
            sendToBridge(new BridgeQuery(
                            token, BridgedDatagrams.readQueryId(datagram), target, carried ? datagram : new byte[0])
                    .encode());
        }
        if (!carried) {
            sendToBridge(datagram);
        }
    }

    private void sendToBridge(byte[] datagram) {
        network.links.sendDatagram(client.getEndpoint(), bridge.getEndpoint(), datagram);
    }

    private List<byte[]> findDatagrams(DatagramType type, Endpoint destination) {
        return network.links.getCapturedDatagrams().stream()
                .filter(datagram ->
                        datagram.getType() == type && datagram.destination().equals(destination))
                .map(Datagram::bytes)
                .toList();
    }
}
