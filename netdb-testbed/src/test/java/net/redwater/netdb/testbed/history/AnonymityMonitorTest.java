package net.redwater.netdb.testbed.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.directory.LookupQuery;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.record.RecordKey;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.Contact;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Cancellable;
import net.redwater.netdb.core.tunnel.Tunnel;
import net.redwater.netdb.core.tunnel.TunnelPool;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

class AnonymityMonitorTest {
    private static final Endpoint PEER = Endpoint.ofLoopback(9000);

    private final RandomGenerator random = new SplittableRandom(1);
    private final AnonymityMonitor monitor = new AnonymityMonitor(() -> 0);
    private final CryptoSuite crypto = monitor.observeCrypto(SyntheticRecords.CRYPTO);
    private final RoutingKey routingKey = new RoutingKey(random.nextLong(), random.nextLong());
    private byte[] ephemeralKey;

    @Test
    void acceptsARequestThroughThreeRelaysAndQueriesRelayedForOthers() {
        sendLookup(createPool(1, 2, 3), 2);
        monitor.handleSent(
                PEER,
                createDatagram(
                        DatagramType.QUERY,
                        crypto.generateAgreementKeyPair(random).getPublicKey()));
        monitor.handleReceived(createDatagram(DatagramType.CELL, new byte[0]));
        monitor.handleSent(PEER, createDatagram(DatagramType.CELL, new byte[0]));
        assertThat(monitor.getLeaks()).isEmpty();
    }

    @Test
    void detectsAQuerySentByTheRouterThatGeneratedItsEphemeralKey() {
        sendLookup(createPool(1, 2, 3), 4);
        monitor.handleSent(PEER, createDatagram(DatagramType.QUERY, ephemeralKey));
        assertLeak(Leak.Kind.DIRECT_QUERY);
    }

    @Test
    void detectsAnAnswerWithoutATunnelRequest() {
        monitor.expectTunnelRequest(SyntheticRecords.KEY).accept(new OperationResult.NotFound(true));
        assertLeak(Leak.Kind.NO_TUNNEL_USED);
    }

    @Test
    void detectsARequestToTheFirstHop() {
        sendLookup(createPool(1, 2, 3), 1);
        assertLeak(Leak.Kind.FIRST_HOP_TARGETED);
    }

    @Test
    void detectsARepeatedRelay() {
        sendLookup(createPool(1, 2, 1), 4);
        assertLeak(Leak.Kind.TOO_FEW_RELAYS);
    }

    @Test
    void detectsATunnelOfTwoIdentities() {
        TunnelPool pool = createPool(1, 2, 3);
        sendLookup(pool, 4);
        sendLookup(pool, 4);
        assertLeak(Leak.Kind.SHARED_TUNNEL);
    }

    @Test
    void detectsARoutingKeyInADatagram() {
        sendLookup(createPool(1, 2, 3), 4);
        monitor.handleSent(PEER, createDatagram(DatagramType.CELL, routingKey.toByteArray()));
        assertLeak(Leak.Kind.CLEARTEXT_KEY);
    }

    @Test
    void detectsATagThatIsForwardedUnchanged() {
        byte[] cell = createDatagram(DatagramType.CELL, new byte[0]);
        monitor.handleReceived(cell);
        monitor.handleSent(
                PEER, createDatagram(DatagramType.CELL, Arrays.copyOfRange(cell, cell.length - 16, cell.length)));
        assertLeak(Leak.Kind.REPEATED_CELL_BYTES);
    }

    private void assertLeak(Leak.Kind expectedKind) {
        assertThat(monitor.getLeaks()).extracting(Leak::kind).containsExactly(expectedKind);
    }

    /** Sends a lookup as a new identity. */
    private void sendLookup(TunnelPool pool, long targetPosition) {
        Contact target = new Contact(createRouterKey(targetPosition), new byte[32], PEER);
        Request request = Request.createSingle(target, new LookupQuery(routingKey, VersionStamp.NONE).encode(), 1000);
        monitor.observePool(pool).getTunnels().get(0).send(request, response -> {});
    }

    private byte[] createDatagram(DatagramType type, byte[] content) {
        byte[] padding = new byte[200];
        random.nextBytes(padding);
        return new ByteWriter()
                .writeU8(type.getCode())
                .writeBytes(content)
                .writeBytes(padding)
                .toByteArray();
    }

    private static RecordKey createRouterKey(long position) {
        return new RecordKey(position, 0, 0, 0);
    }

    private TunnelPool createPool(long... relayPositions) {
        return new SingleTunnelPool(LongStream.of(relayPositions)
                .mapToObj(AnonymityMonitorTest::createRouterKey)
                .toList());
    }

    private final class SingleTunnelPool implements TunnelPool, Tunnel {
        private final List<RecordKey> relayKeys;

        SingleTunnelPool(List<RecordKey> relayKeys) {
            this.relayKeys = relayKeys;
        }

        @Override
        public Cancellable send(Request request, Consumer<Response> callback) {
            ephemeralKey = crypto.generateAgreementKeyPair(random).getPublicKey();
            return Cancellable.NONE;
        }

        @Override
        public long getRoundTripMillis() {
            return 100;
        }

        @Override
        public List<RecordKey> getRelayKeys() {
            return relayKeys;
        }

        @Override
        public List<Tunnel> getTunnels() {
            return List.of(this);
        }

        @Override
        public Cancellable addDemand(Runnable listener) {
            return Cancellable.NONE;
        }

        @Override
        public void close() {}
    }
}
