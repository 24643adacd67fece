package net.redwater.netdb.core.exchange;

import java.util.EnumMap;
import java.util.Map;
import net.redwater.netdb.core.crypto.AgreementKeyPair;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.crypto.NoiseN;
import net.redwater.netdb.core.overload.FairRateLimit;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.Envelope;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.core.wire.RequestType;
import net.redwater.netdb.core.wire.UnsupportedMessageException;
import net.redwater.netdb.core.wire.VersionRange;

/** The responder's side of exchanges: decrypts queries and passes them to the handler of their type. */
final class QueryServer {
    /** 5 MiB, for the tunnels that ask one of 2,500 floodfills within their lifetime at 40,000 lookups a second. */
    private static final int MAX_SECRET_COUNT = 1 << 17;

    private final ServerContext context;
    private final AgreementKeyPair staticKeyPair;
    private final NoiseN noise;
    private final Map<RequestType, RequestHandler> handlers = new EnumMap<>(RequestType.class);
    private final ServedQueryTable table;
    private final SecretCache secrets;
    private final ReplayGuard replayGuard;
    private final FairRateLimit relayedQueryLimit;
    private final Counter receivedQueries;
    private final Counter expiredQueries;
    private final Counter replayedQueries;
    private final Counter unsupportedQueries;
    private VersionRange ownVersions = VersionRange.SUPPORTED;

    QueryServer(
            Environment environment,
            LoadControl loadControl,
            byte[] prologue,
            AgreementKeyPair staticKeyPair,
            ReplayGuard replayGuard) {
        context = new ServerContext(
                environment, loadControl, new RefusalSender(environment, loadControl), new AddressTokens(environment));
        this.staticKeyPair = staticKeyPair;
        noise = new NoiseN(environment.crypto(), prologue, staticKeyPair.getPublicKey());
        table = new ServedQueryTable(environment.clock());
        receivedQueries =
                environment.metrics().getCounter("queries_received", "Authentic queries of any type received.");
        secrets = new SecretCache(environment, MAX_SECRET_COUNT);
        this.replayGuard = replayGuard;
        relayedQueryLimit = loadControl.createRateLimit(ReplayGuard.MAX_QUERIES_PER_SECOND);
        expiredQueries = environment.metrics().getCounter("queries_expired", "Queries dropped because of their time.");
        replayedQueries =
                environment.metrics().getCounter("queries_replayed", "Queries dropped because they were seen before.");
        unsupportedQueries = environment
                .metrics()
                .getCounter("queries_unsupported", "Queries of a type that this release does not serve.");
    }

    void setOwnVersions(VersionRange versions) {
        ownVersions = versions;
    }

    void registerHandler(RequestType type, RequestHandler handler) {
        handlers.put(type, handler);
    }

    void handleQuery(Endpoint source, QueryDatagram datagram) {
        if (handleRetransmission(source, datagram)) {
            return;
        }
        boolean isRelayed = QueryNonces.isExpiring(datagram.nonce());
        boolean admitted = (!isRelayed || relayedQueryLimit.admitRequest(source, datagram.getRank()))
                && context.loadControl()
                        .submitQuery(
                                source,
                                datagram.priority(),
                                isRelayed || datagram.hasFlag(QueryDatagram.BRIDGED_FLAG),
                                () -> serveQuery(source, datagram));
        if (!admitted) {
            context.refusals().sendBusy(source, datagram.queryId(), false);
        }
    }

    /** Returns false if the query is not known, and so needs a key agreement. */
    private boolean handleRetransmission(Endpoint source, QueryDatagram datagram) {
        ServedQuery knownQuery = table.findQuery(new ServedQueryTable.Key(source, datagram.queryId()));
        if (knownQuery != null) {
            knownQuery.handleRetransmission(datagram);
        }
        return knownQuery != null;
    }

    private void serveQuery(Endpoint source, QueryDatagram datagram) {
        ServedQueryTable.Key key = new ServedQueryTable.Key(source, datagram.queryId());
        if (table.findQuery(key) != null) {
            return; // An earlier copy was waiting in the same queue, and has just been served.
        }
        if (!replayGuard.isTimely(datagram.nonce())) {
            expiredQueries.increment();
            return;
        }
        ServedQuery.Plaintext plaintext = openQuery(datagram);
        if (QueryNonces.isExpiring(datagram.nonce())) {
            if (!replayGuard.addFingerprint(plaintext.queryCipher().getFingerprint())) {
                replayedQueries.increment();
                return;
            }
            relayedQueryLimit.recordRequest(source);
        }
        ServedQuery query =
                new ServedQuery(context, source, datagram, plaintext, byteCount -> table.chargeMemory(key, byteCount));
        receivedQueries.increment();
        table.addQuery(key, query, datagram.getLength());
        try {
            dispatchQuery(query, QueryNonces.isExpiring(datagram.nonce()));
        } catch (UnsupportedMessageException exception) {
            unsupportedQueries.increment();
            query.refuseAsUnsupported(ownVersions.toExtensions());
        }
        if (query.isShed()) {
            table.removeQuery(key);
        }
    }

    private void dispatchQuery(ServedQuery query, boolean isRelayed) {
        RequestType type = RequestType.of(query.getPayload());
        if (isRelayed && !type.isRelayable()) {
            throw new UnsupportedMessageException("a request of type " + type + " has come through a tunnel");
        }
        if (query.isBridged() && !type.isBridgeable()) {
            throw new UnsupportedMessageException("a request of type " + type + " has come through a bridge");
        }
        RequestHandler handler = handlers.get(type);
        if (handler != null) {
            handler.handleRequest(query);
        }
    }

    /** Only an authentic query adds its secret to the cache, or random bytes could evict the others. */
    private ServedQuery.Plaintext openQuery(QueryDatagram datagram) {
        CryptoSuite crypto = context.environment().crypto();
        long tag = secrets.computeTag(datagram.ephemeralKey());
        byte[] cachedSecret = secrets.findSecret(tag);
        byte[] secret = cachedSecret != null
                ? cachedSecret
                : noise.deriveResponderSecret(staticKeyPair, datagram.ephemeralKey());
        if (secret == null) {
            throw new MalformedMessageException("the query's ephemeral key has low order");
        }
        QueryCipher queryCipher = new QueryCipher(crypto, secret, datagram.nonce(), datagram.sealedPayload());
        RequestCipher requestCipher = new RequestCipher(crypto, queryCipher.maskSecret(datagram.maskedSecret()));
        byte[] payload = requestCipher.openPayload(datagram.sealedPayload());
        if (payload == null) {
            throw new MalformedMessageException("query is not encrypted to this router and network");
        }
        if (cachedSecret == null) {
            secrets.addSecret(tag, secret);
        }
        Envelope envelope = Envelope.decode(payload);
        return new ServedQuery.Plaintext(envelope.message(), envelope.extensions(), queryCipher, requestCipher);
    }

    void handlePull(Endpoint source, FragmentRequest pull) {
        ServedQuery query = table.findQuery(new ServedQueryTable.Key(source, pull.queryId()));
        if (query != null) {
            query.handlePull(pull);
        }
    }

    void handleUpload(Endpoint source, BlobFragment fragment) {
        ServedQuery query = table.findQuery(new ServedQueryTable.Key(source, fragment.queryId()));
        if (query != null) {
            query.handleUpload(fragment);
        }
    }
}
