package net.redwater.netdb.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import net.redwater.netdb.core.attestation.AttestQuery;
import net.redwater.netdb.core.attestation.Attester;
import net.redwater.netdb.core.attestation.KeyCapacity;
import net.redwater.netdb.core.attestation.ProxyQuery;
import net.redwater.netdb.core.client.DirectoryClient;
import net.redwater.netdb.core.client.OperationResult;
import net.redwater.netdb.core.exchange.IncomingRequest;
import net.redwater.netdb.core.exchange.Request;
import net.redwater.netdb.core.exchange.RequestHandler;
import net.redwater.netdb.core.exchange.Response;
import net.redwater.netdb.core.membership.hotkey.HotKeyList;
import net.redwater.netdb.core.record.ServiceRecord;
import net.redwater.netdb.core.record.SignedRecord;
import net.redwater.netdb.core.record.TestRecords;
import net.redwater.netdb.core.record.VersionStamp;
import net.redwater.netdb.core.routing.ReplicaGroups;
import net.redwater.netdb.core.routing.RoutingKey;
import net.redwater.netdb.core.wire.RequestType;

/** A network in which some floodfills are the replicas of a key, and all others its possible proxies. */
abstract class ProxyTestBase {
    final DirectoryFixture fixture;
    final DirectoryClient client;
    final List<DirectoryFixture.Router> replicas;
    final List<DirectoryFixture.Router> proxies;
    Referral referral = new Referral(2, 100);

    ProxyTestBase() {
        this(40);
    }

    ProxyTestBase(int floodfillCount) {
        fixture = new DirectoryFixture(floodfillCount);
        client = createClient("reader");
        replicas = fixture.table.getReplicas(fixture.routingKey).getMembers().stream()
                .map(fixture.floodfills::get)
                .toList();
        proxies = fixture.floodfills.values().stream()
                .filter(router -> !replicas.contains(router))
                .toList();
    }

    /** Makes every answer and attestation a referral, and lets the client settle on a proxy. */
    void keepKeyHot() {
        for (DirectoryFixture.Router replica : replicas) {
            SignedRecord record = replica.server.getRecords().get(fixture.routingKey);
            attestAnswer(
                    replica,
                    new DirectoryReply.Answer(
                            record == null ? VersionStamp.NONE : record.getStamp(),
                            ReplicaGroups.ALL_GROUPS,
                            referral,
                            fixture.getWallMillis()),
                    record == null ? null : record.getBytes());
        }
        referLookups(replicas);
        lookup(client);
        lookup(client);
    }

    /** Makes {@code replica} attest to {@code answer}, each time with its current time. */
    static void attestAnswer(DirectoryFixture.Router replica, DirectoryReply.Answer answer, byte[] record) {
        Attester attester = new Attester(
                replica.host.getEnvironment(),
                TestRecords.PARAMETERS.networkId(),
                replica.identity.signingKeyPair(),
                new KeyCapacity(() -> 128_000),
                () -> 0);
        replica.handlerOverrides.put(RequestType.ATTEST, request -> {
            AttestQuery query = AttestQuery.decode(request.getPayload());
            request.reply(
                    attester.createReply(
                            query.challenge(),
                            new DirectoryReply.Answer(
                                    answer.stamp(),
                                    answer.groupMask(),
                                    false,
                                    answer.referral(),
                                    replica.host.getEnvironment().clock().getWallTimeMillis(),
                                    HotKeyList.EMPTY,
                                    false,
                                    answer.repaired())),
                    answer.stamp().isNewerThan(query.knownStamp()) ? record : null);
        });
    }

    List<DirectoryFixture.Router> getJuniorReplicas() {
        return replicas.stream()
                .filter(replica -> !fixture.table.isSenior(replica.contact.getPosition()))
                .toList();
    }

    long countDirectQueries(Runnable action) {
        List<IncomingRequest> queries = new ArrayList<>();
        overrideHandlers(replicas, RequestType.LOOKUP, queries::add);
        action.run();
        return queries.size();
    }

    final DirectoryClient createClient(String name) {
        return fixture.clientRouter.factory.createClient(name, fixture.clientRouter);
    }

    OperationResult lookup(DirectoryClient reader) {
        return fixture.awaitResult(callback -> reader.lookup(fixture.records.service.address(), callback));
    }

    void sendProxyQuery(RoutingKey routingKey, Consumer<Response> callback) {
        sendProxyQuery(proxies.get(0), routingKey, callback);
    }

    void sendProxyQuery(DirectoryFixture.Router proxy, RoutingKey routingKey, Consumer<Response> callback) {
        byte[] nonce = fixture.clientRouter.host.getEnvironment().generateRandomBytes(ProxyQuery.NONCE_BYTES);
        fixture.clientRouter.channel.send(
                Request.createSingle(
                        proxy.contact,
                        new ProxyQuery(routingKey, nonce, VersionStamp.NONE, 100).encode(),
                        Request.MAX_TIMEOUT_MILLIS),
                callback);
    }

    long sumCounters(String name) {
        return fixture.floodfills.values().stream()
                .mapToLong(router -> router.host.getCounterValue(name))
                .sum();
    }

    static void refuseLookups(List<DirectoryFixture.Router> routers) {
        overrideHandlers(routers, RequestType.LOOKUP, IncomingRequest::shedHotKeyQuery);
    }

    void referLookups(List<DirectoryFixture.Router> routers) {
        overrideHandlers(
                routers,
                RequestType.LOOKUP,
                request -> request.reply(
                        new DirectoryReply.Answer(
                                        VersionStamp.NONE, ReplicaGroups.ALL_GROUPS, referral, fixture.getWallMillis())
                                .encode(),
                        null));
    }

    static void overrideHandlers(List<DirectoryFixture.Router> routers, RequestType type, RequestHandler handler) {
        routers.forEach(router -> router.handlerOverrides.put(type, handler));
    }

    static void assertFound(OperationResult result, long expectedTunnelId) {
        assertThat(result).isInstanceOfSatisfying(OperationResult.Found.class, found -> {
            assertThat(found.confirmed()).isTrue();
            assertThat(((ServiceRecord) found.body()).entryPoints().get(0).tunnelId())
                    .isEqualTo(expectedTunnelId);
        });
    }
}
