package net.redwater.netdb.core.bridge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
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
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.core.wire.RequestType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A bridge between a hand-written client and one floodfill. */
class BridgeServerTest {
    /** It follows the type, the ID, the ephemeral key, the priority, the flags and the nonce. */
    private static final int QUERY_TOKEN_OFFSET = 47;

    private final ExchangeNetwork network = new ExchangeNetwork(1);
    private final Peer floodfill = network.floodfills.get(0);
    private final TestHost bridge = network.links.addHost();
    private final TestHost client = network.links.addHost(new Endpoint(0x20010db8L << 32, 1, 7000));
    private final List<Boolean> bridgedFlags = new ArrayList<>();
    private BridgeServer server;
    private Exchange clientExchange;
    private long token;

    @BeforeEach
    void connectClient() {
        server = new BridgeServer(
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

    @Test
    void helloIsAnsweredWithItsOwnSize() {
        assertThat(network.countBytesTo(client.getEndpoint())).isEqualTo(network.countBytesTo(bridge.getEndpoint()));
    }

    /** The mutations reach other types, flags and tokens, which select the padding of a query. */
    @Test
    void rewritingEnlargesNoDatagram() {
        sendRequest(RequestType.STORE, new byte[1]);
        sendRequest(RequestType.STORE, new byte[Request.MAX_BLOB_BYTES]);
        sendRequest(RequestType.STORE, new byte[1]);
        List<byte[]> samples = new ArrayList<>();
        network.links.getCapturedDatagrams().forEach(datagram -> samples.add(datagram.bytes()));
        samples.add(DatagramType.BUSY.createWriter(6).writeInt(1).writeU8(0).toByteArray());
        Random random = new Random(1);
        Set<DatagramType> rewrittenTypes = EnumSet.noneOf(DatagramType.class);
        for (int index = 0; index < 50_000; index++) {
            byte[] sample = samples.get(random.nextInt(samples.size()));
            byte[] datagram = Arrays.copyOf(sample, random.nextBoolean() ? sample.length : 1 + random.nextInt(200));
            datagram[random.nextInt(Math.min(64, datagram.length))] = (byte) random.nextInt(64);
            // One mask equals the token of a query, which it would map to none.
            long tokenMask = datagram.length < QUERY_TOKEN_OFFSET + Long.BYTES || random.nextBoolean()
                    ? random.nextLong()
                    : new ByteReader(datagram).skip(QUERY_TOKEN_OFFSET).readLong();
            try {
                assertThat(BridgedDatagrams.rewriteDatagram(datagram, 1, tokenMask))
                        .hasSizeLessThanOrEqualTo(datagram.length);
                rewrittenTypes.add(DatagramType.of(datagram));
            } catch (MalformedMessageException expected) {
                // A bridge drops the datagram.
            }
        }

        assertThat(rewrittenTypes)
                .containsExactlyInAnyOrder(
                        DatagramType.QUERY,
                        DatagramType.REPLY,
                        DatagramType.PULL,
                        DatagramType.ATTACHMENT,
                        DatagramType.UPLOAD_REQUEST,
                        DatagramType.UPLOAD,
                        DatagramType.BUSY);
    }

    @Test
    void sessionCarriesOnlyTheDatagramsOfItsClientAndItsTarget() {
        sendRequest(RequestType.STORE, new byte[1]);
        byte[] query = BridgeQuery.decode(findDatagrams(DatagramType.BRIDGE_QUERY, bridge.getEndpoint())
                        .get(0))
                .query();
        byte[] reply = findDatagrams(DatagramType.REPLY, bridge.getEndpoint()).get(0);
        network.links.getCapturedDatagrams().clear();
        network.links.setFilter(datagram -> datagram.destination().equals(bridge.getEndpoint()));

        network.links.sendDatagram(client.getEndpoint().withPort(1), bridge.getEndpoint(), query);
        network.links.sendDatagram(network.origin.getEndpoint(), bridge.getEndpoint(), reply);
        // An open session needs no token, so a further BRIDGE_QUERY must not redirect it.
        sendToBridge(
                new BridgeQuery(0, BridgedDatagrams.readQueryId(query), network.origin.getEndpoint(), query).encode());
        network.scheduler.advanceTime(100);
        network.links.sendDatagram(floodfill.getEndpoint(), bridge.getEndpoint(), reply);
        network.scheduler.advanceTime(100);

        assertThat(network.links.getCapturedDatagrams())
                .filteredOn(datagram -> datagram.source().equals(bridge.getEndpoint()))
                .map(Datagram::destination)
                .containsExactly(floodfill.getEndpoint(), client.getEndpoint());
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "QUERY")
    void bridgeQueryCarriesNoOtherType(DatagramType type) {
        byte[] request = new BridgeQuery(
                        token, 1, floodfill.getEndpoint(), type.createWriter(1).toByteArray())
                .encode();

        assertThatThrownBy(() -> server.handleRequest(client.getEndpoint(), DatagramType.BRIDGE_QUERY, request))
                .isInstanceOf(MalformedMessageException.class)
                .hasMessageContaining("expected a QUERY");
    }

    @Test
    void noRequestOfFloodfillsOnlyIsBridgeable() {
        assertThat(RequestType.values())
                .filteredOn(RequestType::isBridgeable)
                .noneMatch(RequestType::isForFloodfillsOnly);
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
