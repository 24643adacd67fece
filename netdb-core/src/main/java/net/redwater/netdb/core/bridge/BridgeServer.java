package net.redwater.netdb.core.bridge;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import net.redwater.netdb.core.crypto.CryptoSuite;
import net.redwater.netdb.core.exchange.AddressTokens;
import net.redwater.netdb.core.exchange.BridgedDatagrams;
import net.redwater.netdb.core.overload.FairRateLimit;
import net.redwater.netdb.core.overload.Flow;
import net.redwater.netdb.core.overload.LoadControl;
import net.redwater.netdb.core.overload.TrafficClass;
import net.redwater.netdb.core.runtime.Counter;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.wire.ByteReader;
import net.redwater.netdb.core.wire.ByteWriter;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Endpoint;
import net.redwater.netdb.core.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * A dual-stack floodfill's forwarding of exchanges between IPv6 routers and floodfills. It serves only proven addresses, reaches only
 * members of its table, and can neither read nor alter what it forwards (R13).
 */
final class BridgeServer {
    static final int MAX_QUERIES_PER_SECOND = 500;

    /** A target keeps a direct query for 10 s. With the rate limit, this bounds the table of sessions. */
    static final long SESSION_LIFETIME_MILLIS = 15_000;

    /** A query with its repetitions and replies, and two copies of each fragment of an upload and of an attachment. */
    static final int MAX_DATAGRAMS_PER_SESSION = 48;

    private record Key(Endpoint peer, int queryId) {}

    /** One query. The bridge draws the ID that the target sees, so that no client can claim the replies to another. */
    private static final class Session {
        final Key client;
        final Key target;
        final Flow flow;

        /** With the target's token, a client could have attachments sent to this bridge without asking it. */
        final long tokenMask;

        final long expiresAtMillis;
        int datagramCount;

        Session(Key client, Key target, Flow flow, long tokenMask, long expiresAtMillis) {
            this.client = client;
            this.target = target;
            this.flow = flow;
            this.tokenMask = tokenMask;
            this.expiresAtMillis = expiresAtMillis;
        }
    }

    private final Environment environment;
    private final LoadControl loadControl;
    private final BooleanSupplier isServing;
    private final Predicate<Endpoint> isFloodfill;
    private final AddressTokens tokens;
    private final byte[] maskKey;
    private final FairRateLimit queryLimit;
    private final Counter forwardedQueries;
    private final Counter refusedQueries;

    /** Oldest first. */
    private final Map<Key, Session> sessionsByClient = new LinkedHashMap<>();

    private final Map<Key, Session> sessionsByTarget = new HashMap<>();

    BridgeServer(
            Environment environment,
            LoadControl loadControl,
            BooleanSupplier isServing,
            Predicate<Endpoint> isFloodfill) {
        this.environment = environment;
        this.loadControl = loadControl;
        this.isServing = isServing;
        this.isFloodfill = isFloodfill;
        tokens = new AddressTokens(environment);
        maskKey = environment.generateRandomBytes(CryptoSuite.KEY_BYTES);
        queryLimit = loadControl.createRateLimit(MAX_QUERIES_PER_SECOND);
        forwardedQueries =
                environment.metrics().getCounter("bridge_queries_forwarded", "Queries forwarded for IPv6 routers.");
        refusedQueries = environment
                .metrics()
                .getCounter("bridge_queries_refused", "Queries of IPv6 routers dropped as invalid or over capacity.");
    }

    /** Handles a request from an IPv6 address, or throws {@link MalformedMessageException}. */
    void handleRequest(Endpoint client, DatagramType type, byte[] datagram) {
        if (!isServing.getAsBoolean()) {
            return;
        }
        switch (type) {
            case BRIDGE_HELLO -> handleHello(client, BridgeHandshake.decode(datagram));
            case BRIDGE_QUERY -> handleQuery(client, BridgeQuery.decode(datagram));
            default -> {
                Session session = findSession(sessionsByClient, client, datagram);
                if (session != null) {
                    forwardDatagram(session, session.target, datagram);
                }
            }
        }
    }

    /** Forwards a floodfill's reply if it belongs to a bridged query, and returns whether it does. */
    boolean forwardReply(Endpoint target, byte[] datagram) {
        Session session = sessionsByTarget.isEmpty() ? null : findSession(sessionsByTarget, target, datagram);
        if (session != null) {
            forwardDatagram(session, session.client, datagram);
        }
        return session != null;
    }

    private void handleHello(Endpoint client, BridgeHandshake hello) {
        Flow flow = loadControl.createFlow(TrafficClass.RELAY, client);
        if (flow.admitRequest(Flow.DEFAULT_RANK)) {
            byte[] reply =
                    new BridgeHandshake(hello.nonce(), tokens.issueToken(client)).encode(DatagramType.BRIDGE_TOKEN);
            flow.chargeDatagram(reply.length);
            loadControl.getTransport().send(client, reply);
        }
    }

    private void handleQuery(Endpoint client, BridgeQuery request) {
        if (request.query().length > 0 && DatagramType.of(request.query()) != DatagramType.QUERY) {
            throw new MalformedMessageException(
                    "a BRIDGE_QUERY holds a " + DatagramType.of(request.query()) + ", expected a QUERY");
        }
        removeExpiredSessions();
        Key key = new Key(client, request.queryId());
        Session session = sessionsByClient.get(key);
        if (session == null) {
            session = openSession(key, request);
            (session == null ? refusedQueries : forwardedQueries).increment();
        }
        if (session != null && request.query().length > 0) {
            forwardDatagram(session, session.target, request.query());
        }
    }

    private @Nullable Session openSession(Key client, BridgeQuery request) {
        if (!isFloodfill.test(request.target()) || !tokens.isValid(client.peer(), request.token())) {
            return null;
        }
        Flow flow = loadControl.createFlow(TrafficClass.RELAY, client.peer());
        if (!loadControl.admitForwarding()
                || !queryLimit.admitRequest(client.peer(), Flow.DEFAULT_RANK)
                || !flow.admitRequest(Flow.DEFAULT_RANK)) {
            return null;
        }
        queryLimit.recordRequest(client.peer());
        Key target;
        do {
            target = new Key(request.target(), environment.random().nextInt());
        } while (sessionsByTarget.containsKey(target));
        Session session = new Session(
                client, target, flow, computeTokenMask(request.target()), getNowMillis() + SESSION_LIFETIME_MILLIS);
        sessionsByClient.put(client, session);
        sessionsByTarget.put(target, session);
        return session;
    }

    private @Nullable Session findSession(Map<Key, Session> sessions, Endpoint peer, byte[] datagram) {
        removeExpiredSessions();
        return sessions.get(new Key(peer, BridgedDatagrams.readQueryId(datagram)));
    }

    private void forwardDatagram(Session session, Key destination, byte[] datagram) {
        if (session.datagramCount == MAX_DATAGRAMS_PER_SESSION || session.flow.isOverdrawn()) {
            return;
        }
        session.datagramCount++;
        byte[] rewritten = BridgedDatagrams.rewriteDatagram(datagram, destination.queryId(), session.tokenMask);
        DatagramType type = DatagramType.of(rewritten);
        if (type == DatagramType.UPLOAD || type == DatagramType.ATTACHMENT) {
            session.flow.chargeUploads(rewritten.length, 1);
        } else {
            session.flow.chargeDatagram(rewritten.length);
        }
        loadControl.getTransport().send(destination.peer(), rewritten);
    }

    private void removeExpiredSessions() {
        long nowMillis = getNowMillis();
        for (Iterator<Session> oldest = sessionsByClient.values().iterator(); oldest.hasNext(); ) {
            Session session = oldest.next();
            if (session.expiresAtMillis > nowMillis) {
                return;
            }
            oldest.remove();
            sessionsByTarget.remove(session.target);
        }
    }

    private long computeTokenMask(Endpoint target) {
        ByteWriter writer = new ByteWriter();
        target.write(writer);
        return new ByteReader(environment.crypto().hmac(maskKey, writer.toByteArray())).readLong();
    }

    private long getNowMillis() {
        return environment.clock().getMonotonicMillis();
    }
}
