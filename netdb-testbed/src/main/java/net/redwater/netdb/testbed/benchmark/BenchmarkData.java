package net.redwater.netdb.testbed.benchmark;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.exchange.Channel;
import net.redwater.netdb.core.exchange.Exchange;
import net.redwater.netdb.core.membership.roster.MembershipCache;
import net.redwater.netdb.core.node.NodeOptions;
import net.redwater.netdb.core.presence.FloodfillMode;
import net.redwater.netdb.core.presence.Reachability;
import net.redwater.netdb.core.record.NetworkParameters;
import net.redwater.netdb.core.record.RouterIdentity;
import net.redwater.netdb.core.record.ServiceIdentity;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Metrics;
import net.redwater.netdb.core.runtime.Transport;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.router.runtime.RouterLoop;
import net.redwater.netdb.router.runtime.RouterScheduler;
import net.redwater.netdb.router.runtime.SystemClock;
import net.redwater.netdb.router.runtime.UdpSocket;
import net.redwater.netdb.router.storage.SqliteDatabase;

/** The identities and records that the measured process and the load generator both derive. */
final class BenchmarkData {
    static final NetworkParameters PARAMETERS = NetworkParameters.createDefault(1);
    static final Endpoint ANY_LOOPBACK_PORT = Endpoint.ofLoopback(0);

    private static final int RECORD_COUNT = 2000;
    private static final int RECORD_BYTES = 700;

    private BenchmarkData() {}

    static RouterIdentity deriveRouter(CryptoSuite crypto, int routerIndex) {
        return RouterIdentity.derive(crypto, deriveSeed(crypto, "router " + routerIndex));
    }

    static ServiceIdentity deriveService(CryptoSuite crypto, int serviceIndex) {
        return ServiceIdentity.derive(crypto, deriveSeed(crypto, "service " + serviceIndex));
    }

    static NodeOptions createFloodfillOptions(Endpoint endpoint, MembershipCache cache) {
        return new NodeOptions(
                endpoint,
                Reachability.PUBLIC,
                FloodfillMode.ON,
                NodeOptions.UNLIMITED_BANDWIDTH,
                NodeOptions.DEFAULT_MAX_RECORD_COUNT,
                cache);
    }

    /** Returns the records by their routing keys in epoch 0. */
    static Map<RoutingKey, SignedRecord> signRecords(CryptoSuite crypto, long publishTimeMillis) {
        Map<RoutingKey, SignedRecord> records = new LinkedHashMap<>();
        for (int index = 0; index < RECORD_COUNT; index++) {
            SignedRecord record =
                    signRecord(crypto, PARAMETERS, deriveService(crypto, index), publishTimeMillis, RECORD_BYTES);
            records.put(RoutingKey.derive(crypto, PARAMETERS.networkId(), record.getKey(), 0), record);
        }
        return records;
    }

    /** Returns a record of {@code byteCount} bytes whose body is padding. */
    static SignedRecord signRecord(
            CryptoSuite crypto,
            NetworkParameters parameters,
            ServiceIdentity identity,
            long publishTimeMillis,
            int byteCount) {
        byte[] body = new byte[byteCount - SignedRecord.OVERHEAD_BYTES];
        return SignedRecord.sign(crypto, parameters, identity, publishTimeMillis, publishTimeMillis, body);
    }

    /** Returns the exchange of a load generator, which is no floodfill and relays nothing. */
    static Exchange createExchange(Environment environment, NetworkParameters parameters) {
        return new Exchange(environment, parameters, deriveRouter(environment.crypto(), -1), position -> null);
    }

    /** Returns a direct channel that receives its replies from {@code socket}. */
    static Channel openChannel(Environment environment, NetworkParameters parameters, UdpSocket socket) {
        Exchange exchange = createExchange(environment, parameters);
        socket.setReceiver((source, datagram) -> exchange.handleDatagram(source, DatagramType.of(datagram), datagram));
        return exchange.getDirectChannel();
    }

    /** Returns the environment of a router on {@code loop}, whose disk is a namespace of {@code database}. */
    static Environment createEnvironment(RouterLoop loop, Transport transport, SqliteDatabase database, int namespace) {
        RouterScheduler scheduler = loop.createScheduler();
        return new Environment(
                SystemClock.INSTANCE,
                scheduler,
                loop.getRandom(),
                loop.getCrypto(),
                transport,
                database.createStorage(namespace, scheduler),
                new Metrics());
    }

    private static byte[] deriveSeed(CryptoSuite crypto, String name) {
        return crypto.hash(name.getBytes(StandardCharsets.UTF_8));
    }
}
